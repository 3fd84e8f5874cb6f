package meridian.operator.cli.venue;

import java.util.Map;
import meridian.client.Decimals;
import meridian.client.query.AccountStatement;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.VenueState;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The firms and the fund's account, which take over positions that the book will not take. */
public final class BackstopCommands {
    private static final String NO_SESSION =
            "the account needs a session, to which its takeovers are reported; see 'meridian open-session'";

    private BackstopCommands() {}

    private static Asset marginAsset(Venue venue) {
        return Catalogue.lookUp(venue, listed -> listed.asset(Integer.toString(Catalogue.MARGIN_ASSET)));
    }

    private static long atoms(String amount, Asset asset) {
        long atoms = Decimals.parse(amount, asset.decimals());
        if (atoms < 0 || atoms > 1_000_000_000_000_000_000L) {
            throw new OperatorException(
                    "give an amount from 0 to " + Catalogue.money(asset, 1_000_000_000_000_000_000L));
        }
        return atoms;
    }

    @Command(name = "set-backstop", description = "Enrol a firm to take over positions that the book will not take.")
    public static final class Enrol extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The firm's account.")
        private int accountId;

        @Parameters(
                index = "1",
                paramLabel = "NOTIONAL",
                description = "The most that it holds on one side of each perpetual. 0 ends its enrolment.")
        private String notional;

        @Override
        public Integer call() {
            Asset asset = marginAsset(venue());
            long most = atoms(notional, asset);
            return request(
                    most == 0
                            ? "Account " + accountId + " is not a firm of the backstop"
                            : "Account %d takes over up to %s on each perpetual"
                                    .formatted(accountId, Catalogue.money(asset, most)),
                    operator -> operator.setBackstop(accountId, most),
                    Map.of(
                            RejectReason.FeatureNotActive,
                            AccountTermsCommands.needsVersion(6),
                            RejectReason.UnknownSession,
                            NO_SESSION,
                            RejectReason.InvalidField,
                            "that is the fund's account; see 'meridian set-fund-cap'",
                            RejectReason.TooManyFirms,
                            "the backstop has 16 firms already; see 'meridian backstop'"));
        }
    }

    @Command(
            name = "set-fund-cap",
            description = "Set how much of the insurance fund takes over positions, after the firms.")
    public static final class SetFundCap extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "An account that is used for nothing else.")
        private int accountId;

        @Parameters(
                index = "1",
                paramLabel = "AMOUNT",
                description = "The fund brings that account's equity to this, or takes back what is free above it.")
        private String amount;

        @Override
        public Integer call() {
            Asset asset = marginAsset(venue());
            long cap = atoms(amount, asset);
            return request(
                    "The fund's cap is %s, in account %d".formatted(Catalogue.money(asset, cap), accountId),
                    operator -> operator.setFundCap(accountId, cap),
                    Map.of(
                            RejectReason.FeatureNotActive, AccountTermsCommands.needsVersion(6),
                            RejectReason.UnknownSession, NO_SESSION,
                            RejectReason.InvalidField, "that account is enrolled as a firm",
                            RejectReason.AlreadyExists,
                                    "another account is the fund's; close its positions, and set its cap to 0",
                            RejectReason.PositionOpen,
                                    "that account has money, positions or orders; open a new one for the fund",
                            RejectReason.InsufficientFunds,
                                    "the fund has less than that, beside what bankrupt accounts owe"));
        }
    }

    @Command(name = "backstop", description = "Show who takes over positions that the book will not take.")
    public static final class Show extends OperatorCommand {
        @Override
        public Integer call() {
            Asset asset = marginAsset(venue());
            long now = venue().presentSequence();
            VenueState state = venue().query(client -> client.atLeast(now).venue());
            for (VenueState.Backstop taker : state.backstop()) {
                AccountStatement account = venue().query(client -> client.account(taker.accountId()));
                out().printf(
                                "account %d: %s %s, equity %s, initial margin %s%n",
                                taker.accountId(),
                                taker.isFund() ? "the fund's, with a cap of" : "a firm, on each perpetual up to",
                                Catalogue.money(asset, taker.atoms()),
                                Catalogue.money(asset, account.equity()),
                                Catalogue.money(asset, account.initialMargin()));
            }
            if (state.backstop().isEmpty()) {
                out().println("There is no backstop; see 'meridian set-backstop' and 'meridian set-fund-cap'.");
            }
            return 0;
        }
    }
}
