package meridian.reference.model;

import static meridian.reference.model.Numbers.between;

import java.math.BigDecimal;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;

/** The terms of a listing that an amendment can change (sections 9 and 14). They may be anything until they have been checked. */
record Terms(
        long tickSize,
        long lotSize,
        long maxPrice,
        long maxQuantity,
        long minNotional,
        long maxNotional,
        long bandBps,
        long makerFeeBps,
        long takerFeeBps,
        long makerFeeDiscount,
        long takerFeeDiscount,
        long initialMarginBps,
        long maintenanceMarginBps,
        long liquidationFeeBps,
        long fundingIntervalSeconds,
        long indexTimeoutMillis,
        long indexStepBps,
        long tierQuantity,
        long maxOpenInterest,
        long impactNotional) {
    static final long MAX_PRICE_OR_QUANTITY = 1_000_000_000_000L;
    static final long MAX_OPEN_INTEREST = 1_000_000_000_000_000L;
    static final long MAX_NOTIONAL = 100_000_000_000_000_000L;

    static Terms of(ListInstrumentDecoder given) {
        return new Terms(
                given.tickSize(),
                given.lotSize(),
                given.maxPrice(),
                given.maxQuantity(),
                given.minNotional(),
                given.maxNotional(),
                given.bandBps(),
                given.makerFeeBps(),
                given.takerFeeBps(),
                given.makerFeeDiscount(),
                given.takerFeeDiscount(),
                given.initialMarginBps(),
                given.maintenanceMarginBps(),
                given.liquidationFeeBps(),
                given.fundingIntervalSeconds(),
                given.indexTimeoutMillis(),
                given.indexStepBps(),
                given.tierQuantity(),
                given.maxOpenInterest(),
                given.impactNotional());
    }

    static Terms of(AmendInstrumentDecoder given) {
        return new Terms(
                given.tickSize(),
                given.lotSize(),
                given.maxPrice(),
                given.maxQuantity(),
                given.minNotional(),
                given.maxNotional(),
                given.bandBps(),
                given.makerFeeBps(),
                given.takerFeeBps(),
                given.makerFeeDiscount(),
                given.takerFeeDiscount(),
                given.initialMarginBps(),
                given.maintenanceMarginBps(),
                given.liquidationFeeBps(),
                given.fundingIntervalSeconds(),
                given.indexTimeoutMillis(),
                given.indexStepBps(),
                given.tierQuantity(),
                given.maxOpenInterest(),
                given.impactNotional());
    }

    boolean areWithinLimits(boolean perpetual, Multiplier multiplier, long referencePrice) {
        return tickSize > 0
                && lotSize > 0
                && between(maxPrice, 1, MAX_PRICE_OR_QUANTITY)
                && maxPrice % tickSize == 0
                && between(maxQuantity, lotSize, MAX_PRICE_OR_QUANTITY)
                && multiplier.upUnbounded(maxPrice, maxQuantity).compareTo(BigDecimal.valueOf(MAX_NOTIONAL)) <= 0
                && between(minNotional, 0, maxNotional)
                && between(referencePrice, tickSize, maxPrice)
                && between(bandBps, 1, 9_000)
                && between(indexStepBps, 1, 10_000)
                && between(makerFeeDiscount, 0, 99)
                && between(takerFeeDiscount, 0, 99)
                && between(Fees.rate(takerFeeBps, takerFeeDiscount), 0, 100_000)
                && Math.abs(Fees.rate(makerFeeBps, makerFeeDiscount)) <= Fees.rate(takerFeeBps, takerFeeDiscount)
                && (!perpetual || suitAPerpetual());
    }

    private boolean suitAPerpetual() {
        return between(maintenanceMarginBps, 10, 5_000)
                && maintenanceMarginBps >= 4 * takerFeeBps
                && between(initialMarginBps, maintenanceMarginBps + 1, 10_000)
                && between(liquidationFeeBps, 0, 1_000)
                && between(fundingIntervalSeconds, 1, 28_800)
                && indexTimeoutMillis > 0
                && between(impactNotional, 1, MAX_NOTIONAL)
                && tierQuantity > 0
                && tierQuantity % lotSize == 0
                && between(maxOpenInterest, maxQuantity, MAX_OPEN_INTEREST);
    }
}
