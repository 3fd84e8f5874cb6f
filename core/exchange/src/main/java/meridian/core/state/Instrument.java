package meridian.core.state;

import static meridian.core.state.Instruments.*;
import static meridian.core.state.Instruments.LAST_TRADE;

import java.math.BigInteger;
import meridian.core.rules.RuleVersions;
import meridian.core.rules.Rules;
import meridian.core.store.Cursor;
import meridian.core.view.Listing;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/** One instrument's terms and prices. */
public final class Instrument extends Cursor {
    /** An atom of notional and an atom of fee, for each of the most executions that one order can have. */
    private static final int FRACTIONAL_SLACK = 3_000;

    /**
     * The tick when this copy of the book was made. Levels lie side by side only on that grid. Other prices, which an amendment allows or
     * leaves behind, have a second ladder, so that no order has to move when the tick changes.
     */
    final long grid;

    private final Instruments table;

    private final Assets.Fees fees;
    private final BookSide bids;
    private final BookSide asks;

    // Copies of what orders read and seldom change. The row stays the state, and every change to it is followed by a
    // new copy.
    private Rules rules;
    private long referencePrice;

    /** Is 0 if there is a divisor. */
    private long multiplier;

    private long tierQuantity;
    private long fundingIndex;
    private long lapseDistance;
    private long tickSize;
    private long lotSize;
    private long finestLot;
    private long maxPrice;
    private long maxQuantity;
    private long minNotional;
    private long maxNotional;
    private long maxOpenInterest;
    private long liveUntilNanos;
    private long quorumUntilNanos;
    private int baseAtoms;
    private short baseAsset;
    private short quoteAsset;
    private short makerFeeBps;
    private short takerFeeBps;
    private short listedTakerFeeBps;
    private short initialMarginBps;
    private short maintenanceMarginBps;
    private short slack;
    private byte perpetual;
    private byte suspect;
    private byte open;

    /** Lets damage to the copies be found. */
    private long sumOfCopies;

    Instrument(Instruments table, int id) {
        super(table, Instruments.WIDTH);
        moveTo(id, Instruments.WIDTH);
        this.table = table;
        set(QUORUM_UNTIL, Long.MAX_VALUE);
        copyRow();
        grid = tickSize;
        fees = table.assets.feesOf(quoteAsset);
        bids = new BookSide(this, Side.Buy);
        asks = new BookSide(this, Side.Sell);
        bids.face(asks);
        sumOfCopies = sumOfCopies();
        refresh();
    }

    void refresh() {
        long before = sumOfCopies();
        copyRow();
        bids.followReferencePrice(table.leastBandTicks);
        asks.followReferencePrice(table.leastBandTicks);
        sumOfCopies += sumOfCopies() - before;
    }

    private void copyRow() {
        rules = RuleVersions.get(getInt(RULES));
        baseAtoms = getInt(BASE_ATOMS);
        baseAsset = (short) get(BASE_ASSET);
        quoteAsset = (short) get(QUOTE_ASSET);
        makerFeeBps = (short) get(MAKER_FEE_BPS);
        takerFeeBps = (short) get(TAKER_FEE_BPS);
        listedTakerFeeBps = (short) (takerFeeBps - get(Instruments.FEE_RISE));
        initialMarginBps = (short) get(INITIAL_MARGIN_BPS);
        maintenanceMarginBps = (short) get(MAINTENANCE_MARGIN_BPS);
        slack = (short) (get(DIVISOR) == 1 ? 0 : FRACTIONAL_SLACK);
        perpetual = (byte) (get(KIND) == InstrumentKind.Perpetual.value() ? 1 : 0);
        suspect = (byte) Long.signum(get(SUSPECT_PRICE));
        open = (byte) (status() == InstrumentStatus.Open ? 1 : 0);
        referencePrice = get(REFERENCE_PRICE);
        multiplier = get(DIVISOR) == 1 ? get(MULTIPLIER) : 0;
        tierQuantity = get(TIER_QUANTITY);
        fundingIndex = get(FUNDING_INDEX);
        lapseDistance = isPerpetual() ? Arithmetic.bps(referencePrice, maintenanceMarginBps() / 2) : Long.MAX_VALUE;
        tickSize = get(TICK_SIZE);
        lotSize = get(LOT_SIZE);
        finestLot = is(Instruments.FINEST_LOT) ? get(Instruments.FINEST_LOT) : lotSize;
        maxPrice = get(MAX_PRICE);
        maxQuantity = get(MAX_QUANTITY);
        minNotional = get(MIN_NOTIONAL);
        maxNotional = get(MAX_NOTIONAL);
        maxOpenInterest = get(MAX_OPEN_INTEREST);
        liveUntilNanos = get(INDEX_TIMEOUT) > 0 ? indexLiveUntilNanos() : Long.MIN_VALUE;
        quorumUntilNanos = get(QUORUM_UNTIL);
    }

