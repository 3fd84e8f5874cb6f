package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import meridian.client.shared.DutyLoop;
import meridian.platform.Daemons;
import meridian.platform.admin.MetricsPage;
import meridian.platform.net.NettyClientNetwork;

/** The venue in the shape of Bybit's v5 API. It holds no key of the cluster, and is a client like any other. See docs/web.md. */
public final class Web implements AutoCloseable {
    private static final int HISTORY_THREADS = 4;

    private static final long PAUSE_MILLIS = 1_000;

    private final ExecutorService followers = Executors.newCachedThreadPool(Web::newFollower);
    private final ExecutorService historyThreads =
            Executors.newFixedThreadPool(HISTORY_THREADS, new Daemons("web-history"));
    private final ExecutorService accountHistoryThreads =
            Executors.newFixedThreadPool(2 * HISTORY_THREADS, new Daemons("web-account-history"));
    private final ExecutorService keyThreads = Executors.newCachedThreadPool(new Daemons("web-key"));

    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final Endpoints endpoints;
    private final QueryPorts queryPorts;
    private final List<ServerThread> threads;
    private final NettyClientNetwork queryNetwork;
    private final DutyLoop queryThread;
    private final KeyQueries queries;
    private final Optional<Certificate> certificate;
    private final WebServer server;
    private final InetSocketAddress address;
    private final MetricsPage metrics;

    /** @throws IllegalArgumentException if the certificate cannot be used */
    public Web(WebSettings settings) {
        address = settings.address();
        certificate = settings.identity().map(Certificate::new);
        Markets markets = new Markets(settings.venue());
        HistoryAccess history = new HistoryAccess(settings, markets, accountHistoryThreads);
        endpoints = new Endpoints(
                markets,
                new LiveBooks(settings.venue(), markets),
                new Tickers(markets, history),
                history,
                new Turns<String>(1).of("candles", historyThreads));
        queryPorts = new QueryPorts(settings.venue());
        threads = Stream.generate(
                        () -> new ServerThread(settings.venue().networks().get(), endpoints))
                .limit(settings.threads())
                .toList();
        queryNetwork = settings.venue().networks().get();
        queryThread = new DutyLoop(queryNetwork);
        queries = new KeyQueries(queryPorts.route(queryThread), markets, history);
        PrivateApi api = privateApi(settings, markets, endpoints.books(), history);
        Callers callers = new Callers(
                settings.requestsPerSecond(),
                settings.connectionsPerAddress(),
                settings.proxies(),
                Callers.fileLimit());
        Routes routes = new Routes(endpoints, api, historyThreads, new WebMetrics());
        server = new WebServer(threads, certificate, callers, routes);
        metrics = routes.metrics().page(endpoints, callers, certificate);
    }

    private static Thread newFollower(Runnable task) {
        Thread thread = NettyClientNetwork.newPollingThread("web-follower", task);
        thread.setDaemon(true);
        return thread;
    }

    private PrivateApi privateApi(WebSettings settings, Markets markets, LiveBooks books, HistoryAccess history) {
        List<InetSocketAddress> gateways = settings.venue().orders();

        AcceptanceTimes accepted = new AcceptanceTimes();
        return new PrivateApi(
                new Keyring(
                        settings,
                        queryPorts.witnesses(queryThread, settings.masterKey().isPresent())),
                new Trading(markets, books, new KeySessions(gateways), queries, accepted, new LongJobs<>()),
                new AccountEndpoints(markets, books, queries, history, accepted, keyThreads),
                queries,
                new AccountStreams(new AccountStream.Sources(gateways, queries, markets, books)));
    }

    /** Returns the port. It answers that it is unavailable until it has heard from the venue. */
    public int start() {
        int port = server.listen(address, queryNetwork);
        follow(
                "web-venue",
                List.of(endpoints.markets(), endpoints.books(), endpoints.tickers(), queryPorts, queryThread));
        follow("web-history-probe", List.<Runnable>of(endpoints.history()::probe));
        follow("web-server", threads);
        follow("web-certificate", certificate.stream().toList());
        return port;
    }

    public MetricsPage metrics() {
        return metrics;
    }

    /** Whether it has every book. */
    public boolean isReady() {
        return endpoints.isReady();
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
        } catch (InterruptedException | RuntimeException | Error e) {
            failure.completeExceptionally(e);
        }
    }

    @Override
    public void close() {
        followers.shutdownNow();
        historyThreads.shutdownNow();
        queries.close();
        threads.forEach(thread -> thread.duties.stop());
        queryThread.stop();
    }
}
