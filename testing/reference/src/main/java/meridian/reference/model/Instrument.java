package meridian.reference.model;

import static meridian.reference.model.Numbers.BPS;
import static meridian.reference.model.Numbers.MILLION;
import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** A listing, its prices and its book. */
final class Instrument {
    static final long HIGHEST_TIER = 18;

    private static final long FRACTIONAL_SLACK = 3_000;
    private static final long MAX_MAINTENANCE_BPS = 5_000;

    final int id;
    final boolean perpetual;
    /** Null for a perpetual. */
    final Asset base;

    final Asset quote;
    final Multiplier multiplier;
    /** For the funding index, which is in millionths of a price unit. */
    final Multiplier fundingMultiplier;

    final long tick;
    final long lot;
    final long minNotional;
    final long bandBps;
    final long indexStepBps;
    final long makerFeeBps;
    final long takerFeeBps;
    final long initialMarginBps;
    final long maintenanceMarginBps;
    final long liquidationFeeBps;
    final long tierQuantity;
    final long impactNotional;
    final long fundingIntervalSeconds;
    final long indexTimeoutMillis;
    final BookSide bids = new BookSide(Side.Buy);
    final BookSide asks = new BookSide(Side.Sell);
    final LargestHolders largestHolders = new LargestHolders(this);
    /** What every account has in a spot instrument. It stays flat. */
    final Position noPosition = new Position().in(this, null);

    long maxPrice;
    long maxQuantity;
    long maxOpenInterest;
    Feeds feeds;
    long feedMessages;
    InstrumentStatus status = InstrumentStatus.Open;
    /** Whether its delisting is. */
    boolean finished;

    int rules;
    long openInterest;
    /** What the band is centred on. For a perpetual this is the mark. */
    long reference;

    long index;
    long indexObservedNanos;
    long newestObservationNanos;
    long indexSetNanos;
    /** The record that last set the index, or 0 if none has. */
    long indexSetIn;
    /** 0 if no price is. */
    long suspect;

    long suspectObservedNanos;
    long accrued;
    long fundingRemainder;
    long fundingIndex;
    long lastFundingNanos;

    private final long baseAtomsPerUnit;
    private final long maxNotional;

    Instrument(ListInstrumentDecoder listing, Asset base, Asset quote, int rules, long nowNanos) {
        this.id = listing.instrumentId();
        this.perpetual = listing.kind() == InstrumentKind.Perpetual;
        this.base = base;
        this.quote = quote;
        this.rules = rules;
        multiplier = Multiplier.tenToThe(quote.decimals - listing.priceDecimals() - listing.quantityDecimals());
        fundingMultiplier = Multiplier.tenToThe(multiplier.exponent() - 6);
        baseAtomsPerUnit = perpetual ? 0 : Numbers.powerOfTen(base.decimals - listing.quantityDecimals());
        tick = listing.tickSize();
        lot = listing.lotSize();
        maxPrice = listing.maxPrice();
        maxQuantity = listing.maxQuantity();
        minNotional = listing.minNotional();
        maxNotional = listing.maxNotional();
        bandBps = listing.bandBps();
        indexStepBps = listing.indexStepBps();
        makerFeeBps = listing.makerFeeBps();
        takerFeeBps = listing.takerFeeBps();
        initialMarginBps = listing.initialMarginBps();
        maintenanceMarginBps = listing.maintenanceMarginBps();
        liquidationFeeBps = listing.liquidationFeeBps();
        tierQuantity = listing.tierQuantity();
        maxOpenInterest = listing.maxOpenInterest();
        impactNotional = listing.impactNotional();
        fundingIntervalSeconds = listing.fundingIntervalSeconds();
        indexTimeoutMillis = listing.indexTimeoutMillis();
        index = listing.referencePrice();
        reference = index;
        long observedAt = listing.observedAt();
        indexObservedNanos = observedAt == 0 || observedAt > nowNanos ? nowNanos : Math.max(0, observedAt);
        newestObservationNanos = indexObservedNanos;
        indexSetNanos = nowNanos;
        lastFundingNanos = nowNanos;
    }

    BookSide side(Side side) {
        return side == Side.Buy ? bids : asks;
    }

    long up(long price, long quantity) {
        return multiplier.up(price, quantity);
    }

    long down(long price, long quantity) {
        return multiplier.down(price, quantity);
    }

    long slack() {
        return multiplier.isFractional() ? FRACTIONAL_SLACK : 0;
    }

    long baseAtoms(long quantity) {
        return quantity * baseAtomsPerUnit;
    }

    long mark() {
        return perpetual ? reference : 0;
    }

    /** The quantity is positive. Most are in the first tier, which needs no division. */
    long tier(long quantity) {
        return quantity <= tierQuantity ? 0 : Math.min(HIGHEST_TIER, (quantity - 1) / tierQuantity);
    }

    long initialRate(long quantity) {
        return Math.min(BPS, initialMarginBps * (2 + tier(quantity)) / 2);
    }

    long maintenanceRate(long quantity) {
        return Math.min(MAX_MAINTENANCE_BPS, maintenanceMarginBps * (2 + tier(quantity)) / 2);
    }

    long margin(long quantity, long rate) {
        return Numbers.ceil(up(mark(), quantity), rate, BPS);
    }

    boolean indexIsTrusted(long nowNanos) {
        return indexIsLive(nowNanos) && suspect == 0;
    }

    /** Of a perpetual, if no price comes. */
    long trustedUntilNanos() {
        return suspect == 0 ? indexObservedNanos + indexTimeoutMillis * MILLION : Long.MIN_VALUE;
    }

    boolean indexIsLive(long nowNanos) {
        return indexTimeoutMillis > 0 && nowNanos - indexObservedNanos <= indexTimeoutMillis * MILLION;
    }

    long clampPrice(long price) {
        return Numbers.clamp(price, tick, maxPrice);
    }

    /** The upper edge for a buy, and the lower for a sell. */
    long bandEdge(Side side, long widthBps) {
        long width = Numbers.bps(reference, widthBps);
        long ticks = side == Side.Buy ? (reference + width) / tick : Numbers.ceil(reference - width, tick);
        return clampPrice(ticks * tick);
    }

    /** For the order at this price and total quantity. */
    void checkTerms(Order order, long price, long priceForMinimum, long quantity) {
        require(between(price, 1, maxPrice) && price % tick == 0, RejectReason.InvalidPrice);
        require(between(quantity, 1, maxQuantity) && quantity % lot == 0, RejectReason.InvalidQuantity);
        long notional = down(price, quantity);
        require(
                order.reduceOnly && !order.mayRest() || down(priceForMinimum, quantity) >= minNotional,
                RejectReason.NotionalTooSmall);
        require(order.reduceOnly || notional <= maxNotional, RejectReason.NotionalTooLarge);
        long edge = bandEdge(order.side, bandBps);
        require(order.buys() ? price <= edge : price >= edge, RejectReason.OutsidePriceBand);
    }
}
