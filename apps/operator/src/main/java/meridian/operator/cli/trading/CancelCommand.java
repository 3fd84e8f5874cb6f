package meridian.operator.cli.trading;

import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.venue.Venue;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Cancel one of a session's orders, or all of them.")
public final class CancelCommand extends TraderCommand {
    @ArgGroup(multiplicity = "1")
    private Which which;

    @Override
    public Integer call() {
        try (TraderClient trader = venue().trader(response -> {})) {
            if (which.all) {
                Response.MassCancelled outcome = Venue.outcome(trader.massCancel(0));
                out().printf("Cancelled %d orders (sequence %d).%n", outcome.count(), outcome.sequence());
                if (outcome.unfinished()) {
                    out().println("The rest are being cancelled now, and each can trade until it has been.");
                }
            } else {
                Response.OrderCancelled outcome = Venue.outcome(trader.cancel(which.orderRef));
                out().printf("Cancelled order %d (sequence %d).%n", outcome.orderRef(), outcome.sequence());
            }
        }
        return 0;
    }

    static final class Which {
        @Parameters(paramLabel = "ORDER", description = "The number that 'order' printed.")
        long orderRef;

        @Option(names = "--all", description = "Every order of the session.")
        boolean all;
    }
}
