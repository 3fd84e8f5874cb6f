package meridian.operator.cli.venue;

import java.util.List;
import java.util.Map;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Opening and closing one market. */
public final class MarketCommands {
    private MarketCommands() {}

    private static final String INSTRUMENT = "A symbol, or an ID, which works without risk replicas.";

    abstract static class StatusChanger extends OperatorCommand {
        int setStatus(String symbol, InstrumentStatus status) {
            int id = Catalogue.instrumentId(venue(), symbol);
            String named = Catalogue.isId(symbol) ? "Instrument " + id : symbol;
            return request(
                    named + " is now " + status,
                    operator -> operator.setInstrumentStatus(id, status),
                    Map.of(
                            RejectReason.StaleIndex,
                            "its positions would be settled at an index that is not trusted: give the price with set-index first",
                            RejectReason.BookCrossed,
                            "an auction has left its bids above its asks: reopen it with 'meridian auction'"));
        }
    }

    abstract static class SetStatus extends StatusChanger {
        private final InstrumentStatus status;

        @Parameters(paramLabel = "INSTRUMENT", description = INSTRUMENT)
        private String symbol;

        SetStatus(InstrumentStatus status) {
            this.status = status;
        }

        @Override
        public Integer call() {
            return setStatus(symbol, status);
        }
    }

    @Command(name = "halt", description = "Stop a book: it takes only cancels, and 'resume --all' leaves it closed.")
    public static final class Halt extends SetStatus {
        Halt() {
            super(InstrumentStatus.Halted);
        }
    }

    @Command(name = "cancel-only", description = "Allow only cancels in a book.")
    public static final class CancelOnly extends SetStatus {
        CancelOnly() {
            super(InstrumentStatus.CancelOnly);
        }
    }

    @Command(name = "resume", description = "Open a book again.")
    public static final class Resume extends StatusChanger {
        @Parameters(arity = "0..1", paramLabel = "INSTRUMENT", description = INSTRUMENT)
        private String symbol;

        @Option(
                names = "--all",
                description = "Open every book that is in cancel-only, as after a promotion. Halted books stay so.")
        private boolean all;

        @Override
        public Integer call() {
            if (all == (symbol != null)) {
                throw new OperatorException("name one instrument, or give --all");
            }
            return all ? resumeAll() : setStatus(symbol, InstrumentStatus.Open);
        }

        private int resumeAll() {
            long now = venue().presentSequence();
            List<Instrument> books = venue().query(client -> client.atLeast(now).reference()).instruments().stream()
                    .filter(instrument -> instrument.status() == InstrumentStatus.CancelOnly)
                    .toList();
            try (OperatorClient operator = venue().operator()) {
                var requests = books.stream()
                        .map(book -> operator.setInstrumentStatus(
                                book.id(), InstrumentStatus.Open, InstrumentStatus.CancelOnly))
                        .toList();
                int opened = 0;
                for (int i = 0; i < books.size(); i++) {
                    try {
                        int id = books.get(i).id();
                        Venue.outcome(GuardedChange.or(
                                requests.get(i), () -> operator.setInstrumentStatus(id, InstrumentStatus.Open)));
                        opened++;
                    } catch (RejectedException e) {
                        RejectReason reason = e.rejection().reason();
                        if (HOLDS.containsKey(reason)) {
                            throw new OperatorException(HOLDS.get(reason) + " [" + reason + "]");
                        }
                        err().printf(
                                        "%s was not opened%s [%s].%n",
                                        books.get(i).symbol(),
                                        switch (reason) {
                                            case BookCrossed -> ": its orders cross, so it needs 'meridian auction'";
                                            case StaleAmendment -> ": somebody has just changed its status";
                                            default -> "";
                                        },
                                        reason);
                    }
                }
                out().printf("%d books were in cancel-only, and are now Open.%n", opened);
                return opened == books.size() ? 0 : 1;
            }
        }
    }

    @Command(name = "delist", description = "Close a market for good: cancel its orders, settle its positions.")
    public static final class Delist extends SetStatus {
        Delist() {
            super(InstrumentStatus.Delisted);
        }
    }
}
