package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;
import meridian.protocol.sbe.SessionKind;

/** What a request needs of its session. The rest is in {@link Logins}, which keeps this row to a cache line. */
public final class Session extends Cursor {
    private static final int WIDTH = 8;
    private static final int TRADER = SessionKind.Trader.value();
    static final Layout LAYOUT = new Layout("session", WIDTH);
    private static final Column KIND = LAYOUT.unsigned("kind", Layout.ENUM_BITS);
    static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column CANCEL_ON_DISCONNECT = LAYOUT.unsigned("cancelOnDisconnect", Layout.FLAG_BITS);
    private static final Column DISABLED = LAYOUT.unsigned("disabled", Layout.FLAG_BITS);
    private static final Column LOCKED = LAYOUT.unsigned("locked", Layout.FLAG_BITS);
    private static final Column ORDERS_ONLY = LAYOUT.unsigned("ordersOnly", Layout.FLAG_BITS);
    private static final Column OUTDATED = LAYOUT.unsigned("outdated", Layout.FLAG_BITS);
    private static final Column READ_ONLY = LAYOUT.unsigned("readOnly", Layout.FLAG_BITS);
    static final Column SPEAKS_FIX = LAYOUT.unsigned("speaksFix", Layout.FLAG_BITS);
    private static final Column ORDERS_PER_SECOND = LAYOUT.signed("ordersPerSecond", Integer.SIZE);
    private static final Column BURST = LAYOUT.signed("burst", Integer.SIZE);
    private static final Column FIRM_BPS = LAYOUT.unsigned("firmBps", Short.SIZE);
    private static final Column DUE = LAYOUT.number("dueNanos");
    private static final Column REQUESTS = LAYOUT.number("requests");
    private static final Column RESPONSES = LAYOUT.number("responses");
    private static final Column OPEN_ORDERS = LAYOUT.derived("openOrders", Layout.ID_BITS);
    private static final Column QUOTES = LAYOUT.derived("quotes", 15); // Twenty on each of 1,023 books.
    private static final Column FIRST_LISTENER = LAYOUT.derived("firstListener", Layout.ID_BITS);
    private static final Column NEXT_LISTENER = LAYOUT.derived("nextListener", Layout.ID_BITS);

    private final Sessions table;

    public Session(Sessions table) {
        super(table, WIDTH);
        this.table = table;
    }

    /** Takes any ID at all, and returns whether there is such a session. */
    public boolean find(int id) {
        return moveToId(id, WIDTH);
    }

    public Session moveTo(int id) {
        moveTo(id, WIDTH);
        return this;
    }

    public void open(
            int id, SessionKind kind, int account, boolean cancelOnDisconnect, int ordersPerSecond, int burst) {
        moveTo(table.insert(id));
        set(KIND, kind.value());
        set(ACCOUNT, account);
        setLimits(cancelOnDisconnect, ordersPerSecond, burst);
    }

    public void setLimits(boolean cancelOnDisconnect, int ordersPerSecond, int burst) {
        set(CANCEL_ON_DISCONNECT, cancelOnDisconnect);
        set(ORDERS_PER_SECOND, ordersPerSecond);
        set(BURST, burst);
    }

    public int id() {
        return row();
    }

    public SessionKind kind() {
        return SessionKind.get((short) get(KIND));
    }

    public boolean mayTrade() {
        return get(KIND) == TRADER && !isReadOnly();
    }

    /** Whether it may only listen and make queries. */
    public boolean isReadOnly() {
        return is(READ_ONLY);
    }

    public void setReadOnly(boolean readOnly) {
        set(READ_ONLY, readOnly);
    }

    public int account() {
        return getInt(ACCOUNT);
    }

    public boolean cancelsOnDisconnect() {
        return is(CANCEL_ON_DISCONNECT);
    }

    public int ordersPerSecond() {
        return getInt(ORDERS_PER_SECOND);
    }

