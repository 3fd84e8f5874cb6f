package meridian.core.state;

import static meridian.core.store.Table.NONE;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Finds a session's oldest orders on one side of a book, however many it has on the other. A ring for each side would cost every order
 * of a large account, so these lists are brought up to date only when they are asked. They decide nothing, and can be dropped at any time.
 */
final class OrdersBySide {
    private final Orders orders;
    private final OpenOrders open;
    /** By session, book and side. */
    private final Map<Long, Queue> queues = new TreeMap<>();

    private long entries;

    OrdersBySide(Orders orders, OpenOrders open) {
        this.orders = orders;
        this.open = open;
    }

    /** Drops the lists once most of their entries must be of orders that have gone. */
    void trim(int openOrders) {
        if (entries > 2L * openOrders) {
            queues.clear();
            entries = 0;
        }
    }

    /** Offers up to that many, and returns how many. */
    int select(Account account, int session, BookSide side, int limit, Selection selection) {
        int instrument = side.instrument.id();
        long key = ((long) session << Integer.SIZE) | (2L * instrument + side.sells());
        Queue queue = queues.computeIfAbsent(key, absent -> new Queue(side.sells()));
        open.visit(account, session, instrument, queue.newestId, NONE, Integer.MAX_VALUE, queue);
        return queue.offer(limit, selection);
    }

    private final class Queue implements IntPredicate {
        private final long sells;
        private final IntArrayList rows = new IntArrayList();
        private final LongArrayList ids = new LongArrayList();
        private int first;
        /** Of either side. */
        private long newestId;

        Queue(long sells) {
            this.sells = sells;
            entries++;
        }

        @Override
        public boolean test(int row) {
            newestId = orders.idOf(row);
            if (orders.get(row, Order.SELLS) == sells) {
                rows.addInt(row);
                ids.addLong(newestId);
                entries++;
            }
            return true;
        }

        int offer(int limit, Selection selection) {
            int offered = 0;
            int end = first;
            for (; end < rows.size() && offered < limit; end++) {
                if (isOpen(end)) {
                    selection.offer(rows.getInt(end));
                    offered++;
                }
            }
            dropEndedBefore(end);
            return offered;
        }

        private void dropEndedBefore(int end) {
            int kept = end;
            for (int index = end - 1; index >= first; index--) {
                if (isOpen(index)) {
                    kept--;
                    rows.setInt(kept, rows.getInt(index));
                    ids.setLong(kept, ids.getLong(index));
                }
            }
            first = kept;
        }

        private boolean isOpen(int index) {
            return orders.idOf(rows.getInt(index)) == ids.getLong(index);
        }
    }
}
