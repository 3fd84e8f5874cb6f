package meridian.replica;

import java.util.HashSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.core.ReadAhead;
import meridian.core.UnknownVersionException;
import meridian.platform.Miniature;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.certify.Certifier;
import meridian.replica.certify.ChainHistory;
import meridian.replica.host.Standing;
import meridian.replica.lineage.Stamp;
import meridian.replica.output.AccessWarnings;
import meridian.replica.poison.FailedRecord;
import meridian.replica.poison.RecordGate;
import meridian.replica.snapshot.SavedState;
import meridian.stream.StreamTail;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One life of a replica's core, from the snapshot it started at until it is given up. It is for the core's thread, apart from
 * the methods at the end.
 */
final class Follower implements RecordHandler, ArchiveWriter.LastRecord {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    private static final int RECORDS_PER_STEP = 256;
    private static final int CHAINS_KEPT = Miniature.size(1 << 22, 1 << 12);

    private final Core core;
    private final Stamp start;
    private final int nodeId;
    private final StreamTail tail;
    private final ChainHistory chains;
    private final CoreOutput output;
    private final Publishing publishing;
    private final Standing standing;
    private final AccessWarnings accessWarnings;
    private final Certifier certifier;
    private final ReadAhead readAhead;
    private final Foresight foresight;
    private final RecordGate gate;
    private final ScrubPace scrubPace = new ScrubPace();
    private final TopWriter topWriter = new TopWriter();
    private final IntPredicate savesMarkerOf;
    private boolean atMarker;
    private boolean mayCutShort;
    private boolean cutShort;
    private long requests;
    private long bytesBeforeCycle;
    private long bytesThatCanWait;
    private int markerProposer;

    private volatile CoreSummary summary;
    private volatile Echo.Announcement announcement;
    private volatile boolean lentOut;
    private volatile boolean loanAsked;

    /** @param savesMarkerOf whether to stop at a snapshot marker that a given node put into the sequence */
    Follower(SavedState saved, int nodeId, StreamTail tail, CoreOutput output, IntPredicate savesMarkerOf) {
        this(
                saved,
                new RecordGate(saved.core(), new TreeSet<>(), new HashSet<>(), tail::timelineAt),
                nodeId,
                tail,
                output,
                savesMarkerOf);
    }

    Follower(
            SavedState saved,
            RecordGate gate,
            int nodeId,
            StreamTail tail,
            CoreOutput output,
            IntPredicate savesMarkerOf) {
        this.gate = gate;
        core = saved.core();
        start = saved.stamp();
        this.nodeId = nodeId;
        this.readAhead = core.readingAhead(this);
        this.tail = tail;
        this.output = output;
        this.savesMarkerOf = savesMarkerOf;

        foresight = new Foresight(core, this);
        chains = new ChainHistory(CHAINS_KEPT, core.sequence(), core.chain());
        publishing = new Publishing(core, chains::add, output.secondThread);
        accessWarnings = new AccessWarnings(core, (channel, key, number, message, offset, length) -> {
            publishing.finish();
            output.toRoles(channel, key, number, message, offset, length);
        });
        standing = new Standing(core.sequence(), core.timeNanos());
        standing.setTimelines(core.control().timelines());
        certifier = new Certifier(chains, core.control().witnesses());
        summary = CoreSummary.of(core, nodeId, 0, 0, core.control().rulesInUse());
    }

    void begin() {
        tail.seek(core.sequence() + 1);
        tail.insistOn(start.digest());
    }

    /** For the record that was applied last, even while the next is being applied. Another thread may ask while it {@link #isLentOut}. */
    @Override
    public Stamp stampAt(long sequence) {
        return sequence == start.sequence()
                ? start
                : new Stamp(sequence, tail.digestAt(sequence), tail.timelineAt(sequence));
    }

    @Override
    public long runningSeconds() {
        return core.control().storage().runningSeconds();
    }

    /** A cycle goes on for several steps, unless something else waits for the core's thread. */
    int apply(BooleanSupplier othersWait) {
        if (!gate.admits(core.sequence() + 1)) {
            return 0;
        }
        mayCutShort = !foresight.wanted();
        bytesBeforeCycle = core.transcribedBytes();
        bytesThatCanWait = output.bytesThatCanWait();
        int records = 0;
        try {
            int polled;
            do {
                polled = tail.poll(mayCutShort ? readAhead : foresight, RECORDS_PER_STEP);
                readAhead.flush();
                records += polled;
            } while (polled == RECORDS_PER_STEP
                    && records < Publishing.RECORDS_PER_CYCLE
                    && !cutShort
                    && !othersWait.getAsBoolean());
        } catch (UnknownVersionException | DamagedStateException e) {
            publish(); // For the search for the first wrong number.
            throw e;
        }
        if (records > 0) {
            publish();
        }
        if (cutShort) {
            cutShort = false;
            tail.rewind(core.sequence() + 1);
        }
        return records;
    }

