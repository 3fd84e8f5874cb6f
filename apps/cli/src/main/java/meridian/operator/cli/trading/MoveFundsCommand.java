package meridian.operator.cli.trading;

import meridian.client.Decimals;
import meridian.client.References;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.ReferenceText;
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

    @Option(
            names = "--reference",
            paramLabel = "TEXT",
            description =
                    "The move's own number or ASCII text. A repeat of it moves nothing. Without one, a move that is just like an earlier one is refused.")
    private String reference;

    @Override
    public Integer call() {
        Catalogue catalogue = new Catalogue(venue().query(QueryClient::reference));
        Asset asset = catalogue.asset(symbol);
        long atoms = Decimals.parse(amount, asset.decimals());
        if (atoms <= 0) {
            throw new OperatorException("the amount must be positive");
        }
        long number = reference != null
                ? References.of(reference)
                : ReferenceText.number(
                        "%d of asset %d from %d to %d".formatted(atoms, asset.id(), fromAccountId, toAccountId));
        try (TraderClient trader = venue().trader(response -> {})) {
            out().printf(
                            "Moved %s from account %d to account %d (sequence %d).%n",
                            catalogue.money(asset.id(), atoms),
                            fromAccountId,
                            toAccountId,
                            move(trader, asset, atoms, number).sequence());
        } catch (RejectedException e) {
            throw explained(e);
        }
        return 0;
    }

    /** A venue whose upgrade is not final knows no references, and must still be able to move funds. */
    private Response.Done move(TraderClient trader, Asset asset, long atoms, long number) {
        try {
            return Venue.outcome(trader.moveFunds(fromAccountId, toAccountId, asset.id(), atoms, number));
        } catch (RejectedException e) {
            if (reference != null || e.rejection().reason() != RejectReason.FeatureNotActive) {
                throw e;
            }
            return Venue.outcome(trader.moveFunds(fromAccountId, toAccountId, asset.id(), atoms));
        }
    }

    /** Even a true repeat fails, so that a script does not count it a second time. */
    private RuntimeException explained(RejectedException e) {
        String why = switch (e.rejection().reason()) {
            case NotPermitted ->
                "both accounts must be the session's own or its sub-accounts, and the session must be one that may trade";
            case DuplicateReference ->
                reference == null
                        ? "nothing was moved: just such a move has already been carried out. If this is another, give it a --reference"
                        : "nothing was moved: this very move with the reference '" + reference
                                + "' has already been carried out";
            case ReferenceConflict ->
                "this move has NOT been carried out: the reference '" + reference + "' belongs to another";
            case FeatureNotActive ->
                "nothing was moved: a move needs cluster version 4 to be final, and one with a reference version 6";
            default -> null;
        };
        return why == null
                ? e
                : new OperatorException(why + " [" + e.rejection().reason() + "]");
    }
}
