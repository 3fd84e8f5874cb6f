package meridian.operator.cli.venue;

import java.util.List;
import java.util.Map;
import meridian.client.query.FeeTier;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.FeeText;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fee tiers, position limits and sub-accounts. */
public final class AccountTermsCommands {
    private AccountTermsCommands() {}

    static String needsVersion(int version) {
        return "this needs cluster version " + version + " to be final; see 'meridian cluster-version'";
    }

    private static Map<RejectReason, String> explaining(int version, String invalid) {
        return Map.of(RejectReason.FeatureNotActive, needsVersion(version), RejectReason.InvalidField, invalid);
    }

    @Command(
            name = "set-fee-tier",
            description =
                    "Define a fee tier, or change its rates. An account in it pays the lower of these and an instrument's.")
    public static final class SetFeeTier extends OperatorCommand {
        @Parameters(paramLabel = "TIER", description = "From 1 to 15.")
        private int tier;

        @Option(names = "--maker-fee-bps", required = true, paramLabel = "N", description = "Negative for a rebate.")
        private String makerBps;

        @Option(
                names = "--taker-fee-bps",
                required = true,
                paramLabel = "N",
                description = "From 0 to 1000. Every rate can have two decimals.")
        private String takerBps;

        @Option(names = "--perpetual-maker-fee-bps", paramLabel = "N", description = "Default: as for spot.")
        private String perpetualMakerBps;

        @Option(names = "--perpetual-taker-fee-bps", paramLabel = "N", description = "Default: as for spot.")
        private String perpetualTakerBps;

        @Override
        public Integer call() {
            int maker = FeeText.parse("--maker-fee-bps", makerBps);
            int taker = FeeText.parse("--taker-fee-bps", takerBps);
            FeeTier rates = FeeTier.ofRates(
                    tier,
                    maker,
                    taker,
                    FeeText.parseOr(maker, "--perpetual-maker-fee-bps", perpetualMakerBps),
                    FeeText.parseOr(taker, "--perpetual-taker-fee-bps", perpetualTakerBps));
            boolean whole = (rates.spotMakerDiscount()
                            | rates.spotTakerDiscount()
                            | rates.perpetualMakerDiscount()
                            | rates.perpetualTakerDiscount())
                    == 0;
            return request(
                    "Set " + describe(rates),
                    operator -> operator.setFeeTier(rates),
                    explaining(
                            whole ? 4 : 6,
                            "a tier is from 1 to 15, a taker's rate from 0 to 1000, and a maker's from -1000 to the taker's"));
        }
    }

    @Command(name = "fee-tiers", description = "Show the fee tiers.")
    public static final class ShowFeeTiers extends OperatorCommand {
        @Override
        public Integer call() {
            long now = venue().presentSequence();
            List<FeeTier> tiers =
                    venue().query(client -> client.atLeast(now).venue()).feeTiers();
            tiers.forEach(tier -> out().println(describe(tier)));
            if (tiers.isEmpty()) {
                out().println("No fee tier is defined.");
            }
            return 0;
        }
    }

    @Command(name = "set-account-tier", description = "Put an account into a fee tier.")
    public static final class SetAccountTier extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @Parameters(index = "1", paramLabel = "TIER", description = "0 pays each instrument's own rates.")
        private int tier;

        @Override
        public Integer call() {
            return request(
                    "Account " + accountId + " is in fee tier " + tier,
                    operator -> operator.setAccountTier(accountId, tier),
                    explaining(4, "that tier is not defined; see 'meridian fee-tiers'"));
        }
    }

    @Command(
            name = "set-position-limit",
            description =
                    "Limit an account's position and orders on each side of a perpetual. It closes and cancels nothing.")
    public static final class SetPositionLimit extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @Parameters(index = "1", paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
        private String symbol;

        @Parameters(
                index = "2",
                paramLabel = "QUANTITY",
                description = "0 allows only closing orders, and 'none' lifts the limit.")
        private String quantity;

        @Override
        public Integer call() {
            Instrument book = Catalogue.of(venue()).instrument(symbol);
            long limit = quantity.equals("none") ? -1 : Catalogue.limit(book, quantity);
            return request(
                    "Account %d has %s on %s"
                            .formatted(
                                    accountId,
                                    limit < 0
                                            ? "no position limit of its own"
                                            : "a position limit of " + Catalogue.quantity(book, limit),
                                    book.symbol()),
                    operator -> operator.setPositionLimit(accountId, book.id(), limit),
                    explaining(
                            6,
                            "only a perpetual has position limits, and none can be above "
                                    + Catalogue.quantity(book, 1_000_000_000_000L)));
        }
    }

    @Command(
            name = "open-sub-account",
            description = "Open an account with margin of its own, whose parent can move funds to it and back.")
    public static final class OpenSubAccount extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "An unused number.")
        private int accountId;

        @Option(
                names = "--parent",
                required = true,
                paramLabel = "ACCOUNT",
                description = "It may have 100 sub-accounts.")
        private int parentId;

        @Override
        public Integer call() {
            return request(
                    "Opened account " + accountId + " under account " + parentId,
                    operator -> operator.openSubAccount(accountId, parentId),
                    explaining(4, "an account's number is from 1 to 999999, and its parent cannot be a sub-account"));
        }
    }

    public static String describe(FeeTier tier) {
        return "fee tier %d: maker %s and taker %s bps on spot, maker %s and taker %s bps on perpetuals"
                .formatted(
                        tier.tier(),
                        FeeText.format(tier.spotMakerRate()),
                        FeeText.format(tier.spotTakerRate()),
                        FeeText.format(tier.perpetualMakerRate()),
                        FeeText.format(tier.perpetualTakerRate()));
    }
}
