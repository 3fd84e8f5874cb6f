package meridian.core.state;

import static meridian.core.state.Instruments.*;

import java.math.BigInteger;
import meridian.core.store.Cursor;
import meridian.core.view.Listing;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.InstrumentKind;

/** What an {@link Instrument} was listed or last amended with, and the arithmetic that follows from that. */
public abstract class Terms extends Cursor {
    /** An atom of notional and an atom of fee, for each of the most executions that one order can have. */
    private static final int FRACTIONAL_SLACK = 3_000;

    // Copies of the row's, as the instrument has of its prices.
    /** Is 0 if there is a divisor. */
    private long multiplier;

    private long tierQuantity;
    private long tickSize;
    private long lotSize;
    private long finestLot;
    private long maxPrice;
    private long maxQuantity;
    private long minNotional;
    private long maxNotional;
    private long maxOpenInterest;
    private int baseAtoms;
    private short baseAsset;
    private short quoteAsset;
    private int makerFeeRate;
    private short takerFeeBps;
    private short listedTakerFeeBps;
    private short initialMarginBps;
    private short maintenanceMarginBps;
    private short slack;
    private byte perpetual;
    private byte takerFeeDiscount;

    Terms(Instruments table, int id) {
        super(table, Instruments.WIDTH);
        moveTo(id, Instruments.WIDTH);
    }

    final Instruments table() {
        return (Instruments) cursorsTable();
    }

    final void copyTerms() {
        multiplier = get(DIVISOR) == 1 ? get(MULTIPLIER) : 0;
        tierQuantity = get(TIER_QUANTITY);
        tickSize = get(TICK_SIZE);
        lotSize = get(LOT_SIZE);
        finestLot = is(Instruments.FINEST_LOT) ? get(Instruments.FINEST_LOT) : lotSize;
        maxPrice = get(MAX_PRICE);
        maxQuantity = get(MAX_QUANTITY);
        minNotional = get(MIN_NOTIONAL);
        maxNotional = get(MAX_NOTIONAL);
        maxOpenInterest = get(MAX_OPEN_INTEREST);
        baseAtoms = getInt(BASE_ATOMS);
        baseAsset = (short) get(BASE_ASSET);
        quoteAsset = (short) get(QUOTE_ASSET);
        makerFeeRate = FeeRates.of(getInt(MAKER_FEE_BPS), getInt(Instruments.MAKER_FEE_DISCOUNT));
        takerFeeDiscount = (byte) get(Instruments.TAKER_FEE_DISCOUNT);
        takerFeeBps = (short) get(TAKER_FEE_BPS);
        listedTakerFeeBps = (short) (takerFeeBps - get(Instruments.FEE_RISE));
        initialMarginBps = (short) get(INITIAL_MARGIN_BPS);
        maintenanceMarginBps = (short) get(MAINTENANCE_MARGIN_BPS);
        slack = (short) (get(DIVISOR) == 1 ? 0 : FRACTIONAL_SLACK);
        perpetual = (byte) (get(KIND) == InstrumentKind.Perpetual.value() ? 1 : 0);
    }

    final long sumOfTerms() {
        long amounts = multiplier + tierQuantity + tickSize + lotSize + finestLot + baseAtoms;
        long limits = maxPrice + maxQuantity + minNotional + maxNotional + maxOpenInterest;
        int rates = makerFeeRate
                + takerFeeDiscount
                + takerFeeBps
                + listedTakerFeeBps
                + initialMarginBps
                + maintenanceMarginBps
                + slack;
        return amounts + limits + rates + baseAsset + quoteAsset + perpetual;
    }

    public int id() {
        return row();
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

    /** In millionths. */
    public int makerFeeRate() {
        return makerFeeRate;
    }

    public int takerFeeRate() {
        return FeeRates.of(takerFeeBps, takerFeeDiscount);
    }

    /** The taker's rate rounded up, which is what orders hold money for. */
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

    /** The same rounded up, and at most the highest price. */
    public long priceCovering(long amount, long quantity) {
        return amount >= up(maxPrice(), quantity)
                ? maxPrice()
                : Arithmetic.ceil(amount, get(DIVISOR), quantity * get(MULTIPLIER));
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

    public int indexTimeoutMillis() {
        return (int) get(INDEX_TIMEOUT);
    }

    public byte[] symbol() {
        return table().getBytes(id(), SYMBOL);
    }

    public Listing listing(int quoteDecimals) {
        table().pricing.check(id());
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
                FeeRates.bps(makerFeeRate),
                takerFeeBps(),
                FeeRates.discount(makerFeeRate),
                takerFeeDiscount,
                initialMarginBps(),
                maintenanceMarginBps(),
                liquidationFeeBps(),
                table().pricing.fundingIntervalSeconds(id()),
                indexTimeoutMillis(),
                table().pricing.indexStepBps(id()),
                tierQuantity(),
                maxOpenInterest(),
                table().pricing.impactNotional(id()),
                quoteDecimals);
    }
}
