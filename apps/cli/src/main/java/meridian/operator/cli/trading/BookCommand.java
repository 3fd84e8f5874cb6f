package meridian.operator.cli.trading;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.LocalBook.Level;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cli.Table;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "book", description = "Show an instrument's book, or without one, list the instruments.")
public final class BookCommand extends TraderCommand {
    @Parameters(arity = "0..1", paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
    private String symbol;

    @Option(names = "--depth", description = "Price levels on each side. Default: ${DEFAULT-VALUE}.")
    private int depth = 5;

    @Override
    public Integer call() {
        Venue venue = venue();
        Catalogue catalogue = Catalogue.of(venue);
        if (symbol == null) {
            printInstruments(catalogue.reference().instruments());
        } else {
            Instrument instrument = catalogue.instrument(symbol);
            printLadder(instrument, venue.book(instrument.id()));
        }
        return 0;
    }

    private void printInstruments(List<Instrument> instruments) {
        Table table = new Table(
                ">ID", "SYMBOL", "KIND", "STATUS", ">TICK", ">LOT", ">INDEX", ">RULES", ">MAX PRICE", "FEEDS");
        for (Instrument listed : instruments) {
            table.row(
                    listed.id(),
                    listed.symbol(),
                    listed.kind(),
                    listed.status(),
                    Catalogue.price(listed, listed.tickSize()),
                    Catalogue.quantity(listed, listed.lotSize()),
                    Catalogue.price(listed, listed.indexPrice()),
                    listed.rules(),
                    Catalogue.price(listed, listed.maxPrice()),
                    feeds(listed));
        }
        table.print(out());
    }

    /** For example "2, 4 (silent), 5; quorum 2". A spot book needs no prices, so its feeds are not called silent. */
    private static String feeds(Instrument instrument) {
        boolean perpetual = instrument.kind() == InstrumentKind.Perpetual;
        String sessions = instrument.feeds().stream()
                .map(feed -> feed.sessionId() + (perpetual && !feed.fresh() ? " (silent)" : ""))
                .collect(Collectors.joining(", "));
        return sessions.isEmpty() ? "none" : sessions + "; quorum " + instrument.quorum();
    }

    private void printLadder(Instrument instrument, LocalBook book) {
        String mark = instrument.kind() == InstrumentKind.Perpetual
                ? ", mark " + Catalogue.price(instrument, book.markPrice())
                        + (instrument.staleIndex() ? " (the index is not trusted)" : "") + ", open interest "
                        + Catalogue.quantity(instrument, instrument.openInterest())
                : "";
        out().printf("%s: %s%s, as of sequence %d%n", instrument.symbol(), book.status(), mark, book.sequence());
        if (instrument.kind() == InstrumentKind.Perpetual) {
            out().printf(
                            "Feeds: %s%s%n",
                            feeds(instrument),
                            instrument.hasQuorum() ? "" : ". There is no quorum, so only closing orders are taken");
        }
        book.auction().ifPresent(auction -> printAuction(instrument, auction));
        Table ladder = new Table(">BID", ">PRICE", ">ASK");
        List<Level> asks = book.levels(Side.Sell, depth);
        for (int i = asks.size() - 1; i >= 0; i--) {
            ladder.row(
                    "",
                    Catalogue.price(instrument, asks.get(i).price()),
                    Catalogue.quantity(instrument, asks.get(i).quantity()));
        }
        for (Level bid : book.levels(Side.Buy, depth)) {
            ladder.row(Catalogue.quantity(instrument, bid.quantity()), Catalogue.price(instrument, bid.price()), "");
        }
        ladder.print(out());
    }

    private void printAuction(Instrument instrument, LocalBook.Auction auction) {
        String surplus = auction.imbalance() == 0
                ? ""
                : ", and " + Catalogue.quantity(instrument, Math.abs(auction.imbalance())) + " more is "
                        + (auction.imbalance() > 0 ? "bid" : "offered");
        String outcome = auction.price() == 0
                ? "nothing would trade"
                : Catalogue.quantity(instrument, auction.volume()) + " would trade at "
                        + Catalogue.price(instrument, auction.price()) + surplus;
        out().printf(
                        "The auction ends at %s. So far %s%n",
                        Instant.ofEpochSecond(0, auction.endsAtNanos()).truncatedTo(ChronoUnit.SECONDS), outcome);
    }
}
