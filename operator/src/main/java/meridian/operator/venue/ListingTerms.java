package meridian.operator.venue;

import java.math.BigDecimal;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;
import picocli.CommandLine.Option;

/** An instrument's terms in decimals, with the widest limits that the rules allow unless they are given. */
public final class ListingTerms {
    /** The rules' bounds, which keep every product inside 64 bits. */
    private static final long MAX_NOTIONAL_ATOMS = 900_000_000_000_000L;

    private static final long MAX_UNITS = 1_000_000_000_000L;
    private static final int DEFAULT_PRICE_HEADROOM = 20;

    @Option(names = "--price", required = true, description = "The reference price, around which the first band lies.")
    String referencePrice;

    @Option(names = "--tick", required = true, description = "The price step, such as 0.01.")
    String tick;

    @Option(names = "--lot", required = true, description = "The quantity step, such as 0.001.")
    String lot;

    @Option(names = "--max-price", description = "Default: " + DEFAULT_PRICE_HEADROOM + " times the reference price.")
    String maxPrice;

    @Option(
            names = "--max-quantity",
            description = "Of an order or a position. Default: the most that the rules allow.")
    String maxQuantity;

    @Option(names = "--min-notional", description = "In the quote asset. Default: ${DEFAULT-VALUE}.")
    String minNotional = "0";

    @Option(
            names = "--band-bps",
            description = "How far from the reference an order may be. Default: ${DEFAULT-VALUE}.")
    short bandBps = 1_000;

    @Option(names = "--maker-fee-bps", description = "Negative for a rebate. Default: ${DEFAULT-VALUE}.")
    short makerFeeBps = 1;

    @Option(names = "--taker-fee-bps", description = "Default: ${DEFAULT-VALUE}.")
    short takerFeeBps = 5;

    @Option(names = "--initial-margin-bps", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    short initialMarginBps = 1_000;

    @Option(names = "--maintenance-margin-bps", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    short maintenanceMarginBps = 500;

    @Option(names = "--liquidation-fee-bps", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    short liquidationFeeBps = 50;

    @Option(names = "--funding-interval-s", description = "Perpetuals. Default: ${DEFAULT-VALUE}.")
    int fundingIntervalSeconds = 3_600;

    @Option(
            names = "--index-timeout-ms",
            description = "Perpetuals: when the index is stale. Default: ${DEFAULT-VALUE}.")
    int indexTimeoutMillis = 30_000;

    static ListingTerms of(String referencePrice, String tick, String lot) {
        ListingTerms terms = new ListingTerms();
        terms.referencePrice = referencePrice;
        terms.tick = tick;
        terms.lot = lot;
        return terms;
    }

    /** @param baseAssetId 0 for a perpetual */
    public void encode(ListInstrumentEncoder listing, int instrumentId, String symbol, int baseAssetId, Asset quote) {
        int priceDecimals = decimalsOf(tick);
        int quantityDecimals = decimalsOf(lot);
        if (priceDecimals + quantityDecimals > quote.decimals()) {
            throw new OperatorException("a tick times a lot must be a whole number of atoms, and " + quote.symbol()
                    + " has only " + quote.decimals() + " decimals");
        }
        long multiplier = Decimals.parse("1", quote.decimals() - priceDecimals - quantityDecimals);
        long reference = Decimals.parse(referencePrice, priceDecimals);
        long highestPrice =
                maxPrice == null ? reference * DEFAULT_PRICE_HEADROOM : Decimals.parse(maxPrice, priceDecimals);
        long mostAllowed = Math.min(MAX_UNITS, MAX_NOTIONAL_ATOMS / multiplier / Math.max(1, highestPrice));
        listing.instrumentId((short) instrumentId)
                .kind(baseAssetId == 0 ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                .symbol(symbol)
                .baseAssetId((short) baseAssetId)
                .quoteAssetId((short) quote.id())
                .priceDecimals((short) priceDecimals)
                .quantityDecimals((short) quantityDecimals)
                .tickSize(Decimals.parse(tick, priceDecimals))
                .lotSize(Decimals.parse(lot, quantityDecimals))
                .maxPrice(highestPrice)
                .maxQuantity(maxQuantity == null ? mostAllowed : Decimals.parse(maxQuantity, quantityDecimals))
                .minNotional(Decimals.parse(minNotional, quote.decimals()))
                .maxNotional(MAX_NOTIONAL_ATOMS)
                .referencePrice(reference)
                .bandBps(bandBps)
                .makerFeeBps(makerFeeBps)
                .takerFeeBps(takerFeeBps);
        if (baseAssetId == 0) {
            listing.initialMarginBps(initialMarginBps)
                    .maintenanceMarginBps(maintenanceMarginBps)
                    .liquidationFeeBps(liquidationFeeBps)
                    .fundingIntervalSeconds(fundingIntervalSeconds)
                    .indexTimeoutMillis(indexTimeoutMillis);
        }
    }

    private static int decimalsOf(String step) {
        return Math.max(0, new BigDecimal(step).scale());
    }
}
