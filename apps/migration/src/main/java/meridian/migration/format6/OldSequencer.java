package meridian.migration.format6;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.migration.FileTrees;
import meridian.migration.MigrationException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/** What one old sequencer's disk holds: a checkpoint, and the entries of the Raft log that continue it. */
final class OldSequencer {
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
    private static final int SEGMENT_HEADER_BYTES = 8;
    private static final String CHECKPOINT = "meridian.sequencer.apply.Checkpoint";
    private static final String SCAN = "meridian.sequencer.raft.SegmentScan";
    private static final String POSITION = "meridian.sequencer.rejoin.Position";

    /** As Raft orders logs. */
    static final Comparator<OldSequencer> BY_LOG = Comparator.<OldSequencer>comparingLong(member -> member.lastTerm)
            .thenComparingLong(member -> member.lastIndex);

    private final OldRelease release;
    private final OldNode node;
    private final List<Path> segments = new ArrayList<>();
    private Object checkpointState;
    private long checkpointIndex = -1;
    private long lastTerm;
    private long lastIndex = -1;
    private List<Integer> voters = List.of();
    private boolean votersAreChanging;
    private String loss;

    OldSequencer(OldRelease release, OldNode node) throws IOException {
        this.release = release;
        this.node = node;
        readCheckpoint();
        readLog();
        if (lastIndex < 0) {
            lose("it has no Raft log");
        } else if (Files.exists(node.directory().resolve("raft-lost"))) {
            lose("it had not caught up after losing data");
        } else if (lastIndex < syncedIndex()) {
            lose("its Raft log ends short of what it had fsynced");
        }
    }

    OldNode node() {
        return node;
    }

    /** Why it may lack entries that it has acknowledged. What it does have can still be used. */
    Optional<String> loss() {
        return Optional.ofNullable(loss);
    }

    /** As of the end of its log. */
    List<Integer> voters() {
        return voters;
    }

    boolean votersAreChanging() {
        return votersAreChanging;
    }

    /** Numbering as of the checkpoint, for {@link #forEachInput} to go on with. */
    OldNumbering numbering() {
        return new OldNumbering(release, checkpointState);
    }

    @FunctionalInterface
    interface InputHandler {
        void onInput(byte[] entry) throws IOException;
    }

    /** Hands over what leaders logged after the checkpoint. */
    void forEachInput(InputHandler handler) throws IOException {
        for (Path segment : segments) {
            for (LogEntryProto entry : scan(segment).entries()) {
                if (entry.getIndex() > checkpointIndex
                        && entry.getIndex() <= lastIndex
                        && entry.hasStateMachineLogEntry()) {
                    handler.onInput(entry.getStateMachineLogEntry().getLogData().toByteArray());
                }
            }
        }
    }

    private void readCheckpoint() throws IOException {
        Path file = node.directory().resolve("checkpoint");
        if (Files.notExists(file)) {
            return;
        }
        Object checkpoint;
        try {
            checkpoint = release.method(CHECKPOINT, "decode").on(null, (Object) Files.readAllBytes(file));
        } catch (MigrationException failure) {
            if (!(failure.getCause() instanceof IOException)) {
                throw failure;
            }
            lose("its checkpoint is damaged");
            return;
        }
        Object position = release.method(CHECKPOINT, "position").on(checkpoint);
        Object members = release.method(CHECKPOINT, "membership").on(checkpoint);
        checkpointState = release.method(CHECKPOINT, "state").on(checkpoint);
        checkpointIndex = (long) release.method(POSITION, "index").on(position);
        lastTerm = (long) release.method(POSITION, "term").on(position);
        lastIndex = checkpointIndex;
        List<?> ids = (List<?>)
                release.method("meridian.sequencer.rejoin.Membership", "voters").on(members);
        voters = ids.stream().map(Integer.class::cast).toList();
    }

    private void readLog() throws IOException {
        NavigableMap<Long, Path> byFirstIndex = new TreeMap<>();
        for (Path file : FileTrees.filesUnder(node.directory().resolve("raft"))) {
            Matcher name = SEGMENT.matcher(file.getFileName().toString());
            if (name.matches()) {
                byFirstIndex.put(Long.parseLong(name.group(1)), file);
            }
        }
        // The checkpoint makes up for any damage in earlier segments.
        long needed = Objects.requireNonNullElse(byFirstIndex.floorKey(checkpointIndex), 0L);
        for (Path segment : byFirstIndex.tailMap(needed).values()) {
            Scan scan = scan(segment);
            segments.add(segment);
            if (!scan.entries().stream().allMatch(this::append)) {
                return;
            }
            if (!scan.whole()) {
                lose("its Raft log is damaged after entry " + lastIndex);
                return;
            }
        }
    }

    /** False if neither this entry nor any later one continues the checkpoint. */
    private boolean append(LogEntryProto entry) {
        if (entry.getIndex() <= checkpointIndex) {
            return entry.getIndex() < checkpointIndex || entry.getTerm() == lastTerm;
        }
        if (entry.getIndex() != lastIndex + 1 || entry.getTerm() < lastTerm) {
            lose("its Raft log has a hole after entry " + lastIndex);
            return false;
        }
        lastTerm = entry.getTerm();
        lastIndex = entry.getIndex();
        if (entry.hasConfigurationEntry()) {
            RaftConfigurationProto members = entry.getConfigurationEntry();
            votersAreChanging = members.getOldPeersCount() > 0;
            voters = members.getPeersList().stream()
                    .map(peer -> Integer.valueOf(peer.getId().toStringUtf8()))
                    .sorted()
                    .toList();
        }
        return true;
    }

    /** @param whole false if entries are missing, and an interrupted write does not explain that */
    private record Scan(List<LogEntryProto> entries, boolean whole) {}

    /** The old release says how much is intact. Each entry is a varint length, the entry and a checksum. */
    private Scan scan(Path segment) throws IOException {
        byte[] file = Files.readAllBytes(segment);
        Object scan = release.method(SCAN, "of").on(null, ByteBuffer.wrap(file));
        int intactBytes = (int) release.method(SCAN, "intactBytes").on(scan);
        List<LogEntryProto> entries = new ArrayList<>();
        CodedInputStream in = CodedInputStream.newInstance(file, 0, intactBytes);
        in.skipRawBytes(Math.min(intactBytes, SEGMENT_HEADER_BYTES));
        while (!in.isAtEnd()) {
            entries.add(LogEntryProto.parseFrom(in.readByteArray()));
            in.skipRawBytes(Integer.BYTES);
        }
        String name = segment.getFileName().toString();
        boolean whole = name.contains("inprogress")
                ? !(boolean) release.method(SCAN, "damaged").on(scan)
                : !entries.isEmpty()
                        && name.endsWith("-" + entries.get(entries.size() - 1).getIndex());
        return new Scan(entries, whole);
    }

    /** One word: a count of entries, and a check on that. A damaged one claims every entry. */
    private long syncedIndex() throws IOException {
        Path file = node.directory().resolve("raft-synced");
        byte[] bytes = Arrays.copyOf(Files.exists(file) ? Files.readAllBytes(file) : new byte[0], Long.BYTES);
        long word = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
        long entries = word >>> 16;
        return (word & 0xFFFF) == (entries * 0x9E37_79B9_7F4A_7C15L) >>> 48 ? entries - 1 : Long.MAX_VALUE;
    }

    private void lose(String why) {
        loss = Objects.requireNonNullElse(loss, why);
    }
}
