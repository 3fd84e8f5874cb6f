package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;
import java.util.function.Predicate;
import meridian.core.store.Numbers;
import meridian.protocol.Quotes;

/**
 * Orders picked for cancelling, which come out in ascending order ID. It is a binary heap that keeps its memory. Orders go
 * in and come out in groups, so that their cache misses overlap.
 */
public final class Selection {
    private static final int GROUP = 64;

    private final Orders table;
    private final Order order;
    private final Prefetch prefetch;
    private final Numbers offered = new Numbers(GROUP);
    private final Numbers oldest = new Numbers(GROUP);
    private int taken;

    private long[] orderIds = new long[1024];
    private int[] rows = new int[orderIds.length];
    private int size;
    private Predicate<Order> wanted;

    public Selection(State state) {
        table = state.orders;
        order = new Order(table);
        prefetch = state.prefetch;
    }

    /** Starts a selection that keeps only the wanted orders of those offered. */
    public Selection of(Predicate<Order> wanted) {
        invariant(size == 0 && taken == oldest.size, "selections do not overlap");
        this.wanted = wanted;
        return this;
    }

    void offer(int row) {
        offered.add(row);
        if (offered.size == GROUP) {
            keepWanted();
        }
    }

    /** Ends the offers, and returns how many orders there are to take. */
    public int close() {
        keepWanted();
        return size;
    }

    public int takeOldest() {
        if (taken == oldest.size) {
            taken = 0;
            oldest.clear();
            while (size > 0 && oldest.size < GROUP) {
                oldest.add(pop());
            }
            prefetch.beforeCancelling(oldest);
        }
        return oldest.values[taken++];
    }

    private void keepWanted() {
        table.touch(offered);

        for (int index = 0; index < offered.size; index++) {
            if (wanted.test(order.moveTo(offered.values[index]))) {
                push(Quotes.rank(order.id()), order.row());
            }
        }
        offered.clear();
    }

    private void push(long orderId, int row) {
        if (size == rows.length) {
            orderIds = Arrays.copyOf(orderIds, 2 * size);
            rows = Arrays.copyOf(rows, 2 * size);
        }
        int place = size++;
        for (int parent = (place - 1) / 2; place > 0 && orderIds[parent] > orderId; parent = (place - 1) / 2) {
            put(place, orderIds[parent], rows[parent]);
            place = parent;
        }
        put(place, orderId, row);
    }

    private int pop() {
        int first = rows[0];
        long lastId = orderIds[--size];
        int place = 0;
        for (int child = 1; child < size; child = 2 * place + 1) {
            // By the sign of the difference, since a branch would be a coin toss. The place after the last is harmless.
            int smaller = child + (int) (orderIds[child + 1] - orderIds[child] >>> Long.SIZE - 1);
            if (orderIds[smaller] >= lastId) {
                break;
            }
            put(place, orderIds[smaller], rows[smaller]);
            place = smaller;
        }
        put(place, lastId, rows[size]);
        return first;
    }

    private void put(int place, long orderId, int row) {
        orderIds[place] = orderId;
        rows[place] = row;
    }
}
