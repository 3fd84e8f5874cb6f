package meridian.replica.poison;

import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.NodeView;
import org.agrona.DirectBuffer;

/** Stops one core before each record that is in doubt, until {@link PoisonWatch} lets it pass or rejects it. For the core's thread. */
public final class RecordGate {
    private final Core core;
    private final NavigableSet<Long> doubted;
    private final Set<Long> rejected;
    private final Votes votes;
    private long nextDoubted;
    private LongConsumer progress = sequence -> {};

    private volatile long clearedThrough;
    private volatile long waitingAt;
    private volatile int[] witnesses;
    private volatile int clusterVersion;
    private volatile List<NodeView> announcedWitnesses = List.of();
    private volatile long missedRejection;
    private volatile FailedRecord failure;

    /**
     * @param doubted this gate's own, which includes all that are rejected so far
     * @param rejected shared with the replica's thread, and with later cores
     */
    public RecordGate(Core core, NavigableSet<Long> doubted, Set<Long> rejected, LongUnaryOperator timelineAt) {
        this.core = core;
        this.doubted = doubted;
        this.rejected = rejected;
        witnesses = core.control().witnesses();
        votes = new Votes(core.sequence(), witnesses, timelineAt);
        nextDoubted = doubtedAfter(core.sequence());
    }

    void noteProgressIn(LongConsumer note) {
        progress = note;
    }

    /** Before any other thread has the record, since that may attest it at once. */
    public void onDecided(long sequence) {
        progress.accept(sequence);
    }

    /** Whether the core may have this record, which is its next. */
    public boolean admits(long sequence) {
        return sequence != nextDoubted || admitsDoubted(sequence);
    }

    private boolean admitsDoubted(long sequence) {
        if (missedRejection != Votes.NONE) {
            return false;
        }
        if (rejected.contains(sequence)) {
            core.reject(sequence);
        } else if (sequence > clearedThrough) {
            if (waitingAt != sequence) {
                clusterVersion = core.control().version().active();
                announcedWitnesses = IntStream.of(witnesses)
                        .mapToObj(core.control()::node)
                        .filter(Objects::nonNull)
                        .toList();
            }
            waitingAt = sequence;
            return false;
        }
        waitingAt = 0;
        nextDoubted = doubtedAfter(sequence);
        return true;
    }

    /** A mended binary applies a rejected record like any other, and finds out only when it comes to the votes. */
    public void afterNodeRecord(long sequence, int nodeId, DirectBuffer payload, int offset, int length) {
        long subject = votes.count(sequence, nodeId, payload, offset, length);
        if (subject != Votes.NONE && rejected.add(subject)) {
            missedRejection = subject;
            nextDoubted = sequence + 1;
        }
    }

    public void witnessesChanged(long sequence, int[] newWitnesses) {
        witnesses = newWitnesses;
        votes.witnessesChanged(sequence, newWitnesses);
    }

    public void onFailure(FailedRecord record) {
        failure = record;
    }

    private long doubtedAfter(long sequence) {
        return Objects.requireNonNullElse(doubted.higher(sequence), 0L);
    }

    /** For any thread, like the rest: a record that this core has applied although it is rejected, or 0. */
    public long missedRejection() {
        return missedRejection;
    }

    /** 0 unless the core stands before a record in doubt. */
    long waitingAt() {
        return waitingAt;
    }

    int[] witnesses() {
        return witnesses;
    }

    /** Just before the record at which the core stands. */
    int clusterVersion() {
        return clusterVersion;
    }

    /** The last that a witness had announced by then. */
    Optional<Integer> incarnationOf(int nodeId) {
        return announcedWitnesses.stream()
                .filter(node -> node.id() == nodeId)
                .map(NodeView::incarnation)
                .findAny();
    }

    void clear(long sequence) {
        clearedThrough = sequence;
    }

    /** Null unless the core has thrown on a record. */
    FailedRecord failure() {
        return failure;
    }
}
