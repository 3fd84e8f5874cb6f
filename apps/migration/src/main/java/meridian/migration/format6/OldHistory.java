package meridian.migration.format6;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.migration.MigrationException;
import meridian.sequencer.numbering.SessionNumbers;

/**
 * The whole sequence of a stopped cluster. It ends where the best Raft log does, as it would if the old release were started
 * again: that log holds every entry that a majority fsynced, whether or not any stream file had it yet.
 */
public final class OldHistory {
    private static final String MEND_IT_FIRST =
            ". Start the old release, follow its runbook for a lost quorum until every node is ready, and stop it again";

    enum Verdict {
        SAME_HISTORY,
        OTHER_HISTORY,
        /** No copy of the stream has that record. */
        UNKNOWN
    }

    private final OldSequencer best;
    private final OldStream stream;
    private final OldStamp checkpoint;
    private final OldStamp end;
    private final List<SessionNumbers> sessions;

    /** Of the blocks after the checkpoint, by their last numbers. */
    private final NavigableMap<Long, Long> loggedDigests = new TreeMap<>();

    /** @param nodes those whose directories hold data */
    public OldHistory(OldRelease release, List<OldNode> nodes) throws IOException {
        List<OldSequencer> members = new ArrayList<>();
        for (OldNode node : OldNode.withRole(nodes, "sequencer")) {
            members.add(new OldSequencer(release, node));
        }
        requireOneOrigin(members);
        best = bestOf(members);
        List<OldNode> keepers = nodes.stream().filter(OldNode::keepsTheStream).toList();
        stream = new OldStream(Stream.concat(Stream.of(best.node()), keepers.stream())
                .map(OldNode::directory)
                .distinct()
                .toList());
        OldNumbering numbering = best.numbering();
        checkpoint = numbering.last();
        best.forEachInput(entry ->
                numbering.apply(entry).ifPresent(block -> loggedDigests.put(block.lastSequence(), block.digest())));
        end = numbering.last();
        sessions = numbering.sessions();
        for (OldNode keeper : keepers) {
            requireNothingElseAt(keeper);
        }
        if (end.sequence() == 0) {
            throw new MigrationException(
                    "the cluster has no records, so there is nothing to carry over. Start a new one");
        }
    }

    /** The last record. */
    public OldStamp end() {
        return end;
    }

    public List<Integer> voters() {
        return best.voters();
    }

    public List<SessionNumbers> sessions() {
        return sessions;
    }

    /** Raft compares only terms and indices, so another cluster's log could pass for the best. */
    private static void requireOneOrigin(List<OldSequencer> members) throws IOException {
        Map<Long, List<String>> byOrigin = new LinkedHashMap<>();
        for (OldSequencer member : members) {
            Path file = member.node().directory().resolve("origin");
            ByteBuffer origin = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
            if (origin.limit() == 2 * Long.BYTES && origin.getLong(0) == ~origin.getLong(Long.BYTES)) {
                byOrigin.computeIfAbsent(origin.getLong(0), digest -> new ArrayList<>())
                        .add(member.node().name());
            }
        }
        if (byOrigin.size() > 1) {
            throw new MigrationException("the sequencers' directories are of different clusters: " + byOrigin.values()
                    + ". Put the right ones in their place, or empty the wrong ones");
        }
    }

    /** Every acknowledged entry is on a majority of the voters, so any majority whose disks are whole has it. */
    private static OldSequencer bestOf(List<OldSequencer> members) {
        // One that is joining or has been removed may hold entries that no member kept.
        OldSequencer best = members.stream()
                .filter(member -> member.voters().contains(member.node().id()))
                .max(OldSequencer.BY_LOG)
                .orElseThrow(() -> new MigrationException("no sequencer's directory has a Raft log" + MEND_IT_FIRST));
        if (best.votersAreChanging()) {
            throw new MigrationException("the cluster was stopped in the middle of 'meridian members'."
                    + " Start the old release, let that finish, and stop it again");
        }
        List<String> whole = members.stream()
                .filter(member -> best.voters().contains(member.node().id())
                        && member.loss().isEmpty())
                .map(member -> member.node().name())
                .toList();
        if (2 * whole.size() <= best.voters().size()) {
            String losses = members.stream()
                    .flatMap(member ->
                            member.loss().map(why -> "; " + member.node().name() + ": " + why).stream())
                    .collect(Collectors.joining());
            throw new MigrationException("acknowledged orders may be missing, since of "
                    + best.voters().size() + " voting sequencers only " + whole + " have their data" + losses
                    + MEND_IT_FIRST);
        }
        return best;
    }

