package meridian.operator.cli.venue;

import static java.util.Objects.requireNonNullElse;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import meridian.client.query.AccountStatement;
import meridian.client.query.SessionTerms;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Venue;
import meridian.protocol.Unchanged;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changing the limits of an account or a session. Each that is left out stays as it is. */
public final class AmendMemberCommands {
    static final Map<RejectReason, String> NEEDS_VERSION = Map.of(
            RejectReason.FeatureNotActive,
            "amendments need cluster version 4 to be final; see 'meridian cluster-version'");

    private AmendMemberCommands() {}

    /** As they are after all that has been confirmed to anybody. */
    static Optional<SessionTerms> termsOf(Venue venue, int sessionId) {
        long now = venue.presentSequence();
        return venue.query(client -> Venue.termsOf(client.atLeast(now), sessionId));
    }

    private static Map<RejectReason, String> explaining(String ranges) {
        Map<RejectReason, String> explanations = new EnumMap<>(NEEDS_VERSION);
        explanations.put(RejectReason.InvalidField, ranges);
        return explanations;
    }

    @Command(name = "amend-account", description = "Change how many orders an account may have. It cancels none.")
    public static final class AmendAccount extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @Option(names = "--max-open-orders", paramLabel = "N", description = "Default: as it is.")
        private Integer maxOpenOrders;

        @Option(names = "--max-icebergs", paramLabel = "N", description = "Default: as it is.")
        private Integer maxIcebergs;

        @Override
        public Integer call() {
            long now = venue().presentSequence();
            AccountStatement account =
                    venue().query(client -> client.atLeast(now).account(accountId));
            int orders = requireNonNullElse(maxOpenOrders, account.maxOpenOrders());
            int icebergs = requireNonNullElse(maxIcebergs, account.maxIcebergs());
            return request(
                    "Account %d now has --max-open-orders %d --max-icebergs %d".formatted(accountId, orders, icebergs),
                    operator -> GuardedChange.or(
                            operator.amendAccount(
                                    accountId, orders, icebergs, Unchanged.of(maxOpenOrders, maxIcebergs)),
                            () -> operator.amendAccount(accountId, orders, icebergs)),
                    explaining("--max-open-orders must be from 1 to 1000000, and --max-icebergs from 0 to 20000"));
        }
    }

    @Command(name = "amend-session", description = "Change the limits of a session or an API key. It stays logged in.")
    public static final class AmendSession extends OperatorCommand {
        @Parameters(paramLabel = "SESSION", description = "Its number. An API key begins with that of its session.")
        private int amendedSessionId;

        @Option(names = "--orders-per-second", paramLabel = "N", description = "0 is no limit. Default: as it is.")
        private Integer ordersPerSecond;

        @Option(names = "--burst", paramLabel = "N", description = "Default: as it is.")
        private Integer burst;

        @Option(names = "--firm-bps", paramLabel = "N", description = "For its orders from now on. Default: as it is.")
        private Integer firmBps;

        @Option(names = "--cancel-on-disconnect", negatable = true, description = "Default: as it is.")
        private Boolean cancelOnDisconnect;

        @Override
        public Integer call() {
            SessionTerms session = termsOf(venue(), amendedSessionId)
                    .orElseThrow(() -> new OperatorException("there is no session " + amendedSessionId));
            boolean cancels = requireNonNullElse(cancelOnDisconnect, session.cancelOnDisconnect());
            int rate = requireNonNullElse(ordersPerSecond, session.ordersPerSecond());
            int atOnce = requireNonNullElse(burst, session.burst());
            int firm = requireNonNullElse(firmBps, session.firmBps());
            return request(
                    "Session %d now has --orders-per-second %d --burst %d --firm-bps %d --%scancel-on-disconnect"
                            .formatted(amendedSessionId, rate, atOnce, firm, cancels ? "" : "no-"),
                    operator -> GuardedChange.or(
                            operator.amendSession(
                                    amendedSessionId,
                                    cancels,
                                    rate,
                                    atOnce,
                                    firm,
                                    Unchanged.of(cancelOnDisconnect, ordersPerSecond, burst, firmBps)),
                            () -> operator.amendSession(amendedSessionId, cancels, rate, atOnce, firm)),
                    explaining(
                            "--orders-per-second must be from 0 to 1000000000, --burst at least 1, and --firm-bps at most 9000"));
        }
    }
}
