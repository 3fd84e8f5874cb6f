package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import meridian.gateway.venue.VenueFeed;
import meridian.platform.Node;
import meridian.protocol.Credential;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import meridian.replica.serve.LoginThrottle;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Takes a Login Request through the password check and the sequence. A login names the epoch that it replaces, so of
 * several that race exactly one is sequenced, and the token in the resulting {@code LoggedIn} says which.
 */
final class Logins {
    /** A wrong password, and whatever follows it from that host for that session, waits this long for its verdict. */
    private static final long PENALTY_NANOS = MILLISECONDS.toNanos(500);

    private static final int PENALIZED_PER_HOST = 512;
    private static final int CHECKS_PER_CYCLE = 256;
    /** An older login may have been given up without our hearing of it, and would evict its successor. */
    private static final long STALE_NANOS = SECONDS.toNanos(2);

    private static final long RECHECK_NANOS = MILLISECONDS.toNanos(5);

    interface Freshness {
        /** Whether this thread has been away for so long that clients may have given up on it. */
        boolean justWoke();
    }

    private record Delayed(LoginAttempt attempt, long untilNanos) {}

    private record Submitted(LoginAttempt attempt, int replacedEpoch, long token) {}

    private final Reception reception;
    private final Node node;
    private final VenueFeed feed;
    private final Intake intake;
    private final Freshness freshness;
    private final LoginThrottle throttle = new LoginThrottle();
    private final Queue<LoginAttempt> waiting = new ArrayDeque<>();
    private final Queue<Delayed> early = new ArrayDeque<>();
    private final Queue<Delayed> penalized = new ArrayDeque<>();
    private final Map<String, Integer> penalizedByHost = new HashMap<>();
    /** Kept even if the client leaves, since its login may yet be sequenced and must then be ended. */
    private final Int2ObjectHashMap<List<Submitted>> submitted = new Int2ObjectHashMap<>();

    Logins(Reception reception, VenueFeed feed, Intake intake, Freshness freshness) {
        this.reception = reception;
        node = reception.node();
        this.feed = feed;
        this.intake = intake;
        this.freshness = freshness;
    }

    void begin(LoginAttempt attempt) {
        String session = attempt.request().session();
        if (!session.isEmpty() && !session.equals(OrderEntry.SESSION_NAME)) {
            attempt.connection().close(Code.PROTOCOL_ERROR, 0, "the only session is " + OrderEntry.SESSION_NAME);
        } else if (throttle.mayTry(attempt.client(), attempt.sessionId(), attempt.receivedNanos())) {
            waiting.add(attempt);
        } else {
            penalize(attempt, attempt.receivedNanos());
        }
    }

    /** While the venue is not working, logins wait here and not in the way into the sequence, which has no bound. */
    int poll(long nowNanos, Health health) {
        while (!early.isEmpty() && nowNanos - early.element().untilNanos() >= 0) {
            waiting.add(early.remove().attempt());
        }
        int work = 0;
        for (; work < CHECKS_PER_CYCLE && !waiting.isEmpty(); work++) {
            if (!health.works() && !isStale(waiting.element(), nowNanos)) {
                break;
            }
            check(waiting.remove(), false, nowNanos);
        }
        for (; !penalized.isEmpty() && nowNanos - penalized.element().untilNanos() >= 0; work++) {
            LoginAttempt attempt = penalized.remove().attempt();
            penalizedByHost.compute(attempt.client().getHostString(), (host, count) -> count == 1 ? null : count - 1);
            // A client takes this verdict as final, so it must not come from a core that is older than the penalty.
            if (health.upToDate()) {
                check(attempt, true, nowNanos);
            } else {
                tryAgain(attempt, "this gateway is behind, or the venue is unavailable");
            }
        }
        return work;
    }

    private void check(LoginAttempt attempt, boolean isFinal, long nowNanos) {
        if (isStale(attempt, nowNanos)) {
            tryAgain(attempt, "the venue is unavailable");
        } else if (!attempt.connection().isClosed()) {
            feed.authenticate(
                    attempt.sessionId(),
                    attempt.request().password(),
                    attempt.firstResponse(),
                    new Check(attempt, isFinal));
        }
    }

    private final class Check implements VenueFeed.Verdict {
        private final LoginAttempt attempt;
        private final boolean isFinal;

        Check(LoginAttempt attempt, boolean isFinal) {
            this.attempt = attempt;
            this.isFinal = isFinal;
        }

