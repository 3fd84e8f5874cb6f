package meridian.operator.cli.venue;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.OperatorClient;
import meridian.client.Response;
import meridian.client.query.QueryException;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cluster.Cluster;
import meridian.operator.office.NewAccount;
import meridian.operator.venue.NewPassword;
import meridian.platform.NodeConfig;
import meridian.protocol.Credential;
import meridian.protocol.StaffRole;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Accounts and their sessions. */
public final class AccountCommands {
    private AccountCommands() {}

    /** Replicas work out slow hashes one at a time, so only the few operators can have one. */
    private static byte[] credentialFor(SessionKind kind, String password) {
        return kind == SessionKind.Operator ? Credential.slowOf(password) : Credential.of(password);
    }

    @Command(name = "open-account", description = "Open an account.")
    public static final class OpenAccount extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "An unused number.")
        private int accountId;

        @Option(names = "--clearing", paramLabel = "SESSION", description = "The clearing session that gets its fills.")
        private int clearingSessionId;

        @Option(names = "--max-open-orders", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        private int maxOpenOrders = NewAccount.USUAL_OPEN_ORDERS;

        @Option(names = "--max-icebergs", paramLabel = "N", description = "Resting at once. Default: ${DEFAULT-VALUE}.")
        private int maxIcebergs = NewAccount.USUAL_ICEBERGS;

        @Override
        public Integer call() {
            return request(
                    "Opened account " + accountId,
                    new NewAccount(accountId, clearingSessionId, maxOpenOrders, maxIcebergs)::send);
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

        // Keeps a trader who has lost its connection from being filled at stale prices; that gain was not measured. It
        // is off because every end of a connection then cancels, even a move to another front end. Turn it on for
        // sessions that quote, and can place their orders again (journal/062, journal/065).
        @Option(names = "--cancel-on-disconnect", description = "Cancel its orders whenever it logs out.")
        private boolean cancelOnDisconnect;

        @Option(
                names = "--orders-per-second",
                paramLabel = "N",
                description = "0 is no limit. Default: ${DEFAULT-VALUE}.")
        private int ordersPerSecond = 1_000;

        @Option(names = "--burst", paramLabel = "N", description = "Orders allowed at once. Default: ${DEFAULT-VALUE}.")
        private int burst = 1_000;

        @Option(
                names = "--firm-bps",
                paramLabel = "N",
                description =
                        "Its resting orders on perpetuals hold enough to stand through such a move of the mark. Default: ${DEFAULT-VALUE}.")
        private int firmBps;

        // Spares the core a copy of each transfer and liquidation for this session. It is off because a trader would
        // then miss its own liquidation. Give it for an account that needs over 64 sessions (journal/bugs/U4).
        @Option(
                names = "--orders-only",
                description =
                        "Tell it only of its own orders, and not of its account's transfers and liquidations. An account can have 64 enabled sessions without this.")
        private boolean ordersOnly;

        @Option(
                names = "--roles",
                split = ",",
                paramLabel = "ROLE",
                description =
                        "Limit an operator to any of custody, markets, members, supervision and platform. Default: it may do everything.")
        private Set<StaffRole> roles = EnumSet.noneOf(StaffRole.class);

        @Override
        public Integer call() {
            String password = Credential.newPassword();
            byte[] credential = credentialFor(kind, password);
            if (!roles.isEmpty()) {
                openWithRoles();
            }
            String outcome = new NewPassword(venue(), newSessionId, password)
                    .request(operator -> roles.isEmpty()
                            ? open(operator, credential)
                            : operator.changeCredential(newSessionId, credential));
            out().printf(
                            "Opened session %d; its password is in %s (%s).%n",
                            newSessionId, venue().passwords().file(), outcome);
            return 0;
        }

        /** Nobody knows its password for as long as it is an administrator. */
        private void openWithRoles() {
            if (kind != SessionKind.Operator) {
                throw new OperatorException("--roles needs --kind operator");
            }
            sequenceOf(
                    operator -> open(operator, credentialFor(kind, Credential.newPassword())),
                    Map.of(
                            RejectReason.AlreadyExists,
                            "there is a session " + newSessionId
                                    + ". If this command was interrupted, finish with 'meridian set-roles' and then 'meridian change-password'"));
            try {
                sequenceOf(operator -> operator.setRoles(newSessionId, roles), SetRolesCommand.EXPLANATIONS);
            } catch (OperatorException e) {
                throw new OperatorException("session " + newSessionId
                        + " is open, but needs 'meridian set-roles' and then 'meridian change-password': "
                        + e.getMessage());
            }
        }

        private CompletableFuture<Response.Done> open(OperatorClient operator, byte[] credential) {
            return operator.openSession(
                    newSessionId,
                    kind,
                    accountId,
                    cancelOnDisconnect,
                    ordersPerSecond,
                    burst,
                    credential,
                    firmBps,
                    ordersOnly);
        }
    }

    @Command(name = "change-password", description = "Give a session a new password, and end its connections.")
    public static final class ChangePassword extends OperatorCommand {
        @Parameters(paramLabel = "SESSION", description = "Whose password.")
        private int changedSessionId;

        @Override
        public Integer call() {
            String password = Credential.newPassword();
            NewPassword change = new NewPassword(venue(), changedSessionId, password);
            change.recoverFromAnInterruption(); // It may be the password with which this command logs in.
            byte[] credential = credentialFor(kind(), password);
            String outcome = change.request(operator -> operator.changeCredential(changedSessionId, credential));
            out().printf(
                            "Session %d has a new password in %s (%s).%n",
                            changedSessionId, venue().passwords().file(), outcome);
            return 0;
        }

        /** A thief must be locked out even while no query is answered. */
        private SessionKind kind() {
            long now = venue().presentSequence();
            try {
                return venue().query(client -> client.atLeast(now).sessionKind(changedSessionId));
            } catch (QueryException | OperatorException unknown) {
                Cluster cluster = venue().cluster();
                for (NodeConfig replica : cluster.config().replicas()) {
                    Optional<JsonNode> said =
                            cluster.view(replica, "session-kind?session=" + changedSessionId, JsonNode.class);
                    if (said.isPresent()) {
                        return SessionKind.valueOf(said.get().path("kind").asText());
                    }
                }
                out().printf(
                                "The kind of session %d is not known (%s), so it gets an operator's slow hash. If it is a client's, change it again later.%n",
                                changedSessionId, unknown.getMessage());
                return SessionKind.Operator;
            }
        }
    }

    @Command(
            name = "kill-switch",
            description = "Cancel all of an account's orders and refuse new ones. It stops no withdrawal.")
    public static final class KillSwitch extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @Option(names = "--release", description = "Let it trade again.")
        private boolean release;

        @Override
        public Integer call() {
            return request(
                    "Account " + accountId
                            + (release
                                    ? " may trade again. This ends no freeze on its withdrawals"
                                    : " is blocked from trading. This stops no withdrawal: for that, run 'meridian freeze "
                                            + accountId + "'"),
                    operator -> operator.blockAccount(accountId, !release));
        }
    }
}
