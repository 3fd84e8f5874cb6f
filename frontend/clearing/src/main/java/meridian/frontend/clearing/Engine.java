package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.delivery.ReplicaPair;
import meridian.frontend.common.SharedStream;
import meridian.platform.Allowance;
import meridian.protocol.ClearingStream;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The session of one FIX engine that has logged on here, and the newest messages of its stream. It outlives its connections. */
final class Engine {
    static final int MAX_CONNECTIONS = 8;

    /** Reservations enter the sequence, so a firm must not be able to cause them at will, however often it logs on. */
    private static final long RESERVATION_COST_NANOS = MILLISECONDS.toNanos(5);

    /** 60,000 repeats, which is more than sockets and an engine hold. One that waits here would be lost with this process. */
    private static final long REPEAT_BURST_NANOS = MINUTES.toNanos(5);

    /** Far more than sockets hold, since a connection is then read no further, and what is unread when it ends may be lost. */
    private static final int MAX_WAITING_REPEATS = 1 << 17;

    /** A new ticket comes within seconds of the old one's end. */
    private static final long DOUBT_NANOS = MINUTES.toNanos(1);

    /** Long enough for an engine to come back for the answer to its {@linkplain #noteExpected complaint}. */
    private static final long KEPT_UNUSED_NANOS = MINUTES.toNanos(5);

    /** In one reservation, so many repeats cost as much as a reservation of their own. */
    private static final int REPEATS_PER_COST = 16;

    private record Awaited(Reservation repeat, long sinceNanos) {}

    final int sessionId;
    final List<ReportStream> connections = new ArrayList<>();

    private final Allowance reservations;
    private final Allowance repeats;
    private final Queue<Reservation> toRepeat = new ArrayDeque<>();
    /** By token, when each repeat was asked for that has not been seen in the stream, oldest first. The leader drops one whose ticket is out of date. */
    private final Map<Long, Awaited> awaited = new LinkedHashMap<>();

    private final Queue<FixConnection> leaving = new ArrayDeque<>();

    /** The engine may come back to another thread. */
    private final Map<Integer, Long> expectedBySession;

    private final Consumer<Engine> onOwingRepeats;

    /** What this thread has last put there. */
    private long noted;

    private long newestLogon;

    /** What the sequence demands for a reservation. */
    long ticket;

    /** The operator is not alerted to what a trader's engine does. */
    boolean isTraders;

    /** Of its newest Logon. Null while a renewal is on its way, and once it has been refused. */
    private LoginClaim claim;

    private SharedStream stream;
    private long usedNanos;

    Engine(int sessionId, Map<Integer, Long> expectedBySession, Consumer<Engine> onOwingRepeats, long nowNanos) {
        this.expectedBySession = expectedBySession;
        this.onOwingRepeats = onOwingRepeats;
        this.sessionId = sessionId;
        usedNanos = nowNanos;
        reservations = new Allowance(0, nowNanos);
        repeats = new Allowance(REPEAT_BURST_NANOS, nowNanos);
        forgetOutput();
    }

    SharedStream stream() {
        return stream;
    }

    /** Each connection has a FIX header of its own, so reports are kept as the core wrote them. */
    static SharedStream newStream(int sessionId) {
        return new SharedStream(sessionId, Engine::copy);
    }

    void forgetOutput() {
        stream = newStream(sessionId);
        newestLogon = 0;
    }

