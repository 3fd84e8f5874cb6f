package meridian.core.admin;

import static meridian.core.admin.Markets.within;
import static meridian.core.state.Arithmetic.BPS;

import java.math.BigInteger;
import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentDecoder;

/** Judges the terms of a listing whose assets exist. They keep every amount inside 64 bits, and the margin rules sound. */
record ListingLimits(ListInstrumentDecoder listing, Assets assets) {
    /** How much finer than an atom a tick times a lot may be, and how much coarser than one a quantity. */
    private static final int SPARE_DECIMALS = 6;

    static final long MAX_AMOUNT = 1_000_000_000_000L;
    private static final long MAX_OPEN_INTEREST = 1_000 * MAX_AMOUNT;
    private static final long MAX_VALUE = 100_000_000_000_000_000L;
    private static final int MAX_BAND_BPS = 9_000;
    private static final int MAX_FEE_BPS = 1_000;
    private static final int MIN_MAINTENANCE_BPS = 10;

    /** Longer intervals would let one payment take much of a position's margin. */
    private static final int MAX_FUNDING_INTERVAL_SECONDS = 8 * 3_600;

    boolean areMet() {
        boolean payable = exponent() >= 0 || exponent() >= -SPARE_DECIMALS && quoteDecimals() >= SPARE_DECIMALS;
        return payable && hasSoundTerms() && (isSpot() ? isSoundSpot() : isSoundPerpetual());
    }

    long multiplier() {
        return tenTo(exponent());
    }

    long divisor() {
        return tenTo(-exponent());
    }

    long baseAtoms() {
        return isSpot() ? tenTo(decimalsBelowAQuantity()) : 0;
    }

    /** In quote atoms, rounded up. */
    BigInteger atMaxPrice(long quantity) {
        return Arithmetic.ceilUnbounded(listing.maxPrice(), quantity, multiplier(), divisor());
    }

    /** @param worth of the largest quantity at the highest price */
    static boolean allowsLargestOrder(long tick, long lot, long maxPrice, long maxQuantity, BigInteger worth) {
        return within(maxPrice, tick, MAX_AMOUNT)
                && maxPrice % tick == 0
                && within(maxQuantity, lot, MAX_AMOUNT)
                && worth.compareTo(BigInteger.valueOf(MAX_VALUE)) <= 0;
    }

    static boolean allowsOpenInterest(long maxOpenInterest, long maxQuantity) {
        return within(maxOpenInterest, maxQuantity, MAX_OPEN_INTEREST);
    }

    private boolean hasSoundTerms() {
        return listing.tickSize() > 0
                && listing.lotSize() > 0
                && allowsLargestOrder(
                        listing.tickSize(),
                        listing.lotSize(),
                        listing.maxPrice(),
                        listing.maxQuantity(),
                        atMaxPrice(listing.maxQuantity()))
                && within(listing.minNotional(), 0, listing.maxNotional())
                && within(listing.referencePrice(), listing.tickSize(), listing.maxPrice())
                && within(listing.bandBps(), 1, MAX_BAND_BPS)
                && within(listing.indexStepBps(), 1, BPS)
                && hasSoundFees();
    }

    private boolean hasSoundFees() {
        int makerRate = FeeRates.of(listing.makerFeeBps(), listing.makerFeeDiscount());
        int takerRate = FeeRates.of(listing.takerFeeBps(), listing.takerFeeDiscount());
        return FeeRates.isDiscount(listing.makerFeeDiscount())
                && FeeRates.isDiscount(listing.takerFeeDiscount())
                && within(takerRate, Math.abs(makerRate), FeeRates.of(MAX_FEE_BPS, 0));
    }

    private boolean isSoundSpot() {
        return listing.baseAssetId() != listing.quoteAssetId() && within(decimalsBelowAQuantity(), 0, SPARE_DECIMALS);
    }

    private boolean isSoundPerpetual() {
        // The margin that a closing order frees must pay for its fee and for its distance from the mark.
        int leastMaintenanceBps = Math.max(MIN_MAINTENANCE_BPS, 4 * listing.takerFeeBps());
        return listing.quoteAssetId() == Assets.MARGIN_ASSET
                && within(listing.maintenanceMarginBps(), leastMaintenanceBps, BPS / 2)
                && within(listing.initialMarginBps(), listing.maintenanceMarginBps() + 1, BPS)
                && within(listing.liquidationFeeBps(), 0, MAX_FEE_BPS)
                && within(listing.fundingIntervalSeconds(), 1, MAX_FUNDING_INTERVAL_SECONDS)
                && listing.indexTimeoutMillis() > 0
                && within(listing.impactNotional(), 1, MAX_VALUE)
                && listing.tierQuantity() > 0
                && listing.tierQuantity() % listing.lotSize() == 0
                && allowsOpenInterest(listing.maxOpenInterest(), listing.maxQuantity());
    }

    private boolean isSpot() {
        return listing.kind() == InstrumentKind.Spot;
    }

    private int quoteDecimals() {
        return assets.decimals(listing.quoteAssetId());
    }

    /** Of the rules' {@code m}. */
    private int exponent() {
        return quoteDecimals() - listing.priceDecimals() - listing.quantityDecimals();
    }

    private int decimalsBelowAQuantity() {
        return assets.decimals(listing.baseAssetId()) - listing.quantityDecimals();
    }

    /** Is 1 for a negative exponent. */
    private static long tenTo(int exponent) {
        return BigInteger.TEN.pow(Math.max(0, exponent)).longValueExact();
    }
}
