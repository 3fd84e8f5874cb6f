package meridian.operator.office;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import meridian.client.OperatorClient;
import meridian.client.SessionConfig;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.operator.cluster.Cluster;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.platform.Clock;
import meridian.platform.Daemons;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.sbe.RefusalReason;

/** A server's connections for one operator's session, for any thread. The venue checks the password and the roles, and records who asked. */
public final class Clerk implements AutoCloseable {
    private static final Duration LOGIN_PATIENCE = Duration.ofSeconds(10);
    private static final long HEARTBEAT_MILLIS = 200;

    private record Listings(Catalogue catalogue, long timeline) {}

    private final SessionConfig session;
    private final AtomicLong newestSequence;
    private final ScheduledExecutorService queryThread =
            Executors.newSingleThreadScheduledExecutor(new Daemons("clerk"));
    private final Network network;
    private final QueryClient queries;
    private volatile Listings listings;
    private volatile long timeline;
    private volatile boolean isRefused;
    private OperatorClient operator;
    private long operatorsTimeline;
    private boolean isClosed;

    /** @param newestSequence of any outcome that the server has had, which every later query is to reflect */
    public Clerk(Cluster cluster, int sessionId, String password, AtomicLong newestSequence) {
        this.newestSequence = newestSequence;
        session = new SessionConfig(cluster.addresses(NodeRole.GATEWAY), sessionId, password)
                .over(() -> Venue.newNetwork(cluster));
        network = CompletableFuture.supplyAsync(() -> Venue.newNetwork(cluster), queryThread)
                .join();
        queries = new QueryClient(network, Clock.SYSTEM, Venue.queryPorts(cluster), sessionId, password);
        var unused = queryThread.scheduleWithFixedDelay(
                () -> {
                    network.poll(0);
                    queries.doWork(System.nanoTime());
                    noteConnection();
                },
                HEARTBEAT_MILLIS,
                HEARTBEAT_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public int sessionId() {
        return session.sessionId();
    }

    /** Throws a {@link Refusal} with the status 401 once the password no longer opens the session. */
    public <T> T query(Function<QueryClient, T> question) {
        long askedNanos = System.nanoTime();
        try {
            return CompletableFuture.supplyAsync(() -> ask(question, askedNanos), queryThread)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } catch (RejectedExecutionException closed) {
            throw ended();
        }
    }

    private <T> T ask(Function<QueryClient, T> question, long askedNanos) {
        long wanted = newestSequence.get();
        try {
            // In an outage, those that have waited behind another fail with it.
            return question.apply(queries.atLeast(wanted)
                    .givingUpWhen(() -> System.nanoTime() - askedNanos > LOGIN_PATIENCE.toNanos()));
        } catch (QueryException e) {
            if (e.refusal().equals(Optional.of(RefusalReason.HistoryLost))) {
                newestSequence.compareAndSet(wanted, 0);
            }
            throw queries.isRefused()
                    ? new Refusal(401, "Unauthorized", "the password is wrong, or the session is disabled")
                    : e;
        } finally {
            noteConnection();
        }
    }

    private void noteConnection() {
        timeline = queries.connectedTimeline();
        isRefused = queries.isRefused();
    }

    /** Whether the venue has refused the password. It then stays refused. */
    public boolean isRefused() {
        return isRefused;
    }

    /** Of the newest connection for queries. */
    long timeline() {
        return timeline;
    }

    /** The listings that were last read, if that was in this timeline. */
    Optional<Catalogue> catalogueOf(long wanted) {
        return Optional.ofNullable(listings)
                .filter(last -> last.timeline() == wanted)
                .map(Listings::catalogue);
    }

    void keep(Catalogue catalogue, long readIn) {
        listings = new Listings(catalogue, readIn);
    }

    void heardOf(long sequence) {
        newestSequence.accumulateAndGet(sequence, Math::max);
    }

    /**
     * A login that sends nothing in any other timeline. Only a change logs in, so a program that only reads ends nobody's login.
     *
     * @param beforeLogin throws if the password is wrong or the timeline is over, which a login's failure would not show
     */
    OperatorClient operatorIn(long wanted, Runnable beforeLogin) {
        long askedNanos = System.nanoTime();
        synchronized (this) {
            if (isClosed) {
                throw ended();
            }
            if (operator == null || operatorsTimeline != wanted) {
                if (System.nanoTime() - askedNanos > LOGIN_PATIENCE.toNanos() / 2) {
                    throw Refusal.unavailable("session " + sessionId() + " cannot log in");
                }
                beforeLogin.run();
                if (operator != null) {
                    forget(operator);
                }
                operator = OperatorClient.connect(session.onlyIn(wanted), LOGIN_PATIENCE);
                operatorsTimeline = wanted;
            }
            return operator;
        }
    }

    synchronized void forget(OperatorClient ended) {
        if (operator == ended) {
            operator = null;
            ended.close();
        }
    }

    private Refusal ended() {
        return Refusal.unavailable("the server has just closed session " + sessionId());
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            if (operator != null) {
                operator.close();
            }
            queryThread.execute(() -> {
                queries.close();
                network.close();
            });
            queryThread.shutdown();
        }
    }
}