    /** A replica sends only from when it is shown the password, so a message may follow a hole, or come late to fill one. */
    void onOutput(long number, DirectBuffer message, int offset, int length) {
        if (!ClearingStream.isReport(message, offset)) {
            onReserved(ClearingStream.token(message, offset));
            onAnswer(LogonAnswer.read(number, message, offset));
        }
        if (number > stream.lastNumber()) {
            stream.skipThrough(number - 1);
            stream.append(number, message, offset, length);
        }
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).onLive(number, message, offset);
        }
    }

    /** Also for a number that was missed live, or no receipt would be kept until its repeat had been given up. */
    void onReserved(long token) {
        awaited.remove(token);
    }

    /** @param answer may be null */
    void onAnswer(LogonAnswer answer) {
        if (answer != null && answer.accepted()) {
            newestLogon = Math.max(newestLogon, answer.number());
        }
    }

    /** Every connection whose Logon has a lower number has lost the session. */
    long newestLogon() {
        return newestLogon;
    }

    void onAdmitted(LoginClaim admitted, LoginVerdict verdict) {
        claim = admitted;
        isTraders = verdict.kind() == SessionKind.Trader;
        if (verdict.ticket() != ticket) {
            awaited.values().stream()
                    .map(Awaited::repeat)
                    .forEach(repeat ->
                            toRepeat.add(Reservation.ofRepeats(-repeat.token(), 1 + repeat.furtherRepeats())));
            awaited.clear();
        }
        ticket = verdict.ticket();
    }

    void renewTicket(ReplicaPair replicas) {
        if (claim == null || !isConnected()) {
            return;
        }
        LoginClaim shown = claim;
        claim = null;
        replicas.ask(Question.LOGIN, shown.encode(), (answer, offset, length) -> {
            LoginVerdict verdict = LoginVerdict.decode(answer, offset);
            if (verdict.admits() && claim == null) {
                onAdmitted(shown, verdict);
            }
        });
    }

    /** Traders are many, so nothing is kept for long of one that is quiet or has gone. Returns whether it may be forgotten. */
    boolean tidy(long venueNanos, long nowNanos) {
        if (!isTraders) {
            return false;
        }
        stream.letGoIfQuiet(venueNanos);
        usedNanos = isConnected() || owesRepeats() ? nowNanos : usedNanos;
        boolean isUnused = nowNanos - usedNanos > KEPT_UNUSED_NANOS;
        if (isUnused) {
            expectedBySession.remove(sessionId, noted);
        }
        return isUnused;
    }

    private boolean isConnected() {
        return !connections.isEmpty() || leaving.stream().anyMatch(FixConnection::isOpen);
    }

    boolean mayReserve(long nowNanos) {
        return spend(reservations, nowNanos);
    }

    void repeat(Reservation repeat) {
        toRepeat.add(repeat);
        onOwingRepeats.accept(this);
    }

    /** Whether a rejection has been read, and would still be lost with this process. */
    boolean owesRepeats() {
        return !toRepeat.isEmpty() || !awaited.isEmpty();
    }

    boolean hasAnyToRepeat() {
        return !toRepeat.isEmpty();
    }

    boolean hasManyToRepeat() {
        return toRepeat.size() >= MAX_WAITING_REPEATS;
    }

    /** The repeat for which a number may be reserved now, or null. */
    Reservation nextToRepeat(long nowNanos) {
        while (!awaited.isEmpty()
                && nowNanos - awaited.values().iterator().next().sinceNanos() > DOUBT_NANOS) {
            awaited.remove(awaited.keySet().iterator().next());
        }
        if (toRepeat.isEmpty() || !spend(repeats, nowNanos)) {
            return null;
        }
        Reservation repeat = toRepeat.remove();
        repeats.spend(repeat.furtherRepeats() / REPEATS_PER_COST * RESERVATION_COST_NANOS, nowNanos);
        awaited.putIfAbsent(repeat.token(), new Awaited(repeat, nowNanos));
        return repeat;
    }

    /** A machine that has died never closes its connection, so only the newest few are waited for. */
    void awaitClose(FixConnection connection) {
        leaving.removeIf(earlier -> !earlier.isOpen());
        if (leaving.size() == MAX_CONNECTIONS) {
            leaving.remove().close();
        }
        leaving.add(connection);
    }

    void noteExpected(long msgSeqNum) {
        noted = msgSeqNum;
        expectedBySession.put(sessionId, msgSeqNum);
    }

    /** 0 if none is known. It is told once, since the engine may move on elsewhere. */
    long takeExpected() {
        return Objects.requireNonNullElse(expectedBySession.remove(sessionId), 0L);
    }

    private static boolean spend(Allowance allowance, long nowNanos) {
        boolean may = allowance.isLeft(nowNanos);
        if (may) {
            allowance.spend(RESERVATION_COST_NANOS, nowNanos);
        }
        return may;
    }

    private static int copy(DirectBuffer message, int offset, int length, MutableDirectBuffer to, int at) {
        to.putBytes(at, message, offset, length);
        return length;
    }
}
