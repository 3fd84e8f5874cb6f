package meridian.operator.venue;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.client.OperatorClient;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.SessionException;
import meridian.client.TraderClient;
import meridian.client.dropcopy.ReportClient;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.SessionTerms;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.platform.Clock;
import meridian.platform.NodeRole;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.protocol.TimelineName;
import meridian.protocol.fix.Fix;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RefusalReason;

/**
 * A running cluster as its clients see it, through one session.
 *
 * @param takesOver whether to log in although that logs another client out
 */
public record Venue(Cluster cluster, Passwords passwords, int sessionId, boolean takesOver) {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    public Venue(Cluster cluster, Passwords passwords, int sessionId) {
        this(cluster, passwords, sessionId, true);
    }

    public Venue takingOver(boolean takes) {
        return new Venue(cluster, passwords, sessionId, takes);
    }

    public Venue as(int otherSessionId) {
        return new Venue(cluster, passwords, otherSessionId);
    }

    public OperatorClient operator() {
        return operatorIn(TimelineName.NONE);
    }

    /** For requests with IDs that were read in that timeline, and may mean something else in another. */
    public OperatorClient operatorIn(long timeline) {
        return inTurn(() -> OperatorClient.connect(session().onlyIn(timeline), PATIENCE));
    }

    public TraderClient trader(Consumer<Response> listener) {
        return trader(UnaryOperator.identity(), listener);
    }

    public TraderClient trader(long firstResponse, Consumer<Response> listener) {
        return trader(session -> session.resumingFrom(firstResponse), listener);
    }

    public TraderClient trader(UnaryOperator<SessionConfig> adjustment, Consumer<Response> listener) {
        return inTurn(() -> TraderClient.connect(adjustment.apply(session()), PATIENCE, listener));
    }

    /** Logs in, makes one operator's request, and returns its sequence number. */
    public long request(Function<OperatorClient, CompletableFuture<Response.Done>> request) {
        return requestIn(TimelineName.NONE, request);
    }

    public long requestIn(long timeline, Function<OperatorClient, CompletableFuture<Response.Done>> request) {
        return inTurn(() -> {
            try (OperatorClient operator = OperatorClient.connect(session().onlyIn(timeline), PATIENCE)) {
                return outcome(request.apply(operator)).sequence();
            }
        });
    }

    private <T> T inTurn(Supplier<T> use) {
        return explained(() -> takesOver ? use.get() : SessionTurn.during(cluster, passwords, sessionId, use));
    }

    /** Adds the likely cause to the refusal of a password, if the file shows one. */
    private <T> T explained(Supplier<T> use) {
        try {
            return use.get();
        } catch (SessionException | QueryException refusal) {
            String hint = refusal.getMessage().contains("password") ? passwords.hintFor(sessionId) : "";
            throw hint.isEmpty() ? refusal : new OperatorException(refusal.getMessage() + hint, refusal);
        }
    }

    /** A number beyond all that had been confirmed to anybody before the call: that of a login, which ends the session's last. */
    public long presentSequence() {
        AtomicLong newest = new AtomicLong();
        trader(response -> newest.set(response.sequence())).close();
        return newest.get();
    }

    /** Market data's ports take queries too, so no command depends on the risk replicas. */
    public <T> T query(Function<QueryClient, T> question) {
        return explained(() -> queryAs(sessionId, password(), question));
    }

    private <T> T queryAs(int askerId, String askersPassword, Function<QueryClient, T> question) {
        List<InetSocketAddress> ports = queryPorts(cluster);
        try (Network network = newNetwork(cluster);
                QueryClient client = new QueryClient(network, Clock.SYSTEM, ports, askerId, askersPassword)) {
            return question.apply(client);
        }
    }

