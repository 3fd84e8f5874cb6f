package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import meridian.delivery.Guesses;
import meridian.delivery.HomeAddresses;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Replay;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.OldResponse;
import meridian.delivery.orders.Standing;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.protocol.StreamHistory;
import meridian.protocol.TimelineName;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/** Takes a Login Request through the password check, and into the sequence. */
final class Logins {
    /** A wrong password, and whatever follows it from that host for that session, waits this long for its verdict. */
    private static final long PENALTY_NANOS = MILLISECONDS.toNanos(500);

    private static final int PENALIZED_PER_HOST = 512;

    /** From all hosts. Each is an open socket, which its owner can close in the same instant as all the others. */
    private static final int MOST_PENALIZED = 1_024;

    /** In a rush a check can take 300 ms, and a lost zone brings a desk thousands of sessions in a second (journal/531). */
    private static final int MOST_CHECKS = 1_024;

    /** An older login may have been given up without our hearing of it, and would evict its successor. */
    private static final long STALE_NANOS = SECONDS.toNanos(2);

    /** Under TLS one is kept while its client sends heartbeats. The handshake of its next try would add to whatever holds it up. */
    private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(30);

    private static final long SWEEP_NANOS = MILLISECONDS.toNanos(100);
    private static final long RECHECK_NANOS = MILLISECONDS.toNanos(5);
    private static final long CROWDED_NANOS = MILLISECONDS.toNanos(20);
    private static final long SEARCH_NANOS = MILLISECONDS.toNanos(100);

    /** A session that logs in often gets so many logins in each period. Only who has its password can bring that about. */
    private static final int RATION = 20;

    private static final long RATION_NANOS = SECONDS.toNanos(1);

    private record Delayed(LoginAttempt attempt, long untilNanos) {}

    /** @param isFinal whether it has waited out its penalty by then */
    private record Held(LoginAttempt attempt, long untilNanos, boolean isFinal) {}

    /** Of those that are due together, the oldest goes first. */
    private static final Comparator<Held> DUE_FIRST = (one, other) -> Long.signum(
            one.untilNanos() != other.untilNanos()
                    ? one.untilNanos() - other.untilNanos()
                    : one.attempt().receivedNanos() - other.attempt().receivedNanos());

    private final Clock clock;
    private final IntSupplier finalVersion;
    private final ReplicaPair replicas;
    private final Intake intake;
    private final SequencedLogins sequenced;
    private final Followers followers;
    private final BooleanSupplier justWoke;
    private final BooleanSupplier full;
    private final Guesses guesses;
    private final HomeAddresses homes;
    private final Queue<LoginAttempt> waiting = new ArrayDeque<>();
    private final Queue<Delayed> early = new ArrayDeque<>();
    private final Queue<Held> penalized = new PriorityQueue<>(DUE_FIRST);
    private final Queue<Search> searches = new ArrayDeque<>();
    private final Map<Object, Integer> penalizedByHost = new HashMap<>();
    private final Int2IntCounterMap rationed = new Int2IntCounterMap(0);

    private int checks;
    private long rationedNanos;
    private long sweptNanos;

    /** @param justWoke whether this thread has been away for so long that clients may have given up on it */
    Logins(
            Reception reception,
            int deskAddress,
            ReplicaPair replicas,
            Intake intake,
            BooleanSupplier justWoke,
            BooleanSupplier full) {
        Node node = reception.node();
        clock = node.clock();
        finalVersion = node::finalVersion;
        guesses = reception.guesses();
        homes = reception.homes();
        this.replicas = replicas;
        this.intake = intake;
        this.justWoke = justWoke;
        this.full = full;
        sequenced = new SequencedLogins(
                replicas,
                intake,
                node.incarnation(),
                deskAddress,
                attempt -> retry(attempt, "another login to this session came first"));
        followers = new Followers(replicas, reception.connectionsPerDesk());
        rationedNanos = sweptNanos = clock.nanoTime();
    }

    SequencedLogins sequenced() {
        return sequenced;
    }

