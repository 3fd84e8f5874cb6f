package meridian.operator.cli.venue;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import meridian.client.Decimals;
import meridian.client.OperatorClient;
import meridian.client.References;
import meridian.client.Response;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Money entering and leaving the venue. */
public final class MoneyCommands {
    private MoneyCommands() {}

    abstract static class MoneyCommand extends OperatorCommand {
        @Option(
                names = "--reference",
                required = true,
                paramLabel = "TEXT",
                description =
                        "The transfer's own number or ASCII text, such as the bank's. A repeat of it moves nothing.")
        private String reference;

        /** A repeat fails, since the venue cannot tell whether the earlier transfer was this one or a mistake. */
        int move(String achievement, BiFunction<OperatorClient, Long, CompletableFuture<Response.Done>> transfer) {
            long number = References.of(reference);
            return request(
                    achievement,
                    operator -> transfer.apply(operator, number),
                    Map.of(
                            RejectReason.DuplicateReference,
                            "nothing was moved: a transfer with the reference '" + reference
                                    + "' has already been carried out",
                            RejectReason.VenueShortfall,
                            "nothing was moved: the venue must first cover its losses. See docs/runbooks/negative-insurance-fund.md"));
        }
    }

    abstract static class AccountMoneyCommand extends MoneyCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's number.")
        int accountId;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "In decimals.")
        String amount;

        @Parameters(index = "2", paramLabel = "ASSET", description = "A symbol or an ID.")
        String symbol;

        @Override
        public Integer call() {
            Asset asset = Catalogue.lookUp(venue(), listed -> listed.asset(symbol));
            return move(asset, Decimals.parse(amount, asset.decimals()));
        }

        abstract int move(Asset asset, long atoms);
    }

    @Command(
            name = "deposit",
            description = "Credit an account.",
            footer = {"", "  ./meridian deposit 11 2500 USD --reference 'SEPA 2027-0114-77'"})
    public static final class Deposit extends AccountMoneyCommand {
        @Override
        int move(Asset asset, long atoms) {
            return move(
                    "Deposited " + amount + " " + asset.symbol() + " to account " + accountId,
                    (operator, reference) -> operator.deposit(accountId, asset.id(), atoms, reference));
        }
    }

    @Command(name = "withdraw", description = "Debit an account. Account 0 holds the venue's fees.")
    public static final class Withdraw extends AccountMoneyCommand {
        @Override
        int move(Asset asset, long atoms) {
            return move(
                    "Withdrew " + amount + " " + asset.symbol() + " from account " + accountId,
                    (operator, reference) -> operator.withdraw(accountId, asset.id(), atoms, reference));
        }
    }

    @Command(name = "fund-insurance", description = "Add to the insurance fund.")
    public static final class FundInsurance extends MoneyCommand {
        @Parameters(paramLabel = "AMOUNT", description = "Of the margin asset, in decimals.")
        private String amount;

        @Override
        public Integer call() {
            Asset asset = Catalogue.lookUp(venue(), listed -> listed.asset(Integer.toString(Catalogue.MARGIN_ASSET)));
            long atoms = Decimals.parse(amount, asset.decimals());
            return move(
                    "Added " + amount + " " + asset.symbol() + " to the insurance fund",
                    (operator, reference) -> operator.fundInsurance(atoms, reference));
        }
    }
}