    private long sumOfCopies() {
        long prices =
                referencePrice + fundingIndex + lapseDistance + tickSize + maxPrice + liveUntilNanos + quorumUntilNanos;
        long amounts = multiplier
                + tierQuantity
                + lotSize
                + finestLot
                + maxQuantity
                + minNotional
                + maxNotional
                + maxOpenInterest
                + baseAtoms;
        int rates = makerFeeBps + takerFeeBps + listedTakerFeeBps + initialMarginBps + maintenanceMarginBps + slack;
        return prices + amounts + rates + baseAsset + quoteAsset + perpetual + suspect + open + bids.sum() + asks.sum();
    }

    boolean copiesMatch() {
        return sumOfCopies == sumOfCopies();
    }

    public BookSide side(Side side) {
        return side(Sides.sells(side));
    }

    /** @param sells 1 or 0 */
    BookSide side(int sells) {
        return sells == 0 ? bids : asks;
    }

    public int id() {
        return row();
    }

    Instrument checked() {
        recheck();
        return this;
    }

    /** Starts bringing what an order needs into the cache, by a field from each of its lines, and returns nothing of use. */
    long touchWhole() {
        return id() + referencePrice + tickSize + open;
    }

    public boolean isPerpetual() {
        return perpetual != 0;
    }

    /** Is 1 for a perpetual and 0 for a spot book. */
    public int perpetualBit() {
        return perpetual;
    }

    public int baseAsset() {
        return baseAsset;
    }

    public int quoteAsset() {
        return quoteAsset;
    }

    public long tickSize() {
        return tickSize;
    }

    public long lotSize() {
        return lotSize;
    }

    /** Every position is a multiple of this, whatever lots the book has had. */
    public long finestLot() {
        return finestLot;
    }

    public int amendments() {
        return getInt(Instruments.AMENDMENTS);
    }

    int listedTakerFeeBps() {
        return listedTakerFeeBps;
    }

    public long maxPrice() {
        return maxPrice;
    }

    public long maxQuantity() {
        return maxQuantity;
    }

    public long minNotional() {
        return minNotional;
    }

    public long maxNotional() {
        return maxNotional;
    }

    public int bandBps() {
        return (int) get(BAND_BPS);
    }

    public int makerFeeBps() {
        return makerFeeBps;
    }

    public int takerFeeBps() {
        return takerFeeBps;
    }

    public int initialMarginBps() {
        return initialMarginBps;
    }

    public int maintenanceMarginBps() {
        return maintenanceMarginBps;
    }

    public int liquidationFeeBps() {
        return (int) get(LIQUIDATION_FEE_BPS);
    }

    public long tierQuantity() {
        return tierQuantity;
    }

    public long maxOpenInterest() {
        return maxOpenInterest;
    }

    public void setLimits(long maxPrice, long maxQuantity, long maxOpenInterest) {
        set(MAX_PRICE, maxPrice);
        set(MAX_QUANTITY, maxQuantity);
        set(MAX_OPEN_INTEREST, maxOpenInterest);
        refresh();
    }

    /** As {@link #up}, for amounts that no limit has yet kept inside 64 bits. */
    public BigInteger upUnbounded(long price, long quantity) {
        return Arithmetic.ceilUnbounded(price, quantity, get(MULTIPLIER), get(DIVISOR));
    }

