package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.function.IntConsumer;
import meridian.protocol.sbe.Side;

/** Resting orders in price-time priority. Every order that comes out of here has been checked. */
public final class Books {
    private final Orders orders;
    private final Levels levels;

    Books(State state) {
        this.orders = state.orders;
        this.levels = state.levels;
    }

    /** Whether an order on this side at this price would meet a resting one. */
    public boolean crosses(Instrument instrument, Side side, long price) {
        long best = instrument.bestPrice(Sides.opposite(side));
        return best != 0 && Sides.reaches(side, price, best);
    }

    /** The order with the highest priority, or {@code NONE}. */
    public int first(Instrument instrument, Side side) {
        long best = instrument.bestPrice(side);
        if (best == 0) {
            return NONE;
        }
        return firstAt(levels.occupied(Ladder.rung(instrument, side, best)));
    }

    /** The order next in priority, or {@code NONE}. */
    public int behind(int order) {
        int next = orders.next(Orders.QUEUE, order);
        return next == NONE ? firstBehindLevelOf(order) : orders.check(next);
    }

    public int firstBehindLevelOf(int order) {
        return firstAt(levels.behind(levels.check(orders.level(order))));
    }

    /** The shown total at a resting order's price. */
    public long levelQuantity(int order) {
        return levels.quantity(levels.check(orders.level(order)));
    }

    /** Puts an order at the back of its level, just before the feed says so. Returns the level's new quantity. */
    public long add(Instrument instrument, int order, long shownQuantity) {
        orders.setShown(order, shownQuantity);
        orders.setJoined(order, instrument.lastFeedNumber() + 1);
        return enqueue(instrument, order);
    }

    long enqueue(Instrument instrument, int order) {
        int level = levelFor(instrument, orders.side(order), orders.price(order));
        int last = levels.last(level);
        if (last == NONE) {
            levels.setFirst(level, order);
        }
        orders.link(Orders.QUEUE, last, order);
        orders.link(Orders.QUEUE, order, NONE);
        levels.setLast(level, order);
        orders.setLevel(order, level);
        return levels.addQuantity(level, orders.shown(order));
    }

    /** Takes some of what an order shows; one that then shows nothing leaves the book. Returns the level's new quantity. */
    public long reduce(Instrument instrument, int order, long quantity) {
        int level = levels.check(orders.level(order));
        long levelQuantity = levels.addQuantity(level, -quantity);
        long shown = orders.shown(order) - quantity;
        orders.setShown(order, shown);
        if (shown == 0) {
            dequeue(instrument, order, level);
        }
        return levelQuantity;
    }

    public void forEachOrder(Instrument instrument, Side side, IntConsumer visitor) {
        forEachOrder(instrument, side, 0, Integer.MAX_VALUE, visitor);
    }

    /** Visits whole levels behind a price (0 for all) until it has seen enough. Returns the last price, or 0 at the end. */
    public long forEachOrder(Instrument instrument, Side side, long behindPrice, int enough, IntConsumer visitor) {
        int order = behindPrice == 0
                ? first(instrument, side)
                : firstAt(levels.behindRung(Ladder.rung(instrument, side, behindPrice)));
        long price = behindPrice;
        for (int seen = 0; order != NONE; order = behind(order)) {
            if (seen++ >= enough && orders.price(order) != price) {
                return price;
            }
            price = orders.price(order);
            int ahead = orders.previous(Orders.QUEUE, order);
            invariant(ahead == NONE || orders.joined(ahead) < orders.joined(order), "a queue is in order of joining");
            visitor.accept(order);
        }
        return 0;
    }

    private int levelFor(Instrument instrument, Side side, long price) {
        long rung = Ladder.rung(instrument, side, price);
        int level = levels.find(rung);
        if (level != NONE) {
            return level;
        }
        long best = instrument.bestPrice(side);
        if (best == 0 || Sides.reaches(side, price, best)) {
            instrument.setBestPrice(side, price);
        }
        return levels.open(rung);
    }

    private void dequeue(Instrument instrument, int order, int level) {
        int ahead = orders.previous(Orders.QUEUE, order);
        int behind = orders.next(Orders.QUEUE, order);
        orders.link(Orders.QUEUE, ahead, behind);
        orders.setLevel(order, NONE);
        if (ahead == NONE && behind == NONE) {
            closeLevel(instrument, orders.side(order), orders.price(order), level);
        } else if (ahead == NONE) {
            levels.setFirst(level, behind);
        } else if (behind == NONE) {
            levels.setLast(level, ahead);
        }
    }

    private void closeLevel(Instrument instrument, Side side, long price, int level) {
        if (price == instrument.bestPrice(side)) {
            int next = levels.behind(level);
            instrument.setBestPrice(side, next == NONE ? 0 : Ladder.price(instrument, side, levels.key(next)));
        }
        levels.close(level);
    }

    private int firstAt(int level) {
        return level == NONE ? NONE : orders.check(levels.first(level));
    }
}
