package meridian.operator.venue;

import static meridian.operator.venue.ListingLimits.MAX_UNITS;

import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;
import picocli.CommandLine.Option;

/** An instrument's terms in decimals, with defaults that suit its price and a margin asset worth about a dollar. */
public final class ListingTerms {
    private static final int PERPETUALS_IN_BUDGET = 400;
    private static final long BUDGET_SHARE = ListingLimits.BUDGET / PERPETUALS_IN_BUDGET;
    private static final String DEFAULT_MIN_NOTIONAL = "10";
    private static final String DEFAULT_TIER_NOTIONAL = "5000000";
    private static final int DEFAULT_PRICE_HEADROOM = 20;
    /** So that a few hedged accounts cannot fill the limit, and keep everybody else from opening a position. */
    private static final int LONGS_IN_OPEN_INTEREST = 50;

    @Option(names = "--price", required = true, description = "The reference price, around which the first band lies.")
    String referencePrice;

    @Option(names = "--tick", required = true, description = "The price step, such as 0.01.")
    String tick;

    @Option(names = "--lot", required = true, description = "The quantity step, such as 0.001.")
    String lot;

    @Option(
            names = "--price-decimals",
            description = "More than --tick has leave room for a finer one later. They can never change.")
    byte priceDecimals;

    @Option(names = "--quantity-decimals", description = "The same for --lot.")
    byte quantityDecimals;

    @Option(names = "--max-price", description = "Default: " + DEFAULT_PRICE_HEADROOM + " times the reference price.")
    String maxPrice;

    @Option(
            names = "--max-quantity",
            description =
                    "Of an order or a position. Default: the most that the other terms allow, and for a perpetual at most 1/"
                            + LONGS_IN_OPEN_INTEREST + " of --max-open-interest.")
    String maxQuantity;

    @Option(
            names = "--min-notional",
            description = "In the quote asset. Default: " + DEFAULT_MIN_NOTIONAL + ", if that is the margin asset.")
    String minNotional;

    @Option(
            names = "--band-bps",
            description = "How far from the reference an order may be. Default: ${DEFAULT-VALUE}.")
    short bandBps = 1_000;

    @Option(
            names = "--index-step-bps",
            description =
                    "How far one price can move the index. Default: half the maintenance margin, or for spot the band.")
    Short indexStepBps;

    @Option(names = "--maker-fee-bps", description = "Negative for a rebate. Default: ${DEFAULT-VALUE}.")
    String makerFeeBps = "1";

    @Option(names = "--taker-fee-bps", description = "Both fees can have two decimals. Default: ${DEFAULT-VALUE}.")
    String takerFeeBps = "5";

