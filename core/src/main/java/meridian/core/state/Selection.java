package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Orders picked for cancelling, which come out in ascending order ID. It is a binary heap that keeps its memory. */
public final class Selection {
    private long[] orderIds = new long[1024];
    private int[] orders = new int[orderIds.length];
    private int size;
    private IntPredicate wanted;

    /** Starts a selection that keeps only the wanted orders of those offered. */
    public Selection of(IntPredicate wanted) {
        invariant(size == 0, "selections do not overlap");
        this.wanted = wanted;
        return this;
    }

    public int size() {
        return size;
    }

    void offer(long orderId, int order) {
        if (!wanted.test(order)) {
            return;
        }
        if (size == orders.length) {
            orderIds = Arrays.copyOf(orderIds, 2 * size);
            orders = Arrays.copyOf(orders, 2 * size);
        }
        int place = size++;
        for (int parent = (place - 1) / 2; place > 0 && orderIds[parent] > orderId; parent = (place - 1) / 2) {
            put(place, orderIds[parent], orders[parent]);
            place = parent;
        }
        put(place, orderId, order);
    }

    public int takeOldest() {
        int oldest = orders[0];
        long lastId = orderIds[--size];
        int place = 0;
        for (int child = 1; child < size; child = 2 * place + 1) {
            int smaller = child + 1 < size && orderIds[child + 1] < orderIds[child] ? child + 1 : child;
            if (orderIds[smaller] > lastId) {
                break;
            }
            put(place, orderIds[smaller], orders[smaller]);
            place = smaller;
        }
        put(place, lastId, orders[size]);
        return oldest;
    }

    private void put(int place, long orderId, int order) {
        orderIds[place] = orderId;
        orders[place] = order;
    }
}