    /** What a quantity is worth at a price, in quote atoms, rounded down. */
    public long down(long price, long quantity) {
        return multiplier != 0 ? price * quantity * multiplier : divided(price, quantity);
    }

    public long up(long price, long quantity) {
        return multiplier != 0 ? price * quantity * multiplier : -divided(price, -quantity);
    }

    private long divided(long price, long quantity) {
        return Arithmetic.floor(price, quantity, get(DIVISOR));
    }

    /** A price times a quantity is in quote atoms once it is multiplied by this and divided by the next. One of them is 1. */
    public long valueMultiplier() {
        return get(MULTIPLIER);
    }

    public long valueDivisor() {
        return get(DIVISOR);
    }

    /** The price at which a quantity is worth this amount, rounded down. */
    public long priceOf(long amount, long quantity) {
        return Arithmetic.floor(amount, get(DIVISOR), quantity * get(MULTIPLIER));
    }

    /** The quantity that is worth this amount at a price, rounded down. */
    public long quantityFor(long amount, long price) {
        return Arithmetic.floor(amount, get(DIVISOR), price * get(MULTIPLIER));
    }

    /** The funding that a position owes once the funding index has risen by this much. */
    long fundingOwed(long size, long rise) {
        return multiplier != 0
                ? Arithmetic.ceil(size * multiplier, rise, Arithmetic.MILLION)
                : Arithmetic.ceil(size * get(MULTIPLIER), rise, get(DIVISOR) * Arithmetic.MILLION);
    }

    /** The most that rounding can cost one incoming order. */
    public long slack() {
        return slack;
    }

    public long baseAtoms(long quantity) {
        return quantity * baseAtoms;
    }

    public long clampPrice(long price) {
        return Math.max(tickSize(), Math.min(maxPrice(), price));
    }

    public InstrumentStatus status() {
        return InstrumentStatus.get((short) get(STATUS));
    }

    public boolean isOpen() {
        return open != 0;
    }

    public boolean takesOrders() {
        return isOpen() || status() == InstrumentStatus.Auction;
    }

    public boolean takesCancels() {
        return isOpen() || (status() != InstrumentStatus.Halted && status() != InstrumentStatus.Uncrossing);
    }

    public boolean isInAuction() {
        return !isOpen() && (status() == InstrumentStatus.Auction || status() == InstrumentStatus.Uncrossing);
    }

    /** Only an auction can leave the best bid at or above the best ask. */
    public boolean isCrossed() {
        return bids.crosses(bids.bestPrice());
    }

    /** Whether its auction has closed and has more to trade. No order may then leave, or it could set the price and not trade. */
    public boolean isFrozen() {
        return status() == InstrumentStatus.Uncrossing && isCrossed();
    }

    public void setStatus(InstrumentStatus status) {
        set(STATUS, status.value());
        refresh();
        table.onNewStatus(this);
    }

    public Rules rules() {
        return rules;
    }

    public void setRules(Rules rules) {
        set(RULES, rules.version());
        refresh();
    }

    public long lastFeedNumber() {
        return get(FEED_MESSAGES);
    }

    public long nextFeedNumber() {
        hashIn(weighedAdd(FEED_MESSAGES, 1));
        return lastFeedNumber();
    }

    /** The middle of the band: a perpetual's mark, or a spot book's index price, or its last trade if that is stale. */
    public long referencePrice() {
        return referencePrice;
    }

    /** How far the mark of a perpetual may move against what a resting order has reserved for. Spot orders never lapse. */
    public long lapseDistance() {
        return lapseDistance;
    }

    public long markPrice() {
        return isPerpetual() ? referencePrice() : 0;
    }

    public void setReferencePrice(long price) {
        if (price != referencePrice) { // A spot book with no index comes here for each trade.
            set(REFERENCE_PRICE, price);
            refresh();
        }
    }

    /** Is 0 until the book has traded under cluster version 4. */
    public long lastTrade() {
        return get(LAST_TRADE);
    }

    public void setLastTrade(long price) {
        hashIn(weighedAdd(LAST_TRADE, price - lastTrade()));
    }

    public long indexPrice() {
        return get(INDEX_PRICE);
    }

