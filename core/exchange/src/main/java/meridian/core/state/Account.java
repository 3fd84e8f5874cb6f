package meridian.core.state;

import meridian.core.store.Blocks;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;

public final class Account extends Cursor {
    private static final int WIDTH = 8;
    private static final int ICEBERG_BITS = 15;

    /** How often a term of the estimate is rounded when it is made. The exact figure may round as often again. */
    private static final int ROUNDINGS = 4;

    static final Layout LAYOUT = new Layout("account", WIDTH);

    // They are placed by hand, to fit one cache line.
    private static final Column CLEARING_SESSION = LAYOUT.inWord(2).unsigned("clearingSessionId", Layout.ID_BITS);
    static final Column FIRST_SESSION = LAYOUT.inWord(2).unsigned("firstSessionId", Layout.ID_BITS);
    private static final Column BLOCKED = LAYOUT.inWord(3).unsigned("blocked", Layout.FLAG_BITS);
    private static final Column MAX_OPEN_ORDERS = LAYOUT.inWord(2).unsigned("maxOpenOrders", Layout.ID_BITS);
    private static final Column STALLS = LAYOUT.inWord(3).unsigned("stalls", 3);
    static final Column LIQUIDATIONS = LAYOUT.inWord(4).unsigned("liquidationCount", Integer.SIZE);
    private static final Column MAX_ICEBERGS = LAYOUT.inWord(3).unsigned("maxIcebergs", ICEBERG_BITS);
    private static final Column WITHDRAWALS_FROZEN = LAYOUT.inWord(3).unsigned("withdrawalsFrozen", Layout.FLAG_BITS);
    private static final Column FEE_TIER = LAYOUT.inWord(3).unsigned("feeTier", 4);
    private static final Column OPEN_ORDERS = LAYOUT.inWord(3).derived("openOrders", Layout.ID_BITS);
    private static final Column HAS_RINGS = LAYOUT.inWord(3).derived("hasRings", Layout.FLAG_BITS);
    private static final Column CHANGED = LAYOUT.inWord(3).derived("changed", Layout.FLAG_BITS);
    private static final Column CHOOSES_MARGIN = LAYOUT.inWord(3).derived("choosesMargin", Layout.FLAG_BITS);
    private static final Column HAS_ATTACHED = LAYOUT.inWord(3).derived("hasAttachedOrders", Layout.FLAG_BITS);
    private static final Column POSITIONS = LAYOUT.inWord(4).derived("positions", Layout.SHORT_ID_BITS);
    private static final Column LAP = LAYOUT.inWord(5).derived("lap", 38);
    private static final Column SENSITIVITY = LAYOUT.inWord(6).derived("sensitivity", 36);
    private static final Column REQUIREMENT = LAYOUT.inWord(7).derived("requirement", Long.SIZE);
    private static final Column INDEX_BITS = LAYOUT.inWord(3).derived("indexBits", 5);
    private static final Column INDEX_LINE = LAYOUT.inWord(6).derived("indexLine", 28);
    private static final Column INDEX_ENTRIES = LAYOUT.inWord(4).derived("indexEntries", Layout.ID_BITS + 2);
    private static final Column HOLDINGS_BITS = LAYOUT.inWord(2).derived("holdingsBits", 4);
    private static final Column HOLDINGS_LINE = LAYOUT.inWord(5).derived("holdingsLine", 26);
    private static final Column HOLDINGS = LAYOUT.inWord(3).derived("holdings", Layout.SHORT_ID_BITS + 1);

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
        standOn(id, WIDTH, WIDTH);
        return this;
    }

    public void open(int id, int clearingSession, int maxOpenOrders, int maxIcebergs) {
        moveTo(table.insert(id));
        table.derive(id);
        set(CLEARING_SESSION, clearingSession);
        setLimits(maxOpenOrders, maxIcebergs);
    }

    public void setLimits(int maxOpenOrders, int maxIcebergs) {
        set(MAX_OPEN_ORDERS, maxOpenOrders);
        set(MAX_ICEBERGS, maxIcebergs);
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

    public boolean areWithdrawalsFrozen() {
        return is(WITHDRAWALS_FROZEN);
    }

    public void setWithdrawalsFrozen(boolean frozen) {
        set(WITHDRAWALS_FROZEN, frozen);
    }

    public int maxOpenOrders() {
        return getInt(MAX_OPEN_ORDERS);
    }

    public int openOrders() {
        return getInt(OPEN_ORDERS);
    }

    void countOpenOrders(int change) {
        count(OPEN_ORDERS, change);
    }

    /** Whether its orders are threaded into rings by session and book, which {@link OpenOrders} does only once they are many. */
    boolean hasRings() {
        return is(HAS_RINGS);
    }

    /** For reading ahead. */
    static boolean peekHasRings(Accounts table, int id) {
        return table.peek(id, HAS_RINGS) != 0;
    }

    void setHasRings(boolean hasRings) {
        set(HAS_RINGS, hasRings);
    }

    /** If so, it is in {@link ChangedAccounts}, which would be a cache miss away. */
    boolean isNotedAsChanged() {
        return is(CHANGED);
    }

    void setNotedAsChanged(boolean noted) {
        set(CHANGED, noted);
    }

    /** Whether it has any {@link MarginChoices}. */
    public boolean choosesMargin() {
        return is(CHOOSES_MARGIN);
    }

    void setChoosesMargin() {
        set(CHOOSES_MARGIN, true);
    }

    /** Whether it has any {@link AttachedOrders}. */
    public boolean hasAttachedOrders() {
        return is(HAS_ATTACHED);
    }

    void setHasAttachedOrders(boolean hasAny) {
        set(HAS_ATTACHED, hasAny);
    }

    /** Whether its cross pool has no position. */
    public boolean isFlat() {
        return !is(POSITIONS);
    }

    public int positions() {
        return getInt(POSITIONS);
    }

    public void countPositions(int change) {
        count(POSITIONS, change);
    }

    public int feeTier() {
        return getInt(FEE_TIER);
    }

    public void setFeeTier(int tier) {
        set(FEE_TIER, tier);
    }

    public int maxIcebergs() {
        return getInt(MAX_ICEBERGS);
    }

    public int icebergs() {
        return table.icebergs.getInt(id());
    }

    void countIcebergs(int change) {
        table.icebergs.setInt(id(), icebergs() + change);
    }

    /** It wraps round, since it only has to tell one proposal from the last. */
    public long liquidationCount() {
        return get(LIQUIDATIONS);
    }

    public void countLiquidation() {
        set(LIQUIDATIONS, liquidationCount() + 1 & LIQUIDATIONS.ones());
    }

    /** Counts a liquidation that ran out of meetings, and returns whether there have been too many to wait for the book. */
    public boolean countStall() {
        set(STALLS, Math.min(get(STALLS) + 1, STALLS.ones()));
        return get(STALLS) == STALLS.ones();
    }

    public void forgetStalls() {
        set(STALLS, 0);
    }

    /** An estimate of initial margin less unrealised profit. Each of its terms is valued at the mark of its own time. */
    public long requirement() {
        return get(REQUIREMENT);
    }

    /** The most by which that estimate can be wrong now. */
    public long doubt(Drift drift) {
        long parts = age(drift);
        boolean bounded = parts <= Drift.LIMIT && get(SENSITIVITY) < SENSITIVITY.ones();
        return bounded ? get(SENSITIVITY) * (parts + 2) : Long.MAX_VALUE;
    }

    /** How much further the marks can drift before that doubt is this large. It may be negative. */
    public long reach(Drift drift, long amount) {
        long sensitivity = get(SENSITIVITY);
        boolean bounded = amount > 0 && sensitivity > 0 && sensitivity < SENSITIVITY.ones();
        return bounded ? Math.min(Drift.LIMIT, amount / sensitivity - 2) - age(drift) : 0;
    }

    /**
     * The drift's lead up to which its cross pool surely has equity, given its cash less this estimate. Unlike {@link #doubt}, it holds at any age.
     * The estimate's margin is wrong by at most its swing, and its profit by the swing for each time that a mark has moved by itself.
     */
    public long solventUntil(long surplus) {
        long sensitivity = get(SENSITIVITY);
        int doublings =
                Long.numberOfLeadingZeros(sensitivity * (Drift.PARTS + 2)) - Long.numberOfLeadingZeros(surplus) - 1;
        return surplus > 0 && sensitivity < SENSITIVITY.ones() ? get(LAP) + doublings * Drift.DOUBLING : 0;
    }

    /** How far the marks may have drifted since the estimate was exact. */
    public long age(Drift drift) {
        return drift.since(get(LAP));
    }

    /** Rises with every adjustment of the estimate, until it is made afresh. Is -1 once it can rise no more. */
    public long revision() {
        return get(SENSITIVITY) < SENSITIVITY.ones() ? get(SENSITIVITY) : -1;
    }

    /** Starts the estimate again from nothing. Should the lap not fit, an earlier one is as safe. */
    public void clearRequirement(Drift drift) {
        set(LAP, Math.min(drift.lap(), LAP.ones()));
        set(REQUIREMENT, 0);
        set(SENSITIVITY, 0);
    }

    /** Adds terms that, were their marks to double, would change by at most {@code swing} together. */
    public void addRequirement(long amount, long swing, int terms) {
        setWord(REQUIREMENT.word(), Math.addExact(requirement(), amount));
        count(
                SENSITIVITY,
                Math.min((swing >> Drift.PART_BITS) + (long) terms * ROUNDINGS, SENSITIVITY.ones() - get(SENSITIVITY)));
    }

    /** Where its part of the {@link OrderIndex} lies, or 0 before its first order. */
    long indexBlock() {
        return block(get(INDEX_BITS), get(INDEX_LINE));
    }

    /** For reading ahead. */
    static long peekIndexBlock(Accounts table, int id) {
        return block(table.peek(id, INDEX_BITS), table.peek(id, INDEX_LINE));
    }

    private static long block(long bits, long line) {
        return bits << Integer.SIZE | line << Blocks.SMALLEST_BITS;
    }

    void setIndexBlock(long block) {
        set(INDEX_BITS, Blocks.bits(block));
        set(INDEX_LINE, Blocks.start(block) >> Blocks.SMALLEST_BITS);
    }

    int countIndexEntries(int change) {
        count(INDEX_ENTRIES, change);
        return getInt(INDEX_ENTRIES);
    }

    /** Where its part of the {@link HoldingIndex} lies, or 0 before its first holding. */
    long holdingsBlock() {
        return block(get(HOLDINGS_BITS), get(HOLDINGS_LINE));
    }

    /** The same for any ID at all. */
    static long holdingsBlock(Accounts table, int id) {
        return table.isAllocated(id) ? peekHoldingsBlock(table, table.checkUnlessTrusting(id)) : 0;
    }

    /** For reading ahead. */
    static long peekHoldingsBlock(Accounts table, int id) {
        return block(table.peek(id, HOLDINGS_BITS), table.peek(id, HOLDINGS_LINE));
    }

    void setHoldingsBlock(long block) {
        set(HOLDINGS_BITS, Blocks.bits(block));
        set(HOLDINGS_LINE, Blocks.start(block) >> Blocks.SMALLEST_BITS);
    }

    /** Its rows of positions, and its balances outside the margin asset. */
    public int holdings() {
        return getInt(HOLDINGS);
    }

    int countHoldings(int change) {
        count(HOLDINGS, change);
        return getInt(HOLDINGS);
    }
}
