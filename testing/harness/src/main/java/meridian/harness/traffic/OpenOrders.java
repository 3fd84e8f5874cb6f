package meridian.harness.traffic;

import java.util.Arrays;
import meridian.protocol.sbe.Side;

/** The orders that one trader believes open, oldest first. They share one array, so the young ones share a cache line. */
final class OpenOrders {
    private static final int REF = 0;
    private static final int PRICE = 1;
    private static final int TERMS = 2;
    private static final int FIELDS = 3;
    private static final int YOUNG = 4;
    private static final int FIRST_CAPACITY = 32;

    private long[] orders = new long[FIRST_CAPACITY * FIELDS];
    private int size;

    int size() {
        return size;
    }

    /** References only ever grow, which keeps the array sorted. */
    void add(long orderRef, int instrumentId, Side side, long price, int lots) {
        if (size * FIELDS == orders.length) {
            orders = Arrays.copyOf(orders, orders.length * 2);
        }
        orders[size * FIELDS + REF] = orderRef;
        orders[size * FIELDS + TERMS] = instrumentId << 1 | (side == Side.Buy ? 1 : 0);
        amend(size++, price, lots);
    }

    void amend(int index, long price, int lots) {
        orders[index * FIELDS + PRICE] = price;
        orders[index * FIELDS + TERMS] = (long) lots << 32 | (int) orders[index * FIELDS + TERMS];
    }

    void removeAt(int index) {
        size--;
        System.arraycopy(orders, (index + 1) * FIELDS, orders, index * FIELDS, (size - index) * FIELDS);
    }

    /** Returns whether the order was believed open. */
    boolean remove(long orderRef) {
        // Most that go are young, and the search would begin far from them.
        int low = size > YOUNG && ref(size - YOUNG) <= orderRef ? size - YOUNG : 0;
        int high = size - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (ref(middle) == orderRef) {
                removeAt(middle);
                return true;
            } else if (ref(middle) < orderRef) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return false;
    }

    long ref(int index) {
        return orders[index * FIELDS + REF];
    }

    long price(int index) {
        return orders[index * FIELDS + PRICE];
    }

    int lots(int index) {
        return (int) (orders[index * FIELDS + TERMS] >>> 32);
    }

    int instrumentId(int index) {
        return (int) orders[index * FIELDS + TERMS] >>> 1;
    }

    Side side(int index) {
        return (orders[index * FIELDS + TERMS] & 1) == 1 ? Side.Buy : Side.Sell;
    }
}
