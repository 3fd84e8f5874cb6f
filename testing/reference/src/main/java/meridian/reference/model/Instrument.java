package meridian.reference.model;

import static meridian.reference.model.Numbers.BPS;
import static meridian.reference.model.Numbers.MILLION;
import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtLeast;
import static meridian.reference.model.Rejection.requireAtMost;

import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** A listing, its prices and its book. */
final class Instrument {
    static final long HIGHEST_TIER = 18;

    private static final long LEAST_BAND_TICKS = 4;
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

    final WaitingOrders waiting;
    final BookSide bids = new BookSide(Side.Buy);
    final BookSide asks = new BookSide(Side.Sell);
    final LargestHolders largestHolders = new LargestHolders(this);
    /** What every account has in a spot instrument. It stays flat. */
    final Position noPosition = new Position().in(this, null);

    long tick;
    long lot;
    long maxPrice;
    long maxQuantity;
    long minNotional;
    long maxNotional;
    long bandBps;
    long makerFeeBps;
    long takerFeeBps;
    long makerFeeDiscount;
    long takerFeeDiscount;
    long initialMarginBps;
    long maintenanceMarginBps;
    long liquidationFeeBps;
    long fundingIntervalSeconds;
    long indexTimeoutMillis;
    long indexStepBps;
    long tierQuantity;
    long maxOpenInterest;
    long impactNotional;
    /** The greatest common divisor of all the lots that it has had. */
    long finestLot;

    int amendments;
    /** Null unless the status is Auction or Uncrossing. */
    Auctions.Auction auction;

    Feeds feeds;
    boolean hasTooFewFeeds;

    /** The last account ID that its delisting has examined. */
    int clearedThroughId;

    long feedMessages;
    InstrumentStatus status = InstrumentStatus.Open;
    /** Whether its delisting is. */
    boolean finished;

    boolean awaitsClocks;

    int rules;
    long openInterest;
    /** What the band is centred on. For a perpetual this is the mark. */
    long reference;

    long index;
    /** 0 before the first. */
    long lastTrade;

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
    private final Venue venue;

    Instrument(ListInstrumentDecoder listing, Asset base, Asset quote, Venue venue) {
        long nowNanos = venue.nowNanos;
        this.venue = venue;
        waiting = new WaitingOrders(this, venue);
        this.id = listing.instrumentId();
        this.perpetual = listing.kind() == InstrumentKind.Perpetual;
        this.base = base;
        this.quote = quote;
        this.rules = venue.rules;
        multiplier = Multiplier.tenToThe(quote.decimals - listing.priceDecimals() - listing.quantityDecimals());
        fundingMultiplier = Multiplier.tenToThe(multiplier.exponent() - 6);
        baseAtomsPerUnit = perpetual ? 0 : Numbers.powerOfTen(base.decimals - listing.quantityDecimals());
        setTerms(Terms.of(listing));
        index = listing.referencePrice();
        reference = index;
        long observedAt = listing.observedAt();
        indexObservedNanos = observedAt == 0 || observedAt > nowNanos ? nowNanos : Math.max(0, observedAt);
        newestObservationNanos = indexObservedNanos;
        indexSetNanos = nowNanos;
        lastFundingNanos = nowNanos;
    }

    void setTerms(Terms terms) {
        tick = terms.tickSize();
        lot = terms.lotSize();
        maxPrice = terms.maxPrice();
        maxQuantity = terms.maxQuantity();
        minNotional = terms.minNotional();
        maxNotional = terms.maxNotional();
        bandBps = terms.bandBps();
        makerFeeBps = terms.makerFeeBps();
        takerFeeBps = terms.takerFeeBps();
        makerFeeDiscount = terms.makerFeeDiscount();
        takerFeeDiscount = terms.takerFeeDiscount();
        initialMarginBps = terms.initialMarginBps();
        maintenanceMarginBps = terms.maintenanceMarginBps();
        liquidationFeeBps = terms.liquidationFeeBps();
        fundingIntervalSeconds = terms.fundingIntervalSeconds();
        indexTimeoutMillis = terms.indexTimeoutMillis();
        indexStepBps = terms.indexStepBps();
        tierQuantity = terms.tierQuantity();
        maxOpenInterest = terms.maxOpenInterest();
        impactNotional = terms.impactNotional();
        finestLot = Numbers.big(finestLot).gcd(Numbers.big(lot)).longValueExact();
    }

    BookSide side(Side side) {
        return side == Side.Buy ? bids : asks;
    }

    boolean isFrozen() {
        return status == InstrumentStatus.Uncrossing && isCrossed();
    }

    boolean isCrossed() {
        return bids.best() != null && bids.best().crossed() != null;
    }

    /** For an execution in a meeting. */
    void onExecution(long price) {
        if (!perpetual && !indexIsLive(venue.nowNanos)) {
            venue.count(Case.TRADE_MOVES_SPOT_BAND);
            reference = price;
        }
        lastTrade = venue.version >= 4 ? price : 0;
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
        return maintenanceRate(maintenanceMarginBps, tier(quantity));
    }

    static long maintenanceRate(long listedBps, long tier) {
        return Math.min(MAX_MAINTENANCE_BPS, listedBps * (2 + tier) / 2);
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
    long bandEdge(Side side) {
        return edge(side, Math.max(Numbers.bps(reference, bandBps), venue.version >= 4 ? LEAST_BAND_TICKS * tick : 0));
    }

    long closingEdge(Side side) {
        return edge(side, Numbers.bps(reference, Math.min(bandBps, maintenanceMarginBps / 2)));
    }

    long edge(Side side, long width) {
        long ticks = side == Side.Buy ? (reference + width) / tick : Numbers.ceil(reference - width, tick);
        return clampPrice(ticks * tick);
    }

    /** For the order at this price and total quantity. */
    void checkTerms(Order order, long price, long priceForMinimum, long quantity) {
        checkTermsButTheBand(order, price, priceForMinimum, quantity);
        long edge = bandEdge(order.side);
        require(order.buys() ? price <= edge : price >= edge, RejectReason.OutsidePriceBand, edge, price);
    }

    void checkTermsButTheBand(Order order, long price, long priceForMinimum, long quantity) {
        boolean released = order.stage == Order.Stage.RELEASED;
        checkMultiple(price, released ? 1 : tick, maxPrice, RejectReason.InvalidPrice);
        checkMultiple(
                quantity, released ? 1 : order.reduceOnly ? finestLot : lot, maxQuantity, RejectReason.InvalidQuantity);
        venue.countIf(
                quantity % lot != 0 || price % tick != 0,
                released ? Case.RELEASED_OFF_TICK_OR_LOT : Case.REDUCING_BY_FINEST_LOT);
        boolean closesAll = venue.version >= 5 && released && quantity == order.position.opposite(order.side);
        if (!order.unfinished && (!order.reduceOnly || (order.mayRest() && !closesAll))) {
            requireAtLeast(down(priceForMinimum, quantity), minNotional, RejectReason.NotionalTooSmall);
        }
        if (!order.reduceOnly) {
            requireAtMost(down(price, quantity), maxNotional, RejectReason.NotionalTooLarge);
        }
    }

    void checkMultiple(long value, long unit, long most, RejectReason otherwise) {
        if (value > most) {
            throw new Rejection(otherwise, venue.version >= 4 ? 1 : 0, most, value);
        }
        require(value > 0 && value % unit == 0, otherwise, unit, value);
    }
}
