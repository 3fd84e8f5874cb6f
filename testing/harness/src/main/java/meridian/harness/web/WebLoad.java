package meridian.harness.web;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.OperatorClient;
import meridian.client.Order;
import meridian.client.References;
import meridian.client.TraderClient;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.MasterKeyFile;
import meridian.operator.venue.Venue;
import meridian.platform.Daemons;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Loads the web server of an example venue with signed orders and subscribers. What it adds is found from like orders that a session sends
 * straight to the front ends meanwhile. {@code frontend/web/measure} runs it.
 */
public final class WebLoad {
    private static final int KEYS = 100;
    private static final int FIRST_ACCOUNT = 1_000;
    private static final int AUDIENCES = 2;
    private static final int LOOKING_ONE_IN = 101;
    private static final int DIRECT_PER_SECOND = 500;
    private static final int WARM_UP_STEPS = 5;
    private static final int WARM_UP_STEP_SECONDS = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final List<SignedOrders.Book> BOOKS = List.of(
            new SignedOrders.Book("spot", "BTC-USD", 6_000_000, "0.001"),
            new SignedOrders.Book("spot", "ETH-USD", 300_000, "0.02"),
            new SignedOrders.Book("linear", "BTC-PERP", 6_000_000, "0.001"),
            new SignedOrders.Book("linear", "ETH-PERP", 300_000, "0.02"));

    private final LocalCluster cluster;
    private final InetSocketAddress server;
    private final List<Signer> keys = new ArrayList<>();
    private final List<Audience> audiences = new ArrayList<>();
    private final List<Audience.Listener> ofKeys = new ArrayList<>();
    private final Map<SignedOrders.Book, List<Audience.Listener>> ofBooks = new HashMap<>();
    private final Recorder tradeMillis = new Recorder(3);

    private WebLoad(LocalCluster cluster, URI url) {
        this.cluster = cluster;
        server = new InetSocketAddress(url.getHost(), url.getPort());
    }

