package meridian.marketdata.snapshot;

import java.util.List;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.Side;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/**
 * Copies a book while it trades. Ranges of prices are copied from the core one at a time, and from then on each is kept
 * up to date by the certified feed. Once that feed has passed the last copy, all ranges stand at the same number.
 */
final class BookCopy {
    record Point(long sequence, long timeNanos, long number) {}

    record State(InstrumentStatus status, int rules, long indexPrice, long markPrice, long fundingIndex) {}

    private final ReplicaContext replica;
    private final int instrumentId;
    private final SideCopy bids;
    private final SideCopy asks;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final InstrumentUpdateDecoder update = new InstrumentUpdateDecoder();

    /** The three book messages begin with the same fields, so this reads them all. */
    private final BookOrderAddedDecoder change = new BookOrderAddedDecoder();

    /** The newest point that any part of the copy reflects. */
    private Point point;

    private State state;

    BookCopy(ReplicaContext replica, int instrumentId) {
        this.replica = replica;
        this.instrumentId = instrumentId;
        bids = new SideCopy(replica.core(), instrumentId, Side.Buy);
        asks = new SideCopy(replica.core(), instrumentId, Side.Sell);
    }

    /** Returns the work done. */
    int step() {
        if (asks.complete()) {
            return 0;
        }
        if (!bids.complete()) {
            bids.copyNextRange();
        }
        if (bids.complete()) {
            asks.copyNextRange();
        }
        Core core = replica.core();
        InstrumentView now = core.instrument(instrumentId);
        state = new State(now.status(), now.rules(), now.indexPrice(), now.markPrice(), now.fundingIndex());
        point = new Point(core.sequence(), core.timeNanos(), core.lastNumber(Channel.FEED, instrumentId));
        return 1;
    }

    void onFeed(DirectBuffer message, int offset) {
        int templateId = header.wrap(message, offset).templateId();
        change.wrap(message, offset + Envelope.HEADER_BYTES, header.blockLength(), header.version());
        boolean isUpdate = templateId == InstrumentUpdateDecoder.TEMPLATE_ID;
        // A trade with no order ID took nothing that was shown: it is deleveraging, or an iceberg's hidden part.
        if (!isUpdate && change.orderId() != 0) {
            (change.side() == Side.Buy ? bids : asks).apply(change, templateId == BookOrderAddedDecoder.TEMPLATE_ID);
        }
        if (change.number() > point.number()) {
            point = new Point(change.sequence(), change.time(), change.number());
            if (isUpdate) {
                update.wrapAndApplyHeader(message, offset, header);
                state = new State(
                        update.status(),
                        update.rules(),
                        update.indexPrice(),
                        update.markPrice(),
                        update.fundingIndex());
            }
        }
    }

    /** Ask between cycles of output, when the feed stands at the end of a record. */
    boolean exact() {
        return asks.complete() && replica.certified() >= point.sequence();
    }

    Point point() {
        return point;
    }

    State state() {
        return state;
    }

    /** Bids, then asks, each best first. */
    List<Level> levels() {
        return Stream.concat(bids.levels().stream(), asks.levels().stream()).toList();
    }
}
