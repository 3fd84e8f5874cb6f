package meridian.operator.cli.venue;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.SessionTerms;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cli.Table;
import meridian.operator.office.Members;
import meridian.operator.venue.MasterKeyFile;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "api-key",
        description = "Create, list or revoke an account's API keys.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ApiKeyCommand.Create.class,
            ApiKeyCommand.ListKeys.class,
            ApiKeyCommand.Revoke.class,
            ApiKeyCommand.Init.class
        },
        footer = {"", "  ./meridian api-key create 11 --trade --json"})
public final class ApiKeyCommand {
    @Command(name = "create", description = "Create a key, and print its secret.")
    static final class Create extends OperatorCommand {
        /** Staff number other sessions themselves, and would find the next number taken. */
        private static final int LEFT_TO_STAFF = 10_000;

        private static final int HIGHEST_SESSION_ID = 999_999;
        private static final int MOST_TRIES = 1_000;

        @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @ArgGroup
        private Rights rights = new Rights();

        @Option(
                names = "--new-session",
                paramLabel = "ID",
                description =
                        "An unused number for the key's session. Default: the next above the highest, and above 10000, or any unused one once 999999 is taken.")
        private int newSessionId;

        @Option(
                names = "--orders-per-second",
                paramLabel = "N",
                description = "0 is no limit. Default: ${DEFAULT-VALUE}.")
        private int ordersPerSecond = 1_000;

        @Option(names = "--burst", paramLabel = "N", description = "Orders allowed at once. Default: ${DEFAULT-VALUE}.")
        private int burst = 1_000;

        @Option(names = "--json", description = "Print it as JSON.")
        private boolean json;

        @Override
        public Integer call() {
            MasterKey master = MasterKeyFile.beside(target.file()).read();
            ApiKey key = ApiKey.random(newSessionId != 0 ? newSessionId : nextSessionId());
            String secret = master.secretOf(key);
            long sequence = sequenceOf(
                    operator -> operator.openApiKey(key, secret, accountId, !rights.trade, ordersPerSecond, burst),
                    Map.of(
                            RejectReason.FeatureNotActive,
                            "API keys need cluster version 4 to be final; see 'meridian cluster-version'",
                            RejectReason.UnknownAccount,
                            "there is no account " + accountId,
                            RejectReason.AlreadyExists,
                            "session " + key.sessionId() + " is taken; try again, or give another with --new-session",
                            RejectReason.InvalidField,
                            "--new-session must be from 1 to 999999, --orders-per-second from 0 to 1000000000, and --burst at least 1",
                            RejectReason.TooManySessions,
                            "the account has 64 keys and other listening sessions; revoke one"));
            if (json) {
                out().println(Members.toJson(key, accountId, !rights.trade)
                        .put("secret", secret)
                        .put("password", ApiKey.password(secret))
                        .toPrettyString());
            } else {
                out().printf(
                                "Created a key to %s for account %d (sequence %d). Its secret is not shown again.%n",
                                Members.rights(!rights.trade), accountId, sequence);
                out().printf(
                                "key       %s%nsecret    %s%nsession   %d%npassword  %s%n",
                                key, secret, key.sessionId(), ApiKey.password(secret));
            }
            return 0;
        }

        private int nextSessionId() {
            long now = venue().presentSequence();
            return venue().query(client -> {
                int highest = client.atLeast(now).venue().highestSessionId();
                return highest < HIGHEST_SESSION_ID ? Math.max(LEFT_TO_STAFF, highest) + 1 : anyUnusedId(client);
            });
        }

        private static int anyUnusedId(QueryClient client) {
            return ThreadLocalRandom.current()
                    .ints(MOST_TRIES, LEFT_TO_STAFF + 1, HIGHEST_SESSION_ID)
                    .filter(sessionId -> Venue.termsOf(client, sessionId).isEmpty())
                    .findFirst()
                    .orElseThrow(() -> new OperatorException(
                            "nearly all numbers of sessions are taken; give an unused one with --new-session"));
        }

        static final class Rights {
            @Option(names = "--read", description = "It can only see the account. This is the default.")
            boolean read;

            @Option(names = "--trade", description = "It can also place and cancel orders. No key can withdraw.")
            boolean trade;
        }
    }

    @Command(name = "list", description = "Show an account's keys, without their secrets.")
    static final class ListKeys extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
        private int accountId;

        @Option(names = "--json", description = "Print them as JSON.")
        private boolean json;

        @Override
        public Integer call() {
            List<SessionTerms> keys = venue().query(client -> client.apiKeys(accountId));
            if (json) {
                out().println(Members.toJson(keys).toPrettyString());
            } else {
                Table table = new Table("KEY", "RIGHTS", ">ORDERS/S", "STATE");
                keys.forEach(key -> table.row(
                        key.key(),
                        Members.rights(key.readOnly()),
                        key.ordersPerSecond(),
                        key.disabled() ? "revoked" : "active"));
                table.print(out());
            }
            return 0;
        }
    }

    @Command(name = "revoke", description = "Cancel a key's orders, end its connections and refuse it from now on.")
    static final class Revoke extends OperatorCommand {
        @Parameters(paramLabel = "KEY", description = "As 'create' or 'list' printed it.")
        private String text;

        @Override
        public Integer call() {
            ApiKey key = ApiKey.parse(text);
            if (!exists(key)) {
                throw new OperatorException("there is no key " + key + "; see 'meridian api-key list'");
            }
            return request("Revoked key " + key, operator -> operator.disableSession(key.sessionId(), true));
        }

        /** A slip of the hand must not disable somebody else's session. */
        private boolean exists(ApiKey key) {
            try {
                return key.nonce() != 0
                        && AmendMemberCommands.termsOf(venue(), key.sessionId())
                                .filter(session -> session.key().equals(key))
                                .isPresent();
            } catch (QueryException e) {
                throw new OperatorException(
                        "the key cannot be looked up (" + e.getMessage()
                                + "). To revoke it all the same, run 'meridian disable-session " + key.sessionId()
                                + "'",
                        e);
            }
        }
    }

    @Command(
            name = "init",
            description = "Make the file from which all secrets derive, once for a venue. 'up' does this for you.")
    static final class Init extends ClusterCommand {
        @Override
        public Integer call() {
            MasterKeyFile master = MasterKeyFile.beside(target.file());
            master.create();
            out().println("Made " + master.file()
                    + ". Keep a copy, and put one beside the cluster file of each web front end.");
            return 0;
        }
    }
}
