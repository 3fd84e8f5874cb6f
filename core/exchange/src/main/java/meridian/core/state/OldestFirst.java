package meridian.core.state;

import java.util.Arrays;

/** A binary heap of orders' rows, by the rank of their IDs. It keeps its memory. */
final class OldestFirst {
    private long[] orderIds = new long[1024];
    private int[] rows = new int[orderIds.length];
    private int size;

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    void push(long orderId, int row) {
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

    int pop() {
        int first = rows[0];
        long lastId = orderIds[--size];
        int place = 0;
        for (int child = 1; child < size; child = 2 * place + 1) {
            // By the sign of the difference, since a branch would be a coin toss. The place after the last is harmless.
            int smaller = child + (int) ((orderIds[child + 1] - orderIds[child]) >>> (Long.SIZE - 1));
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
