package meridian.operator.office;

import java.time.Duration;
import java.util.List;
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
import meridian.client.OperatorRequests;
import meridian.client.RejectedException;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.SessionException;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.SessionTerms;
import meridian.client.query.VenueTimelines.Timeline;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.platform.Clock;
import meridian.platform.Daemons;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.RejectReason;

/** A server's connections for one operator's session, for any thread. The venue checks the password and the roles, and records who asked. */
public final class Clerk implements AutoCloseable {
    private static final Duration LOGIN_PATIENCE = Duration.ofSeconds(10);
    private static final long HEARTBEAT_MILLIS = 200;

    private final SessionConfig session;
    private final AtomicLong newestSequence;
    private final ScheduledExecutorService queryThread =
            Executors.newSingleThreadScheduledExecutor(new Daemons("clerk"));
    private final Network network;
    private final QueryClient queries;
    private volatile Catalogue catalogue;
    private OperatorClient operator;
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
        }
    }

    public Optional<SessionTerms> session(int sessionId) {
        return query(client -> Venue.termsOf(client, sessionId));
    }

    public int highestAccountId() {
        return query(QueryClient::venue).highestAccountId();
    }

    /** The timelines that began where records may have been lost, oldest first. */
    public List<Timeline> losses() {
        int anyAccount = highestAccountId(); // The reference data has the timelines too, but is far longer.
        return query(client -> anyAccount == 0 ? client.reference().timelines() : client.timelines(anyAccount))
                .all()
                .stream()
                .filter(Timeline::followsALoss)
                .toList();
    }

    public Asset asset(String symbol) {
        return lookUp(listed -> listed.asset(symbol));
    }

    public Asset asset(int assetId) {
        return asset(Integer.toString(assetId));
    }

    /** For a listing's fixed terms. */
    public <T> T lookUp(Function<Catalogue, T> terms) {
        try {
            if (catalogue != null) {
                return terms.apply(catalogue);
            }
        } catch (OperatorException mayBeNew) {
            catalogue = null;
        }
        Catalogue fresh = new Catalogue(query(QueryClient::reference));
        catalogue = fresh;
        try {
            return terms.apply(fresh);
        } catch (OperatorException e) {
            throw new Refusal(422, RejectReason.UnknownAsset.name(), e.getMessage());
        }
    }

    /** Returns false if it had been carried out before, and throws a {@link Refusal} for any other rejection. */
    public boolean carryOut(Change change) {
        Optional<Response.Rejected> rejection = attempt(change::send);
        if (rejection.isPresent() && rejection.get().reason() != change.repeat()) {
            throw refusal(rejection.get(), change.explain(rejection.get(), number -> ""));
        }
        return rejection.isEmpty();
    }

    /** Empty if it has been carried out. */
    public Optional<Response.Rejected> attempt(Function<OperatorRequests, CompletableFuture<Response.Done>> request) {
        OperatorClient used = operator();
        try {
            newestSequence.accumulateAndGet(Venue.outcome(request.apply(used)).sequence(), Math::max);
            return Optional.empty();
        } catch (RejectedException e) {
            newestSequence.accumulateAndGet(e.rejection().sequence(), Math::max);
            return Optional.of(e.rejection());
        } catch (SessionException e) {
            forget(used);
            session(sessionId()); // It throws if the password is the cause.
            throw e;
        }
    }

    public Refusal refusal(Response.Rejected rejection) {
        return refusal(rejection, RejectionText.IN_UNITS.of(rejection));
    }

    Refusal refusal(Response.Rejected rejection, String explanation) {
        int status = switch (rejection.reason()) {
            case NotPermitted -> 403;
            case ReferenceConflict, SimilarReference, ReferenceContentsUnknown -> 409;
            case RateLimit -> 429;
            case SessionDisabled, LoginEnded -> 401;
            default -> 422;
        };
        return new Refusal(
                status,
                rejection.reason().name(),
                Explanations.common(rejection.reason(), sessionId()).orElse(explanation));
    }

    /** Only a change logs in, so a program that only reads ends nobody's login. */
    private OperatorClient operator() {
        long askedNanos = System.nanoTime();
        synchronized (this) {
            if (isClosed) {
                throw ended();
            }
            if (operator == null) {
                if (System.nanoTime() - askedNanos > LOGIN_PATIENCE.toNanos() / 2) {
                    throw Refusal.unavailable("session " + sessionId() + " cannot log in");
                }
                session(sessionId()); // A login's failure would not show whether the password is the cause.
                operator = OperatorClient.connect(session, LOGIN_PATIENCE);
            }
            return operator;
        }
    }

    private synchronized void forget(OperatorClient ended) {
        if (operator == ended) {
            operator = null;
            catalogue = null; // The venue may have lost a listing.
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
