package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.core.store.Store;

/**
 * The leverage and the margin mode that accounts have chosen for perpetuals, and the money of their isolated pools. A <i>pool</i> is
 * {@link #CROSS} or a row here, which is the blank one until the pool has first had an order. An account with any choice has a flag, and
 * a row for book 0 with its usual mode and its totals. An isolated margin is among the holds of its {@link Balance}, so all that
 * reads a balance sees the cross pool.
 */
public final class MarginChoices extends KeyedTable {
    public static final int CROSS = -1;
    /** In place of a book. */
    public static final int USUAL = 0;
    /** A leverage of 1. */
    public static final int LOWEST_LEVERAGE = 100;

    public static final long NO_LIMIT = -1;

    /** With its entry in the index, and what a risk replica keeps of its pool. */
    static final long BYTES = 224;

    static final long BYTES_BEFORE_VERSION_SEVEN = 160;

    private static final int MOST = 8_000_000;

    private static final Layout LAYOUT = Layout.chained("marginChoice", 16);
    private static final Column MARGIN = LAYOUT.number("margin");
    private static final Column HOLDS = LAYOUT.number("holds");
    private static final Column MADE = LAYOUT.unsigned("made", Layout.FLAG_BITS);
    private static final Column ISOLATED = LAYOUT.unsigned("isolated", Layout.FLAG_BITS);
    private static final Column LEVERAGE = LAYOUT.unsigned("leverage", 20);
    /** One more than the position limit. */
    private static final Column BARRED_FROM = LAYOUT.unsigned("barredFrom", Layout.AMOUNT_BITS);

    private static final Column STALLS = LAYOUT.unsigned("stalls", 3);
    private static final Column LIQUIDATIONS = LAYOUT.unsigned("liquidationCount", Integer.SIZE);
    /** Among the {@link StirredPools}, from 1. */
    static final Column PLACE = LAYOUT.derived("place", 24);

    /** The row for book 0 is no pool, and so is never stirred. */
    private static final Column ALL_ORDERS = PLACE;

    private static final Column ALL_MARGINS = LAYOUT.derived("allMargins", Long.SIZE);

    // From version 7, the parts of the margin that are the position's and the orders'.
    private static final Column OWN = LAYOUT.number("own");
    private static final Column RESERVE = LAYOUT.number("reserve");
    /** Of the plain buys, and of the plain sells, at their reserved marks. */
    private static final Column[] WORTH = {
        LAYOUT.derived("worthOfBuys", Long.SIZE), LAYOUT.derived("worthOfSells", Long.SIZE)
    };

    public final StirredPools stirred;

    private final State state;
    private final Account owner;
    private final AccountSet isolating;
    private int limits;

    MarginChoices(Store store, State state) {
        super(store, LAYOUT);
        stirred = new StirredPools(this, state.looseEnds);
        this.state = state;
        this.owner = new Account(state.accounts);
        isolating = new AccountSet(store);
        allocate(NONE);
        state.passing.add(this, OWN, RESERVE);
    }

    /** The least rate of initial margin that a leverage in hundredths allows. */
    public static int rateOf(int leverage) {
        return leverage == 0 ? 0 : (int) ((Arithmetic.MILLION + leverage - 1) / leverage);
    }

    /** The account's choice for that book, or the blank row. */
    public int rowOf(int account, int book) {
        return find(AccountTable.key(account, book));
    }

    public boolean hasAny(int account) {
        return owner.find(account) && owner.choosesMargin();
    }

    /** The pool of a perpetual's position and orders. */
    public int poolOf(Account account, int perpetual) {
        return account.choosesMargin() ? poolOf(account.id(), perpetual) : CROSS;
    }

    public int poolOf(int account, int perpetual) {
        return poolOfRow(account, rowOf(account, perpetual));
    }

    /** @param row what {@link #rowOf} gave */
    public int poolOfRow(int account, int row) {
        return isIsolated(row == NONE ? rowOf(account, USUAL) : row) ? row : CROSS;
    }

    public boolean isIsolated(int row) {
        return is(row, ISOLATED);
    }

    /** In hundredths, or 0. */
    public int leverage(int row) {
        return getInt(row, LEVERAGE);
    }

    public int chosenBps(int row) {
        return rateOf(leverage(row));
    }

    public int account(int row) {
        return AccountTable.account(key(row));
    }

    public int book(int row) {
        return AccountTable.id(key(row));
    }

    /** Whether there is memory for what {@link #make} would add. */
    public boolean fits(int account, int book) {
        int more = (hasAny(account) ? 0 : 1) + (book != USUAL && rowOf(account, book) == NONE ? 1 : 0);
        return more == 0 || (highestRow() + more <= MOST && state.footprint.fitsExtra(bytesOfEach() * more));
    }

    long bytesOfEach() {
        return state.version.active() >= 7 ? BYTES : BYTES_BEFORE_VERSION_SEVEN;
    }

    /** Returns the account's choice for that book, which is new if it had none. */
    public int make(int account, int book) {
        int row = rowOf(account, book);
        if (row == NONE) {
            boolean isolated = book != USUAL && isIsolated(make(account, USUAL));
            row = insert(AccountTable.key(account, book));
            set(row, MADE, true);
            set(row, ISOLATED, isolated);
            owner.moveTo(account).setChoosesMargin();
        }
        return row;
    }

    /** Only while the account has nothing on that book. */
    public void setIsolated(int row, boolean isolated) {
        set(row, ISOLATED, isolated);
        noteIfIsolated(row);
    }

