package meridian.sequencer.standby;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.Checkpoint;
import meridian.sequencer.apply.InitialFiles;
import meridian.sequencer.apply.PutBack;
import meridian.sequencer.apply.RelayChoice;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import org.agrona.IoUtil;

/**
 * The session table of a sequencer that stands by, and so has no log to make one from. It begins with a member's checkpoint, and goes on by
 * the blocks of its own site's relays. Every method but {@link #isFollowing} blocks.
 */
final class FollowedNumbers {
    static final String FILE = InitialFiles.STANDBY_FILE;

    /** What is saved is this old, so that the relays' disks have every record up to it even after a power cut. */
    private static final long SAVED_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final long NO_INDEX = -1;

    private final Node node;
    private final Applier applier;
    private final Path file;

    /** Null while a checkpoint is needed. */
    private NumberingState newest;

    private NumberingState toSave;
    private long savedNanos;
    private long wantedIndex = NO_INDEX;
    private volatile boolean following;

    FollowedNumbers(Node node, Applier applier) {
        this.node = node;
        this.applier = applier;
        file = node.config().directory().resolve(FILE);
        newest = saved().orElse(null);
    }

    synchronized boolean isEmpty() {
        return newest == null;
    }

    /** For when its site is the venue. */
    synchronized void forget() {
        following = false;
        newest = null;
        toSave = null;
        IoUtil.delete(file.toFile(), false);
    }

    /** Whether the relays' blocks have been seen to follow on from what it holds. */
    boolean isFollowing() {
        return following;
    }

    /** @param member the one to ask for a checkpoint, if one is needed */
    synchronized void catchUp(Report member) throws IOException {
        if (newest == null) {
            // The member makes one when it is first asked.
            wantedIndex = wantedIndex == NO_INDEX
                    ? member.last().index()
                    : Math.min(wantedIndex, member.last().index());
            newest = applier.exchange()
                    .newestOf(member.id(), wantedIndex)
                    .map(Checkpoint::state)
                    .orElse(null);
            return;
        }
        wantedIndex = NO_INDEX;
        RelayChoice end = RelayChoice.furthest(node);
        if (end.lastSequence() > newest.sequence()) {
            newest = PutBack.stateAt(node, end, newest).orElse(null);
            if (newest != null) {
                saveIfDue();
            }
            following = newest != null;
        } else if (following && end.lastSequence() < newest.sequence()) {
            // The relays have lost records, or the venue has given them up.
            following = false;
            newest = null;
        }
    }

    private void saveIfDue() throws IOException {
        long nowNanos = node.clock().nanoTime();
        if (!following || nowNanos - savedNanos >= SAVED_AGE_NANOS) {
            Checkpoint due = new Checkpoint(Position.NONE, Membership.UNKNOWN, following ? toSave : newest);
            SharedDisk.replace(file, due.encode(node.finalVersion()));
            toSave = newest;
            savedNanos = nowNanos;
        }
    }

    private Optional<NumberingState> saved() {
        try {
            return Optional.of(Checkpoint.decode(Files.readAllBytes(file)).state());
        } catch (IOException missingOrDamaged) {
            return Optional.empty();
        }
    }

    /**
     * Its own checkpoint serves if it has lately been a member.
     *
     * @param timelineId that of the last record
     */
    synchronized NumberingState at(RelayChoice end, long timelineId) throws IOException {
        if (following && newest.sequence() == end.lastSequence()) {
            return newest;
        }
        List<NumberingState> starts = Stream.of(
                        newest,
                        saved().orElse(null),
                        applier.checkpoints().newest().state())
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(NumberingState::sequence).reversed())
                .toList();
        for (NumberingState start : starts) {
            if (start.sequence() == end.lastSequence() && start.timelines().idAt(start.sequence()) == timelineId) {
                return start;
            }
            Optional<NumberingState> reached =
                    PutBack.stateAt(node, end, start).filter(state -> state.sequence() == end.lastSequence());
            if (reached.isPresent()) {
                return reached.get();
            }
        }
        throw new IOException("the records of " + end.relay().name() + ", up to " + end.lastSequence()
                + ", follow on from no checkpoint that it has");
    }
}
