package meridian.client;

import java.time.Instant;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import meridian.client.query.ReferenceData;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;

/** Puts a rejection into words, with the limit and the value that passed it. Each function writes one kind of number. */
public record RejectionText(
        LongFunction<String> price,
        LongFunction<String> quantity,
        LongFunction<String> notional,
        LongFunction<String> held) {
    /** In the venue's own integers. */
    public static final RejectionText IN_UNITS =
            new RejectionText(Long::toString, Long::toString, Long::toString, Long::toString);

    /** In decimals, for an order on that side of that instrument. */
    public static RejectionText forOrder(ReferenceData reference, int instrumentId, Side side) {
        ReferenceData.Instrument book = reference.instrument(instrumentId).orElseThrow();
        boolean holdsBase = book.kind() == InstrumentKind.Spot && side == Side.Sell;
        return new RejectionText(
                price -> Decimals.format(price, book.priceDecimals()),
                quantity -> Decimals.format(quantity, book.quantityDecimals()),
                money(reference, book.quoteAssetId()),
                money(reference, holdsBase ? book.baseAssetId() : book.quoteAssetId()));
    }

    private static LongFunction<String> money(ReferenceData reference, int assetId) {
        ReferenceData.Asset asset = reference.asset(assetId).orElseThrow();
        return atoms -> Decimals.format(atoms, asset.decimals()) + " " + asset.symbol();
    }

    /** For example "OutsidePriceBand (the price is 120.00, and the band ends at 110.00)". */
    public String of(Response.Rejected rejection) {
        String figures = rejection.allowed() == 0 && rejection.actual() == 0 ? "" : figures(rejection);
        if (figures.isEmpty() && rejection.detail() != 0) {
            figures = Long.toString(rejection.detail());
        }
        return rejection.reason() + (figures.isEmpty() ? "" : " (" + figures + ")");
    }

    private String figures(Response.Rejected rejection) {
        BiFunction<String, LongFunction<String>, String> say = (sentence, number) ->
                sentence.formatted(number.apply(rejection.actual()), number.apply(rejection.allowed()));
        return switch (rejection.reason()) {
            case DeadlinePassed -> say.apply("it was sequenced at %s, and its deadline was %s", RejectionText::time);
            case InvalidExpiry ->
                say.apply(
                        rejection.actual() > rejection.allowed()
                                ? "it would expire at %s, and the latest is %s"
                                : "it would expire at %s, and it is now %s",
                        RejectionText::time);
            case InvalidPrice, InvalidTriggerPrice ->
                say.apply(
                        rejection.detail() == 0
                                ? "the price is %s, and must be a positive multiple of %s"
                                : "the price is %s, and the highest is %s",
                        price);
            case InvalidQuantity ->
                say.apply(
                        rejection.detail() == 0
                                ? "the quantity is %s, and must be a positive multiple of %s"
                                : "the quantity is %s, and the largest is %s",
                        quantity);
            case NotionalTooSmall -> say.apply("it is worth %s, and the least is %s", notional);
            case NotionalTooLarge -> say.apply("it is worth %s, and the most is %s", notional);
            case OutsidePriceBand -> say.apply("the price is %s, and the band ends at %s", price);
            case RateLimit ->
                "the session may send " + rejection.allowed() + " a second, and the next in "
                        + Decimals.format(rejection.actual(), 9) + " s";
            case TooManyOpenOrders, TooManyIcebergs ->
                say.apply("it would make %s, and the most is %s", Long::toString);
            case InsufficientFunds, InsufficientMargin -> say.apply("it needs %s, and %s is free", held);
            case WouldNotReduce -> say.apply("the quantity is %s, and %s is left to reduce", quantity);
            case PositionLimit, OpenInterestLimit -> say.apply("it would make %s, and the most is %s", quantity);
            case WouldTake -> say.apply("the price is %s, and the other side's best is %s", price);
            case WouldTrigger -> say.apply("the trigger of %s has been reached already, by a price of %s", price);
            case TooManyStops -> say.apply("%s would be waiting on this book, and the most is %s", Long::toString);
            case InvalidLeverage ->
                say.apply(
                        "the leverage is %s, and the nearest that is allowed is %s",
                        hundredths -> Decimals.format(hundredths, 2));
            case DuplicateTag -> say.apply("order %s of session %s has it", Long::toString);
            case StaleAmendment -> say.apply("it was to follow amendment %s, but there have been %s", Long::toString);
            case MarginStepTooLarge ->
                say.apply("maintenance margin would be %s bps, and one step can take it to %s", Long::toString);
            default -> say.apply("the value is %s, and the limit %s", Long::toString);
        };
    }

    private static String time(long nanos) {
        return Instant.ofEpochSecond(0, nanos).toString();
    }
}
