package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.SessionKind;

/** What a request needs of its session. The rest is in {@link Logins}, which keeps this row to a cache line. */
public final class Sessions extends DenseTable {
    public static final int MAX_ID = 999_999;
    public static final int MAX_ORDERS_PER_SECOND = 1_000_000_000;

    private static final int WIDTH = 8;
    private static final Layout LAYOUT = new Layout("session", WIDTH);
    private static final Column KIND = LAYOUT.unsigned("kind", Layout.ENUM_BITS);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column CANCEL_ON_DISCONNECT = LAYOUT.unsigned("cancelOnDisconnect", Layout.FLAG_BITS);
    private static final Column ORDERS_PER_SECOND = LAYOUT.signed("ordersPerSecond", Integer.SIZE);
    private static final Column BURST = LAYOUT.signed("burst", Integer.SIZE);
    private static final Column DUE = LAYOUT.number("dueNanos");
    private static final Column REQUESTS = LAYOUT.number("requests");
    private static final Column RESPONSES = LAYOUT.number("responses");

    Sessions(Store store) {
        super(store, LAYOUT);
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    public void open(
            int session, SessionKind kind, int account, boolean cancelOnDisconnect, int ordersPerSecond, int burst) {
        insert(session);
        set(session, KIND, kind.value());
        set(session, ACCOUNT, account);
        set(session, CANCEL_ON_DISCONNECT, cancelOnDisconnect);
        set(session, ORDERS_PER_SECOND, ordersPerSecond);
        set(session, BURST, burst);
    }

    public SessionKind kind(int session) {
        return SessionKind.get((short) get(session, KIND));
    }

    public boolean isClearing(int session) {
        return exists(session) && kind(session) == SessionKind.Clearing;
    }

    public int account(int session) {
        return getInt(session, ACCOUNT);
    }

    public boolean cancelsOnDisconnect(int session) {
        return is(session, CANCEL_ON_DISCONNECT);
    }

    public int ordersPerSecond(int session) {
        return getInt(session, ORDERS_PER_SECOND);
    }

    public int burst(int session) {
        return getInt(session, BURST);
    }

    /** Takes one order from the session's allowance, if there is one left. */
    public boolean takeAllowance(int session, long nowNanos) {
        int ordersPerSecond = ordersPerSecond(session);
        if (ordersPerSecond == 0) {
            return true;
        }
        long intervalNanos = 1_000_000_000 / ordersPerSecond;
        long dueNanos = Math.max(get(session, DUE), nowNanos) + intervalNanos;
        if (dueNanos - nowNanos > burst(session) * intervalNanos) {
            return false;
        }
        set(session, DUE, dueNanos);
        return true;
    }

    public long nextClientOrderId(int session) {
        return get(session, REQUESTS) + 1;
    }

    public void countRequest(int session) {
        add(session, REQUESTS, 1);
    }

    public long lastResponseNumber(int session) {
        return get(session, RESPONSES);
    }

    public long nextResponseNumber(int session) {
        return add(check(session), RESPONSES, 1);
    }
}
