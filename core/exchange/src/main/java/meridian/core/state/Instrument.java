package meridian.core.state;

import static meridian.core.state.Instruments.*;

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

    private final Instruments table;

    // Copies of the fixed terms that are read many times for each order.
    private final int perpetual;
    private final int baseAsset;
    private final int quoteAsset;
    private final int takerFeeBps;
    private final int initialMarginBps;
    private final int slack;
    private final long tierQuantity;

    /** Is 0 if there is a divisor. */
    private final long multiplier;

    Instrument(Instruments table, int id) {
        super(table, Instruments.WIDTH);
        moveTo(id, Instruments.WIDTH);
        this.table = table;
        perpetual = get(KIND) == InstrumentKind.Perpetual.value() ? 1 : 0;
        baseAsset = getInt(BASE_ASSET);
        quoteAsset = getInt(QUOTE_ASSET);
        takerFeeBps = getInt(TAKER_FEE_BPS);
        initialMarginBps = getInt(INITIAL_MARGIN_BPS);
        tierQuantity = get(TIER_QUANTITY);
        slack = get(DIVISOR) == 1 ? 0 : FRACTIONAL_SLACK;
        multiplier = get(DIVISOR) == 1 ? get(MULTIPLIER) : 0;
    }

    boolean copiesMatch() {
        return perpetual == (get(KIND) == InstrumentKind.Perpetual.value() ? 1 : 0)
                && baseAsset == get(BASE_ASSET)
                && quoteAsset == get(QUOTE_ASSET)
                && takerFeeBps == get(TAKER_FEE_BPS)
                && initialMarginBps == get(INITIAL_MARGIN_BPS)
                && tierQuantity == get(TIER_QUANTITY)
                && slack == (get(DIVISOR) == 1 ? 0 : FRACTIONAL_SLACK)
                && multiplier == (get(DIVISOR) == 1 ? get(MULTIPLIER) : 0);
    }

    public int id() {
        return row();
    }

    Instrument checked() {
        recheck();
        return this;
    }

    long touchWhole() {
        return touch(Instruments.WIDTH);
    }

    public boolean isPerpetual() {
        return perpetual != 0;
    }

    /** Is 1 for a perpetual and 0 for a spot book. */
    int perpetualBit() {
        return perpetual;
    }

    public int baseAsset() {
        return baseAsset;
    }

    public int quoteAsset() {
        return quoteAsset;
    }

    /** What an order on this side sets aside. */
    public int heldAsset(Side side) {
        return isPerpetual() || side == Side.Buy ? quoteAsset() : baseAsset();
    }

    public long tickSize() {
        return get(TICK_SIZE);
    }

    public long lotSize() {
        return get(LOT_SIZE);
    }

    public long maxPrice() {
        return get(MAX_PRICE);
    }

    public long maxQuantity() {
        return get(MAX_QUANTITY);
    }

    public long minNotional() {
        return get(MIN_NOTIONAL);
    }

    public long maxNotional() {
        return get(MAX_NOTIONAL);
    }

    public int bandBps() {
        return (int) get(BAND_BPS);
    }

    public int makerFeeBps() {
        return (int) get(MAKER_FEE_BPS);
    }

    public int takerFeeBps() {
        return takerFeeBps;
    }

    public int initialMarginBps() {
        return initialMarginBps;
    }

    public int maintenanceMarginBps() {
        return (int) get(MAINTENANCE_MARGIN_BPS);
    }

    public int liquidationFeeBps() {
        return (int) get(LIQUIDATION_FEE_BPS);
    }

    public long tierQuantity() {
        return tierQuantity;
    }

    public long maxOpenInterest() {
        return get(MAX_OPEN_INTEREST);
    }

    public void setLimits(long maxPrice, long maxQuantity, long maxOpenInterest) {
        set(MAX_PRICE, maxPrice);
        set(MAX_QUANTITY, maxQuantity);
        set(MAX_OPEN_INTEREST, maxOpenInterest);
        setReferencePrice(referencePrice()); // The old ceiling may have cut the band short.
    }

    /** As {@link #up}, for amounts that no limit has yet kept inside 64 bits. */
    public BigInteger upUnbounded(long price, long quantity) {
        return Arithmetic.ceilUnbounded(price, quantity, get(MULTIPLIER), get(DIVISOR));
    }

    /** What a quantity is worth at a price, in quote atoms, rounded down. */
    public long down(long price, long quantity) {
        return multiplier != 0 ? price * quantity * multiplier : Arithmetic.floor(price, quantity, get(DIVISOR));
    }

    public long up(long price, long quantity) {
        return multiplier != 0 ? price * quantity * multiplier : -down(price, -quantity);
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

    /** The funding that a position owes once the funding index has risen by this much. */
    long fundingOwed(long size, long rise) {
        return Arithmetic.ceil(size * get(MULTIPLIER), rise, get(DIVISOR) * Arithmetic.MILLION);
    }

    /** The most that rounding can cost one incoming order. */
    public long slack() {
        return slack;
    }

    public long baseAtoms(long quantity) {
        return quantity * get(BASE_ATOMS);
    }

    public long clampPrice(long price) {
        return Math.max(tickSize(), Math.min(maxPrice(), price));
    }

    public InstrumentStatus status() {
        return InstrumentStatus.get((short) get(STATUS));
    }

    public void setStatus(InstrumentStatus status) {
        set(STATUS, status.value());
    }

    public Rules rules() {
        return RuleVersions.get((int) get(RULES));
    }

    public void setRules(Rules rules) {
        set(RULES, rules.version());
    }

    public long lastFeedNumber() {
        return get(FEED_MESSAGES);
    }

    public long nextFeedNumber() {
        long number = lastFeedNumber() + 1;
        set(FEED_MESSAGES, number);
        return number;
    }

    /** The middle of the band: a perpetual's mark, or a spot book's index price, or its last trade if that is stale. */
    public long referencePrice() {
        return get(REFERENCE_PRICE);
    }

    /** How far the mark of a perpetual may move against what a resting order has reserved for. */
    public long lapseDistance() {
        return Arithmetic.bps(referencePrice(), maintenanceMarginBps() / 2);
    }

    public long markPrice() {
        return isPerpetual() ? referencePrice() : 0;
    }

    public void setReferencePrice(long price) {
        set(REFERENCE_PRICE, price);
        set(LOWER_EDGE, edge(Side.Sell, bandBps()));
        set(UPPER_EDGE, edge(Side.Buy, bandBps()));
    }

    /** The most aggressive price within this distance of the reference. */
    public long edge(Side side, int distanceBps) {
        long tick = tickSize();
        long reach = Arithmetic.bps(referencePrice(), distanceBps);
        long price = side == Side.Buy ? referencePrice() + reach : referencePrice() - reach + tick - 1;
        return clampPrice(price / tick * tick);
    }

    /** The most aggressive price that an order on this side may have. */
    public long bandEdge(Side side) {
        return Sides.pick(side, get(UPPER_EDGE), get(LOWER_EDGE));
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
    }

    /** Whether a quorum of its feeds has fresh prices. A book with no feeds needs none. */
    public boolean hasQuorum(long nowNanos) {
        return nowNanos <= get(QUORUM_UNTIL);
    }

    void setQuorumUntilNanos(long nanos) {
        set(QUORUM_UNTIL, nanos);
    }

    /** Spot trading needs no index. */
    public boolean trustsIndex(long nowNanos) {
        return !isPerpetual() || suspectPrice() == 0 && hasLiveIndex(nowNanos);
    }

    public boolean hasLiveIndex(long nowNanos) {
        return get(INDEX_TIMEOUT) > 0 && nowNanos <= indexLiveUntilNanos();
    }

    long indexLiveUntilNanos() {
        return get(INDEX_TIME) + get(INDEX_TIMEOUT) * 1_000_000;
    }

    /** Whether a liquidation may close a position of this size. A suspect price in its favour may be the true one. */
    public boolean allowsLiquidating(long size, long nowNanos) {
        boolean reprieved = suspectPrice() != 0 && Long.signum(suspectPrice() - indexPrice()) == Long.signum(size);
        return size != 0 && status() == InstrumentStatus.Open && !reprieved && hasLiveIndex(nowNanos);
    }

    /** In millionths of a price unit. */
    public long fundingIndex() {
        return get(FUNDING_INDEX);
    }

    public void setFundingIndex(long index) {
        set(FUNDING_INDEX, index);
    }

    public long openInterest() {
        return get(OPEN_INTEREST);
    }

    public void addOpenInterest(long change) {
        add(OPEN_INTEREST, change);
    }

    /** Is 0 if that side is empty. */
    public long bestPrice(Side side) {
        return Sides.pick(side, get(BEST_BID), get(BEST_ASK));
    }

    /** Is {@code NONE} if that side is empty. */
    int bestLevel(Side side) {
        return (int) Sides.pick(side, get(Instruments.BEST_BID_LEVEL), get(Instruments.BEST_ASK_LEVEL));
    }

    void setBest(Side side, long price, int level) {
        if (side == Side.Buy) {
            set(BEST_BID, price);
            set(Instruments.BEST_BID_LEVEL, level);
        } else {
            set(BEST_ASK, price);
            set(Instruments.BEST_ASK_LEVEL, level);
        }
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
