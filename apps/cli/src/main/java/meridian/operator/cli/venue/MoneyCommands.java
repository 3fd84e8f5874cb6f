package meridian.operator.cli.venue;

import static meridian.operator.venue.Catalogue.money;

import java.util.Optional;
import meridian.client.Decimals;
import meridian.client.RejectedException;
import meridian.client.SessionException;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.VenueState;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cli.Table;
import meridian.operator.office.Booking;
import meridian.operator.office.SpreadsheetCopies;
import meridian.operator.office.Withdrawals;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.TransferKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Money entering and leaving the venue. */
public final class MoneyCommands {
    private MoneyCommands() {}

    /** In words. It has seen every transfer that was confirmed before the call. */
    private static Optional<String> find(Venue venue, long reference) {
        long now = venue.presentSequence();
        return venue.query(client -> client.atLeast(now)
                .transfer(reference)
                .map(transfer -> Booking.describe(transfer, new Catalogue(client.reference()))));
    }

    abstract static class MoneyCommand extends OperatorCommand {
        @Option(
                names = "--reference",
                required = true,
                paramLabel = "TEXT",
                description =
                        "The transfer's own number or ASCII text, such as the bank's. A repeat of it moves nothing.")
        private String reference;

        int book(TransferKind kind, int accountId, String symbol, String amount) {
            try {
                return send(
                        kind,
                        accountId,
                        Catalogue.lookUp(venue(), listed -> relyingOn(listed).asset(symbol)),
                        amount);
            } catch (SessionException e) {
                if (!e.isInAnotherTimeline()) {
                    throw e;
                }
                // Just after a restart, listings of any age can still be those of the timeline before.
                long now = venue().presentSequence();
                Catalogue present = new Catalogue(
                        venue().query(client -> client.atLeast(now).reference()));
                return send(kind, accountId, relyingOn(present).asset(symbol), amount);
            }
        }

        /** Even a true repeat fails, so that a script does not pay out a second time. */
        private int send(TransferKind kind, int accountId, Asset asset, String amount) {
            Booking booking = new Booking(kind, accountId, asset, Decimals.parse(amount, asset.decimals()), reference);
            Withdrawals.requireNoLaterStep(reference);
            if (kind == TransferKind.Withdrawal || SpreadsheetCopies.mayExistOf(booking)) {
                long now = venue().presentSequence();
                venue().query(client -> Withdrawals.objectionTo(client.atLeast(now), booking)
                                .or(() -> SpreadsheetCopies.objectionTo(client, booking, earlier -> false)))
                        .ifPresent(why -> {
                            throw new OperatorException(why);
                        });
            }
            try {
                return request(booking.achievement(), booking::send);
            } catch (RejectedException e) {
                throw new OperatorException(booking.explain(e.rejection(), this::lookUp), e);
            }
        }

        /** The rejection must be shown even while no query is answered. */
        private String lookUp(long number) {
            try {
                return find(venue(), number).map(transfer -> ", " + transfer).orElse("");
            } catch (QueryException | SessionException | OperatorException unanswered) {
                return "";
            }
        }
    }