    public int burst() {
        return getInt(BURST);
    }

    /** How large a move of the mark its resting orders reserve for, so that they do not lapse in it. */
    public int firmBps() {
        return getInt(FIRM_BPS);
    }

    public void setFirmBps(int bps) {
        set(FIRM_BPS, bps);
    }

    public boolean isDisabled() {
        return is(DISABLED);
    }

    public void setDisabled(boolean disabled) {
        set(DISABLED, disabled);
    }

    public boolean isOrdersOnly() {
        return is(ORDERS_ONLY);
    }

    public void setOrdersOnly(boolean ordersOnly) {
        set(ORDERS_ONLY, ordersOnly);
    }

    /** Whether it is told about its account, and not just about its own orders. */
    public boolean listens() {
        return account() != 0 && !isOrdersOnly() && !isDisabled();
    }

    /** The next of its account's {@link Listeners}, or 0. */
    public int nextListener() {
        return getInt(NEXT_LISTENER);
    }

    void setNextListener(int session) {
        set(NEXT_LISTENER, session);
    }

    /** Only an account's first session has this. */
    int firstListener() {
        return getInt(FIRST_LISTENER);
    }

    void setFirstListener(int session) {
        set(FIRST_LISTENER, session);
    }

    /** Whether an operator has ended its access since it last logged in. */
    public boolean isLocked() {
        return is(LOCKED);
    }

    public void setLocked(boolean locked) {
        set(LOCKED, locked);
    }

    /** Whether its login is from an earlier timeline, as the times in its requests then are. */
    public boolean isOutdated() {
        return is(OUTDATED);
    }

    public void setOutdated(boolean outdated) {
        set(OUTDATED, outdated);
    }

    /** Whether a FIX engine has ever logged on to this Trader session. It then has a stream of reports too. */
    public boolean speaksFix() {
        return is(SPEAKS_FIX);
    }

    public void startSpeakingFix() {
        set(SPEAKS_FIX, true);
    }

    public int openOrders() {
        return getInt(OPEN_ORDERS);
    }

    void countOpenOrders(int change) {
        count(OPEN_ORDERS, change);
    }

    /** They are among its open orders. */
    public int quotes() {
        return getInt(QUOTES);
    }

    void countQuotes(int change) {
        count(QUOTES, change);
    }

    /** A session without a rate limit pays only for its meetings, and may be so far ahead. */
    public boolean hasAllowance(long nowNanos, long unlimitedAheadNanos) {
        return get(DUE) <= nowNanos
                || get(DUE) - nowNanos
                        <= (ordersPerSecond() == 0 ? unlimitedAheadNanos : (burst() - 1) * intervalNanos());
    }

    /** A costly request may overdraw the allowance, which the session then waits off. */
    public void charge(int units, long leastNanos, long nowNanos) {
        long costNanos = Math.max(units * intervalNanos(), leastNanos);
        if (costNanos != 0) {
            hashIn(weighedAdd(DUE, Math.max(get(DUE), nowNanos) + costNanos - get(DUE)));
        }
    }

    /** Is not positive if it has some, or no rate limit. */
    public long nanosUntilAllowance(long nowNanos) {
        return ordersPerSecond() == 0 ? 0 : get(DUE) - nowNanos - (burst() - 1) * intervalNanos();
    }

    public void restoreAllowance(long nowNanos) {
        set(DUE, Math.min(get(DUE), nowNanos));
    }

    private long intervalNanos() {
        return ordersPerSecond() == 0 ? 0 : 1_000_000_000 / ordersPerSecond();
    }

    public long nextClientOrderId() {
        return get(REQUESTS) + 1;
    }

    public void countRequest() {
        hashIn(weighedAdd(REQUESTS, 1));
    }

    public long lastResponseNumber() {
        return get(RESPONSES);
    }

    public long nextResponseNumber() {
        hashIn(weighedAdd(RESPONSES, 1));
        return get(RESPONSES);
    }
}
