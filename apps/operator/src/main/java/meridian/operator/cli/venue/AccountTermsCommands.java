package meridian.operator.cli.venue;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import meridian.client.query.FeeTier;
import meridian.operator.cli.OperatorCommand;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fee tiers and sub-accounts. */
public final class AccountTermsCommands {
    private AccountTermsCommands() {}

    private static Map<RejectReason, String> explaining(String invalid) {
        return Map.of(
                RejectReason.FeatureNotActive,
                "this needs cluster version 4 to be final; see 'meridian cluster-version'",
                RejectReason.InvalidField,
                invalid);
    }

    @Command(
            name = "set-fee-tier",
            description =
                    "Define a fee tier, or change its rates. An account in it pays the lower of these and an instrument's.")
    public static final class SetFeeTier extends OperatorCommand {
        @Parameters(paramLabel = "TIER", description = "From 1 to 15.")
        private int tier;

        @Option(names = "--maker-fee-bps", required = true, paramLabel = "N", description = "Negative for a rebate.")
        private short makerBps;

        @Option(names = "--taker-fee-bps", required = true, paramLabel = "N", description = "From 0 to 1000.")
        private short takerBps;

        @Option(names = "--perpetual-maker-fee-bps", paramLabel = "N", description = "Default: as for spot.")
        private Short perpetualMakerBps;

        @Option(names = "--perpetual-taker-fee-bps", paramLabel = "N", description = "Default: as for spot.")
        private Short perpetualTakerBps;

        @Override
        public Integer call() {
            FeeTier rates = new FeeTier(
                    tier,
                    makerBps,
                    takerBps,
                    Objects.requireNonNullElse(perpetualMakerBps, makerBps),
                    Objects.requireNonNullElse(perpetualTakerBps, takerBps));
            return request(
                    "Set " + describe(rates),
                    operator -> operator.setFeeTier(rates),
                    explaining(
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
                    explaining("that tier is not defined; see 'meridian fee-tiers'"));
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
                    explaining("an account's number is from 1 to 999999, and its parent cannot be a sub-account"));
        }
    }

    public static String describe(FeeTier tier) {
        return "fee tier %d: maker %d and taker %d bps on spot, maker %d and taker %d bps on perpetuals"
                .formatted(
                        tier.tier(),
                        tier.spotMakerBps(),
                        tier.spotTakerBps(),
                        tier.perpetualMakerBps(),
                        tier.perpetualTakerBps());
    }
}
