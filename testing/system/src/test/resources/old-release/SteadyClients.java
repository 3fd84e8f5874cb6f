import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.client.query.AccountStatement;
import meridian.client.query.QueryClient;
import meridian.operator.venue.Passwords;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.sbe.Side;

/** Two traders on the old release's jars. They trade with each other until a line comes on standard input, and then check all that they have heard. */
public final class SteadyClients {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int BTC_USD = 1;
    private static final int BTC = 2;
    private static final long FIRST_BITCOIN = 1000 * 100_000_000L;

    private static final Set<String> SHED = Set.of("Overloaded", "DeadlinePassed");
    private static final Map<String, Long> REJECTIONS = new ConcurrentHashMap<>();
    private static final Duration NOTABLE_WAIT = Duration.ofMillis(300);
    private static final Map<Instant, Long> LONG_WAITS_MILLIS = new ConcurrentSkipListMap<>();

    private static ClusterConfig cluster;
    private static Passwords passwords;

    private SteadyClients() {}

    /** Arguments: the cluster file, and orders a second. */
    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        Path file = Path.of(arguments[0]);
        String inTheOldForm = Files.readString(file)
                .replaceAll("(?m)^cluster_id.*$", "")
                .replace("[\"history\"]", "[\"relay\"]");
        cluster = ClusterFile.read(Files.writeString(file.resolveSibling("for-old-clients.toml"), inTheOldForm));
        passwords = Passwords.beside(Path.of(arguments[0]));
        List<Trader> traders = List.of(new Trader(8), new Trader(9));
        AtomicLong longestNanos = new AtomicLong();
        AtomicLong refused = new AtomicLong();
        System.out.println("trading");

        long startNanos = System.nanoTime();
        long orders = 0;
        for (; System.in.available() == 0; orders++) {
            long dueNanos = startNanos + orders * 1_000_000_000 / Long.parseLong(arguments[1]);
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            Side side = (orders + orders / 2) % 2 == 0 ? Side.Buy : Side.Sell;
            traders.get((int) (orders % 2))
                    .client
                    .place(Order.limit(BTC_USD, side, 6_000_000, 50_000 + orders / 2 % 100))
                    .whenComplete((accepted, failure) -> {
                        long waitNanos = System.nanoTime() - dueNanos;
                        longestNanos.accumulateAndGet(waitNanos, Math::max);
                        if (waitNanos > NOTABLE_WAIT.toNanos()) {
                            Instant due = Instant.now().minusNanos(waitNanos).truncatedTo(ChronoUnit.SECONDS);
                            LONG_WAITS_MILLIS.merge(due, waitNanos / 1_000_000, Math::max);
                        }
                        refused.addAndGet(RejectedException.isRefusal(failure) ? 1 : 0);
                    });
        }
        traders.forEach(trader -> trader.client.awaitOutcomes(TIMEOUT));
        traders.forEach(Trader::finish);

        Trader one = traders.get(0);
        Trader other = traders.get(1);
        check("outcomes", one.outcomes + other.outcomes, orders - refused.get() + traders.size());
        check("both sides heard the same fills", one.fills.equals(other.fills), true);
        check("most orders traded", one.fills.size() > orders / 4, true);
        check("only shedding in " + REJECTIONS, SHED.containsAll(REJECTIONS.keySet()), true);
        System.out.printf(
                "all is well: %d ms was the longest wait, of %d orders; %d were refused, and these rejected: %s. Long waits began at %s%n",
                longestNanos.get() / 1_000_000, orders, refused.get(), REJECTIONS, LONG_WAITS_MILLIS);
        System.exit(0);
    }

    private static NettyClientNetwork network() {
        return new NettyClientNetwork(ClusterTls.forClient(cluster));
    }

    private static void check(String what, Object found, Object expected) {
        if (!found.equals(expected)) {
            System.out.println(what + ": expected " + expected + ", but found " + found);
            System.exit(1);
        }
    }

    private static final class Trader {
        final int id;
        final Map<Long, Long> fills = new HashMap<>();
        final TraderClient client;
        long outcomes;
        long bought;

        Trader(int id) {
            this.id = id;
            SessionConfig session = new SessionConfig(cluster.serviceAddresses(NodeRole.ORDERS), id, passwords.of(id));
            client = TraderClient.connect(session.over(SteadyClients::network), TIMEOUT, this::hear);
        }

        private void hear(Response response) {
            if (response.clientOrderId() != 0) {
                check("the next outcome for " + id, response.clientOrderId(), ++outcomes);
            }
            if (response instanceof Response.OrderFilled fill) {
                check("a fill is new", fills.put(fill.executionId(), fill.quantity()) == null, true);
                bought += fill.side() == Side.Buy ? fill.quantity() : -fill.quantity();
            }
            if (response instanceof Response.Rejected rejected) {
                REJECTIONS.merge(rejected.reason().name(), 1L, Long::sum);
            }
        }

        void finish() {
            long last = client.massCancel(0).join().sequence();
            try (NettyClientNetwork network = network();
                    QueryClient queries = new QueryClient(
                            network, Clock.SYSTEM, cluster.serviceAddresses(NodeRole.QUERIES), id, passwords.of(id))) {
                long balance = queries.atLeast(last).account(0).balances().stream()
                        .filter(each -> each.assetId() == BTC)
                        .mapToLong(AccountStatement.Balance::balance)
                        .sum();
                check("the bitcoin of " + id, balance, FIRST_BITCOIN + bought);
            }
        }
    }
}
