package meridian.operator.cli.venue;

import java.util.Map;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Opening and closing one market. */
public final class MarketCommands {
    private MarketCommands() {}

    abstract static class SetStatus extends OperatorCommand {
        private final InstrumentStatus status;

        @Parameters(paramLabel = "INSTRUMENT", description = "A symbol, or an ID, which works without risk replicas.")
        private String symbol;

        SetStatus(InstrumentStatus status) {
            this.status = status;
        }

        @Override
        public Integer call() {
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

    @Command(name = "halt", description = "Freeze a book: no orders and no single cancels.")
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
    public static final class Resume extends SetStatus {
        Resume() {
            super(InstrumentStatus.Open);
        }
    }

    @Command(name = "delist", description = "Close a market for good: cancel its orders, settle its positions.")
    public static final class Delist extends SetStatus {
        Delist() {
            super(InstrumentStatus.Delisted);
        }
    }
}