        @Override
        public void onAdmitted(int epoch, SessionKind kind) {
            if (attempt.connection().isClosed()
                    || freshness.justWoke()
                    || isStale(attempt, node.clock().nanoTime())) {
                feed.unwatch(attempt.sessionId());
                tryAgain(attempt, "this gateway was held up");
            } else {
                attempt.connection().onAdmitted(kind);
                submit(attempt, epoch);
            }
        }

        /** It is checked again after its penalty, since this replica's core may not have seen the session opened or enabled. */
        @Override
        public void onNotAuthorized(String reason) {
            long nowNanos = node.clock().nanoTime();
            throttle.onFailure(attempt.client(), attempt.sessionId(), nowNanos);
            if (isFinal) {
                attempt.connection().close(Code.NOT_AUTHORIZED, 0, reason);
            } else {
                penalize(attempt, nowNanos);
            }
        }

        /** Only a login's own {@code LoggedIn} can tell the future from this gateway's lag, so this is never final. */
        @Override
        public void onNotYet() {
            long nowNanos = node.clock().nanoTime();
            if (mayRetry(attempt, nowNanos)) {
                early.add(new Delayed(attempt, nowNanos + RECHECK_NANOS));
            } else {
                tryAgain(attempt, "response " + attempt.firstResponse() + " does not exist here yet");
            }
        }

        @Override
        public void onGone(long oldestRetained) {
            attempt.connection()
                    .close(Code.GONE, oldestRetained, "response " + attempt.firstResponse() + " is no longer retained");
        }
    }

    /** The right password is delayed like a wrong one, or the delay itself would be the answer. It is never refused. */
    private void penalize(LoginAttempt attempt, long nowNanos) {
        String host = attempt.client().getHostString();
        if (penalizedByHost.getOrDefault(host, 0) >= PENALIZED_PER_HOST) {
            tryAgain(attempt, "too many logins from this address have failed");
        } else {
            penalizedByHost.merge(host, 1, Integer::sum);
            penalized.add(new Delayed(attempt, nowNanos + PENALTY_NANOS));
        }
    }

    private void submit(LoginAttempt attempt, int replacedEpoch) {
        long token = reception.nextLoginToken();
        intake.login(attempt.sessionId(), replacedEpoch, node.config().id(), node.incarnation(), token);
        submitted
                .computeIfAbsent(attempt.sessionId(), sessionId -> new ArrayList<>(1))
                .add(new Submitted(attempt, replacedEpoch, token));
    }

    /**
     * The first check was against a core that may have lagged. This standing is no older than the login's place in the
     * sequence, so it reflects every change that was acknowledged before the client asked.
     */
    void checkAgain(int sessionId, VenueFeed.Standing standing) {
        for (Submitted login : submitted.getOrDefault(sessionId, List.of())) {
            if (!Credential.matches(
                    standing.credential(), login.attempt().request().password())) {
                tryAgain(login.attempt(), "the password has been changed");
            } else if (standing.disabled()) {
                tryAgain(login.attempt(), "the session has been disabled");
            }
        }
    }

    /** Returns the attempt that this answers, which inherits its watch on the session, or null if none of ours. */
    LoginAttempt onLoggedIn(int sessionId, int epoch, long token, long nowNanos) {
        List<Submitted> racing = submitted.get(sessionId);
        if (racing == null) {
            return null;
        }
        LoginAttempt winner = null;
        for (Submitted login : racing) {
            if (login.replacedEpoch() == epoch - 1 && login.token() == token) {
                winner = login.attempt();
            } else if (login.replacedEpoch() < epoch) {
                onLost(login.attempt(), nowNanos);
            }
        }
        racing.removeIf(login -> login.replacedEpoch() < epoch);
        if (racing.isEmpty()) {
            submitted.remove(sessionId);
        }
        return winner;
    }

    private void onLost(LoginAttempt attempt, long nowNanos) {
        feed.unwatch(attempt.sessionId());
        if (mayRetry(attempt, nowNanos)) {
            waiting.add(attempt);
        } else {
            tryAgain(attempt, "another login to this session came first");
        }
    }

    /** Once the client could have lost patience, the session's newest login may be its own next, which must stand. */
    private static boolean mayRetry(LoginAttempt attempt, long nowNanos) {
        return nowNanos - attempt.receivedNanos() < OrderEntry.PATIENCE_NANOS / 2;
    }

    private static boolean isStale(LoginAttempt attempt, long nowNanos) {
        return nowNanos - attempt.receivedNanos() > STALE_NANOS;
    }

    private static void tryAgain(LoginAttempt attempt, String reason) {
        attempt.connection().close(Code.TRY_AGAIN, 0, reason);
    }
}
