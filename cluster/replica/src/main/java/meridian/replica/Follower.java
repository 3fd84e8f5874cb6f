package meridian.replica;

import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.core.ReadAhead;
import meridian.core.UnknownRulesException;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.replica.certify.Certifier;
import meridian.replica.certify.ChainHistory;
import meridian.replica.output.AccessWarnings;
import meridian.replica.output.RecentOutput;
import meridian.stream.StreamTail;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a replica's core, from the snapshot it started at until it is given up. */
final class Follower implements RecordHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final int RECORDS_PER_CYCLE = 256;

    private final Core core;
    private final StreamTail tail;
    private final ChainHistory chains;
    private final RecentOutput recent;
    private final AccessWarnings accessWarnings;
    private final Certifier certifier;
    private final ReadAhead readAhead;
    private final Foresight foresight;
    private final ScrubPace scrubPace = new ScrubPace();
    private final boolean stopsAtMarkers;
    private boolean atMarker;
    private boolean mayCutShort;
    private boolean cutShort;
    private long requests;
    private long indexPrices;

    Follower(Core core, StreamTail tail, ChainHistory chains, RecentOutput recent, boolean stopsAtMarkers) {
        this.core = core;
        this.readAhead = core.readingAhead(this);
        this.tail = tail;
        this.chains = chains;
        this.recent = recent;
        accessWarnings = new AccessWarnings(core, recent);
        this.stopsAtMarkers = stopsAtMarkers;
        foresight = new Foresight(core, this);
        chains.restart(core.sequence(), core.chain());
        certifier = new Certifier(chains, core.control().witnesses());
        tail.seek(core.sequence() + 1);
    }

    int apply() {
        if (atMarker) {
            return 0;
        }
        recent.startCycle();
        mayCutShort = !foresight.wanted();
        int records = tail.poll(mayCutShort ? readAhead : foresight, RECORDS_PER_CYCLE);
        readAhead.flush();
        if (cutShort) {
            cutShort = false;
            tail.seek(core.sequence() + 1);
        }
        return records;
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
        if (atMarker) {
            return;
        }
        if (mayCutShort && recent.hasEnoughForOneCycle()) {
            cutShort = true;
            return;
        }
        if (kind == RecordKind.REQUEST) {
            accessWarnings.beforeRequest(sequence, timeNanos, writerId, payload, offset, length);
        }
        try {
            core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        } catch (UnknownRulesException | DamagedStateException e) {
            throw e;
        } catch (RuntimeException e) {
            // The core is total, so this means that its memory is not what it wrote.
            LOG.error("the core failed at {}", sequence, e);
            throw new DamagedStateException("the core failed at " + sequence + ": " + e);
        }
        chains.add(sequence, core.chain());
        if (kind == RecordKind.REQUEST) {
            requests++;
            indexPrices += isIndexPrice(payload, offset, length) ? 1 : 0;
        }
        if (core.control().witnessesJustChanged()) {
            certifier.witnessesChanged(sequence, core.control().witnesses());
        }
        atMarker = stopsAtMarkers && core.control().isAtMarker();
    }

    private static boolean isIndexPrice(DirectBuffer request, int offset, int length) {
        return length >= Envelope.HEADER_BYTES && Envelope.templateId(request, offset) == IndexPriceDecoder.TEMPLATE_ID;
    }

    /** Finds damage in state that no message touches, a little at a time. */
    void scrub(long nowNanos) {
        if (!atMarker && scrubPace.isDue(nowNanos)) {
            core.scrub(scrubPace.step(nowNanos, core.records()));
        }
    }

    /** While this holds, the follower leaves the core alone, so another thread may save it. */
    boolean atMarker() {
        return atMarker;
    }

    void passMarker() {
        atMarker = false;
        tail.seek(core.sequence() + 1);
    }

    long applied() {
        return chains.newest();
    }

    long behind() {
        return Math.max(0, tail.head() - applied());
    }

    long requests() {
        return requests;
    }

    /** Prices tick whether or not anybody is trading, and no trader waits for their outcomes. */
    long requestsBesidesPrices() {
        return requests - indexPrices;
    }

    Core core() {
        return core;
    }

    Certifier certifier() {
        return certifier;
    }
}
