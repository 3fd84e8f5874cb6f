package meridian.operator.venue;

import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.protocol.sbe.InstrumentKind;
import picocli.CommandLine.Option;

/** The terms of a listing that can be changed while it trades, in decimals. */
public final class NewLimits {
    /**
     * In the instrument's units. One that is to stay is 0, since somebody else may be changing it.
     *
     * @param keepsLowerQuantity whether the quantity is only the most that the new ceiling allows
     */
    public record Values(long maxPrice, long maxQuantity, long maxOpenInterest, boolean keepsLowerQuantity) {}

    @Option(names = "--max-price", description = "It can only rise. Default: as it is.")
    private String maxPrice;

    @Option(
            names = "--max-quantity",
            description =
                    "Of an order or a position. Default: as it is, or the most that --max-price allows if that is less.")
    private String maxQuantity;

    @Option(names = "--max-open-interest", description = "Perpetuals. Default: as it is.")
    private String maxOpenInterest;

    /** Throws an {@link OperatorException} that names the term, if the rules would refuse it. */
    public Values of(Instrument book, Asset quote) {
        boolean perpetual = book.kind() == InstrumentKind.Perpetual;
        if (maxPrice == null && maxQuantity == null && maxOpenInterest == null) {
            throw new OperatorException("give --max-price, --max-quantity or --max-open-interest");
        }
        if (maxOpenInterest != null && !perpetual) {
            throw new OperatorException("--max-open-interest is for perpetuals");
        }
        Units units = new Units(book.priceDecimals(), book.quantityDecimals(), quote.decimals());
        long price = valueOr(book.maxPrice(), "--max-price", maxPrice, units.priceDecimals());
        long fitting = units.quantityWorth(ListingLimits.MAX_NOTIONAL, price, book.maxQuantity());
        long quantity = valueOr(fitting, "--max-quantity", maxQuantity, units.quantityDecimals());
        long openInterest =
                valueOr(book.maxOpenInterest(), "--max-open-interest", maxOpenInterest, units.quantityDecimals());
        ListingLimits.checkMaxPrice(price, book.maxPrice(), book.tickSize(), units);
        ListingLimits.checkMaxQuantity(quantity, book.lotSize(), price, units);
        if (perpetual) {
            ListingLimits.checkMaxOpenInterest(openInterest, quantity, price, units);
        }
        return new Values(
                maxPrice == null ? 0 : price,
                maxQuantity == null && quantity == book.maxQuantity() ? 0 : quantity,
                maxOpenInterest == null ? 0 : openInterest,
                maxQuantity == null && quantity != book.maxQuantity());
    }

    static long valueOr(long otherwise, String term, String text, int decimals) {
        return text == null ? otherwise : ListingTerms.positive(term, text, decimals);
    }
}
