package meridian.frontend.feeds.snapshot;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.sbe.Side;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/** The copied queue at one price. An order that has left stays in its place, with no quantity. A copy of levels alone has one place, with order ID 0. */
final class Level {
    final Side side;
    final long price;
    long total;

    /** An order ID and a quantity for each place. It starts small, since every order may have a price to itself. */
    private long[] queue = new long[2];

    private int places;

    /** Of the places as they were when they were filled. Only a complete copy is changed otherwise, and is then used at once. */
    private long sum;

    /** For each part but the last of a level that came in parts: the feed's number when it was read, and the places so far. */
    private NavigableMap<Long, Integer> parts;

    /** Null until an order is looked for. It then has each order's last place among those that {@link #earlierPlaces} covers. */
    private Long2LongHashMap lastPlaces;

    /** For each place, the one before it of the same order, or -1. */
    private IntArrayList earlierPlaces;

    Level(Side side, long price) {
        this.side = side;
        this.price = price;
    }

    int places() {
        return places;
    }

    long orderId(int place) {
        return queue[2 * place];
    }

    long quantity(int place) {
        return queue[2 * place + 1];
    }

    /** For a copy of levels alone. */
    void setTotal(long quantity) {
        places = 0;
        total = 0;
        add(0, quantity);
    }

    void add(long orderId, long quantity) {
        if (2 * places == queue.length) {
            queue = Arrays.copyOf(queue, 2 * queue.length);
        }
        queue[2 * places] = orderId;
        queue[2 * places + 1] = quantity;
        sum += sumOf(places++);
        total += quantity;
    }

    boolean isSound() {
        long found = 0;
        for (int place = 0; place < places; place++) {
            found += sumOf(place);
        }
        return found == sum;
    }

    private long sumOf(int place) {
        return Sums.of(Sums.of(price, orderId(place)), quantity(place));
    }

    void endPart(long number) {
        parts = parts == null ? new TreeMap<>() : parts;
        parts.put(number, places);
    }

    /** For a change from before the last part was read. Unless the order rests in a part from before the change, a later part reflects it. */
    void reduceInEarlierPart(long number, long orderId, long quantity) {
        Map.Entry<Long, Integer> part = parts == null ? null : parts.lowerEntry(number);
        int place = part == null ? -1 : lastPlace(orderId, part.getValue());
        if (place >= 0 && quantity(place) > 0) {
            reduce(place, orderId, quantity);
        }
    }

    void reduce(long orderId, long quantity) {
        reduce(lastPlace(orderId, places), orderId, quantity);
    }

    /** An order that has rejoined is there more than once, and only its last place counts. */
    private int lastPlace(long orderId, int end) {
        if (lastPlaces == null) {
            lastPlaces = new Long2LongHashMap(-1);
            earlierPlaces = new IntArrayList();
        }
        for (int place = earlierPlaces.size(); place < places; place++) {
            earlierPlaces.addInt((int) lastPlaces.put(orderId(place), place));
        }
        int place = (int) lastPlaces.get(orderId);
        while (place >= end) {
            place = earlierPlaces.getInt(place);
        }
        return place;
    }

    private void reduce(int place, long orderId, long quantity) {
        if (place < 0 || quantity(place) < quantity) {
            throw new IllegalStateException("the feed reduces more of order " + orderId + " than rests");
        }
        queue[2 * place + 1] -= quantity;
        total -= quantity;
    }
}
