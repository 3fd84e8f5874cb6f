package meridian.operator.cli.trading;

import meridian.client.Decimals;
import meridian.client.RejectedException;
import meridian.client.TraderClient;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "move-funds",
        description = "Move funds between an account and its sub-accounts, through a session of the parent.")
public final class MoveFundsCommand extends TraderCommand {
    @Parameters(index = "0", paramLabel = "AMOUNT", description = "In decimals.")
    private String amount;

    @Parameters(index = "1", paramLabel = "ASSET", description = "A symbol or an ID.")
    private String symbol;

    @Option(names = "--from", required = true, paramLabel = "ACCOUNT", description = "It must have that much free.")
    private int fromAccountId;

    @Option(names = "--to", required = true, paramLabel = "ACCOUNT", description = "Another account of the family.")
    private int toAccountId;

    @Override
    public Integer call() {
        Catalogue catalogue = new Catalogue(venue().query(QueryClient::reference));
        Asset asset = catalogue.asset(symbol);
        long atoms = Decimals.parse(amount, asset.decimals());
        if (atoms <= 0) {
            throw new OperatorException("the amount must be positive");
        }
        try (TraderClient trader = venue().trader(response -> {})) {
            long sequence = Venue.outcome(trader.moveFunds(fromAccountId, toAccountId, asset.id(), atoms))
                    .sequence();
            out().printf(
                            "Moved %s from account %d to account %d (sequence %d).%n",
                            catalogue.money(asset.id(), atoms), fromAccountId, toAccountId, sequence);
        } catch (RejectedException e) {
            throw e.rejection().reason() == RejectReason.NotPermitted
                    ? new OperatorException(
                            "both accounts must be the session's own or its sub-accounts, and the session must be one that may trade [NotPermitted]")
                    : e;
        }
        return 0;
    }
}