    private void noteIfIsolated(int row) {
        if (isIsolated(row)) {
            isolating.add(account(row));
        }
    }

    /** Whether it may have an isolated pool. Copies can differ in that, so it must not reach an output. */
    public boolean hasIsolated(Account account) {
        return account.choosesMargin() && isolating.contains(account.id());
    }

    public void setLeverage(int row, int leverage) {
        set(row, LEVERAGE, leverage);
    }

    /** What an operator has set for this account and book, or {@link #NO_LIMIT}. */
    public long positionLimit(int row) {
        return get(row, BARRED_FROM) - 1;
    }

    public void setPositionLimit(int row, long limit) {
        limits += (limit == NO_LIMIT ? 0 : 1) - (is(row, BARRED_FROM) ? 1 : 0);
        set(row, BARRED_FROM, limit + 1);
    }

    /** On the whole venue. */
    public boolean haveAnyLimit() {
        return limits > 0;
    }

    /** The most to which an order may take the account's position and orders on one side. */
    public long mostExposure(Account account, Instrument perpetual) {
        long limit = account.choosesMargin() ? positionLimit(rowOf(account.id(), perpetual.id())) : NO_LIMIT;
        return limit == NO_LIMIT ? perpetual.maxQuantity() : Math.min(limit, perpetual.maxQuantity());
    }

    /** The part of the balance that an isolated pool has. */
    public long margin(int pool) {
        return get(pool, MARGIN);
    }

    /** Of its orders. */
    public long holds(int pool) {
        return get(pool, HOLDS);
    }

    /** What the position can lose. */
    public long cash(int pool) {
        long money = Math.subtractExact(margin(pool), holds(pool));
        return state.version.active() >= 7 ? Math.min(own(pool), money - reserve(pool)) : money;
    }

    public long own(int pool) {
        return get(pool, OWN);
    }

    public void setOwn(int pool, long own) {
        set(pool, OWN, own);
    }

    public long reserve(int pool) {
        return get(pool, RESERVE);
    }

    public void setReserve(int pool, long reserve) {
        set(pool, RESERVE, reserve);
    }

    public long worth(int pool, BookSide side) {
        return get(pool, WORTH[side.sells()]);
    }

    void addWorth(int pool, BookSide side, long change) {
        add(pool, WORTH[side.sells()], change);
    }

    /** As {@link #moveTo}, for money that is the position's. */
    public void moveToPosition(int pool, long amount) {
        moveTo(pool, amount);
        if (state.version.active() >= 7) {
            add(pool, OWN, amount);
        }
    }

    /** Of all the account's isolated pools together. */
    public long allMargins(Account account) {
        return account.choosesMargin() ? get(rowOf(account.id(), USUAL), ALL_MARGINS) : 0;
    }

    /** Likewise. */
    public int allOrders(Account account) {
        return account.choosesMargin() ? getInt(rowOf(account.id(), USUAL), ALL_ORDERS) : 0;
    }

    /** Gives an isolated pool that much more of the balance, and the cross pool that much less. */
    public void moveTo(int pool, long amount) {
        if (amount != 0) {
            long margin = add(pool, MARGIN, amount);
            add(rowOf(account(pool), USUAL), ALL_MARGINS, amount);
            state.balances.setAside(account(pool), amount);
            state.assets.addOverdrawn(Assets.MARGIN_ASSET, Math.min(0, margin - amount) - Math.min(0, margin));
        }
    }

    /** Returns its new holds. */
    long hold(int pool, long change) {
        return add(pool, HOLDS, change);
    }

    void countOrders(int account, int change) {
        add(rowOf(account, USUAL), ALL_ORDERS, change);
    }

    public long liquidationCount(Account account, int pool) {
        return pool == CROSS ? account.liquidationCount() : get(pool, LIQUIDATIONS);
    }

    public void countLiquidation(Account account, int pool) {
        if (pool == CROSS) {
            account.countLiquidation();
            state.touched.add(account.id());
        } else {
            set(pool, LIQUIDATIONS, (get(pool, LIQUIDATIONS) + 1) & LIQUIDATIONS.ones());
            stirred.add(pool);
        }
    }

    /** As {@link Account#countStall}. */
    public boolean countStall(Account account, int pool) {
        if (pool == CROSS) {
            return account.countStall();
        }
        set(pool, STALLS, Math.min(get(pool, STALLS) + 1, STALLS.ones()));
        return get(pool, STALLS) == STALLS.ones();
    }

    public void forgetStalls(Account account, int pool) {
        if (pool == CROSS) {
            account.forgetStalls();
        } else {
            set(pool, STALLS, 0);
        }
    }

    /** Tells those who follow margins that this choice, or its pool's money, has changed. */
    public void announce(int row) {
        state.changed.add(owner.moveTo(account(row)));
        state.touched.addIf(1, account(row), book(row), 0);
    }

    public void announcePoolsOn(int book) {
        for (int row = 1; row <= highestRow(); row++) {
            if (isIsolated(check(row)) && book(row) == book) {
                announce(row);
            }
        }
    }

    @Override
    protected void derive(int row) {
        owner.moveTo(account(row)).setChoosesMargin();
        noteIfIsolated(row);
        add(rowOf(account(row), USUAL), ALL_MARGINS, margin(row));
        limits += is(row, BARRED_FROM) ? 1 : 0;
    }

    @Override
    protected RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        forEachInRowOrder(visitor);
    }

    @Override
    protected String describeKey(long key) {
        return AccountTable.account(key) + "/" + AccountTable.id(key);
    }
}
