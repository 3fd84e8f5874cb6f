package meridian.marketdata;

import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.protocol.sbe.SnapshotEntryEncoder;
import meridian.protocol.sbe.SnapshotStartEncoder;
import meridian.replica.ReplicaContext;
import meridian.replica.serve.Answer;

/** A book as it was after the feed message with this number, copied in one go and ready to send. */
final class Snapshot {
    private static final Side[] SIDES = {Side.Buy, Side.Sell};

    private final short instrumentId;
    private final long number;
    private final Answer messages;
    private final SnapshotEntryEncoder entry = new SnapshotEntryEncoder();
    private int entries;

    Snapshot(ReplicaContext replica, int instrumentId, BookView view) {
        Core core = replica.core();
        this.instrumentId = (short) instrumentId;
        this.number = core.lastNumber(Channel.FEED, instrumentId);
        this.messages = new Answer(replica);

        InstrumentView instrument = core.instrument(instrumentId);
        SnapshotStartEncoder start = messages.add(new SnapshotStartEncoder())
                .sequence(core.sequence())
                .time(core.timeNanos())
                .instrumentId(this.instrumentId)
                .number(number)
                .status(instrument.status())
                .rules((short) instrument.rules())
                .indexPrice(instrument.indexPrice())
                .markPrice(instrument.markPrice())
                .fundingIndex(instrument.fundingIndex());
        for (Side side : SIDES) {
            if (view == BookView.Orders) {
                core.forEachOrder(
                        instrumentId, side, order -> add(order.orderId(), side, order.price(), order.shownQuantity()));
            } else {
                core.levels(instrumentId, side, Integer.MAX_VALUE)
                        .forEach(level -> add(0, side, level.price(), level.quantity()));
            }
        }
        start.entries(entries);
        messages.add(new SnapshotEndEncoder())
                .sequence(core.sequence())
                .time(core.timeNanos())
                .instrumentId(this.instrumentId)
                .number(number);
    }

    long number() {
        return number;
    }

    int entries() {
        return entries;
    }

    Answer messages() {
        return messages;
    }

    private void add(long orderId, Side side, long price, long quantity) {
        messages.add(entry)
                .instrumentId(instrumentId)
                .orderId(orderId)
                .side(side)
                .price(price)
                .quantity(quantity);
        entries++;
    }
}
