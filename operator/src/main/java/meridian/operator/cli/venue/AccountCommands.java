package meridian.operator.cli.venue;

import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.protocol.Credential;
import meridian.protocol.sbe.SessionKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Accounts, their sessions and their money. */
public final class AccountCommands {
    private AccountCommands() {}

    @Command(name = "open-account", description = "Open an account.")
    public static final class OpenAccount extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "An unused number.")
        private int accountId;

        @Option(names = "--clearing", paramLabel = "SESSION", description = "The clearing session that gets its fills.")
        private int clearingSessionId;

        @Option(names = "--max-open-orders", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        private int maxOpenOrders = 1_000;

        @Override
        public Integer call() {
            return request(
                    "Opened account " + accountId,
                    operator -> operator.openAccount(accountId, clearingSessionId, maxOpenOrders));
        }
    }

    @Command(name = "open-session", description = "Open a session, and add its new password to the passwords file.")
    public static final class OpenSession extends OperatorCommand {
        @Parameters(paramLabel = "SESSION", description = "An unused number.")
        private int newSessionId;

        @Option(names = "--kind", paramLabel = "trader|operator|pricefeed|clearing", description = "Default: trader.")
        private SessionKind kind = SessionKind.Trader;

        @Option(names = "--account", paramLabel = "ID", description = "A trader's account.")
        private int accountId;

        @Option(names = "--cancel-on-disconnect", description = "Cancel its orders whenever it logs out.")
        private boolean cancelOnDisconnect;

        @Option(
                names = "--orders-per-second",
                paramLabel = "N",
                description = "0 is no limit. Default: ${DEFAULT-VALUE}.")
        private int ordersPerSecond = 1_000;

        @Option(names = "--burst", paramLabel = "N", description = "Orders allowed at once. Default: ${DEFAULT-VALUE}.")
        private int burst = 1_000;

        @Override
        public Integer call() {
            String password = Credential.newPassword();
            request(
                    "Opened session " + newSessionId + "; its password is in "
                            + venue().passwords().file(),
                    operator -> operator.openSession(
                            newSessionId,
                            kind,
                            accountId,
                            cancelOnDisconnect,
                            ordersPerSecond,
                            burst,
                            Credential.of(password)));
            venue().passwords().put(newSessionId, password);
            return 0;
        }
    }

    @Command(name = "change-password", description = "Give a session a new password, from its next login.")
    public static final class ChangePassword extends OperatorCommand {
        @Parameters(paramLabel = "SESSION", description = "Whose password.")
        private int changedSessionId;

        @Override
        public Integer call() {
            String password = Credential.newPassword();
            // Noted first: if the outcome were lost, an operator could be locked out for good.
            venue().passwords().notePending(changedSessionId, password);
            request(
                    "Session " + changedSessionId + " has a new password in "
                            + venue().passwords().file(),
                    operator -> operator.changeCredential(changedSessionId, Credential.of(password)));
            venue().passwords().put(changedSessionId, password);
            return 0;
        }
    }

    abstract static class MoneyCommand extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's number.")
        int accountId;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "In decimals.")
        String amount;

        @Parameters(index = "2", paramLabel = "ASSET", description = "A symbol or an ID.")
        String symbol;

        @Override
        public Integer call() {
            Asset asset = Catalogue.of(venue()).asset(symbol);
            return move(asset, Decimals.parse(amount, asset.decimals()));
        }

        abstract int move(Asset asset, long atoms);
    }

    @Command(name = "deposit", description = "Credit an account.")
    public static final class Deposit extends MoneyCommand {
        @Override
        int move(Asset asset, long atoms) {
            return request(
                    "Deposited " + amount + " " + asset.symbol() + " to account " + accountId,
                    operator -> operator.deposit(accountId, asset.id(), atoms));
        }
    }

    @Command(name = "withdraw", description = "Debit an account. Account 0 holds the venue's fees.")
    public static final class Withdraw extends MoneyCommand {
        @Override
        int move(Asset asset, long atoms) {
            return request(
                    "Withdrew " + amount + " " + asset.symbol() + " from account " + accountId,
                    operator -> operator.withdraw(accountId, asset.id(), atoms));
        }
    }

    @Command(name = "fund-insurance", description = "Add to the insurance fund.")
    public static final class FundInsurance extends OperatorCommand {
        @Parameters(paramLabel = "AMOUNT", description = "Of the margin asset, in decimals.")
        private String amount;

        @Override
        public Integer call() {
            Asset asset = Catalogue.of(venue()).asset(Integer.toString(Catalogue.MARGIN_ASSET));
            return request(
                    "Added " + amount + " " + asset.symbol() + " to the insurance fund",
                    operator -> operator.fundInsurance(Decimals.parse(amount, asset.decimals())));
        }
    }

    @Command(name = "kill-switch", description = "Cancel all of an account's orders and refuse new ones.")
    public static final class KillSwitch extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @Option(names = "--release", description = "Let it trade again.")
        private boolean release;

        @Override
        public Integer call() {
            return request(
                    "Account " + accountId + (release ? " may trade again" : " is blocked"),
                    operator -> operator.blockAccount(accountId, !release));
        }
    }
}
