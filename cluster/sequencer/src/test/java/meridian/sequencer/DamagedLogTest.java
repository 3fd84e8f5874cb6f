package meridian.sequencer;

import static meridian.sequencer.RejoinTest.LONG_ENOUGH_TO_ELECT_MILLIS;
import static meridian.sequencer.RejoinTest.PAST_COMPACTION;
import static meridian.sequencer.RejoinTest.assertAllWaitForAnOperatorAtEveryStart;
import static meridian.sequencer.RejoinTest.oldest;
import static meridian.sequencer.RejoinTest.scribbleOn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import meridian.stream.log.StreamLog;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A majority of Raft logs with something wrong. The venue must go on if nothing is lost, and wait if anything may be. */
@Timeout(180)
@Tag("slow")
class DamagedLogTest {
    private static final int PAGE_BYTES = 4096;

    /** A sound mark from before the first entry, beside which only the log itself can show damage. */
    private static final byte[] NO_ENTRY =
            ByteBuffer.allocate(16).putLong(8, -1).array();

    @TempDir
    Path directory;

    enum Damage {
        BAD_BYTES_AFTER_A_POWER_CUT,
        A_PAGE_OF_ZEROS,
        A_SHORTER_FILE,
        A_MISSING_FILE
    }

    @ParameterizedTest
    @EnumSource
    void damageThatNoStreamFileShowsIsNotTakenForATornTail(Damage damage) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            List<String> members = cluster.names();
            cluster.crash(cluster.followers().get(0));
            cluster.trade(500); // Some 200 kB in one segment, which only the two others have.
            for (String holder : cluster.names()) {
                cluster.crash(holder);
                FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory(holder)));
                inflict(damage, cluster.directory(holder));
            }

            assertAllWaitForAnOperatorAtEveryStart(cluster, members);
        }
    }

    enum Holder {
        LEADER,
        FOLLOWER
    }

    /** Nothing on the disk shows the loss, so the member counts as intact, and with the laggard it is a majority. */
    @ParameterizedTest
    @EnumSource
    void damageThatPassesForATornTailOnOneHolderLosesNothing(Holder holder) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            String laggard = cluster.followers().get(0);
            cluster.crash(laggard);

            cluster.trade(500);
            String damaged = holder == Holder.LEADER
                    ? cluster.leader()
                    : cluster.followers().get(0);
            List<String> holders = new ArrayList<>(cluster.names());
            holders.forEach(cluster::crash);
            holders.remove(damaged);
            hideDamageIn(cluster.directory(damaged), NO_ENTRY);

            cluster.start(damaged);
            cluster.start(laggard);
            Cluster.pause(LONG_ENOUGH_TO_ELECT_MILLIS);
            assertThat(cluster.leaders()).isEmpty();
            cluster.start(holders.get(0));

            cluster.trade(500);
            assertThat(cluster.status(damaged).get("events").toString()).doesNotContain("damage");
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void suchDamageOnEveryHolderIsNoticed() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                Recording forces = new Recording()) {
            forces.enable("jdk.FileForce").withoutThreshold();
            forces.start();
            expectAWaitAfterDamageOnEveryHolder(cluster, home -> markAfterAPowerCut(home, forces));
        }
    }

    /** What was written to it is lost unless it was forced after the log. */
    private byte[] markAfterAPowerCut(Path home, Recording forces) throws IOException {
        Path events = directory.resolve("forces.jfr");
        Path mark = home.resolve("raft-synced");
        forces.dump(events);
        String forcedLast = RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.hasField("path"))
                .sorted(Comparator.comparing(RecordedEvent::getEndTime).reversed())
                .map(event -> String.valueOf(event.getString("path")))
                .filter(path -> path.startsWith(home.toString()) && path.matches(".*(raft-synced|log_inprogress_.*)"))
                .findFirst()
                .orElse("");
        return forcedLast.equals(mark.toString()) ? Files.readAllBytes(mark) : NO_ENTRY;
    }

    @Test
    void soIsDamageThatZeroesTheMarkToo() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            expectAWaitAfterDamageOnEveryHolder(cluster, home -> new byte[PAGE_BYTES]);
        }
    }

    private static void expectAWaitAfterDamageOnEveryHolder(
            Cluster cluster, CheckedFunction<Path, byte[], IOException> markIn) throws Exception {
        List<String> members = cluster.names();
        cluster.crash(cluster.followers().get(0));
        cluster.trade(500);
        for (String holder : cluster.names()) {
            cluster.crash(holder);
            hideDamageIn(cluster.directory(holder), markIn.apply(cluster.directory(holder)));
        }

        cluster.startAll(members);

        cluster.await(
                "a verdict",
                () -> !cluster.leaders().isEmpty()
                        || cluster.whyNotReady(members.get(0)).contains("an operator"));
        assertThat(cluster.leaders()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "X3: such disks are just as a power cut would have left them",
            withExceptions = AssertionError.class)
    void soIsAReturnOfEveryHolderToASnapshot() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            expectAWaitAfterDamageOnEveryHolder(cluster, home -> NO_ENTRY);
        }
    }

    private static void hideDamageIn(Path home, byte[] mark) throws Exception {
        FileUtils.deleteFully(StreamLog.directoryIn(home));
        Files.write(home.resolve("raft-synced"), mark);
        inflict(Damage.A_SHORTER_FILE, home);
    }

    /** As from a copy of the venue that ran elsewhere: the same terms and indices, but an entry of its own. */
    @Test
    void aShorterLogOfAnotherBranchIsNotContinued() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            String member = cluster.followers().get(0);
            long committed = cluster.gauge(member, "raft_applied");
            cluster.crash(member);
            FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory(member)));
            restampFrom(committed - 2, oldest(cluster.directory(member), "log_inprogress"));
            cluster.trade(100);

            cluster.start(member);

            cluster.await(
                    "a verdict",
                    () -> cluster.whyNotReady(member).contains("not the venue's")
                            || cluster.gauge(member, "sequence") > 0);
            cluster.trade(100);
            assertThat(cluster.gauge(member, "sequence")).isZero();
        }
    }

    private static void restampFrom(long index, Path segment) throws IOException {
        ByteArrayInputStream in = new ByteArrayInputStream(Files.readAllBytes(segment));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(in.readNBytes(Long.BYTES));
        while (in.available() > 0) {
            LogEntryProto.Builder entry = LogEntryProto.parseDelimitedFrom(in).toBuilder();
            in.skipNBytes(Integer.BYTES);
            if (entry.getIndex() >= index && entry.hasStateMachineLogEntry()) {
                byte[] input = entry.getStateMachineLogEntry().getLogData().toByteArray();
                input[2] ^= 1; // The lowest bit of its time.
                entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(input));
            }
            ByteArrayOutputStream delimited = new ByteArrayOutputStream();
            entry.build().writeDelimitedTo(delimited);
            out.write(withChecksum(delimited.toByteArray()));
        }
        Files.write(segment, out.toByteArray());
    }

    /** After a failed fsync the file reads back well until the power goes. Here a second name reaches it then. */
    @Test
    void entriesWhoseFsyncMayHaveFailedAreWrittenAgainBeforeTheyCount() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            String member = cluster.followers().get(0);
            Path home = cluster.directory(member);
            byte[] earlierMark = Files.readAllBytes(home.resolve("raft-synced"));
            cluster.trade(500);
            cluster.awaitAllApplied();
            cluster.crash(member);
            Files.write(home.resolve("raft-synced"), earlierMark);
            Path neverWritten = Files.createLink(directory.resolve("cached"), oldest(home, "log_inprogress"));
            cluster.start(member);
            cluster.awaitAllReady();

            cluster.crash(member);
            Files.write(neverWritten, Arrays.copyOf(Files.readAllBytes(neverWritten), PAGE_BYTES));
            cluster.start(member);

            cluster.awaitAllReady();
            assertThat(cluster.status(member).get("events").toString()).doesNotContain("damage");
        }
    }

    private static void inflict(Damage damage, Path home) throws IOException {
        Path segment = oldest(home, "log_inprogress");
        byte[] bytes = Files.readAllBytes(segment);
        switch (damage) {
            case BAD_BYTES_AFTER_A_POWER_CUT -> {
                Files.write(home.resolve("raft-synced"), NO_ENTRY);
                scribbleOn(segment, bytes.length - 20);
            }
            case A_PAGE_OF_ZEROS -> {
                Arrays.fill(bytes, 10 * PAGE_BYTES, 11 * PAGE_BYTES, (byte) 0);
                Files.write(segment, bytes);
            }
            case A_SHORTER_FILE -> Files.write(segment, Arrays.copyOf(bytes, 10 * PAGE_BYTES));
            case A_MISSING_FILE -> Files.delete(segment);
        }
    }

    enum Payload {
        ORDINARY(new byte[] {8}),
        /** Six bytes, which fit in a price: a length of 1, the tag of a term, and the CRC-32C of those two. */
        LIKE_ENTRIES(withChecksum(new byte[] {1, 8}));

        private final byte[] pattern;

        Payload(byte[] pattern) {
            this.pattern = pattern;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aPowerCutThatTearsEveryTailNeedsNoOperator(Payload payload) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(500);
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            for (int i = 0; i < members.size(); i++) {
                tearAWriteOfThreePages(oldest(cluster.directory(members.get(i)), "log_inprogress"), i, payload);
                cluster.start(members.get(i));
            }

            cluster.trade(500);
            members.forEach(member ->
                    assertThat(cluster.status(member).get("events").toString()).doesNotContain("damage"));
            cluster.stopAndCheckStreams();
        }
    }

    private static void tearAWriteOfThreePages(Path segment, int unwrittenPage, Payload payload) throws IOException {
        byte[] synced = Files.readAllBytes(segment);
        byte[] torn = Arrays.copyOf(synced, synced.length + 10 * PAGE_BYTES);
        ByteBuffer.wrap(torn).put(synced.length, entryOf(payload, 1 << 14));
        int page = (synced.length / PAGE_BYTES + unwrittenPage) * PAGE_BYTES;
        Arrays.fill(torn, Math.max(page, synced.length), page + PAGE_BYTES, (byte) 0);
        Files.write(segment, torn);
    }

    /** As Ratis would write it. */
    private static byte[] entryOf(Payload payload, int payloadBytes) throws IOException {
        byte[] data = new byte[payloadBytes];
        for (int i = 0; i < data.length; i++) {
            data[i] = payload.pattern[i % payload.pattern.length];
        }
        ByteArrayOutputStream entry = new ByteArrayOutputStream();
        LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(100)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                .build()
                .writeDelimitedTo(entry);
        return withChecksum(entry.toByteArray());
    }

    private static byte[] withChecksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return ByteBuffer.allocate(bytes.length + Integer.BYTES)
                .put(bytes)
                .putInt((int) crc.getValue())
                .array();
    }

    @Test
    void aBadByteAmongTheZerosOfASegmentThatWasClosedEarlyIsNoLoss() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            List<String> members = cluster.names();
            for (String member : members) {
                while (closedSegments(cluster.directory(member)).isEmpty()) {
                    cluster.trade(200);
                }
            }
            members.forEach(cluster::crash);
            for (String member : members) {
                Path segment = closedSegments(cluster.directory(member)).get(0);
                byte[] padded = Arrays.copyOf(Files.readAllBytes(segment), (int) Files.size(segment) + PAGE_BYTES);
                padded[padded.length - 20] = 1;
                Files.write(segment, padded);
                cluster.start(member);
            }

            cluster.trade(500);
            members.forEach(member ->
                    assertThat(cluster.status(member).get("events").toString()).doesNotContain("damage"));
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void closedSegmentsBehindTheCheckpointAreNoLoss() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(PAST_COMPACTION);
            List<String> members = cluster.names();
            cluster.crash(cluster.followers().get(0));
            cluster.trade(500);
            for (String holder : cluster.names()) {
                cluster.crash(holder);
                Path segment = closedSegments(cluster.directory(holder)).get(0);
                scribbleOn(segment, Files.size(segment) / 2);
            }
            for (String member : members) {
                cluster.start(member);
            }

            cluster.trade(500);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void closedSegmentsAheadOfTheCheckpointAreALossButWhatPrecedesThemIsKept() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            List<String> members = cluster.names();
            cluster.crash(cluster.followers().get(0));
            List<String> holders = cluster.names();
            cluster.trade(200);
            cluster.awaitAllApplied();
            long keptIndex = cluster.gauge(cluster.leader(), "raft_applied");
            Path home = cluster.directory(cluster.leader());
            while (closedSegments(home).isEmpty()) {
                cluster.trade(200);
            }
            cluster.trade(200);
            cluster.awaitAllApplied();
            for (String holder : holders) {
                cluster.crash(holder);
                assertThat(cluster.directory(holder).resolve("checkpoint")).doesNotExist();
                Path segment = closedSegments(cluster.directory(holder)).get(0);
                scribbleOn(segment, Files.size(segment) - 20);
            }

            assertAllWaitForAnOperatorAtEveryStart(cluster, members);

            for (String member : members) {
                cluster.start(member);
            }
            String holder = holders.get(0);
            cluster.await("it to say why", () -> cluster.whyNotReady(holder).contains("an operator"));
            String answer = ((Map<?, ?>) cluster.post(holder, "/admin/override", Map.of("reason", "two bad disks")))
                    .get("history_ends_at")
                    .toString();
            assertThat(Long.parseLong(answer.split(" ")[1])).isGreaterThanOrEqualTo(keptIndex);
        }
    }

    /** Oldest first. */
    private static List<Path> closedSegments(Path home) throws IOException {
        try (Stream<Path> groups = Files.list(home.resolve("raft"));
                Stream<Path> paths = Files.list(groups.findFirst().orElseThrow().resolve("current"))) {
            return paths.filter(path -> path.getFileName().toString().matches("log_\\d+-\\d+"))
                    .sorted(Comparator.comparingLong(
                            path -> Long.parseLong(path.getFileName().toString().split("-")[1])))
                    .toList();
        }
    }
}
