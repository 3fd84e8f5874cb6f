package meridian.frontend.web;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import meridian.client.shared.DutyLoop;
import meridian.client.shared.SharingNetwork;
import meridian.platform.Clock;
import meridian.platform.Daemons;

/** The venue in the shape of Bybit's v5 API. It holds no key of the cluster, and is a client like any other. See docs/web.md. */
public final class Web implements AutoCloseable {
    private static final int HISTORY_THREADS = 4;
    private static final int SERVERS_PER_ORDER_THREAD = 3;
    private static final int SERVERS_PER_STREAM_THREAD = 2;
    private static final long PAUSE_MILLIS = 1_000;

    private final ExecutorService followers = Executors.newCachedThreadPool(new Daemons("web-follower"));
    private final ExecutorService historyThreads =
            Executors.newFixedThreadPool(HISTORY_THREADS, new Daemons("web-history"));
    private final ExecutorService accountHistoryThreads =
            Executors.newFixedThreadPool(2 * HISTORY_THREADS, new Daemons("web-account-history"));
    private final ExecutorService keyThreads = Executors.newCachedThreadPool(new Daemons("web-key"));
    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setPreferNativeTransport(true)
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final Endpoints endpoints;
    private final QueryPorts queryPorts;
    private final List<DutyLoop> orderThreads;
    private final List<DutyLoop> streamThreads;
    private final DutyLoop queryThread;
    private final KeyQueries queries;
    private final List<WebServer> servers;

    public Web(WebSettings settings) {
        Markets markets = new Markets(settings.venue());
        HistoryAccess history = new HistoryAccess(settings, markets, accountHistoryThreads);
        endpoints = new Endpoints(
                markets,
                new LiveBooks(settings.venue(), markets),
                new Tickers(markets, history),
                history,
                new Turns<String>(1).of("candles", historyThreads));
        queryPorts = new QueryPorts(settings.venue());
        orderThreads = keyThreads(settings, SERVERS_PER_ORDER_THREAD);
        streamThreads = keyThreads(settings, SERVERS_PER_STREAM_THREAD);
        queryThread = new DutyLoop(settings.venue().networks().get());
        queries = new KeyQueries(queryPorts.route(queryThread), markets, history);
        PrivateApi api = privateApi(settings, markets, endpoints.books(), history);
        Callers callers = new Callers(settings);
        servers = Stream.generate(() -> new WebServer(settings, endpoints, api, callers, historyThreads))
                .limit(settings.threads())
                .toList();
    }

    /** The keys of one thread share their connections to the venue. */
    private static List<DutyLoop> keyThreads(WebSettings settings, int serversForEach) {
        return Stream.generate(() -> new DutyLoop(
                        new SharingNetwork(settings.venue().networks().get(), Clock.SYSTEM)))
                .limit(Math.max(1, settings.threads() / serversForEach))
                .toList();
    }

    private PrivateApi privateApi(WebSettings settings, Markets markets, LiveBooks books, HistoryAccess history) {
        List<InetSocketAddress> gateways = settings.venue().orders();

        AcceptanceTimes accepted = new AcceptanceTimes();
        return new PrivateApi(
                new Keyring(settings),
                new Trading(markets, books, new KeySessions(orderThreads, gateways), queries, accepted),
                new AccountEndpoints(markets, books, queries, history, accepted, keyThreads),
                queries,
                new AccountStreams(streamThreads, new AccountStream.Sources(gateways, queries, markets, books)));
    }

    /** Returns the port. It answers that it is unavailable until it has heard from the venue. */
    public int start() {
        follow(
                "web-venue",
                List.of(endpoints.markets(), endpoints.books(), endpoints.tickers(), queryPorts, queryThread));
        follow("web-orders", orderThreads);
        follow("web-streams", streamThreads);
        servers.forEach(server -> vertx.deployVerticle(server)
                .toCompletionStage()
                .toCompletableFuture()
                .join());
        return servers.get(0).port();
    }

    /** Whether it has every book. */
    public boolean isReady() {
        return endpoints.markets().isCurrent()
                && endpoints.markets().lastKnown().stream()
                        .allMatch(market -> endpoints.books().find(market.id()) != null);
    }

    /** Fails once it cannot go on, as when its session has been disabled. */
    public CompletableFuture<Void> failure() {
        return failure;
    }

    private void follow(String threadName, List<? extends Runnable> tasks) {
        tasks.forEach(task -> followers.execute(() -> {
            Thread.currentThread().setName(threadName);
            repeat(task);
        }));
    }

    private void repeat(Runnable task) {
        try {
            while (true) {
                task.run();
                Thread.sleep(PAUSE_MILLIS);
            }
        } catch (InterruptedException | RuntimeException e) {
            failure.completeExceptionally(e);
        }
    }

    @Override
    public void close() {
        followers.shutdownNow();
        historyThreads.shutdownNow();
        queries.close();
        vertx.close().await();
    }
}