    public long indexObservedNanos() {
        return get(INDEX_TIME);
    }

    public void setIndexPrice(long price, long observedNanos) {
        set(INDEX_PRICE, price);
        set(INDEX_TIME, observedNanos);
        refresh();
    }

    public int indexTimeoutMillis() {
        return (int) get(INDEX_TIMEOUT);
    }

    /** A price that was too far from the index to be believed on its own, or 0. */
    public long suspectPrice() {
        return get(SUSPECT_PRICE);
    }

    public void setSuspectPrice(long price) {
        set(SUSPECT_PRICE, price);
        refresh();
    }

    /** Whether a quorum of its feeds has fresh prices. A book with no feeds needs none. */
    public boolean hasQuorum(long nowNanos) {
        return nowNanos <= quorumUntilNanos;
    }

    void setQuorumUntilNanos(long nanos) {
        set(QUORUM_UNTIL, nanos);
        refresh();
    }

    /** Spot trading needs no index. */
    public boolean trustsIndex(long nowNanos) {
        return !isPerpetual() || suspect == 0 && hasLiveIndex(nowNanos);
    }

    public boolean hasLiveIndex(long nowNanos) {
        return nowNanos <= liveUntilNanos;
    }

    long indexLiveUntilNanos() {
        return get(INDEX_TIME) + get(INDEX_TIMEOUT) * 1_000_000;
    }

    /** Whether a liquidation may close a position of this size. A suspect price in its favour may be the true one. */
    public boolean allowsLiquidating(long size, long nowNanos) {
        boolean reprieved = suspect != 0 && Long.signum(suspectPrice() - indexPrice()) == Long.signum(size);
        return size != 0 && isOpen() && !reprieved && hasLiveIndex(nowNanos);
    }

    /** In millionths of a price unit. */
    public long fundingIndex() {
        return fundingIndex;
    }

    public void setFundingIndex(long index) {
        set(FUNDING_INDEX, index);
        refresh();
    }

    /** In its quote asset. */
    public void addFees(long amount) {
        fees.add(amount);
    }

    public long openInterest() {
        return get(OPEN_INTEREST);
    }

    public void addOpenInterest(long change) {
        add(OPEN_INTEREST, change);
    }

    /** Its place in the race of {@link Drift}. */
    long drift() {
        return get(DRIFT);
    }

    void setDrift(long place) {
        set(DRIFT, place);
    }

    int firstIceberg() {
        return (int) get(FIRST_ICEBERG);
    }

    void setFirstIceberg(int order) {
        set(FIRST_ICEBERG, order);
    }

    public boolean isWindingUp() {
        return status() == InstrumentStatus.Delisted && !isWoundUp();
    }

    public boolean isWoundUp() {
        return is(WOUND_UP);
    }

    /** Delisting has closed the positions of the accounts up to this ID. */
    public int settledAccounts() {
        return (int) get(SETTLED_ACCOUNTS);
    }

    public void setSettledAccounts(int account) {
        set(SETTLED_ACCOUNTS, account);
    }

    public void finishWindingUp() {
        set(WOUND_UP, 1);
    }

    public byte[] symbol() {
        return table.getBytes(id(), SYMBOL);
    }

    public Listing listing(int quoteDecimals) {
        table.pricing.check(id());
        return new Listing(
                id(),
                InstrumentKind.get((short) get(KIND)),
                Symbols.text(symbol()),
                baseAsset(),
                quoteAsset(),
                (int) get(PRICE_DECIMALS),
                (int) get(QUANTITY_DECIMALS),
                tickSize(),
                lotSize(),
                maxPrice(),
                maxQuantity(),
                minNotional(),
                maxNotional(),
                get(LISTING_PRICE),
                bandBps(),
                makerFeeBps(),
                takerFeeBps(),
                initialMarginBps(),
                maintenanceMarginBps(),
                liquidationFeeBps(),
                table.pricing.fundingIntervalSeconds(id()),
                indexTimeoutMillis(),
                table.pricing.indexStepBps(id()),
                tierQuantity(),
                maxOpenInterest(),
                table.pricing.impactNotional(id()),
                quoteDecimals);
    }
}
