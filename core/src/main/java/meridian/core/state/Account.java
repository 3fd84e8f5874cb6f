package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;

public final class Account extends Cursor {
    private static final int WIDTH = 8;
    static final Layout LAYOUT = new Layout("account", WIDTH);
    private static final Column CLEARING_SESSION = LAYOUT.unsigned("clearingSessionId", Layout.ID_BITS);
    private static final Column FIRST_SESSION = LAYOUT.unsigned("firstSessionId", Layout.ID_BITS);
    private static final Column BLOCKED = LAYOUT.unsigned("blocked", Layout.FLAG_BITS);
    private static final Column MAX_OPEN_ORDERS = LAYOUT.unsigned("maxOpenOrders", Layout.ID_BITS);
    private static final Column LIQUIDATIONS = LAYOUT.number("liquidationCount");
    private static final Column OPEN_ORDERS = LAYOUT.derived("openOrders", Layout.ID_BITS);
    private static final Column WORST_CASE_ERA = LAYOUT.derived("worstCaseEra", 44);
    private static final Column WORST_CASE = LAYOUT.derived("worstCase", Long.SIZE);
    static final Column INDEX_BLOCK = LAYOUT.derived("indexBlock", Long.SIZE);
    private static final Column INDEX_SUM = LAYOUT.derived("indexSum", Long.SIZE);

    private final Accounts table;

    public Account(Accounts table) {
        super(table, WIDTH);
        this.table = table;
    }

    /** Takes any ID at all, and returns whether there is such an account. */
    public boolean find(int id) {
        return moveToId(id, WIDTH);
    }

    public Account moveTo(int id) {
        moveTo(id, WIDTH);
        return this;
    }

    public void open(int id, int clearingSession, int maxOpenOrders) {
        moveTo(table.insert(id));
        set(CLEARING_SESSION, clearingSession);
        set(MAX_OPEN_ORDERS, maxOpenOrders);
    }

    public int id() {
        return row();
    }

    public int clearingSession() {
        return getInt(CLEARING_SESSION);
    }

    public int firstSession() {
        return getInt(FIRST_SESSION);
    }

    public void setFirstSession(int session) {
        set(FIRST_SESSION, session);
    }

    public boolean isBlocked() {
        return is(BLOCKED);
    }

    public void setBlocked(boolean blocked) {
        set(BLOCKED, blocked);
    }

    public int maxOpenOrders() {
        return getInt(MAX_OPEN_ORDERS);
    }

    public int openOrders() {
        return getInt(OPEN_ORDERS);
    }

    public long liquidationCount() {
        return get(LIQUIDATIONS);
    }

    public void countLiquidation() {
        add(LIQUIDATIONS, 1);
    }

    /** The margin check's shortcut: an amount of cash that surely suffices, as long as the era lasts. */
    public long worstCase() {
        return get(WORST_CASE);
    }

    public long worstCaseEra() {
        return get(WORST_CASE_ERA);
    }

    public void setWorstCase(long amount, long era) {
        set(WORST_CASE, amount);
        set(WORST_CASE_ERA, era);
    }

    public void addWorstCase(long change) {
        add(WORST_CASE, change);
    }

    /** Where its part of the {@link OrderIndex} lies, or 0 before its first order. */
    long indexBlock() {
        return get(INDEX_BLOCK);
    }

    void setIndexBlock(long block) {
        set(INDEX_BLOCK, block);
    }

    /** What the entries there must add up to, wrapping round. */
    long indexSum() {
        return get(INDEX_SUM);
    }

    /** Counts an entry in (1) or out (-1). */
    void countIndexEntry(long entry, int change) {
        set(OPEN_ORDERS, openOrders() + change);
        set(INDEX_SUM, indexSum() + change * entry);
    }
}