    @Option(names = "--initial-margin-bps", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    short initialMarginBps = 1_000;

    @Option(names = "--maintenance-margin-bps", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    short maintenanceMarginBps = 500;

    @Option(names = "--liquidation-fee-bps", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    short liquidationFeeBps = 50;

    @Option(names = "--funding-interval-s", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    int fundingIntervalSeconds = 3_600;

    @Option(names = "--index-timeout-ms", description = "When the index is stale. Default: ${DEFAULT-VALUE}.")
    int indexTimeoutMillis = 30_000;

    @Option(
            names = "--tier-quantity",
            description =
                    "Perpetuals: each further such quantity adds half to the margin rates. Default: what is worth "
                            + DEFAULT_TIER_NOTIONAL + " at --price.")
    String tierQuantity;

    @Option(
            names = "--max-open-interest",
            description = "Perpetuals: the most that all longs may add up to. Default: what leaves room for "
                    + PERPETUALS_IN_BUDGET + " perpetuals at their highest prices.")
    String maxOpenInterest;

    @Option(
            names = "--impact-notional",
            description =
                    "Perpetuals: the depth, in the quote asset, at which the book is sampled for the funding rate. The depth is a twentieth of the open interest if that is more. Default: ${DEFAULT-VALUE}.")
    String impactNotional = "10000";

    static ListingTerms of(String referencePrice, String tick, String lot) {
        ListingTerms terms = new ListingTerms();
        terms.referencePrice = referencePrice;
        terms.tick = tick;
        terms.lot = lot;
        return terms;
    }

    /**
     * @param base null for a perpetual
     * @throws OperatorException naming the term, if the rules would refuse the listing
     */
    public void encode(ListInstrumentEncoder listing, int instrumentId, String symbol, Asset base, Asset quote) {
        // A coarse lot is written with more decimals than it needs, if the rules ask for that.
        int fewestDecimals = base == null ? 0 : base.decimals() - ListingLimits.MAX_UNTRADED_DECIMALS;
        Units units = new Units(
                Math.max(priceDecimals, decimalsOf("--tick", tick)),
                Math.max(Math.max(quantityDecimals, fewestDecimals), decimalsOf("--lot", lot)),
                quote.decimals());
        ListingLimits.checkSymbol(symbol);
        ListingLimits.checkUnits(units, base, quote);
        long tickSize = positive("--tick", tick, units.priceDecimals());
        long lotSize = positive("--lot", lot, units.quantityDecimals());
        long reference = positive("--price", referencePrice, units.priceDecimals());
        long highestPrice = maxPrice == null
                ? roundDown(Math.min(MAX_UNITS, Math.min(MAX_UNITS, reference) * DEFAULT_PRICE_HEADROOM), tickSize)
                : positive("--max-price", maxPrice, units.priceDecimals());
        long openInterest = maxOpenInterest == null
                ? roundDown(units.quantityWorth(BUDGET_SHARE, highestPrice, ListingLimits.MAX_OPEN_INTEREST), lotSize)
                : positive("--max-open-interest", maxOpenInterest, units.quantityDecimals());
        long mostAllowed = units.quantityWorth(ListingLimits.MAX_NOTIONAL, highestPrice, MAX_UNITS);
        long largest = maxQuantity == null
                ? roundDown(
                        base == null ? Math.min(openInterest / LONGS_IN_OPEN_INTEREST, mostAllowed) : mostAllowed,
                        lotSize)
                : positive("--max-quantity", maxQuantity, units.quantityDecimals());
        int makerRate = FeeText.parse("--maker-fee-bps", makerFeeBps);
        int takerRate = FeeText.parse("--taker-fee-bps", takerFeeBps);
        listing.instrumentId((short) instrumentId)
                .kind(base == null ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                .symbol(symbol)
                .baseAssetId((short) (base == null ? 0 : base.id()))
                .quoteAssetId((short) quote.id())
                .priceDecimals((short) units.priceDecimals())
                .quantityDecimals((short) units.quantityDecimals())
                .tickSize(tickSize)
                .lotSize(lotSize)
                .maxPrice(highestPrice)
                .maxQuantity(largest)
                .minNotional(minNotional(quote))
                .indexTimeoutMillis(indexTimeoutMillis)
                .maxNotional(ListingLimits.MAX_NOTIONAL)
                .referencePrice(reference)
                .bandBps(bandBps)
                .makerFeeBps(FeeRates.bps(makerRate))
                .makerFeeDiscount(FeeRates.discount(makerRate))
                .takerFeeBps(FeeRates.bps(takerRate))
                .takerFeeDiscount(FeeRates.discount(takerRate))
                .indexStepBps(
                        indexStepBps != null
                                ? indexStepBps
                                : base == null ? (short) (maintenanceMarginBps / 2) : bandBps);
        if (base == null) {
            listing.initialMarginBps(initialMarginBps)
                    .maintenanceMarginBps(maintenanceMarginBps)
                    .liquidationFeeBps(liquidationFeeBps)
                    .fundingIntervalSeconds(fundingIntervalSeconds)
                    .tierQuantity(tierQuantity(units, reference, lotSize))
                    .maxOpenInterest(maxOpenInterest == null ? Math.max(openInterest, largest) : openInterest)
                    .impactNotional(positive("--impact-notional", impactNotional, quote.decimals()));
        }
        ListingLimits.checkTerms(listing, units);
    }

    private long minNotional(Asset quote) {
        // Ten of another asset could be ten cents or ten bitcoins.
        if (minNotional == null && quote.id() != Catalogue.MARGIN_ASSET) {
            throw new OperatorException(
                    "--min-notional has no default in " + quote.symbol() + ": give about ten dollars' worth");
        }
        return parse("--min-notional", minNotional == null ? DEFAULT_MIN_NOTIONAL : minNotional, quote.decimals());
    }

    private long tierQuantity(Units units, long reference, long lotSize) {
        if (tierQuantity != null) {
            return positive("--tier-quantity", tierQuantity, units.quantityDecimals());
        }
        long notional = Decimals.parse(DEFAULT_TIER_NOTIONAL, units.quoteDecimals());
        return roundDown(units.quantityWorth(notional, reference, MAX_UNITS), lotSize);
    }

    /** Never to less than one step. */
    private static long roundDown(long amount, long step) {
        return Math.max(step, amount - amount % step);
    }

    static long positive(String term, String text, int decimals) {
        long amount = parse(term, text, decimals);
        if (amount <= 0) {
            throw new OperatorException(term + " must be positive");
        }
        return amount;
    }

    static long parse(String term, String text, int decimals) {
        try {
            return Decimals.parse(text, decimals);
        } catch (IllegalArgumentException e) {
            throw new OperatorException(term + ": " + e.getMessage());
        }
    }

    private static int decimalsOf(String term, String step) {
        try {
            return Decimals.places(step);
        } catch (IllegalArgumentException e) {
            throw new OperatorException(term + ": " + e.getMessage());
        }
    }
}
