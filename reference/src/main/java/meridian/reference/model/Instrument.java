package meridian.reference.model;

import static meridian.reference.model.Numbers.BPS;
import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Numbers.clamp;
import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** A listing, its prices and its book. */
final class Instrument {
    private static final long PREMIUM_LIMIT_BPS = 50;
    private static final long MILLION = 1_000_000;
    private static final long INTEREST_PPM = 100;
    private static final long RATE_LIMIT_PPM = 5_000;

    final int id;
    final boolean perpetual;
    /** Null for a perpetual. */
    final Asset base;

    final Asset quote;
    final long multiplier;
    final long tick;
    final long lot;
    final long maxPrice;
    final long maxQuantity;
    final long bandBps;
    final long makerFeeBps;
    final long takerFeeBps;
    final long initialMarginBps;
    final long maintenanceMarginBps;
    final long liquidationFeeBps;
    final BookSide bids = new BookSide(Side.Buy);
    final BookSide asks = new BookSide(Side.Sell);
    /** What every account has in a spot instrument. It stays flat. */
    final Position noPosition = new Position().in(this);

    long feedMessages;
    InstrumentStatus status = InstrumentStatus.Open;
    int rules;
    long index;
    /** What the band is centred on. For a perpetual this is the mark. */
    long reference;

    long fundingIndex;

    private final long baseAtomsPerUnit;
    private final long minNotional;
    private final long maxNotional;
    private final long fundingIntervalNanos;
    private final long indexTimeoutNanos;
    private long indexTimeNanos;
    private long nextFundingNanos;
    private long premium;
    private long sampleSum;
    private long sampleCount;

    Instrument(ListInstrumentDecoder listing, Asset base, Asset quote, int rules, long nowNanos) {
        this.id = listing.instrumentId();
        this.perpetual = listing.kind() == InstrumentKind.Perpetual;
        this.base = base;
        this.quote = quote;
        this.rules = rules;
        multiplier = Numbers.powerOfTen(quote.decimals - listing.priceDecimals() - listing.quantityDecimals());
        baseAtomsPerUnit = perpetual ? 0 : Numbers.powerOfTen(base.decimals - listing.quantityDecimals());
        tick = listing.tickSize();
        lot = listing.lotSize();
        maxPrice = listing.maxPrice();
        maxQuantity = listing.maxQuantity();
        minNotional = listing.minNotional();
        maxNotional = listing.maxNotional();
        bandBps = listing.bandBps();
        makerFeeBps = listing.makerFeeBps();
        takerFeeBps = listing.takerFeeBps();
        initialMarginBps = listing.initialMarginBps();
        maintenanceMarginBps = listing.maintenanceMarginBps();
        liquidationFeeBps = listing.liquidationFeeBps();
        fundingIntervalNanos = listing.fundingIntervalSeconds() * Numbers.SECOND;
        indexTimeoutNanos = listing.indexTimeoutMillis() * MILLION;
        index = listing.referencePrice();
        reference = index;
        indexTimeNanos = nowNanos;
        nextFundingNanos = perpetual ? fundingTimeAfter(nowNanos) : 0;
    }

    BookSide side(Side side) {
        return side == Side.Buy ? bids : asks;
    }

    long notional(long price, long quantity) {
        return price * quantity * multiplier;
    }

    long baseAtoms(long quantity) {
        return quantity * baseAtomsPerUnit;
    }

    long mark() {
        return perpetual ? reference : 0;
    }

    long value(long quantity) {
        return notional(reference, quantity);
    }

    long clampPrice(long price) {
        return clamp(price, tick, maxPrice);
    }

    /** The worst price at which an order of this side may be entered. */
    long bandEdge(Side side) {
        long width = reference * bandBps / BPS;
        long ticks = side == Side.Buy ? (reference + width) / tick : Numbers.ceil(reference - width, tick);
        return clampPrice(ticks * tick);
    }

    void checkTerms(Side side, long price, long quantity, boolean reduceOnly) {
        require(between(price, 1, maxPrice) && price % tick == 0, RejectReason.InvalidPrice);
        require(between(quantity, 1, maxQuantity) && quantity % lot == 0, RejectReason.InvalidQuantity);
        require(reduceOnly || notional(price, quantity) >= minNotional, RejectReason.NotionalTooSmall);
        require(notional(price, quantity) <= maxNotional, RejectReason.NotionalTooLarge);
        require(side == Side.Buy ? price <= bandEdge(side) : price >= bandEdge(side), RejectReason.OutsidePriceBand);
    }

    boolean indexIsStale(long nowNanos) {
        return nowNanos - indexTimeNanos > indexTimeoutNanos;
    }

    void onIndexPrice(long price, long nowNanos) {
        index = price;
        indexTimeNanos = nowNanos;
        if (!perpetual) {
            reference = price;
            return;
        }
        long limit = index * PREMIUM_LIMIT_BPS / BPS;
        Order bid = bids.best();
        Order ask = asks.best();
        long sample = bid == null || ask == null ? 0 : clamp((bid.price + ask.price) / 2 - index, -limit, limit);
        premium = clamp(premium + (sample - premium) / 4, -limit, limit);
        reference = clampPrice(index + premium);
        sampleSum += (reference - index) * MILLION / index;
        sampleCount++;

        if (nowNanos >= nextFundingNanos) {
            long rate = clamp(sampleSum / sampleCount + INTEREST_PPM, -RATE_LIMIT_PPM, RATE_LIMIT_PPM);
            fundingIndex += reference * multiplier * rate / MILLION;
            sampleSum = 0;
            sampleCount = 0;
            nextFundingNanos = fundingTimeAfter(nowNanos);
        }
    }

    private long fundingTimeAfter(long nowNanos) {
        return (nowNanos / fundingIntervalNanos + 1) * fundingIntervalNanos;
    }
}