    public static List<InetSocketAddress> queryPorts(Cluster cluster) {
        List<InetSocketAddress> ports = Stream.of(NodeRole.RISK, NodeRole.MARKETDATA)
                .flatMap(role -> cluster.addresses(role).stream())
                .toList();
        if (ports.isEmpty()) {
            throw new OperatorException("the cluster file has no front end for queries");
        }
        return ports;
    }

    /** Empty if there is no such session. */
    public static Optional<SessionTerms> termsOf(QueryClient client, int sessionId) {
        try {
            return Optional.of(client.sessionTerms(sessionId));
        } catch (QueryException e) {
            if (e.refusal().equals(Optional.of(RefusalReason.InvalidField))) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** For a Clearing session. */
    public void reports(Consumer<ReportClient> reader) {
        if (cluster.addresses(NodeRole.DROPCOPY).isEmpty()) {
            throw new OperatorException("the cluster file has no front end for clearing");
        }
        try (Network network = newNetwork(cluster);
                ReportClient client = new ReportClient(
                        network,
                        Clock.SYSTEM,
                        cluster.addresses(NodeRole.DROPCOPY),
                        sessionId,
                        Fix.OPERATOR,
                        password())) {
            reader.accept(client);
        }
    }

    /** Throws unless the venue takes this password. Another session's is tried with a query, which ends none of its connections. */
    void logInOnce(int triedSessionId, String triedPassword) {
        if (triedSessionId == sessionId) {
            var config = new SessionConfig(cluster.addresses(NodeRole.GATEWAY), sessionId, triedPassword);
            OperatorClient.connect(config.over(() -> newNetwork(cluster)), PATIENCE)
                    .close();
            return;
        }
        queryAs(triedSessionId, triedPassword, QueryClient::reference);
    }

    boolean isKnownToTake(int triedSessionId, String triedPassword) {
        try {
            queryAs(triedSessionId, triedPassword, QueryClient::reference);
            return true;
        } catch (QueryException | OperatorException refusedOrSilent) {
            return false;
        }
    }

    /** The book as market data shows it now. */
    public LocalBook book(int instrumentId) {
        LocalBook book = new LocalBook();
        try (Network network = newNetwork(cluster);
                MarketDataClient client = new MarketDataClient(
                        network,
                        Clock.SYSTEM,
                        cluster.addresses(NodeRole.MARKETDATA),
                        sessionId,
                        password(),
                        (instrument, message, offset, length) -> book.apply(message, offset, length))) {
            client.byRecord().subscribe(instrumentId, BookView.Levels, 0);
            long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            while (!book.complete()
                    || (book.status() == InstrumentStatus.Auction
                            && book.auction().isEmpty())) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new OperatorException("no market data replica sent the book; see 'meridian status'");
                }
                client.doWork(System.nanoTime());
                network.poll(client.idleNanos());
            }
        }
        return book;
    }

    /** Waits for an outcome. A rejection is thrown as the client library's exception. */
    public static <T> T outcome(CompletableFuture<T> request) {
        try {
            return request.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SessionException ended) {
                throw new SessionException(
                        ended.getMessage() + ". The request may have executed: look before you repeat it", ended);
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } catch (TimeoutException e) {
            throw new OperatorException("no outcome after " + PATIENCE.toSeconds()
                    + " s. The request may still execute: look before you repeat it");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperatorException("interrupted; the request may still execute", e);
        }
    }

    private SessionConfig session() {
        if (!takesOver && SessionInUse.persists(this)) {
            throw new OperatorException(
                    "another program is logged in to session " + sessionId + ", so nothing more was done."
                            + " Use a session of your own, with --as or a trader's --session, or log that program out with --take-over");
        }
        return new SessionConfig(cluster.addresses(NodeRole.GATEWAY), sessionId, password())
                .over(() -> newNetwork(cluster));
    }

    private String password() {
        return passwords.of(sessionId);
    }

    public static Network newNetwork(Cluster cluster) {
        return new NettyNetwork(ClusterTls.forClient(cluster.config()));
    }
}
