package meridian.core.state;

import static meridian.core.state.Instruments.*;
import static meridian.core.state.Instruments.LAST_TRADE;

import meridian.core.rules.RuleVersions;
import meridian.core.rules.Rules;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/**
 * One instrument's market: its status, its prices and the two sides of its book. With a replica's JVM options it fills four cache lines
 * exactly, so one more field would cost many orders a cache miss.
 */
public final class Instrument extends Terms {
    /**
     * The tick when this copy of the book was made. Levels lie side by side only on that grid. Other prices, which an amendment allows or
     * leaves behind, have a second ladder, so that no order has to move when the tick changes.
     */
    final long grid;

    private final Assets.Fees fees;
    private final BookSide bids;
    private final BookSide asks;

    // Copies of what orders read and seldom change. The row stays the state, and every change to it is followed by a
    // new copy.
    private Rules rules;
    private long referencePrice;

    private long fundingIndex;
    private long lapseDistance;
    private long liveUntilNanos;
    private long quorumUntilNanos;
    private byte suspect;
    private byte open;
    private byte tooFewFeeds;

    /** Lets damage to the copies be found. */
    private long sumOfCopies;

    Instrument(Instruments table, int id) {
        super(table, id);
        set(QUORUM_UNTIL, Long.MAX_VALUE);
        copyRow();
        grid = tickSize();
        fees = table.assets.feesOf(quoteAsset());
        bids = new BookSide(this, Side.Buy);
        asks = new BookSide(this, Side.Sell);
        bids.face(asks);
        sumOfCopies = sumOfCopies();
        refresh();
    }

    void refresh() {
        long before = sumOfCopies();
        copyRow();
        bids.followReferencePrice(table().leastBandTicks);
        asks.followReferencePrice(table().leastBandTicks);
        sumOfCopies += sumOfCopies() - before;
    }

    private void copyRow() {
        copyTerms();
        rules = RuleVersions.get(getInt(RULES));
        suspect = (byte) Long.signum(get(SUSPECT_PRICE));
        open = (byte) (status() == InstrumentStatus.Open ? 1 : 0);
        tooFewFeeds = (byte) get(Instruments.TOO_FEW_FEEDS);
        referencePrice = get(REFERENCE_PRICE);
        fundingIndex = get(FUNDING_INDEX);
        lapseDistance = isPerpetual() ? Arithmetic.bps(referencePrice, maintenanceMarginBps() / 2) : Long.MAX_VALUE;
        liveUntilNanos = get(INDEX_TIMEOUT) > 0 ? indexLiveUntilNanos() : Long.MIN_VALUE;
        quorumUntilNanos = get(QUORUM_UNTIL);
    }

    private long sumOfCopies() {
        long prices = referencePrice + fundingIndex + lapseDistance + liveUntilNanos + quorumUntilNanos;
        return sumOfTerms() + prices + suspect + open + tooFewFeeds + bids.sum() + asks.sum();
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

    Instrument checked() {
        recheck();
        return this;
    }

    /** Starts bringing what an order needs into the cache, by a field from each of its lines, and returns nothing of use. */
    long touchWhole() {
        return id() + touchForValuing() + liveUntilNanos;
    }

    /** Likewise what the value and the margin of a position need. */
    long touchForValuing() {
        return tierQuantity() + referencePrice;
    }

    public void setLimits(long maxPrice, long maxQuantity, long maxOpenInterest) {
        set(MAX_PRICE, maxPrice);
        set(MAX_QUANTITY, maxQuantity);
        set(MAX_OPEN_INTEREST, maxOpenInterest);
        refresh();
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

    public boolean takesCancels(Version version) {
        return isOpen()
                || ((status() != InstrumentStatus.Halted || version.active() >= 5)
                        && status() != InstrumentStatus.Uncrossing);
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
        set(Instruments.AWAITS_CLOCKS, false);
        refresh();
        table().onNewStatus(this);
    }

    /** Whether it is to open by itself when the clocks agree. Any new status ends that. */
    public boolean awaitsClocks() {
        return is(Instruments.AWAITS_CLOCKS);
    }

    public void awaitClocks() {
        set(Instruments.AWAITS_CLOCKS, true);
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

    /** Whether enough feeds stand behind its index for anybody to take a new risk on it. */
    public boolean isFedSafely(long nowNanos) {
        return hasQuorum(nowNanos) && tooFewFeeds == 0;
    }

    public boolean hasTooFewFeeds() {
        return tooFewFeeds != 0;
    }

    public void setTooFewFeeds(boolean tooFew) {
        set(Instruments.TOO_FEW_FEEDS, tooFew);
        refresh();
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

    /** What a position is worth at the mark, less the funding that it owes, and before its cost. */
    public long worth(long size, long paidFundingIndex) {
        long rise = fundingIndex() - paidFundingIndex;
        return down(referencePrice(), size) - (rise == 0 ? 0 : fundingOwed(size, rise));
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

    /** Delisting has deleveraged the bankrupt accounts up to this ID. */
    public int clearedAccounts() {
        return (int) get(Instruments.CLEARED_ACCOUNTS);
    }

    public void setClearedAccounts(int account) {
        set(Instruments.CLEARED_ACCOUNTS, account);
    }

    public void finishWindingUp() {
        set(WOUND_UP, 1);
    }
}
