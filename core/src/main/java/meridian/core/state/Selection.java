package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;
import java.util.function.Predicate;

/** Orders picked for cancelling, which come out in ascending order ID. It is a binary heap that keeps its memory. */
public final class Selection {
    private final Order offered;
    private long[] orderIds = new long[1024];
    private int[] orders = new int[orderIds.length];
    private int size;
    private Predicate<Order> wanted;

    public Selection(Orders table) {
        offered = new Order(table);
    }

    /** Starts a selection that keeps only the wanted orders of those offered. */
    public Selection of(Predicate<Order> wanted) {
        invariant(size == 0, "selections do not overlap");
        this.wanted = wanted;
        return this;
    }

    public int size() {
        return size;
    }

    void offer(int order) {
        if (!wanted.test(offered.moveTo(order))) {
            return;
        }
        if (size == orders.length) {
            orderIds = Arrays.copyOf(orderIds, 2 * size);
            orders = Arrays.copyOf(orders, 2 * size);
        }
        long orderId = offered.id();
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