    void begin(LoginAttempt attempt) {
        String session = attempt.timelineName();
        if (!session.isEmpty()
                && !attempt.onlyFollows()
                && !session.equals(OrderEntry.SESSION_NAME)
                && attempt.timeline() == TimelineName.NONE) {
            attempt.connection()
                    .close(
                            Code.PROTOCOL_ERROR,
                            0,
                            "the session must be blank, MERIDIAN, or the name in a Login Accepted");
        } else if (!guesses.hasJustFailed(attempt.guess(), clock.nanoTime())) {
            waiting.add(attempt);
        } else {
            penalize(attempt);
        }
    }

    /** While the venue is not working, logins wait here and not in the way into the sequence, which has no bound. */
    int poll(long nowNanos, Health health) {
        followers.poll(nowNanos);
        if (nowNanos - rationedNanos >= RATION_NANOS) {
            rationedNanos = nowNanos;
            rationed.clear();
        }
        while (!early.isEmpty() && nowNanos - early.element().untilNanos() >= 0) {
            waiting.add(early.remove().attempt());
        }
        while (!searches.isEmpty() && nowNanos - searches.element().reviewedNanos > SEARCH_NANOS) {
            searches.remove().review(nowNanos);
        }
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            sendAwayTheStale();
            if (health.venueUnavailable()) {
                sequenced.forEach(this::sendAwayIfStale);
            }
        }
        int work = 0;
        for (; !waiting.isEmpty() && (isStale(waiting.element()) || (health.works() && checks < MOST_CHECKS)); work++) {
            check(waiting.remove(), false);
        }
        for (; !penalized.isEmpty() && nowNanos - penalized.element().untilNanos() >= 0; work++) {
            Held held = penalized.remove();
            LoginAttempt attempt = held.attempt();
            penalizedByHost.compute(attempt.source(), (host, count) -> count == 1 ? null : count - 1);
            if (health.works()) {
                check(attempt, held.isFinal());
            } else {
                attempt.tryAgain("the venue is unavailable");
            }
        }
        return work;
    }

    /** Under TLS they do not go stale in the order in which they came. */
    private void sendAwayTheStale() {
        for (int left = waiting.size(); left > 0; left--) {
            LoginAttempt attempt = waiting.remove();
            if (!sendAwayIfStale(attempt)) {
                waiting.add(attempt);
            }
        }
    }

    private boolean sendAwayIfStale(LoginAttempt attempt) {
        boolean stale = isStale(attempt);
        if (stale) {
            attempt.tryAgain("the venue is unavailable");
        }
        return stale;
    }

    private void check(LoginAttempt attempt, boolean isFinal) {
        if (isStale(attempt)) {
            attempt.tryAgain("the venue is unavailable");
        } else if (attempt.connection().isClosed()) {
            return;
        } else if (!isFinal && guesses.hasJustFailed(attempt.guess(), clock.nanoTime())) {
            penalize(attempt);
        } else if (!guesses.beginCheck(attempt.guess(), clock.nanoTime())) {
            // All that found no place are due together, so they get one in the order in which they came.
            hold(attempt, (Math.floorDiv(clock.nanoTime(), CROWDED_NANOS) + 1) * CROWDED_NANOS, isFinal);
        } else {
            checks++;
            attempt.askStanding(replicas, () -> true, standing -> {
                checks--;
                guesses.endCheck(attempt.guess());
                if (standing.verdict().admits()) {
                    homes.onAdmitted(attempt.guess());
                    onAdmitted(attempt, standing, isFinal);
                } else {
                    onRefused(attempt, standing.verdict(), isFinal);
                }
            });
        }
    }

    /** It is checked again after its penalty, since that replica may not have seen the session opened or enabled. */
    private void onRefused(LoginAttempt attempt, LoginVerdict verdict, boolean isFinal) {
        guesses.onFailure(attempt.guess(), clock.nanoTime());
        if (!isFinal) {
            penalize(attempt);
        } else if (!verdict.current()) {
            // A client takes a refusal as final, so it must not come from a core that is older than the penalty.
            attempt.tryAgain("the venue is behind");
        } else if (verdict.access() == LoginVerdict.Access.DISABLED) {
            attempt.connection().close(Code.NOT_AUTHORIZED, 0, "the session is disabled");
        } else {
            attempt.connection().close(Code.NOT_AUTHORIZED, 0, "the session ID or the password is wrong");
        }
    }

    private void onAdmitted(LoginAttempt attempt, Standing standing, boolean isFinal) {
        LoginVerdict verdict = standing.verdict();
        if (attempt.onlyFollows() && attempt.connection() instanceof Connection connection) {
            followers.add(connection, attempt.claim(), verdict);
            return;
        }
        OptionalLong lostAfter = verdict.responses().lostAfter(attempt.timeline(), attempt.firstResponse());
        if (lostAfter.isEmpty()) {
            onHistoryStands(attempt, standing);
        } else if (verdict.responses().mayHaveForgotten(attempt.timeline())
                && finalVersion.getAsInt() >= OldResponse.VERSION) {
            askAboutLastResponse(attempt, standing, isFinal);
        } else {
            onHistoryLost(attempt, verdict, lostAfter.getAsLong(), isFinal);
        }
    }

    private void askAboutLastResponse(LoginAttempt attempt, Standing standing, boolean isFinal) {
        OldResponse last = new OldResponse(attempt.sessionId(), attempt.firstResponse() - 1, attempt.timeline());
        replicas.ask(OldResponse.TOPIC, last.encode(), (answer, offset, length) -> {
            switch (OldResponse.Finding.decode(answer, offset)) {
                case STANDS -> onHistoryStands(attempt, standing);
                case MAY_BE_LOST -> onHistoryLost(attempt, standing.verdict(), 0, isFinal);
                case OUT_OF_REACH -> retry(attempt, "response " + last.number() + " cannot be had here just now");
            }
        });
    }

    /** A login that is bound to fail must not end a connection that works, so where there is one, its first response is looked for. */
    private void onHistoryStands(LoginAttempt attempt, Standing standing) {
        LoginVerdict verdict = standing.verdict();
        long first = attempt.firstResponse();
        if (standing.logsInOften() && rationed.incrementAndGet(attempt.sessionId()) > RATION) {
            // Not kept for later, when it would evict a newer login made elsewhere.
            attempt.tryAgain("this session logs in too often");
        } else if (verdict.holder() == 0
                || first == 0
                || first == verdict.lastResponse() + 1
                || standing.hasFirstResponse()) {
            offer(attempt, standing, isStale(attempt));
        } else if (first > verdict.lastResponse()) {
            // Only a login's own LoggedIn can tell the future from a replica's lag, so this is never final.
            retry(attempt, "response " + first + " does not exist here yet");
        } else if (isStale(attempt)) {
            attempt.tryAgain("this front end was held up");
        } else {
            Search search = new Search(attempt, standing);
            searches.add(search);
            replicas.replay(new Replay(attempt.sessionId(), first, Replay.PROBE), search);
        }
    }

    /**
     * Such a login is never sequenced, so trying again changes nothing. It is checked twice, as a wrong password is, since the
     * replica may not have seen the login in which the client got those responses.
     */
    private void onHistoryLost(LoginAttempt attempt, LoginVerdict verdict, long lastStanding, boolean isFinal) {
        if (!isFinal) {
            penalize(attempt);
        } else if (!verdict.current()) {
            attempt.tryAgain("the venue is behind");
        } else if (verdict.responses()
                .cannotTell(attempt.timeline(), attempt.firstResponse(), verdict.lastResponse())) {
            String text = "this login names no timeline, and the responses after number " + lastStanding
                    + " have had their numbers both before and after a loss of history. Give the name from your last"
                    + " Login Accepted, or reconcile the account and ask for 0";
            attempt.connection().tell(Code.TIMELINE_REQUIRED, lastStanding, text);
            attempt.connection().close(Code.IN_THE_FUTURE, verdict.lastResponse(), text);
        } else {
            String text = "history was lost: the venue has no record of sending response "
                    + (attempt.firstResponse() - 1) + ", as after a restore from a backup. "
                    + (lastStanding == 0 ? "Any earlier response" : "Any response after number " + lastStanding)
                    + " may have been undone. Reconcile the account, and then log in afresh";
            attempt.connection().tell(Code.HISTORY_LOST, lastStanding, text);
            attempt.connection().close(Code.IN_THE_FUTURE, verdict.lastResponse(), text);
        }
    }

    private void offer(LoginAttempt attempt, Standing standing, boolean judgedLate) {
        LoginVerdict verdict = standing.verdict();
        if (attempt.connection().isClosed() || justWoke.getAsBoolean() || judgedLate) {
            attempt.tryAgain("this front end was held up");
            return;
        }
        StreamHistory responses = verdict.responses();
        boolean isFirstSinceRestart =
                responses.firstSent() == StreamHistory.NOTHING_SENT && responses.lastBeforeTimeline() > 0;
        attempt.connection().onAdmitted(verdict.kind(), isFirstSinceRestart && attempt.firstResponse() != 0);
        if (full.getAsBoolean() && !attempt.connection().runsTheVenue()) {
            attempt.tryAgain("this front end is full");
            return;
        }
        if (intake.isClosedTo(attempt.connection())) {
            attempt.tryAgain("the venue has cancelled all orders and halted, because its disks are full");
            return;
        }
        if (!sequenced.offer(attempt, standing)) {
            retry(attempt, "another login to this session came first");
        }
    }

    /** Finds out whether a response is gone or out of reach. The login waits for that, since it could not be accepted without the response. */
    private final class Search implements Replay.Reader {
        private final LoginAttempt attempt;
        private final Standing admitted;

        private long reviewedNanos = clock.nanoTime();
        private boolean over;

        Search(LoginAttempt attempt, Standing admitted) {
            this.attempt = attempt;
            this.admitted = admitted;
        }

        /** It waits only for as long as its verdict holds. */
        void review(long nowNanos) {
            over |= attempt.connection().isClosed();
            if (!over) {
                reviewedNanos = nowNanos;
                searches.add(this);
                attempt.askStanding(replicas, this::isWanted, standing -> {
                    if (!standing.verdict().admits()
                            || standing.verdict().holder() != admitted.verdict().holder()) {
                        onOutOfReach();
                    }
                });
            }
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {}

        @Override
        public boolean isWanted() {
            return !over;
        }

        @Override
        public void onEnd() {
            if (!over) {
                over = true;
                offer(attempt, admitted, false); // It names the epoch that it replaces, so it evicts no later login.
            }
        }

        @Override
        public void onOutOfReach() {
            if (!over) {
                over = true;
                retry(attempt, "response " + attempt.firstResponse() + " cannot be had here just now");
            }
        }

        @Override
        public void onGone(long oldestRetained) {
            if (!over) {
                over = true;
                attempt.connection()
                        .close(
                                Code.GONE,
                                oldestRetained,
                                "response " + attempt.firstResponse() + " is no longer retained");
            }
        }
    }

    /**
     * The right password is delayed like a wrong one, or the delay itself would be the answer. Every login is then judged. If only one
     * a second were, a guesser at the owner's address would take every turn.
     */
    private void penalize(LoginAttempt attempt) {
        hold(attempt, clock.nanoTime() + PENALTY_NANOS, true);
    }

    private void hold(LoginAttempt attempt, long untilNanos, boolean isFinal) {
        Object host = attempt.source();
        if (penalized.size() >= MOST_PENALIZED || penalizedByHost.getOrDefault(host, 0) >= PENALIZED_PER_HOST) {
            attempt.tryAgain("too many logins have failed");
        } else {
            penalizedByHost.merge(host, 1, Integer::sum);
            penalized.add(new Held(attempt, untilNanos, isFinal));
        }
    }

    /** Once the client could have lost patience, the session's newest login may be its own next, which must stand. */
    private void retry(LoginAttempt attempt, String reason) {
        long nowNanos = clock.nanoTime();
        if (nowNanos - attempt.receivedNanos() < OrderEntry.PATIENCE_NANOS / 2) {
            early.add(new Delayed(attempt, nowNanos + RECHECK_NANOS));
        } else {
            attempt.tryAgain(reason);
        }
    }

    private boolean isStale(LoginAttempt attempt) {
        long nowNanos = clock.nanoTime();
        boolean wanted = attempt.connection().isStillWaiting(STALE_NANOS, nowNanos);
        return nowNanos - attempt.receivedNanos() > (wanted ? LONGEST_WAIT_NANOS : STALE_NANOS);
    }
}
