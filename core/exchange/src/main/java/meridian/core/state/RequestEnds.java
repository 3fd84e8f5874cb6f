package meridian.core.state;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.Quotes;

/**
 * Each trader's last client order ID at the end of the timeline in which its session was opened, and of each later one in which it made a
 * request. A venue that loses history uses those IDs again, so only these say which order an {@code orderRef} meant in which timeline.
 */
public final class RequestEnds extends DenseTable {
    private static final Layout LAYOUT = new Layout("requestEnd", 4);
    private static final Column LAST_ID = LAYOUT.number("lastClientOrderId");
    /** It is never 0, since a snapshot would leave out a blank last row, and a loaded copy would then use its number again. */
    private static final Column NEXT_TIMELINE = LAYOUT.unsigned("nextTimeline", Integer.SIZE);

    private static final Column EARLIER = LAYOUT.unsigned("earlierEnd", Integer.SIZE);

    /** @param timeline its number in this history */
    public record End(int timeline, long lastClientOrderId) {}

    /** By session. */
    private static final class Newest extends DenseTable {
        private static final Layout LAYOUT = new Layout("newestRequestEnd", 4);
        private static final Column END = LAYOUT.unsigned("end", Integer.SIZE);

        Newest(Store store) {
            super(store, LAYOUT);
        }

        int of(int session) {
            return exists(session) ? getInt(session, END) : NONE;
        }

        void put(int session, int end) {
            set(insert(session), END, end);
        }
    }

    private final State state;
    private final Newest newest;

    RequestEnds(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        newest = state.store.add(new Newest(state.store));
    }

    /** A timeline cannot be refused, so on a venue with no memory left an end takes the row of one that names no open order. */
    public void record(Session session, int endedTimeline) {
        long lastId = session.nextClientOrderId() - 1;
        int before = newest.of(session.id());
        if (before != NONE && lastIdOf(before) == lastId) {
            return;
        }
        int freed = before == NONE || state.footprint.fitsRequestEnd() ? NONE : forgetOne(session);
        int row = freed == NONE ? insert(highestRow() + 1L) : freed;
        set(row, LAST_ID, lastId);
        set(row, NEXT_TIMELINE, endedTimeline + 1);
        set(row, EARLIER, newest.of(session.id()));
        newest.put(session.id(), row);
    }

    /** Newest first. */
    public List<End> of(int session) {
        return IntStream.iterate(newest.of(session), row -> row != NONE, row -> getInt(row, EARLIER))
                .mapToObj(row -> new End(getInt(check(row), NEXT_TIMELINE) - 1, get(row, LAST_ID)))
                .toList();
    }

    /** Takes out the newest end whose timeline has left no order open, and returns its row, or else {@code NONE}. */
    private int forgetOne(Session session) {
        NavigableSet<Long> open = idsOfOpenOrders(session);
        for (int later = NONE, row = newest.of(session.id()); row != NONE; later = row, row = getInt(row, EARLIER)) {
            int earlier = getInt(check(row), EARLIER);
            // With the oldest, a finished order's name can be worked out again from its record.
            boolean mustStay = earlier == NONE && state.version.active() >= 5;
            if (!mustStay
                    && open.subSet(lastIdOf(earlier), false, lastIdOf(row), true)
                            .isEmpty()) {
                if (later == NONE) {
                    newest.put(session.id(), earlier);
                } else {
                    set(later, EARLIER, earlier);
                }
                return row;
            }
        }
        return NONE;
    }

    private NavigableSet<Long> idsOfOpenOrders(Session session) {
        NavigableSet<Long> ids = new TreeSet<>();
        Account account = new Account(state.accounts).moveTo(session.account());
        int book = 0;
        while (session.openOrders() > 0 && (book = state.openOrders.nextBook(account, session.id(), book)) != 0) {
            state.openOrders.visit(account, session.id(), book, 0, NONE, order -> {
                ids.add(Quotes.clientOrderIdOf(state.orders.get(order, Order.ORDER_REF)));
                return true;
            });
        }
        return ids;
    }

    private long lastIdOf(int row) {
        return row == NONE ? 0 : get(check(row), LAST_ID);
    }
}
