package meridian.marketdata.snapshot;

import static meridian.core.store.Invariant.invariant;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.core.Core;
import meridian.core.view.OrderView;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.Side;

/** One side of a {@link BookCopy}: ranges of prices, each copied from the core at its own feed number. */
final class SideCopy {
    private static final int ORDERS_PER_STEP = 1024;

    private final Core core;
    private final int instrumentId;
    private final Side side;
    private final NavigableMap<Long, Level> levels;

    /** For the worst price of each range, the feed's last number when the range was copied. */
    private final NavigableMap<Long, Long> copiedAt;

    private long copiedThroughPrice;
    private boolean complete;
    private Level filling;

    SideCopy(Core core, int instrumentId, Side side) {
        this.core = core;
        this.instrumentId = instrumentId;
        this.side = side;
        Comparator<Long> bestFirst = side == Side.Buy ? Comparator.reverseOrder() : Comparator.naturalOrder();
        levels = new TreeMap<>(bestFirst);
        copiedAt = new TreeMap<>(bestFirst);
    }

    boolean complete() {
        return complete;
    }

    void copyNextRange() {
        copiedThroughPrice = core.forEachOrder(instrumentId, side, copiedThroughPrice, ORDERS_PER_STEP, this::copy);
        complete = copiedThroughPrice == 0;
        long worstPossible = side == Side.Buy ? 0 : Long.MAX_VALUE;
        copiedAt.put(complete ? worstPossible : copiedThroughPrice, core.lastNumber(Channel.FEED, instrumentId));
    }

    /** The core is never behind the feed, so a range that is still to be copied will include this change. */
    void apply(BookOrderAddedDecoder change, boolean added) {
        Map.Entry<Long, Long> range = copiedAt.ceilingEntry(change.price());
        if (range == null || change.number() <= range.getValue()) {
            return;
        }
        Level level = levelAt(change.price());
        if (added) {
            level.add(change.orderId(), change.quantity());
        } else {
            level.reduce(change.orderId(), change.quantity());
        }
        invariant(level.total == change.levelQuantity(), "a copied level agrees with the feed");
    }

    /** Best first. Some may be empty. */
    Collection<Level> levels() {
        return levels.values();
    }

    private void copy(OrderView order) {
        if (filling == null || filling.price != order.price()) {
            filling = levelAt(order.price());
        }
        filling.add(order.orderId(), order.shownQuantity());
    }

    private Level levelAt(long price) {
        return levels.computeIfAbsent(price, absent -> new Level(side, price));
    }
}
