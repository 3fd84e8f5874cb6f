package meridian.operator.cli.trading;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import meridian.client.Decimals;
import meridian.client.MassQuote;
import meridian.client.Response.QuoteAccepted;
import meridian.client.TraderClient;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.operator.cli.Table;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.Side;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "quote",
        description = "Replace all of a session's quotes on one instrument.",
        footer = {
            "",
            "Quotes are post-only, and there can be 20. With none, it withdraws them all. It fails if any is refused, though the others stand.",
            "A session with cancel-on-disconnect loses them when this command ends.",
            "",
            "  ./meridian quote BTC-USD --bid 0.5@59990 1@59980 --ask 0.5@60010 1@60020"
        })
public final class QuoteCommand extends TraderCommand {
    @Parameters(index = "0", paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
    private String symbol;

    @Option(names = "--bid", arity = "1..*", paramLabel = "QUANTITY@PRICE", description = "The quotes to buy.")
    private List<String> bids = List.of();

    @Option(names = "--ask", arity = "1..*", paramLabel = "QUANTITY@PRICE", description = "The quotes to sell.")
    private List<String> asks = List.of();

    @Override
    public Integer call() {
        Venue venue = venue();
        Instrument book = Catalogue.of(venue).instrument(symbol);
        MassQuote quote = new MassQuote(
                book.id(),
                Stream.concat(
                                bids.stream().map(typed -> entry(book, Side.Buy, typed)),
                                asks.stream().map(typed -> entry(book, Side.Sell, typed)))
                        .toList());
        try (TraderClient trader = venue.trader(response -> {})) {
            QuoteAccepted accepted = Venue.outcome(trader.quote(quote));
            print(book, quote.entries(), accepted);
            return accepted.results().stream().allMatch(QuoteAccepted.Result::stands) ? 0 : 1;
        }
    }

    private static MassQuote.Entry entry(Instrument book, Side side, String typed) {
        String[] parts = typed.split("@", -1);
        if (parts.length != 2) {
            throw new OperatorException("'" + typed + "' is not a quantity and a price, such as 0.5@59990");
        }
        return new MassQuote.Entry(
                side,
                Decimals.parse(parts[1], book.priceDecimals()),
                Decimals.parse(parts[0], book.quantityDecimals()));
    }

    private void print(Instrument book, List<MassQuote.Entry> entries, QuoteAccepted accepted) {
        out().printf(
                        "The quotes on %s are %s (sequence %d).%n",
                        book.symbol(), entries.isEmpty() ? "withdrawn" : "replaced", accepted.sequence());
        Table table = new Table("SIDE", ">QUANTITY", ">PRICE", ">ORDER", "RESULT");
        for (int index = 0; index < entries.size(); index++) {
            MassQuote.Entry entry = entries.get(index);
            QuoteAccepted.Result result = accepted.results().get(index);
            String fate = result.keptPlace() ? "kept its place" : "new";
            table.row(
                    entry.side().name().toLowerCase(Locale.ROOT),
                    Catalogue.quantity(book, entry.quantity()),
                    Catalogue.price(book, entry.price()),
                    result.stands() ? Long.toString(result.orderRef()) : "",
                    result.stands() ? fate : "refused: " + result.refusal());
        }
        if (!entries.isEmpty()) {
            table.print(out());
        }
    }
}
