package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

public final class Accounts extends DenseTable {
    public static final int MAX_ID = 999_999;

    private static final int WIDTH = 8;
    private static final Layout LAYOUT = new Layout("account", WIDTH);
    private static final Column CLEARING_SESSION = LAYOUT.unsigned("clearingSessionId", Layout.ID_BITS);
    private static final Column FIRST_SESSION = LAYOUT.unsigned("firstSessionId", Layout.ID_BITS);
    private static final Column BLOCKED = LAYOUT.unsigned("blocked", Layout.FLAG_BITS);
    private static final Column MAX_OPEN_ORDERS = LAYOUT.unsigned("maxOpenOrders", Layout.ID_BITS);
    private static final Column LIQUIDATIONS = LAYOUT.number("liquidationCount");
    private static final Column OPEN_ORDERS = LAYOUT.derived("openOrders", Layout.ID_BITS);
    private static final Column WORST_CASE_ERA = LAYOUT.derived("worstCaseEra", 44);
    private static final Column WORST_CASE = LAYOUT.derived("worstCase", Long.SIZE);

    Accounts(Store store) {
        super(store, LAYOUT);
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    public void open(int account, int clearingSession, int maxOpenOrders) {
        insert(account);
        set(account, CLEARING_SESSION, clearingSession);
        set(account, MAX_OPEN_ORDERS, maxOpenOrders);
    }

    public int clearingSession(int account) {
        return getInt(account, CLEARING_SESSION);
    }

    public int firstSession(int account) {
        return getInt(account, FIRST_SESSION);
    }

    public void setFirstSession(int account, int session) {
        set(account, FIRST_SESSION, session);
    }

    public boolean isBlocked(int account) {
        return is(account, BLOCKED);
    }

    public void setBlocked(int account, boolean blocked) {
        set(account, BLOCKED, blocked);
    }

    public int maxOpenOrders(int account) {
        return getInt(account, MAX_OPEN_ORDERS);
    }

    public int openOrders(int account) {
        return getInt(account, OPEN_ORDERS);
    }

    void addOpenOrders(int account, int change) {
        add(account, OPEN_ORDERS, change);
    }

    public long liquidationCount(int account) {
        return get(account, LIQUIDATIONS);
    }

    public void countLiquidation(int account) {
        add(account, LIQUIDATIONS, 1);
    }

    /** The margin check's shortcut: an amount of cash that surely suffices, as long as the era lasts. */
    public long worstCase(int account) {
        return get(account, WORST_CASE);
    }

    public long worstCaseEra(int account) {
        return get(account, WORST_CASE_ERA);
    }

    public void setWorstCase(int account, long amount, long era) {
        set(account, WORST_CASE, amount);
        set(account, WORST_CASE_ERA, era);
    }

    public void addWorstCase(int account, long change) {
        add(account, WORST_CASE, change);
    }
}
