package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Allowance;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A key's requests on their way through its session, which has one login at a time. So servers that trade for the same key take turns.
 * One that is displaced logs in again only while it has work. It then reads the responses that it missed, which show for certain which
 * of its requests executed, and sends the others again under new numbers.
 */
final class KeySession implements Duty {
    /** From a request's arrival. An order that is sequenced later is rejected, and only a cancel is sent later. */
    static final long DEADLINE_NANOS = MILLISECONDS.toNanos(1_500);

    static final long UNKNOWN_NANOS = SECONDS.toNanos(5);

    private static final long IDLE_NANOS = SECONDS.toNanos(60);
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(10);
    private static final int MOST_WAITING = 16_384;

    /** The venue slows a session that logs in twenty times a second, so each server has a quarter of that. */
    private static final long NANOS_PER_LOGIN = MILLISECONDS.toNanos(200);

    /** Whoever has displaced this server is left alone for up to twice as long. */
    private static final long LEAST_TURN_NANOS = MILLISECONDS.toNanos(20);

    /** It is called once, and one of the two is null. A rejection is a response. */
    interface Outcome {
        void accept(Response response, Refusal refusal);
    }

    private static final class Call {
        final UnsafeBuffer request;
        final long timeline;
        final long receivedNanos;
        final Outcome outcome;
        /** False if the next call must be sent or refused with it. */
        boolean endsRow = true;

        long clientOrderId;

        Call(UnsafeBuffer request, long timeline, long receivedNanos, Outcome outcome) {
            this.request = request;
            this.timeline = timeline;
            this.receivedNanos = receivedNanos;
            this.outcome = outcome;
        }
    }

    private final Key key;
    private final ClientNetwork network;
    private final Clock clock;
    private final SessionConfig config;
    private final Runnable onNews;
    private final Runnable onIdle;
    private final Allowance logins;
    private final Deque<Call> unsent = new ArrayDeque<>();
    private final Deque<Call> sent = new ArrayDeque<>();

    /** Null between turns. */
    private Turn turn;

    /** Whether the newest login among the responses so far was one under which this server sent. */
    private boolean inOwnEpoch;

    private long nextResponse;
    private String timelineName = "";
    private long presentTimeline;
    private long mayLogInNanos;
    private long usedNanos;
    private long cancelRefusedNanos;

    /** The session has heard what the venue's time was at this moment, or later. */
    private long timeCheckedNanos;

    /** @param onNews gets it a turn before its {@link #idleNanos} are over */
    KeySession(
            Key key,
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> gateways,
            Runnable onNews,
            Runnable onIdle) {
        this.onNews = onNews;
        this.key = key;
        this.network = network;
        this.clock = clock;
        this.onIdle = onIdle;
        config = new SessionConfig(gateways, key.sessionId(), key.password()).onTimeline(this::onTimeline);
        mayLogInNanos = timeCheckedNanos = usedNanos = clock.nanoTime();
        cancelRefusedNanos = usedNanos - UNKNOWN_NANOS;
        logins = new Allowance(NANOS_PER_LOGIN, usedNanos);
    }

    /** It is sent only in that timeline. */
    void submit(UnsafeBuffer request, long timeline, long receivedNanos, Outcome outcome) {
        submit(List.of(request), timeline, receivedNanos, List.of(outcome));
    }

    /** The same for a row of requests. All are sent if the last may be, and otherwise none. */
    void submit(List<UnsafeBuffer> requests, long timeline, long receivedNanos, List<Outcome> outcomes) {
        usedNanos = clock.nanoTime();
        boolean isFull = unsent.size() + sent.size() >= MOST_WAITING;
        for (int index = 0; index < requests.size(); index++) {
            if (isFull) {
                outcomes.get(index).accept(null, Refusal.tooMany("a key may wait for " + MOST_WAITING + " outcomes"));
            } else {
                Call call = new Call(requests.get(index), timeline, receivedNanos, outcomes.get(index));
                call.endsRow = index == requests.size() - 1;
                unsent.add(call);
            }
        }
    }

    @Override
    public int doWork(long nowNanos) {
        while (!sent.isEmpty() && nowNanos - sent.element().receivedNanos > UNKNOWN_NANOS) {
            sent.remove().outcome.accept(null, Refusal.unknownOutcome());
        }
        while (!unsent.isEmpty() && (isLate(unsent.element()) || (isReady() && !awaitsVenueTime(unsent.element())))) {
            sendRow();
        }
        if (!unsent.isEmpty() && sent.isEmpty() && isReady()) {
            unsent.addFirst(
                    new Call(OrderRequests.roundTrip(), presentTimeline, clock.nanoTime(), (response, refusal) -> {}));
            sendRow();
        }
        boolean hasWork = !unsent.isEmpty() || !sent.isEmpty();
        if (!hasWork && nowNanos - usedNanos > IDLE_NANOS) {
            close();
            onIdle.run();
        } else if (!hasWork && turn != null && !turn.isReady && !logsInForACancel(nowNanos)) {
            close(); // It would only displace another server, or send what nobody waits for.
        } else if (hasWork && turn == null && nowNanos - mayLogInNanos >= 0 && logins.isLeft(nowNanos)) {
            logins.spend(NANOS_PER_LOGIN, nowNanos);
            turn = new Turn(sent.isEmpty() ? config : config.resumingFrom(nextResponse, timelineName));
        }
        key.setLoggedIn(isReady());
        return turn == null ? 0 : turn.session.doWork(nowNanos);
    }

    @Override
    public long idleNanos() {
        if (!unsent.isEmpty() || (turn == null && !sent.isEmpty())) {
            return REVIEW_NANOS;
        }
        return turn == null ? IDLE_NANOS : turn.session.idleNanos();
    }

