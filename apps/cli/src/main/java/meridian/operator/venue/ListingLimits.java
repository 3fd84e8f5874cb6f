package meridian.operator.venue;

import java.util.function.LongFunction;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.ListInstrumentEncoder;

/**
 * The limits of section 9 of docs/rules.md, in the command line's words. The venue itself says only {@code InvalidField},
 * whichever of some thirty terms is at fault.
 */
public final class ListingLimits {
    static final long MAX_UNITS = 1_000_000_000_000L;
    static final long MAX_OPEN_INTEREST = 1_000_000_000_000_000L;
    static final long MAX_NOTIONAL = 100_000_000_000_000_000L;
    static final long BUDGET = 500_000_000_000_000_000L;
    /** How many of the base asset's decimals a spot book's quantities may leave out. */
    static final int MAX_UNTRADED_DECIMALS = 6;

    private static final int MAX_FRACTIONAL_DECIMALS = 6;
    private static final int FEWEST_DECIMALS_OF_FRACTIONAL_QUOTE = 6;

    private ListingLimits() {}

    public static void checkSymbol(String symbol) {
        require(
                symbol.matches("[A-Z0-9.-]{1,16}"),
                "a symbol is 1 to 16 capital letters, digits, hyphens or full stops");
        require(!symbol.matches("[0-9]+"), "a symbol of digits alone would pass for an ID");
    }

    static void checkUnits(Units units, Asset base, Asset quote) {
        if (base == null) {
            require(quote.id() == Catalogue.MARGIN_ASSET, "--quote must be the margin asset for a perpetual");
        } else {
            require(base.id() != quote.id(), "--base and --quote must differ");
            require(
                    units.quantityDecimals() <= base.decimals(),
                    "--lot can have at most the " + base.decimals() + " decimals of " + base.symbol());
        }
        int fractional = quote.decimals() >= FEWEST_DECIMALS_OF_FRACTIONAL_QUOTE ? MAX_FRACTIONAL_DECIMALS : 0;
        require(
                units.exponent() >= -fractional,
                "--tick and --lot can together have at most %d decimals in a book quoted in %s, and these need %d and %d"
                        .formatted(
                                quote.decimals() + fractional,
                                quote.symbol(),
                                units.priceDecimals(),
                                units.quantityDecimals()));
    }

    /** Its prices and quantities are already known to be positive. */
    static void checkTerms(ListInstrumentEncoder encoded, Units units) {
        ListInstrumentDecoder listing = new ListInstrumentDecoder()
                .wrap(encoded.buffer(), encoded.offset(), encoded.sbeBlockLength(), encoded.sbeSchemaVersion());
        within("--tick", listing.tickSize(), 1, MAX_UNITS, units.priceDecimals());
        within("--lot", listing.lotSize(), 1, MAX_UNITS, units.quantityDecimals());
        checkMaxPrice(listing.maxPrice(), listing.tickSize(), listing.tickSize(), units);
        within("--price", listing.referencePrice(), listing.tickSize(), listing.maxPrice(), units.priceDecimals());
        checkMaxQuantity(listing.maxQuantity(), listing.lotSize(), listing.maxPrice(), units);
        within("--min-notional", listing.minNotional(), 0, listing.maxNotional(), units.quoteDecimals());
        within("--band-bps", listing.bandBps(), 1, 9_000, 0);
        int takerRate = FeeRates.of(listing.takerFeeBps(), listing.takerFeeDiscount());
        within("--taker-fee-bps", takerRate, 0, 100_000, FeeText::format);
        within(
                "--maker-fee-bps",
                FeeRates.of(listing.makerFeeBps(), listing.makerFeeDiscount()),
                -takerRate,
                takerRate,
                FeeText::format);
        if (listing.kind() == InstrumentKind.Perpetual) {
            checkPerpetual(listing, units);
        }
        within("--index-step-bps", listing.indexStepBps(), 1, 10_000, 0);
    }

    private static void checkPerpetual(ListInstrumentDecoder listing, Units units) {
        within("--maintenance-margin-bps", listing.maintenanceMarginBps(), 10, 5_000, 0);
        require(
                listing.maintenanceMarginBps() >= 4 * listing.takerFeeBps(),
                "--maintenance-margin-bps must be at least four times --taker-fee-bps, with that rounded up to a whole number");
        within("--initial-margin-bps", listing.initialMarginBps(), listing.maintenanceMarginBps() + 1, 10_000, 0);
        within("--liquidation-fee-bps", listing.liquidationFeeBps(), 0, 1_000, 0);
        within("--funding-interval-s", listing.fundingIntervalSeconds(), 1, 28_800, 0);
        require(listing.indexTimeoutMillis() > 0, "--index-timeout-ms must be positive");
        within("--impact-notional", listing.impactNotional(), 1, MAX_NOTIONAL, units.quoteDecimals());
        require(listing.tierQuantity() % listing.lotSize() == 0, "--tier-quantity must be a multiple of --lot");
        checkMaxOpenInterest(listing.maxOpenInterest(), listing.maxQuantity(), listing.maxPrice(), units);
    }

    static void checkMaxPrice(long maxPrice, long least, long tick, Units units) {
        within("--max-price", maxPrice, least, MAX_UNITS, units.priceDecimals());
        require(maxPrice % tick == 0, "--max-price must be a multiple of --tick");
    }

    static void checkMaxQuantity(long maxQuantity, long lot, long maxPrice, Units units) {
        long most = units.quantityWorth(MAX_NOTIONAL, maxPrice, MAX_UNITS);
        require(most >= lot, "one --lot is worth too much at --max-price");
        within("--max-quantity", maxQuantity, lot, most, units.quantityDecimals());
    }

    static void checkMaxOpenInterest(long maxOpenInterest, long maxQuantity, long maxPrice, Units units) {
        long most = units.quantityWorth(BUDGET, maxPrice, MAX_OPEN_INTEREST);
        within("--max-open-interest", maxOpenInterest, maxQuantity, most, units.quantityDecimals());
    }

    private static void within(String term, long value, long least, long most, int decimals) {
        within(term, value, least, most, units -> Decimals.format(units, decimals));
    }

    private static void within(String term, long value, long least, long most, LongFunction<String> text) {
        require(
                least <= value && value <= most,
                "%s is %s, and with the other terms as they are it must be from %s to %s"
                        .formatted(term, text.apply(value), text.apply(least), text.apply(most)));
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new OperatorException(problem);
        }
    }
}
