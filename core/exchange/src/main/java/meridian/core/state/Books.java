package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.function.Consumer;
import meridian.protocol.sbe.Side;

/** Resting orders in price-time priority. An order is returned as its row, for the caller's cursor to check. */
public final class Books {
    private final Orders orders;
    private final Levels levels;
    /** Walking a book leaves this alone, since a snapshot may do that on another thread while views are answered. */
    private final Level level;

    Books(State state) {
        this.orders = state.orders;
        this.levels = state.levels;
        this.level = new Level(levels);
    }

    /** Whether an order on this side at this price would meet a resting one. */
    public boolean crosses(Instrument instrument, Side side, long price) {
        long best = instrument.bestPrice(Sides.opposite(side));
        return best != 0 && Sides.reaches(side, price, best);
    }

    /** The order with the highest priority, or {@code NONE}. */
    public int first(Instrument instrument, Side side) {
        return firstAt(instrument.bestLevel(side));
    }

    /** The order next in priority, or {@code NONE}. */
    public int behind(Order order) {
        return order.behind() == NONE ? firstBehindLevelOf(order) : order.behind();
    }

    public int firstBehindLevelOf(Order order) {
        return firstAt(levels.behind(order.level()));
    }

    /** The shown total at a resting order's price. */
    public long levelQuantity(Order order) {
        return level.moveTo(order.level()).quantity();
    }

    /** Puts an order at the back of its level, just before the feed says so. Returns the level's new quantity. */
    public long add(Instrument instrument, Order order, long shownQuantity) {
        if (!order.hasRow()) {
            order.takeRow();
        }
        order.setShown(shownQuantity);
        order.setJoined(instrument.lastFeedNumber() + 1);
        return enqueue(instrument, order);
    }

    long enqueue(Instrument instrument, Order order) {
        int joined = levels.occupy(Levels.rung(instrument, Sides.sells(order.side()), order.price()));
        long best = instrument.bestPrice(order.side());
        if (best == 0 || !Sides.reaches(order.side(), best, order.price())) {
            instrument.setBest(order.side(), order.price(), joined);
        }
        int last = level.moveTo(joined).last();
        order.joinLevel(joined, last);
        if (last == NONE) {
            level.setFirst(order.row());
        } else {
            orders.set(last, Order.QUEUE.next(), order.row());
        }
        level.setLast(order.row());
        return level.addQuantity(order.shown());
    }

    /** Takes some of what an order shows; one that then shows nothing leaves the book. Returns the level's new quantity. */
    public long reduce(Instrument instrument, Order order, long quantity) {
        long levelQuantity = level.moveTo(order.level()).addQuantity(-quantity);
        long shown = order.shown() - quantity;
        order.setShown(shown);
        if (shown == 0) {
            dequeue(instrument, order);
        }
        return levelQuantity;
    }

    /** Visits whole levels behind a price (0 for all) until it has seen enough. Returns the last price, or 0 at the end. */
    public long forEachOrder(Instrument instrument, Side side, long behindPrice, int enough, Consumer<Order> visitor) {
        int row = behindPrice == 0
                ? first(instrument, side)
                : firstAt(levels.behindRung(Levels.rung(instrument, Sides.sells(side), behindPrice)));
        Order order = new Order(orders);
        long price = behindPrice;
        long joined = 0;
        for (int seen = 0; row != NONE; row = behind(order)) {
            if (order.moveTo(row).price() != price && seen >= enough) {
                return price;
            }
            invariant(order.ahead() == NONE || joined < order.joined(), "a queue is in order of joining");
            price = order.price();
            joined = order.joined();
            seen++;
            visitor.accept(order);
        }
        return 0;
    }

    private void dequeue(Instrument instrument, Order order) {
        int ahead = order.ahead();
        int behind = order.behind();

        if (ahead == NONE) {
            level.setFirst(behind);
        } else {
            orders.set(ahead, Order.QUEUE.next(), behind);
        }
        if (behind == NONE) {
            level.setLast(ahead);
        } else {
            orders.set(behind, Order.QUEUE.previous(), ahead);
        }
        if ((ahead | behind) == NONE) {
            closeLevel(instrument, order.side(), order.level());
        }
        order.leaveLevel();
    }

    private void closeLevel(Instrument instrument, Side side, int emptied) {
        invariant(level.quantity() == 0, "an empty level shows nothing");
        if (emptied == instrument.bestLevel(side)) {
            int next = levels.behind(emptied);
            instrument.setBest(side, next == NONE ? 0 : levels.price(instrument, side, next), next);
        }
        levels.vacate(emptied);
    }

    private int firstAt(int occupied) {
        if (occupied == NONE) {
            return NONE;
        }
        levels.checkUnlessTrusting(Levels.page(occupied));
        return Level.peekFirst(levels, occupied);
    }
}
