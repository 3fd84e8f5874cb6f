package meridian.core.state;

import static meridian.core.store.Table.NONE;

/**
 * Threads some of an account's orders on one instrument into a ring, oldest first, so that cancelling them all visits
 * no other. The account's {@link OrderIndex} leads to the oldest of each ring.
 */
final class OrderRings {
    private final Orders orders;
    private final OrderIndex index;
    private final Order.Links links;
    private final boolean bySession;
    private final Order visited;

    /** @param bySession whether each session has a ring of its own; if not, name a ring with session 0 */
    OrderRings(Orders orders, OrderIndex index, Order.Links links, boolean bySession) {
        this.orders = orders;
        this.index = index;
        this.links = links;
        this.bySession = bySession;
        this.visited = new Order(orders);
    }

    /** The order must be newer than all in its ring. */
    void add(Account account, Order order) {
        int row = order.row();
        int oldest = oldest(account, session(order), order.instrument());
        if (oldest == NONE) {
            index.add(account, key(order), row);
            orders.link(links, row, row);
        } else {
            orders.link(links, (int) orders.get(oldest, links.previous()), row);
            orders.link(links, row, oldest);
        }
    }

    void remove(Account account, Order order) {
        int row = order.row();
        int previous = (int) orders.get(row, links.previous());
        int next = (int) orders.get(row, links.next());
        if (next == row) {
            index.remove(account, key(order), row);
            return;
        }
        orders.link(links, previous, next);
        if (orders.key(previous) > order.id()) {
            index.move(account, key(order), row, next);
        }
    }

    /** Counts the oldest orders with IDs below a number, up to a limit, and offers them to the selection if there is one. */
    int select(Account account, int session, int instrument, long belowId, int limit, Selection selection) {
        int oldest = oldest(account, session, instrument);
        int count = 0;
        for (int row = oldest;
                row != NONE && count < limit && visited.moveTo(row).id() < belowId;
                count++) {
            if (selection != null) {
                selection.offer(row);
            }
            int next = (int) orders.get(row, links.next());
            row = next == oldest ? NONE : next;
        }
        return count;
    }

    private int oldest(Account account, int session, int instrument) {
        long key = OrderIndex.ringKey(session, instrument);
        for (int slot = index.first(account, key); slot != OrderIndex.NO_SLOT; slot = index.next(account, key, slot)) {
            if (session(visited.moveTo(index.row(account, slot))) == session) {
                return visited.row();
            }
        }
        return NONE;
    }

    private int session(Order order) {
        return bySession ? order.session() : 0;
    }

    private long key(Order order) {
        return OrderIndex.ringKey(session(order), order.instrument());
    }
}
