package meridian.operator.venue;

import static java.util.Objects.requireNonNullElse;

import java.util.Objects;
import java.util.stream.Stream;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData;
import meridian.operator.OperatorException;
import meridian.protocol.AmendedListing;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.InstrumentKind;
import picocli.CommandLine.Option;

/** The terms of an amendment, in decimals. Each that is left out stays as it is. */
public final class NewTerms {
    @Option(names = "--tick", paramLabel = "N", description = "Resting orders keep their prices.")
    private String tick;

    @Option(names = "--lot", paramLabel = "N", description = "Orders and positions keep their quantities.")
    private String lot;

    @Option(
            names = "--max-price",
            paramLabel = "N",
            description = "It can only rise. Default: as it is, rounded up to the tick.")
    private String maxPrice;

    @Option(
            names = "--max-quantity",
            paramLabel = "N",
            description =
                    "Of an order or a position. Default: as it is, or the most that --max-price allows if that is less.")
    private String maxQuantity;

    @Option(names = "--min-notional", paramLabel = "N", description = "In the quote asset.")
    private String minNotional;

    @Option(names = "--max-notional", paramLabel = "N", description = "In the quote asset.")
    private String maxNotional;

    @Option(names = "--band-bps", paramLabel = "N", description = "How far from the reference an order may be.")
    private Short bandBps;

    @Option(names = "--maker-fee-bps", paramLabel = "N", description = "Negative for a rebate.")
    private String makerFeeBps;

    @Option(
            names = "--taker-fee-bps",
            paramLabel = "N",
            description = "No order that rests now will pay more than the old one, rounded up to a whole number.")
    private String takerFeeBps;

    @Option(names = "--index-step-bps", paramLabel = "N", description = "How far one price can move the index.")
    private Short indexStepBps;

    @Option(names = "--index-timeout-ms", paramLabel = "N", description = "When the index is stale.")
    private Integer indexTimeoutMillis;

    @Option(names = "--initial-margin-bps", paramLabel = "N", description = "Perpetuals.")
    private Short initialMarginBps;

    @Option(
            names = "--maintenance-margin-bps",
            paramLabel = "N",
            description = "Perpetuals. At most twice what it is, and at most the present initial margin.")
    private Short maintenanceMarginBps;

    @Option(
            names = "--tier-quantity",
            paramLabel = "N",
            description = "Perpetuals. Default: as it is, rounded up to the lot.")
    private String tierQuantity;

    @Option(names = "--liquidation-fee-bps", paramLabel = "N", description = "Perpetuals.")
    private Short liquidationFeeBps;

    @Option(names = "--funding-interval-s", paramLabel = "N", description = "Perpetuals.")
    private Integer fundingIntervalSeconds;

    @Option(
            names = "--impact-notional",
            paramLabel = "N",
            description = "Perpetuals: the depth at which funding is sampled.")
    private String impactNotional;

    @Option(names = "--max-open-interest", paramLabel = "N", description = "Perpetuals.")
    private String maxOpenInterest;

    /** Changes an amendment that has the book's present terms. Throws an {@link OperatorException} that names the term, if the rules would refuse it. */
    public AmendInstrumentDecoder applyTo(
            AmendInstrumentEncoder amendment, ReferenceData.Instrument book, ReferenceData.Asset quote) {
        Units units = new Units(book.priceDecimals(), book.quantityDecimals(), quote.decimals());
        long tickSize = step(book.tickSize(), "--tick", tick, units.priceDecimals());
        long lotSize = step(book.lotSize(), "--lot", lot, units.quantityDecimals());
        long highest =
                NewLimits.valueOr(roundUp(book.maxPrice(), tickSize), "--max-price", maxPrice, units.priceDecimals());
        long fitting = units.quantityWorth(ListingLimits.MAX_NOTIONAL, highest, book.maxQuantity());
        ListingLimits.checkMaxPrice(highest, book.maxPrice(), tickSize, units);
        int makerRate = FeeText.parseOr(book.makerFeeRate(), "--maker-fee-bps", makerFeeBps);
        int takerRate = FeeText.parseOr(book.takerFeeRate(), "--taker-fee-bps", takerFeeBps);
        amendment
                .tickSize(tickSize)
                .lotSize(lotSize)
                .maxPrice(highest)
                .maxQuantity(NewLimits.valueOr(fitting, "--max-quantity", maxQuantity, units.quantityDecimals()))
                .minNotional(
                        minNotional == null
                                ? book.minNotional()
                                : ListingTerms.parse("--min-notional", minNotional, quote.decimals()))
                .maxNotional(NewLimits.valueOr(book.maxNotional(), "--max-notional", maxNotional, quote.decimals()))
                .bandBps(requireNonNullElse(bandBps, (short) book.bandBps()))
                .makerFeeBps(FeeRates.bps(makerRate))
                .makerFeeDiscount(FeeRates.discount(makerRate))
                .takerFeeBps(FeeRates.bps(takerRate))
                .takerFeeDiscount(FeeRates.discount(takerRate))
                .indexStepBps(requireNonNullElse(indexStepBps, (short) book.indexStepBps()))
                .indexTimeoutMillis(requireNonNullElse(indexTimeoutMillis, book.indexTimeoutMillis()));
        if (book.kind() == InstrumentKind.Perpetual) {
            amendment
                    .initialMarginBps(requireNonNullElse(initialMarginBps, (short) book.initialMarginBps()))
                    .maintenanceMarginBps(requireNonNullElse(maintenanceMarginBps, (short) book.maintenanceMarginBps()))
                    .liquidationFeeBps(requireNonNullElse(liquidationFeeBps, (short) book.liquidationFeeBps()))
                    .fundingIntervalSeconds(requireNonNullElse(fundingIntervalSeconds, book.fundingIntervalSeconds()))
                    .tierQuantity(NewLimits.valueOr(
                            roundUp(book.tierQuantity(), lotSize),
                            "--tier-quantity",
                            tierQuantity,
                            units.quantityDecimals()))
                    .impactNotional(NewLimits.valueOr(
                            book.impactNotional(), "--impact-notional", impactNotional, quote.decimals()))
                    .maxOpenInterest(NewLimits.valueOr(
                            book.maxOpenInterest(), "--max-open-interest", maxOpenInterest, units.quantityDecimals()));
        } else if (Stream.<Object>of(
                        initialMarginBps,
                        maintenanceMarginBps,
                        liquidationFeeBps,
                        fundingIntervalSeconds,
                        tierQuantity,
                        impactNotional,
                        maxOpenInterest)
                .anyMatch(Objects::nonNull)) {
            throw new OperatorException(
                    book.symbol() + " is a spot book, which has no margin, funding or open interest");
        }
        var terms = new AmendInstrumentDecoder()
                .wrap(amendment.buffer(), amendment.offset(), amendment.sbeBlockLength(), amendment.sbeSchemaVersion());
        if (tickSize > book.referencePrice()) {
            throw new OperatorException("--tick must be at most the book's price, which is "
                    + Catalogue.price(book, book.referencePrice()));
        }
        ListingLimits.checkTerms(
                AmendedListing.of(terms).kind(book.kind()).referencePrice(book.referencePrice()), units);
        return terms;
    }

    private static long step(long present, String term, String text, int decimals) {
        if (text != null && Decimals.places(text) > decimals) {
            throw new OperatorException(
                    term + " can have at most the " + decimals
                            + " decimals that the book was listed with. For a finer one, delist the book and list its symbol again");
        }
        return NewLimits.valueOr(present, term, text, decimals);
    }

    private static long roundUp(long amount, long step) {
        return amount + Math.floorMod(-amount, step);
    }
}
