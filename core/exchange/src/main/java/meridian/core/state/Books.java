package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.function.Consumer;
import meridian.protocol.sbe.Side;
import org.agrona.collections.LongLongConsumer;

/** Resting orders in price-time priority. An order is returned as its row, for the caller's cursor to check. */
public final class Books {
    private final Orders orders;
    private final Auctions auctions;
    private final Levels levels;
    private final Instruments instruments;
    /** Walking a book leaves this alone, since a snapshot may do that on another thread while views are answered. */
    private final Level level;

    Books(State state) {
        this.orders = state.orders;
        this.auctions = state.auctions;
        this.levels = state.levels;
        this.instruments = state.instruments;
        this.level = new Level(levels);
    }

    /** The order with the highest priority, or {@code NONE}. */
    public int first(BookSide side) {
        return firstAt(side.bestLevel());
    }

    /** The order next in priority, or {@code NONE}. */
    public int behind(Order order) {
        return order.behind() == NONE ? firstBehindLevelOf(order) : order.behind();
    }

    public int firstBehindLevelOf(Order order) {
        return firstAt(levelBehind(instruments.peekSide(order.instrument(), order.sells()), order.level()));
    }

    /** What is shown at the limit and at better prices. It stops at {@code enough}, and returns that if there are more prices than it may visit. */
    public long shownThrough(BookSide side, long limit, long enough, int mostPrices) {
        long shown = 0;
        int next = side.bestLevel();
        for (int visited = 0;
                next != NONE && shown < enough && side.signed(side.price(levels.rung(next)) - limit) >= 0;
                visited++) {
            shown = visited < mostPrices ? shown + level.moveTo(next).quantity() : enough;
            next = levels.behind(next);
        }
        return shown;
    }

    /** The best levels' prices and shown totals. It reads no order, since each would be a wait for memory (journal/1850). */
    public void forEachLevel(BookSide side, int most, LongLongConsumer visitor) {
        int next = side.bestLevel();
        if (next != NONE) {
            levels.checkUnlessTrusting(Levels.page(next));
        }
        for (int seen = 0; next != NONE && seen < most; seen++) {
            visitor.accept(side.price(levels.rung(next)), Level.peekQuantity(levels, next));
            next = side.hasLeftTheGrid() ? levelBehind(side, next) : levels.behindChecked(next);
        }
    }

    /** Puts an order at the back of its level, just before the feed says so. Returns the level's new quantity. */
    public long add(BookSide side, Order order, long shownQuantity) {
        if (!order.hasRow()) {
            order.takeRow();
        }
        order.setShown(shownQuantity);
        order.setJoined(side.instrument.lastFeedNumber() + 1);
        return enqueue(side, order);
    }

    long enqueue(BookSide side, Order order) {
        boolean isBest = !side.reaches(side.bestPrice(), order.price()) || side.bestPrice() == 0;
        int joined = levels.occupy(side.use(side.rung(order.price())), isBest ? side.bestLevel() : NONE);
        if (isBest) {
            side.setBest(order.price(), joined);
        }
        int last = level.moveTo(joined).append(order.row());
        order.joinLevel(joined, last);
        if (last != NONE) {
            orders.link(last, Order.QUEUE.next(), order.row());
        }
        return level.addQuantity(order.shown());
    }

    /** Takes some of what an order shows; one that then shows nothing leaves the book. Returns the level's new quantity. */
    public long reduce(BookSide side, Order order, long quantity) {
        long levelQuantity = level.moveTo(order.level()).addQuantity(-quantity);
        long shown = order.shown() - quantity;
        order.setShown(shown);
        if (shown == 0) {
            dequeue(side, order);
        }
        return levelQuantity;
    }

    /** Visits whole levels behind a price (0 for all) until it has seen enough. Returns the last price, or 0 at the end. */
    public long forEachOrder(Instrument instrument, Side side, long behindPrice, int enough, Consumer<Order> visitor) {
        int row = behindPrice == 0
                ? first(instrument.side(side))
                : firstAt(levelBehindPrice(instrument.side(side), behindPrice));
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

    private void dequeue(BookSide side, Order order) {
        if (side.instrument.isInAuction()) {
            auctions.onLeaving(side, order);
        }
        int ahead = order.ahead();
        int behind = order.behind();

        if (ahead == NONE) {
            level.setFirst(behind);
        } else {
            orders.link(ahead, Order.QUEUE.next(), behind);
        }
        if (behind == NONE) {
            level.setLast(ahead);
        } else {
            orders.link(behind, Order.QUEUE.previous(), ahead);
        }
        if ((ahead | behind) == NONE) {
            closeLevel(side, order.level());
        }
        order.leaveLevel();
    }

    private void closeLevel(BookSide side, int emptied) {
        invariant(level.quantity() == 0, "an empty level shows nothing");
        if (emptied == side.bestLevel()) {
            int next = levelBehind(side, emptied);
            side.setBest(next == NONE ? 0 : side.price(levels.rung(next)), next);
        }
        if (level.vacate()) {
            levels.onEmptied(Levels.page(emptied));
        }
    }

    private int levelBehind(BookSide side, int ahead) {
        int next = levels.behind(ahead);
        if (!side.hasLeftTheGrid()) {
            return next;
        }
        long rung = levels.rung(ahead);
        long price = side.price(rung);
        return better(
                side,
                next,
                levels.behindRung(rung == side.rungOffGrid(price) ? side.rungOnGrid(price) : side.rungOffGrid(price)));
    }

    private int levelBehindPrice(BookSide side, long price) {
        return better(
                side,
                levels.behindRung(side.rungOnGrid(price)),
                side.hasLeftTheGrid() ? levels.behindRung(side.rungOffGrid(price)) : NONE);
    }

    private int better(BookSide side, int one, int other) {
        if (one == NONE || other == NONE) {
            return one == NONE ? other : one;
        }
        return side.reaches(side.price(levels.rung(one)), side.price(levels.rung(other))) ? one : other;
    }

    private int firstAt(int occupied) {
        if (occupied == NONE) {
            return NONE;
        }
        levels.checkUnlessTrusting(Levels.page(occupied));
        return Level.peekFirst(levels, occupied);
    }
}
