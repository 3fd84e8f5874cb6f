package meridian.operator.cli.venue;

import java.util.Map;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.NewLimits;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-limits",
        description = "Raise a book's price ceiling, or change its largest quantities.",
        sortOptions = false,
        footer = {"", "  ./meridian set-limits BTC-PERP --max-price 5000000"})
public final class SetLimitsCommand extends OperatorCommand {
    static final Map<RejectReason, String> EXPLANATIONS = Map.of(
            RejectReason.OpenInterestLimit,
            "the book's open interest is more than --max-open-interest",
            RejectReason.PositionLimit,
            "an account's position and orders come to more than --max-quantity",
            RejectReason.VenueFull,
            "--max-open-interest at --max-price is worth more than is left of the venue's budget for"
                    + " perpetuals. Lower it, on this book or another");

    @Parameters(paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
    private String symbol;

    @Mixin
    private NewLimits options;

    @Override
    public Integer call() {
        Catalogue catalogue = Catalogue.of(venue());
        Instrument book = catalogue.instrument(symbol);
        NewLimits.Values limits = options.of(
                book, catalogue.reference().asset(book.quoteAssetId()).orElseThrow());
        long sequence = sequenceOf(
                operator -> GuardedChange.or(
                        operator.setLimits(
                                book.id(),
                                limits.maxPrice(),
                                limits.maxQuantity(),
                                limits.maxOpenInterest(),
                                limits.keepsLowerQuantity()),
                        () -> operator.setLimits(
                                book.id(), limits.maxPrice(), limits.maxQuantity(), limits.maxOpenInterest())),
                EXPLANATIONS);
        out().printf("%s (sequence %d).%n", describe(book, sequence), sequence);
        return 0;
    }

    private String describe(Instrument changed, long sequence) {
        Instrument book;
        try {
            book = venue().query(client -> client.atLeast(sequence).reference())
                    .instrument(changed.id())
                    .orElseThrow();
        } catch (QueryException unanswered) {
            return changed.symbol() + " now has the limits that you gave";
        }
        return "%s now has --max-price %s --max-quantity %s%s"
                .formatted(
                        book.symbol(),
                        Catalogue.price(book, book.maxPrice()),
                        Catalogue.quantity(book, book.maxQuantity()),
                        book.kind() == InstrumentKind.Perpetual
                                ? " --max-open-interest " + Catalogue.quantity(book, book.maxOpenInterest())
                                : "");
    }
}
