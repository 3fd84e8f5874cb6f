package meridian.reference.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import meridian.protocol.sbe.Side;
import org.agrona.collections.Long2ObjectHashMap;

/** The bids or the asks of one book, in priority. */
final class BookSide {
    /** The same levels as in the tree, for finding one without a walk through it. */
    final Long2ObjectHashMap<Level> levelsByPrice = new Long2ObjectHashMap<>();

    private final TreeMap<Long, Level> levels;
    private Level top;

    /** An auction's count is at this order, or null. It moves on when the order leaves. */
    Order nextToCount;

    /** A queue, linked through its orders. */
    static final class Level {
        Order first;
        Order last;
        private long shown;
    }

    BookSide(Side side) {
        levels = new TreeMap<>(side == Side.Buy ? Comparator.reverseOrder() : Comparator.<Long>naturalOrder());
    }

    /** Null if the side is empty. */
    Order best() {
        return top == null ? null : top.first;
    }

    /** In priority. */
    Collection<Level> levels() {
        return levels.values();
    }

    /** At most {@code limit} orders in priority, up to the first that fails the test. */
    List<Order> first(int limit, Predicate<Order> test) {
        List<Order> orders = new ArrayList<>();
        for (Level level : levels.values()) {
            for (Order order = level.first; order != null; order = order.behind) {
                if (orders.size() == limit || !test.test(order)) {
                    return orders;
                }
                orders.add(order);
            }
        }
        return orders;
    }

    List<Order> first(int limit) {
        return first(limit, order -> true);
    }

    /** Puts the order at the back of its level, and returns the level's quantity. */
    long join(Order order, long shown) {
        Level level = levelsByPrice.get(order.price);
        if (level == null) {
            level = new Level();
            levelsByPrice.put(order.price, level);
            levels.put(order.price, level);
            findTop();
        }
        order.level = level;
        order.shown = shown;
        link(level, level.last, order);
        link(level, order, null);
        level.shown += shown;
        return level.shown;
    }

    /** An order that then shows nothing leaves. Returns the level's quantity. */
    long reduce(Order order, long quantity) {
        Level level = order.level;
        order.shown -= quantity;
        level.shown -= quantity;
        if (order.shown == 0) {
            nextToCount = order == nextToCount ? behind(order) : nextToCount;
            link(level, order.ahead, order.behind);
        }
        if (level.first == null) {
            levelsByPrice.remove(order.price);
            levels.remove(order.price);
            findTop();
        }
        return level.shown;
    }

    /** The next in priority, or null. */
    Order behind(Order order) {
        if (order.behind != null) {
            return order.behind;
        }
        Map.Entry<Long, Level> next = levels.higherEntry(order.price);
        return next == null ? null : next.getValue().first;
    }

    private void findTop() {
        top = levels.isEmpty() ? null : levels.firstEntry().getValue();
    }

    /** Null stands for an end of the queue. */
    private static void link(Level level, Order ahead, Order behind) {
        if (ahead == null) {
            level.first = behind;
        } else {
            ahead.behind = behind;
        }
        if (behind == null) {
            level.last = ahead;
        } else {
            behind.ahead = ahead;
        }
    }
}