    /** The arguments are the cluster's directory, the server's URL and process ID, orders a second, subscribers and seconds. */
    public static void main(String[] arguments) throws Exception {
        WebLoad load = new WebLoad(
                LocalCluster.attach(Path.of(arguments[0]), any -> Launch.supervised()), URI.create(arguments[1]));
        int[] numbers = Stream.of(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
        load.openAccounts();
        load.subscribe(numbers[2]);
        boolean isRight = load.measure(ProcessHandle.of(numbers[0]).orElseThrow(), numbers[1], numbers[3]);
        System.exit(isRight ? 0 : 1);
    }

    private void openAccounts() throws GeneralSecurityException {
        MasterKey master = MasterKeyFile.beside(cluster.clusterFile()).read();
        try (OperatorClient operator = cluster.venue().operator()) {
            for (int id = FIRST_ACCOUNT; id < FIRST_ACCOUNT + KEYS; id++) {
                ApiKey key = ApiKey.random(id);
                Venue.outcome(operator.openAccount(id, ExampleVenue.CLEARING, 10_000, 0));
                Venue.outcome(operator.openApiKey(key, master.secretOf(key), id, false, 0, 1));
                for (int assetId = 1; assetId <= 3; assetId++) {
                    Venue.outcome(operator.deposit(
                            id, assetId, 1_000_000_000_000L, References.of("web " + id + " asset " + assetId)));
                }
                keys.add(new Signer(key.toString(), master.secretOf(key)));
            }
        }
    }

    /** Each key watches its own orders and fills. Every other subscriber watches the trades and 50 levels of one book. */
    private void subscribe(int subscribers) throws IOException {
        while (audiences.size() < AUDIENCES) {
            audiences.add(new Audience(server, tradeMillis));
            new Daemons("audience")
                    .newThread(audiences.get(audiences.size() - 1))
                    .start();
        }
        String subscribe = "{\"op\":\"subscribe\",\"args\":[\"%s\",\"%s\"]}";
        for (int index = 0; index < subscribers; index++) {
            Audience audience = audiences.get(index / BOOKS.size() % AUDIENCES);
            if (index < KEYS) {
                ofKeys.add(new Audience.Listener());
                audience.join(
                        "/v5/private",
                        List.of(keys.get(index).auth(), subscribe.formatted("order", "execution")),
                        ofKeys.get(index));
                continue;
            }
            SignedOrders.Book book = BOOKS.get(ThreadLocalRandom.current().nextInt(BOOKS.size()));
            Audience.Listener listener = index % LOOKING_ONE_IN == 0 ? new Audience.Listener() : null;
            if (listener != null) {
                ofBooks.computeIfAbsent(book, first -> new ArrayList<>()).add(listener);
            }
            audience.join(
                    "/v5/public/" + book.category(),
                    List.of(subscribe.formatted("publicTrade." + book.symbol(), "orderbook.50." + book.symbol())),
                    listener);
        }
        if (!soon(() -> ofKeys.stream().allMatch(listener -> listener.successes.get() == 2))) {
            throw new IOException("not every key's subscription has succeeded");
        }
    }

    private boolean measure(ProcessHandle web, int perSecond, int seconds) throws IOException {
        SignedOrders orders = new SignedOrders(server, keys, BOOKS);
        Recorder directNanos = new Recorder(3);
        new Daemons("direct").newThread(() -> orderDirectly(directNanos)).start();
        for (int step = 1; step <= WARM_UP_STEPS; step++) {
            orders.run(perSecond * step / WARM_UP_STEPS, WARM_UP_STEP_SECONDS);
            orders.failures.forEach(
                    (answer, count) -> System.out.printf("While warming up, %,d were answered %s%n", count, answer));
        }
        directNanos.reset();
        tradeMillis.reset();
        audiences.forEach(audience -> audience.bytes.set(0));
        Duration before = web.info().totalCpuDuration().orElseThrow();
        orders.run(perSecond, seconds);
        Duration used = web.info().totalCpuDuration().orElseThrow().minus(before);
        Histogram direct = directNanos.getIntervalHistogram();

        print("Signed orders and cancels", orders.nanos, 1e6);
        print("Orders sent directly", direct, 1e6);
        print("Trades, to a subscriber", tradeMillis.getIntervalHistogram(), 1);
        System.out.printf(
                "The web server adds %.2f ms at p50 and %.2f ms at p99. It uses %.2f processors, and sends subscribers %.0f MB/s.%n",
                (orders.nanos.getValueAtPercentile(50) - direct.getValueAtPercentile(50)) / 1e6,
                (orders.nanos.getValueAtPercentile(99) - direct.getValueAtPercentile(99)) / 1e6,
                used.toMillis() / 1e3 / seconds,
                audiences.stream().mapToLong(audience -> audience.bytes.get()).sum() / 1e6 / seconds);
        return check(orders);
    }

    private boolean check(SignedOrders orders) {
        Map<String, Boolean> findings = new LinkedHashMap<>();
        findings.put("Every request succeeded " + orders.failures, orders.failures.isEmpty());
        findings.put(
                "Each key's stream has all its orders",
                soon(() -> IntStream.range(0, ofKeys.size())
                        .allMatch(key -> ofKeys.get(key).newOrders.get() == orders.accepted[key])));
        findings.put(
                "A book's subscribers have the same trades",
                soon(() -> ofBooks.values().stream()
                        .allMatch(all -> all.stream()
                                .allMatch(one -> one.trades.get() > 0
                                        && one.trades.get() == all.get(0).trades.get()))));
        findings.put("No subscriber was closed", audiences.stream().allMatch(audience -> audience.closed.get() == 0));
        findings.forEach((claim, holds) -> System.out.println((holds ? "yes  " : "NO   ") + claim));
        return !findings.containsValue(false);
    }

    /** They are timed from when they are sent, which leaves out more of the client than the signed ones do. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void orderDirectly(Recorder nanos) {
        try (TraderClient trader = cluster.venue().as(ExampleVenue.ALICE).trader(response -> {})) {
            Order order = Order.limit(1, Side.Buy, BOOKS.get(0).midCents(), 100_000)
                    .timeInForce(TimeInForce.ImmediateOrCancel);
            for (long count = 0; ; count++) {
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) / DIRECT_PER_SECOND);
                Order tagged = order.withTag("direct-" + count);
                long sentNanos = System.nanoTime();
                trader.place(tagged).thenRun(() -> nanos.recordValue(System.nanoTime() - sentNanos));
            }
        }
    }

    private static boolean soon(BooleanSupplier condition) {
        for (long startNanos = System.nanoTime();
                !condition.getAsBoolean() && System.nanoTime() - startNanos < PATIENCE.toNanos(); ) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
        return condition.getAsBoolean();
    }

    private static void print(String what, Histogram times, double perMilli) {
        System.out.printf(
                "%-26s %,9d   p50 %6.2f   p90 %6.2f   p99 %6.2f   p99.9 %6.2f   longest %6.1f ms%n",
                what,
                times.getTotalCount(),
                times.getValueAtPercentile(50) / perMilli,
                times.getValueAtPercentile(90) / perMilli,
                times.getValueAtPercentile(99) / perMilli,
                times.getValueAtPercentile(99.9) / perMilli,
                times.getMaxValue() / perMilli);
    }
}