    /** A stream holds only what was committed. Old disks of sequencers show only in that somebody else has seen more. */
    private void requireNothingElseAt(OldNode keeper) throws IOException {
        Optional<OldBlock> last = new OldStream(List.of(keeper.directory().resolve("stream"))).lastBlock();
        if (last.isPresent() && last.get().lastSequence() > end.sequence()) {
            throw beyondTheEnd(keeper.name(), last.get().lastSequence());
        }
        if (last.isPresent() && judge(last.get().lastSequence(), last.get().digest()) == Verdict.OTHER_HISTORY) {
            throw new MigrationException(keeper.name() + " holds another record "
                    + last.get().lastSequence() + " than " + best.node().name() + MEND_IT_FIRST);
        }
    }

    /** For a replica's file, which may date from before records were given up. */
    Verdict judge(Path file, OldStamp stamp) throws IOException {
        if (stamp.sequence() > end.sequence() && stamp.timeNanos() >= end.timeNanos()) {
            throw beyondTheEnd(file.toString(), stamp.sequence());
        }
        return stamp.sequence() > end.sequence() ? Verdict.OTHER_HISTORY : judge(stamp.sequence(), stamp.digest());
    }

    private Verdict judge(long sequence, long digest) throws IOException {
        return digestAt(sequence)
                .map(ours -> ours == digest ? Verdict.SAME_HISTORY : Verdict.OTHER_HISTORY)
                .orElse(Verdict.UNKNOWN);
    }

    private Optional<Long> digestAt(long sequence) throws IOException {
        if (sequence > checkpoint.sequence()) {
            return Optional.of(loggedDigests.ceilingEntry(sequence).getValue());
        }
        if (sequence == checkpoint.sequence()) {
            return Optional.of(checkpoint.digest());
        }
        // The stream may begin just after the record.
        return stream.blockAt(sequence + 1)
                .map(next -> next.firstSequence() > sequence ? next.previousDigest() : next.digest());
    }

    private MigrationException beyondTheEnd(String holder, long sequence) {
        return new MigrationException("acknowledged orders may be missing, since " + holder + " has record " + sequence
                + " and the best Raft log ends at " + end.sequence() + MEND_IT_FIRST);
    }

    /** The earliest number, from this one on, after which every record can be read. */
    long unbrokenAfter(long sequence) throws IOException {
        long after = sequence;
        while (after < checkpoint.sequence()) {
            long reached = stream.read(after + 1, checkpoint.sequence(), block -> {});
            if (reached >= checkpoint.sequence()) {
                break;
            }
            after = Math.min(stream.segmentAfter(reached + 1) - 1, checkpoint.sequence());
        }
        return after;
    }

    /** Hands over the block that holds the next record, and all that follow. The checkpoint's digest proves them. */
    void readAfter(long sequence, OldStream.BlockHandler handler) throws IOException {
        long[] digest = {checkpoint.digest()};
        long reached = stream.read(sequence + 1, checkpoint.sequence(), block -> {
            digest[0] = block.digest();
            handler.onBlock(block);
        });
        if (reached < checkpoint.sequence() || digest[0] != checkpoint.digest()) {
            throw new MigrationException("the stream files do not lead to the checkpoint of "
                    + best.node().name() + " at record " + checkpoint.sequence() + MEND_IT_FIRST);
        }
        OldNumbering numbering = best.numbering();
        best.forEachInput(entry -> {
            Optional<OldBlock> block = numbering.apply(entry);
            if (block.isPresent() && block.get().lastSequence() > sequence) {
                handler.onBlock(block.get());
            }
        });
    }

    /** Writes the blocks that a node's own stream files lack at their end, so that it keeps the old stream whole. */
    public void writeEnd(Path nodeDirectory, Path target) throws IOException {
        long held = new OldStream(List.of(nodeDirectory.resolve("stream")))
                .lastBlock()
                .map(OldBlock::lastSequence)
                .orElse(checkpoint.sequence());
        OutputStream[] segment = {null};
        try {
            readAfter(unbrokenAfter(held), block -> {
                if (segment[0] == null) {
                    segment[0] = OldStream.createSegment(target, block);
                }
                segment[0].write(block.bytes());
            });
        } finally {
            if (segment[0] != null) {
                segment[0].close();
            }
        }
    }
}
