package meridian.replica.poison;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.core.Core;
import meridian.platform.Node;
import meridian.replica.poison.PoisonFiles.Kind;
import meridian.stream.StreamTail;

/**
 * Decides, across all of a replica's cores, which records are poisoned and which rejected. A witness votes to reject a record only if it
 * has never applied it, and never applies it afterwards. So no record is both certified and rejected. For the replica's thread, which
 * it blocks on the disk only while the core stands still.
 */
public final class PoisonWatch {
    private final Node node;
    private final StreamTail relays;
    private final PoisonFiles files;
    private final RecentLives lives;
    private final NavigableSet<Long> failedOnce = new TreeSet<>();
    private final Map<Long, FailedRecord> poisoned = new TreeMap<>();
    private final NavigableSet<Long> rejected = new ConcurrentSkipListSet<>();
    private RecordGate gate;
    private Halt halt; // Null while the core may go on.
    private long highestApplied;

    /** No earlier life of this node has applied this record, or any after it. */
    private long unreachedByEarlierLives = Long.MAX_VALUE;

    private volatile long haltedAt;
    private volatile Optional<String> whyHalted = Optional.empty();
    private volatile String objection = "";

    /** @param relays a tail that nobody else polls for records */
    public PoisonWatch(Node node, StreamTail relays) {
        this.node = node;
        this.relays = relays;
        files = new PoisonFiles(node.config().directory(), relays::timelineAt);
        lives = RecentLives.of(node);
        node.admin()
                .gauge("halted_at", "The poisoned record before which this replica stands; 0 if none", () -> haltedAt);
        node.admin().fact("rejected_records", () -> List.copyOf(rejected));
        node.admin().fact("objection_to_rejecting", () -> objection);
        node.admin().readiness("halt", () -> whyHalted);
    }

    /** For a core that has just been loaded. */
    public RecordGate gateFor(Core core, LongUnaryOperator timelineAt) {
        LongStream.of(core.control().rejectedRecords()).forEach(rejected::add);
        files.deleteThrough(Kind.UNAPPLIED, core.sequence());
        NavigableSet<Long> doubted = files.records(Kind.UNAPPLIED);
        if (!doubted.isEmpty()) {
            unreachedByEarlierLives = Math.min(unreachedByEarlierLives, doubted.first());
        }
        doubted.addAll(files.records(Kind.VOTED));
        doubted.addAll(poisoned.keySet());
        doubted.addAll(rejected);
        gate = new RecordGate(core, doubted, rejected, timelineAt);
        gate.noteProgressIn(lives::onApplied);
        return gate;
    }

    /**
     * Returns whether the core has thrown on a record on which an earlier one did.
     *
     * @param hadSeenThisLife whether the core had applied an announcement of this process
     */
    public boolean onCoreGivenUp(long applied, boolean hadSeenThisLife) {
        endHalt();
        highestApplied = Math.max(highestApplied, applied);
        FailedRecord failure = gate.failure();
        gate = null;
        if (failure == null) {
            return false;
        }
        long sequence = failure.sequence();
        if (hadSeenThisLife) {
            unreachedByEarlierLives = Math.min(unreachedByEarlierLives, sequence);
        }
        keep(failure);
        if (failedOnce.add(sequence) || rejected.contains(sequence)) {
            return false;
        }
        poisoned.put(sequence, failure);
        return true;
    }

    /** Without the files, a restart only costs this node its vote. */
    private void keep(FailedRecord failure) {
        try {
            if (hasNeverApplied(failure.sequence())) {
                files.write(Kind.UNAPPLIED, failure.sequence(), "");
            }
            files.write(Kind.TXT, failure.sequence(), failure.evidence());
        } catch (UncheckedIOException e) {
            node.admin()
                    .event("evidence_failed", failure.sequence(), e.getCause().toString());
        }
    }

    private boolean hasNeverApplied(long sequence) {
        return sequence >= unreachedByEarlierLives && sequence > highestApplied;
    }

    /** For while there is a core. Returns whether there is more to do at once, for this thread or the core's. */
    public boolean poll() {
        long sequence = gate.waitingAt();
        if (sequence == 0 || rejected.contains(sequence)) {
            return false;
        }
        if (halt == null && !poisoned.containsKey(sequence) && !files.has(Kind.VOTED, sequence)) {
            files.deleteThrough(Kind.UNAPPLIED, sequence);
            gate.clear(sequence);
            return true;
        }
        if (halt == null) {
            beginHalt(sequence);
        }
        boolean more = halt.poll();
        objection = objectionTo(sequence).orElse("");
        if (halt.isRejected()) {
            files.deleteThrough(Kind.UNAPPLIED, sequence);
            rejected.add(sequence);
            node.admin().event("record_rejected", sequence, "a majority of the witnesses has voted for that");
            endHalt();
            return true;
        }
        return more;
    }

    private void beginHalt(long sequence) {
        FailedRecord failure = poisoned.get(sequence);
        halt = new Halt(
                sequence,
                failure == null ? Long.MAX_VALUE : failure.timeNanos(),
                gate.witnesses(),
                relays,
                node.config().id());
        String reason = failure == null
                ? "it has voted to reject record " + sequence + ", and no majority has yet"
                : failure.describe();
        objection = objectionTo(sequence).orElse("");
        whyHalted = Optional.of("halted: " + reason);
        haltedAt = sequence;
        node.admin().event("halted", sequence, reason);
    }

    private void endHalt() {
        halt = null;
        haltedAt = 0;
        whyHalted = Optional.empty();
        objection = "";
    }

    /** The record before which the core stands, unless the sequence shows that others have gone on. Otherwise 0. */
    public long venueHaltedAt() {
        return halt != null && halt.hasReadToTheEnd() && !halt.isPassedByOthers() ? halt.sequence() : 0;
    }

    /** Binds this witness for good. The caller then puts its vote into the sequence. */
    public void promiseToReject(long sequence) {
        objectionTo(sequence).ifPresent(reason -> {
            throw new IllegalStateException(reason);
        });
        files.write(Kind.VOTED, sequence, "");
    }

    private Optional<String> objectionTo(long sequence) {
        if (halt == null || halt.sequence() != sequence) {
            return Optional.of("it is not halted at " + sequence);
        }
        if (IntStream.of(gate.witnesses()).noneMatch(id -> id == node.config().id())) {
            return Optional.of("it is not a witness");
        }
        if (halt.isPassedByOthers()) {
            return Optional.of("the record's output has been certified");
        }
        FailedRecord failure = poisoned.get(sequence);
        if (failure != null && !Core.canReject(failure.kind(), failure.writerId(), gate.clusterVersion())) {
            return Optional.of("before cluster version 5, a record of this kind needs a mended binary");
        }
        if (!halt.hasReadToTheEnd()) {
            return Optional.of("it is still reading what follows the record");
        }
        return hasNeverApplied(sequence) || recentLivesStayedBefore(sequence)
                ? Optional.empty()
                : Optional.of("it may have attested the record, whose output may then have been certified");
    }

    /** The sequence names the lives that could have applied it, among them any that ran elsewhere or on an older release. */
    private boolean recentLivesStayedBefore(long sequence) {
        Optional<Integer> before = gate.incarnationOf(node.config().id());
        Set<Integer> incarnations = new HashSet<>(halt.laterLives());
        before.ifPresent(incarnations::add);
        return before.isPresent() && sequence > highestApplied && lives.stayedBefore(sequence, incarnations);
    }
}