    abstract static class AccountMoneyCommand extends MoneyCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's number.")
        int accountId;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "In decimals.")
        String amount;

        @Parameters(index = "2", paramLabel = "ASSET", description = "A symbol or an ID.")
        String symbol;

        int book(TransferKind kind) {
            return book(kind, accountId, symbol, amount);
        }
    }

    @Command(
            name = "deposit",
            description = "Credit an account.",
            footer = {"", "  ./meridian deposit 11 2500 USD --reference 'SEPA 2027-0114-77'"})
    public static final class Deposit extends AccountMoneyCommand {
        @Override
        public Integer call() {
            return book(TransferKind.Deposit);
        }
    }

    @Command(name = "withdraw", description = "Debit an account. Account 0 holds the venue's fees.")
    public static final class Withdraw extends AccountMoneyCommand {
        @Override
        public Integer call() {
            return book(TransferKind.Withdrawal);
        }
    }

    @Command(name = "fund-insurance", description = "Add to the insurance fund.")
    public static final class FundInsurance extends MoneyCommand {
        @Parameters(paramLabel = "AMOUNT", description = "Of the margin asset, in decimals.")
        private String amount;

        @Override
        public Integer call() {
            return book(TransferKind.FundInsurance, 0, Integer.toString(Catalogue.MARGIN_ASSET), amount);
        }
    }

    @Command(
            name = "reference",
            description = "Show what a transfer's reference did. It fails if no transfer has that one.")
    public static final class Reference extends OperatorCommand {
        @Parameters(paramLabel = "TEXT", description = "Exactly as it was given to --reference.")
        private String text;

        @Option(names = "--number", description = "TEXT is the number that a response or a drop copy shows.")
        private boolean isNumber;

        @Override
        public Integer call() {
            // Unchecked, since older releases carried out transfers under references that are refused now.
            long number = isNumber ? Decimals.parse(text, 0) : ReferenceText.number(text);
            requireNotClosed(number);
            String transfer = find(venue(), number)
                    .or(() -> isNumber ? Optional.empty() : findHeld())
                    .orElseThrow(() -> new OperatorException("no transfer with the reference '" + text
                            + "' has been carried out, but one may have been under another spelling of it"));
            out().println("'" + text + "' was used for " + transfer + ".");
            find(venue(), ReferenceText.ofReversal(number))
                    .ifPresent(reversal -> out().println("It was taken back by " + reversal + "."));
            return 0;
        }

        /** A script that checks a custodian's list must not take a refused hold for one that is booked. */
        private void requireNotClosed(long number) {
            long now = venue().presentSequence();
            if (venue().query(client -> client.atLeast(now).transfer(number))
                    .filter(Booking::isClosing)
                    .isPresent()) {
                throw new OperatorException("nothing was moved under '" + text
                        + "'. It belongs to a hold that was refused, so a new try needs another reference");
            }
        }

        private Optional<String> findHeld() {
            requireNotClosed(ReferenceText.number(ReferenceText.HOLD + text));
            long now = venue().presentSequence();
            return venue().query(client -> Withdrawals.describe(client.atLeast(now), text));
        }
    }

    @Command(
            name = "freeze",
            description = "Refuse withdrawals from an account, or from all. Trading and deposits go on.")
    public static final class Freeze extends OperatorCommand {
        private static final int WHOLE_VENUE = 0;

        @Parameters(arity = "0..1", paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId = WHOLE_VENUE;

        @Option(
                names = "--all",
                description = "Every account, and the venue's fees. Releasing this leaves an account's own freeze.")
        private boolean all;

        @Option(names = "--release", description = "End the freeze.")
        private boolean release;

        @Override
        public Integer call() {
            if (all != (accountId == WHOLE_VENUE)) {
                throw new OperatorException("give either an account's number or --all");
            }
            String whose = all ? "the whole venue" : "account " + accountId;
            return request(
                    release
                            ? "The freeze on withdrawals from " + whose + " has ended"
                            : "Withdrawals from " + whose + " are frozen. This stops no trading",
                    operator -> operator.freezeWithdrawals(accountId, !release));
        }
    }

    @Command(name = "treasury", description = "Show the venue's fee balances and its insurance fund.")
    public static final class Treasury extends OperatorCommand {
        @Override
        public Integer call() {
            return venue().query(client -> {
                print(client.venue(), new Catalogue(client.reference()));
                return 0;
            });
        }

        private void print(VenueState state, Catalogue catalogue) {
            out().printf(
                            "The venue%s, as of sequence %d%n%n",
                            state.withdrawalsFrozen() ? " (ALL WITHDRAWALS FROZEN)" : "", state.sequence());
            Table table = new Table("HELD AS", ">BALANCE");
            for (Asset asset : catalogue.reference().assets()) {
                if (asset.id() == Catalogue.MARGIN_ASSET) {
                    table.row("Insurance fund", money(asset, state.insuranceFund()));
                }
                table.row("Fees", money(asset, state.fees().getOrDefault(asset.id(), 0L)));
            }
            table.print(out());
        }
    }
}
