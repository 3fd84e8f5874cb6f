package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import meridian.platform.node.LiveNode;
import meridian.stream.log.StreamLog;
import meridian.stream.relay.Relay;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every sequencer that held some acknowledged requests has lost them, and a relay has not. */
@Timeout(180)
@Tag("slow")
class RelayAheadTest {
    private static final String LAGGARD = "sequencer-3";

    @TempDir
    Path directory;

    @Test
    void anOldDiskAndALostOneAreNoticedAndTheRecordsPutBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.trade(100);
            List<String> members = cluster.names();
            Path earlier = cluster.copyDisk("sequencer-2");
            cluster.crash("sequencer-3");
            tradeAndCrashAll(cluster, relay);
            cluster.wipe("sequencer-1");
            cluster.restoreDisk("sequencer-2", earlier);

            startAllAndPutBack(cluster, members);

            goOn(cluster, relay);
        }
    }

    @Test
    void recordsArePutBackInPlaceOfEntriesThatWereNeverCommitted() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.trade(100);
            List<String> members = cluster.names();
            List<String> lost = cluster.followers();
            String survivor = cluster.leader();
            cluster.isolate(survivor, true);
            Cluster.pause(1_200); // It logs ticks until it steps down.
            cluster.crash(survivor);
            tradeAndCrashAll(cluster, relay);
            for (String member : lost) {
                cluster.wipe(member);
            }

            startAllAndPutBack(cluster, members);
            overrideAll(cluster);

            goOn(cluster, relay);
        }
    }

    @Test
    void aRelayAloneCanBringBackAllThree() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            List<String> members = cluster.names();
            tradeAndCrashAll(cluster, relay);
            for (String member : members) {
                cluster.wipe(member);
            }

            startAllAndPutBack(cluster, members);
            overrideAll(cluster);

            goOn(cluster, relay);
        }
    }

    @Test
    void noMemberIsOverriddenUntilTheRelaysRecordsArePutBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            leaveOnlyALaggardItsDisk(cluster, relay);
            long held = relay.admin().sequence();

            for (String member : cluster.names()) {
                assertThatThrownBy(() -> override(cluster, member, 0))
                        .hasMessageContainingAll(
                                "relay-1 holds records up to " + held,
                                "ends at record " + cluster.gauge(LAGGARD, "log_ends_at"),
                                "`meridian put-back " + LAGGARD + "`",
                                "--give-up-to " + held);
                assertThat(cluster.directory(member).resolve("overridden")).doesNotExist();
            }

            cluster.post(LAGGARD, "/admin/put-back", Map.of("reason", "disks lost"));
            overrideAll(cluster);
            goOn(cluster, relay);
        }
    }

    @Test
    void theyAreGivenUpOnlyByAnOperatorWhoNamesTheLast() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            leaveOnlyALaggardItsDisk(cluster, relay);
            long held = relay.admin().sequence();
            long kept = cluster.gauge(LAGGARD, "log_ends_at");

            assertThatThrownBy(() -> override(cluster, LAGGARD, held - 1)).hasMessageContaining("--give-up-to " + held);
            assertThat(override(cluster, LAGGARD, held)).isEqualTo("record " + kept);
            override(cluster, "sequencer-1", held);

            cluster.leader();
            assertThat(cluster.directory(LAGGARD).resolve("overrides.log"))
                    .content()
                    .contains("giving up the relays' records up to " + held);
        }
    }

    private static void leaveOnlyALaggardItsDisk(Cluster cluster, LiveNode relay) throws IOException {
        List<String> members = cluster.names();
        cluster.trade(100);
        cluster.awaitAllApplied();
        cluster.crash(LAGGARD);
        tradeAndCrashAll(cluster, relay);
        cluster.wipe("sequencer-1");
        cluster.wipe("sequencer-2");
        for (String member : members) {
            cluster.start(member);
        }
        for (String member : members) {
            cluster.await(
                    "it to hear the relay",
                    () -> cluster.whyNotReady(member)
                            .matches(".*put-back.*lacks, up to " + relay.admin().sequence() + ",.*"));
        }
    }

    private static Object override(Cluster cluster, String member, long giveUpTo) throws Exception {
        Map<String, String> parameters = Map.of("reason", "disks lost", "give_up_to", Long.toString(giveUpTo));
        return ((Map<?, ?>) cluster.post(member, "/admin/override", parameters)).get("last_record");
    }

    /** Their logs are equal, so each would put its checkpoint in the same place, and two would outvote the one with all. */
    @Test
    void onlyOneMemberPutsRecordsBackWhenAllAreToldToAtOnce() throws Exception {
        try (Cluster cluster = Cluster.withTwoRelays(directory);
                LiveNode relay = cluster.startRelay("relay-1");
                LiveNode lagging = LiveNode.embedded(cluster.fileWithout(List.of("relay-1")), "relay-2")) {
            Relay.start(lagging);
            List<String> members = cluster.names();
            cluster.trade(100);
            cluster.awaitRelay(lagging);
            lagging.isolate(true);
            Cluster.pause(1_200); // It gives up its links, so that no block waits in them for its return.
            tradeAndCrashAll(cluster, relay);
            lagging.isolate(false);
            for (String member : members) {
                cluster.wipe(member);
                cluster.start(member);
                cluster.useFile(cluster.fileWithout(List.of("relay-1")));
            }
            for (String member : members) {
                cluster.await(
                        "it to hear a relay", () -> cluster.whyNotReady(member).matches(".*put-back.*lacks.*"));
            }
            assertThat(lagging.admin().sequence()).isLessThan(relay.admin().sequence());

            List<Future<Map<?, ?>>> answers = members.stream()
                    .map(member -> cluster.ask(member, "/admin/put-back", Map.of("reason", "disks lost")))
                    .toList();

            assertThat(answers.stream().flatMap(RelayAheadTest::putBackUpTo))
                    .containsExactly(relay.admin().sequence());
            overrideAll(cluster);
            goOn(cluster, relay);
        }
    }

    @Test
    void recordsArePutBackAlthoughOnlyARemovedMemberHasKeptItsDisk() throws Exception {
        for (int scene = 0; scene < 5; scene++) {
            if (putBackBesideARemovedMember(directory.resolve("scene-" + scene))) {
                return;
            }
        }
        throw new IllegalStateException("no leaver was sent its removal");
    }

    /** False if the leaver was dismissed before it was sent its removal. It then thinks itself a member, which is another scene. */
    private boolean putBackBesideARemovedMember(Path home) throws Exception {
        try (Cluster cluster = Cluster.of(Files.createDirectories(home), 4);
                LiveNode relay = cluster.startRelay("relay-1")) {
            List<String> all = cluster.names();
            String removed = cluster.leader();
            List<String> staying = cluster.followers();
            dropHistoryBeforeTheCheckpointOf(removed, cluster, relay);
            cluster.traders().forEach(Trader::keepSendingFew);
            cluster.changeMembers(staying);
            cluster.traders().forEach(Trader::stopSending);
            cluster.crash(removed);
            tradeAndCrashAll(cluster, relay);
            for (String member : staying) {
                cluster.wipe(member);
            }
            for (String name : all) {
                cluster.start(name);
            }
            for (String name : all) {
                cluster.await(
                        "it to hear the relay", () -> cluster.whyNotReady(name).matches(".*put-back.*lacks.*"));
            }
            if (cluster.gauge(removed, "voters") != 3) {
                return false;
            }

            assertThat(all.stream()
                            .map(name -> cluster.ask(name, "/admin/put-back", Map.of("reason", "disks lost")))
                            .flatMap(RelayAheadTest::putBackUpTo))
                    .as("what the one that takes the command puts back")
                    .containsExactly(relay.admin().sequence());
            cluster.crash(removed);
            overrideAll(cluster);
            cluster.trade(500);
            cluster.awaitRelay(relay);
            assertThat(relay.haltReason()).isNotDone();
            assertThat(cluster.status(cluster.leader()).get("members")).isEqualTo(staying);
            return true;
        }
    }

    /** So that the relay's records alone no longer give the session table. */
    private static void dropHistoryBeforeTheCheckpointOf(String member, Cluster cluster, LiveNode relay) {
        cluster.trade(4_000); // More than a segment.
        long released = cluster.gauge(member, "sequence");
        cluster.trade(12_000); // More than lies between two checkpoints, twice over.
        cluster.traders().get(0).releaseHistoryBefore(released);
        cluster.await("history to go", () -> (Long) relay.admin().status().get("stream_oldest") > 1);
    }

    private static Stream<Object> putBackUpTo(Future<Map<?, ?>> answer) {
        try {
            return Stream.of(answer.get().get("sequence"));
        } catch (ExecutionException | InterruptedException refused) {
            return Stream.empty();
        }
    }

    @Test
    void whatTheSurvivorsLogHoldsIsNotSaidToBeLostAlthoughItsStreamLacksIt() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            List<String> members = cluster.names();
            cluster.crash("sequencer-3");
            tradeAndCrashAll(cluster, relay);
            FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory("sequencer-1")));
            cluster.wipe("sequencer-2");
            cluster.wipe("sequencer-3");

            for (String member : members) {
                cluster.start(member);
            }
            cluster.await(
                    "it to say why", () -> cluster.whyNotReady("sequencer-1").contains("an operator"));

            assertThat(cluster.gauge("sequencer-1", "sequence")).isZero();
            assertThat(cluster.status("sequencer-1")).containsKey("log_ends_at");
            assertThat(cluster.gauge("sequencer-1", "log_ends_at"))
                    .isGreaterThanOrEqualTo(relay.admin().sequence());
            assertThat(cluster.whyNotReady("sequencer-1")).doesNotContain("relay");
            overrideAll(cluster);
            goOn(cluster, relay);
        }
    }

    private static void tradeAndCrashAll(Cluster cluster, LiveNode relay) {
        cluster.trade(500);
        cluster.awaitAllApplied();
        cluster.awaitRelay(relay);
        cluster.names().forEach(cluster::crash);
    }

    private static void startAllAndPutBack(Cluster cluster, List<String> members) throws Exception {
        for (String member : members) {
            cluster.start(member);
        }
        cluster.await("all to wait", () -> {
            assertThat(cluster.leaders()).isEmpty();
            return members.stream()
                    .allMatch(member -> cluster.whyNotReady(member).contains("put-back"));
        });
        String best =
                "sequencer-" + cluster.whyNotReady(members.get(0)).replaceAll(".*that of sequencer (\\d+).*", "$1");
        cluster.post(best, "/admin/put-back", Map.of("reason", "disks lost"));
    }

    private static void overrideAll(Cluster cluster) throws Exception {
        for (String member : cluster.names()) {
            cluster.await("it to say why", () -> cluster.whyNotReady(member).contains("have their data"));
            assertThat(cluster.whyNotReady(member)).doesNotContain("meridian found");
        }
        // Two elect a leader, which then vouches for the third.
        List<String> bestFirst = cluster.names().stream()
                .sorted(Comparator.comparingLong(member -> -cluster.gauge(member, "log_ends_at")))
                .toList();
        for (String member : bestFirst.subList(0, 2)) {
            cluster.post(member, "/admin/override", Map.of("reason", "disks lost"));
        }
    }

    /** The sessions go on from their last IDs, and the relay takes the new blocks as its own history's. */
    private static void goOn(Cluster cluster, LiveNode relay) {
        cluster.trade(500);
        cluster.awaitRelay(relay);
        assertThat(relay.haltReason()).isNotDone();
        cluster.stopAndCheckStreams();
    }
}
