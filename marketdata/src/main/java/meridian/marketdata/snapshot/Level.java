package meridian.marketdata.snapshot;

import static meridian.core.store.Invariant.invariant;

import meridian.protocol.sbe.Side;
import org.agrona.collections.LongArrayList;

/** The copied queue at one price. An order that has left stays in its place, with no quantity. */
final class Level {
    final Side side;
    final long price;
    final LongArrayList orderIds = new LongArrayList();
    final LongArrayList quantities = new LongArrayList();
    long total;

    Level(Side side, long price) {
        this.side = side;
        this.price = price;
    }

    void add(long orderId, long quantity) {
        orderIds.addLong(orderId);
        quantities.addLong(quantity);
        total += quantity;
    }

    /** From the back: an order that has rejoined is there more than once, and only its last place counts. */
    void reduce(long orderId, long quantity) {
        int place = orderIds.size() - 1;
        while (place >= 0 && orderIds.getLong(place) != orderId) {
            place--;
        }
        invariant(place >= 0 && quantities.getLong(place) >= quantity, "the feed reduces only what rests");
        quantities.setLong(place, quantities.getLong(place) - quantity);
        total -= quantity;
    }
}
