package meridian.reference.model;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import meridian.protocol.sbe.Side;

/** The bids or the asks of one book, in priority. */
final class BookSide {
    private final TreeMap<Long, Level> levels;

    private static final class Level {
        final Set<Order> queue = new LinkedHashSet<>();
        long shown;
    }

    BookSide(Side side) {
        levels = new TreeMap<>(side == Side.Buy ? Comparator.reverseOrder() : Comparator.<Long>naturalOrder());
    }

    /** Null if the side is empty. */
    Order best() {
        return levels.isEmpty()
                ? null
                : levels.firstEntry().getValue().queue.iterator().next();
    }

    /** Visits at most {@code limit} orders, for as long as the visitor returns true. */
    void walk(int limit, Predicate<Order> visitor) {
        int visited = 0;
        for (Level level : levels.values()) {
            for (Order order : level.queue) {
                if (visited++ == limit || !visitor.test(order)) {
                    return;
                }
            }
        }
    }

    /** Puts the order at the back of its level, and returns the level's quantity. */
    long join(Order order, long shown) {
        Level level = levels.computeIfAbsent(order.price, price -> new Level());
        level.queue.add(order);
        order.shown = shown;
        level.shown += shown;
        return level.shown;
    }

    /** An order that then shows nothing leaves. Returns the level's quantity. */
    long reduce(Order order, long quantity) {
        Level level = levels.get(order.price);
        order.shown -= quantity;
        level.shown -= quantity;
        if (order.shown == 0) {
            level.queue.remove(order);
        }
        if (level.queue.isEmpty()) {
            levels.remove(order.price);
        }
        return level.shown;
    }
}