    @Override
    public void close() {
        if (turn != null) {
            Session ending = turn.session;
            turn.isOver = true;
            turn = null;
            ending.close();
        }
    }

    /** A cancel that has been refused will come again. If logins are slow, that must not begin its own anew. */
    private boolean logsInForACancel(long nowNanos) {
        return !turn.hasBeenReady && nowNanos - cancelRefusedNanos < UNKNOWN_NANOS;
    }

    private boolean isReady() {
        return turn != null && turn.isReady;
    }

    /** An order that seems to be from the future may only have come after a step of venue time, which the next outcome will show. */
    private boolean awaitsVenueTime(Call call) {
        return timeCheckedNanos - call.receivedNanos < 0
                && Envelope.isSheddable(call.request, 0, call.request.capacity())
                && OrderRequests.isFarAhead(call.request, turn.session.observedAt(call.receivedNanos));
    }

    private boolean isLate(Call call) {
        return clock.nanoTime() - call.receivedNanos > DEADLINE_NANOS;
    }

    private void sendRow() {
        Call last = unsent.element();
        boolean onlyCancels = OrderRequests.onlyCancels(last.request);
        for (Iterator<Call> row = unsent.iterator(); !last.endsRow; ) {
            last = row.next();
            onlyCancels &= OrderRequests.onlyCancels(last.request);
        }
        Refusal refusal = whyNot(last, onlyCancels);
        if (refusal != null && onlyCancels) {
            cancelRefusedNanos = clock.nanoTime();
        }
        Call call;
        do {
            call = unsent.remove();
            if (refusal == null) {
                send(call);
            } else {
                call.outcome.accept(null, refusal);
            }
        } while (!call.endsRow);
    }

    /** Null if it may be sent. A cancel that only this server's own slowness has made late is better sent than refused. */
    private Refusal whyNot(Call call, boolean onlyCancels) {
        boolean mayBeLate = onlyCancels && isReady() && clock.nanoTime() - call.receivedNanos < UNKNOWN_NANOS;
        if ((isLate(call) && !mayBeLate)
                || call.timeline != presentTimeline
                || !turn.session.hasRoomFor(call.request, 0, call.request.capacity())) {
            return Refusal.notCarriedOut();
        }
        return OrderRequests.fitToVenueTime(call.request, turn.session.observedAt(call.receivedNanos))
                ? null
                : Refusal.outsideWindow(
                        "the timestamp is far ahead of the venue's time, so this server's clock or the venue's is wrong; try another server");
    }

    private void send(Call call) {
        UnsafeBuffer request = call.request;
        long venueNanos = turn.session.observedAt(call.receivedNanos);
        if (Envelope.isSheddable(request, 0, request.capacity())) {
            Envelope.setDeadline(request, 0, venueNanos + DEADLINE_NANOS);
        }
        call.clientOrderId = turn.session.send(request, 0, request.capacity());
        sent.add(call);
    }

    /** A request that was sent again in a new timeline could name another order or book. */
    private void onTimeline(String name) {
        timelineName = name;
        presentTimeline = TimelineName.parse(name);
        if (!sent.isEmpty() || turn.hasBeenReady) {
            failAll(sent, Refusal.unknownOutcome());
            giveWay();
        }
    }

    private void giveWay() {
        onNews.run();
        close();
        mayLogInNanos = clock.nanoTime()
                + LEAST_TURN_NANOS
                + ThreadLocalRandom.current().nextLong(LEAST_TURN_NANOS);
    }

    private static void failAll(Deque<Call> calls, Refusal refusal) {
        while (!calls.isEmpty()) {
            calls.remove().outcome.accept(null, refusal);
        }
    }

    /** This server's use of the session, through any number of front ends, until another server takes it. */
    private final class Turn implements SessionListener {
        final Session session;
        boolean isReady;
        boolean isOver;
        private boolean hasBeenReady;

        Turn(SessionConfig start) {
            session = new Session(network, clock, start, this);
        }

        @Override
        public void onResponse(long number, DirectBuffer message, int offset, int length) {
            if (isOver) {
                return;
            }
            nextResponse = number + 1;
            if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
                inOwnEpoch = false;
            } else if (inOwnEpoch
                    && !sent.isEmpty()
                    && sent.element().clientOrderId == Envelope.outcomeId(message, offset)) {
                Response outcome = Responses.decode(number, message, offset);
                key.onTold(presentTimeline, outcome.sequence());
                timeCheckedNanos += Math.max(0, sent.element().receivedNanos - timeCheckedNanos);
                sent.remove().outcome.accept(outcome, null);
            }
        }

        @Override
        public void onReady(InetSocketAddress gateway) {
            // Every outcome precedes the next login, so what an earlier turn has left without one never executed.
            while (!hasBeenReady && !sent.isEmpty()) {
                unsent.addFirst(sent.removeLast());
            }
            inOwnEpoch = isReady = hasBeenReady = true;
            key.setAdmitted(true);
            doWork(clock.nanoTime());
        }

        @Override
        public void onDisconnected(InetSocketAddress gateway, String reason) {
            isReady = false;
            onNews.run();
        }

        @Override
        public void onNotice(Notice notice) {
            if (isOver) {
                return;
            }
            onNews.run();
            switch (notice.code()) {
                case REPLACED -> giveWay();
                case GONE, IN_THE_FUTURE -> failAll(sent, Refusal.unknownOutcome());
                case NOT_AUTHORIZED -> {
                    key.setAdmitted(false);
                    failAll(sent, Refusal.unknownOutcome());
                    failAll(unsent, Refusal.revokedKey());
                }
                default -> {}
            }
        }

        @Override
        public void onFailed(String reason) {
            if (!isOver) {
                giveWay();
            }
        }
    }
}
