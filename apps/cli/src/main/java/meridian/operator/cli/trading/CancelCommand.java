package meridian.operator.cli.trading;

import meridian.client.OrderName;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.venue.Venue;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Cancel one order, or all of a session's or an account's.")
public final class CancelCommand extends TraderCommand {
    @ArgGroup(multiplicity = "1")
    private Which which;

    @Override
    public Integer call() {
        try (TraderClient trader = venue().trader(response -> {})) {
            if (which.tag != null) {
                Response outcome = Venue.outcome(trader.cancelInAccount(OrderName.tag(which.tag), 0));
                out().printf("Cancelled the order with tag %s (sequence %d).%n", which.tag, outcome.sequence());
            } else if (which.all || which.wholeAccount) {
                Response.MassCancelled outcome =
                        Venue.outcome(which.all ? trader.massCancel(0) : trader.cancelAllOfAccount(0));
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

        @Option(names = "--whole-account", description = "Every order of the account, whichever session placed it.")
        boolean wholeAccount;

        @Option(names = "--tag", paramLabel = "TAG", description = "The account's order with this tag.")
        String tag;
    }
}