    /** The chain comes last: once it is out, its records may be certified at any moment. */
    void publish() {
        publishing.finish();
        output.endCycle();
        standing.onApplied(core.sequence(), core.timeNanos());
        chains.publish();
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (cutShort
                || atMarker
                || (mayCutShort && output.hasEnoughForOneCycle(core.transcribedBytes() - bytesBeforeCycle))
                || !gate.admits(sequence)) {
            cutShort = true;
            return;
        }
        try {
            if (kind == RecordKind.REQUEST) {
                accessWarnings.beforeRequest(sequence, timeNanos, writerId, payload, offset, length);
            } else if (kind == RecordKind.LOGIN) {
                accessWarnings.beforeLogin(sequence, timeNanos, payload, offset, length);
            } else if (kind == RecordKind.SERVICE) {
                accessWarnings.beforeService(sequence, timeNanos, writerId);
            }
            publishing.beforeRecord();
            core.decide(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (core.transcribedBytes() - bytesBeforeCycle >= bytesThatCanWait) {
                publishing.finish();
            }
        } catch (UnknownVersionException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError | AssertionError e) {
            // Either its memory is not what it wrote, or the record is poisoned. A rebuild shows which.
            LOG.error("the core failed at {}", sequence, e);
            gate.onFailure(new FailedRecord(
                    sequence, timeNanos, kind, writerId, FailedRecord.hexOf(payload, offset, length), e));
            throw e instanceof DamagedStateException damage
                    ? damage
                    : new DamagedStateException("the core failed at " + sequence + ": " + e);
        }
        if (kind == RecordKind.SERVICE && writerId == 0) {
            standing.setTimelines(core.control().timelines()); // The sequencers write only to begin one.
        }

        topWriter.onRecord(sequence, timeNanos, kind, writerId, length);
        if (kind == RecordKind.REQUEST) {
            requests++;
        } else if (kind == RecordKind.SERVICE) {
            gate.afterNodeRecord(sequence, writerId, payload, offset, length);
            Echo.Announcement own =
                    writerId == nodeId ? Echo.Announcement.in(timeNanos, payload, offset, length) : null;
            if (own != null) {
                announcement = own;
            }
        }
        if (core.control().witnessesJustChanged()) {
            gate.witnessesChanged(sequence, core.control().witnesses());
            certifier.witnessesChanged(sequence, core.control().witnesses());
        }
        if (core.control().isAtMarker()) {
            publishing.finish(); // The archive must have all output up to the marker before it ends its chunks there.
            output.onMarker(sequence);
            markerProposer = writerId;
            atMarker = savesMarkerOf.test(writerId);
        }
    }

    /** Finds damage in state that no message touches, a little at a time. */
    void scrub(long nowNanos) {
        if (scrubPace.isDue(nowNanos)) {
            core.scrub(scrubPace.step(nowNanos, core.records()));
        }
    }

    /** How long until there is more to scrub, or to summarise. */
    long idleNanos(long summaryNanos) {
        return summary.sequence() != core.sequence() ? summaryNanos : ScrubPace.idleNanos(core.records());
    }

    void summarise() {
        if (summary.sequence() != core.sequence()) {
            // Only a switch changes it, and it takes a look at every book.
            boolean switched =
                    !summary.started() || summary.lastSwitch() != core.control().lastSwitchSequence();
            int rulesInUse = switched ? core.control().rulesInUse() : summary.rulesInUse();
            summary = CoreSummary.of(core, nodeId, requests, markerProposer, rulesInUse);
        }
    }

    /** If it returns true, this thread must leave the core alone for as long as it {@link #isLentOut}. */
    boolean lendOutIfDue() {
        if (!atMarker && !loanAsked) {
            return false;
        }
        loanAsked = false;
        atMarker = false;
        summarise();
        lentOut = true;
        return true;
    }

    /** Another thread may use it while it {@link #isLentOut}, and once the core's thread has stopped following. */
    Core core() {
        return core;
    }

    /** Whether the core has stopped, for another thread to save it. */
    boolean isLentOut() {
        return lentOut;
    }

    /** Has the core stop after its present cycle, marker or no. */
    void askToLendOut() {
        loanAsked = true;
    }

    void giveBack() {
        lentOut = false;
    }

    /** Until a record has followed on, the snapshot may be of another history, and its chain value is not to be told. */
    boolean hasJoinedTheStream() {
        return start.sequence() == 0 || applied() > start.sequence();
    }

    RecordGate gate() {
        return gate;
    }

    Stamp start() {
        return start;
    }

    long applied() {
        return chains.newest();
    }

    /** At most a few milliseconds old. */
    CoreSummary summary() {
        return summary;
    }

    /** The last in this node's name that had a time, or null. */
    Echo.Announcement announcement() {
        return announcement;
    }

    TopWriter.Rate topWriter() {
        return topWriter.top();
    }

    ChainHistory chains() {
        return chains;
    }

    Standing standing() {
        return standing;
    }

    /** For the replica's thread. */
    Certifier certifier() {
        return certifier;
    }
}
