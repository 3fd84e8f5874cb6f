package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.delivery.ReplicaPair;
import meridian.frontend.common.SharedStream;
import meridian.platform.Allowance;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ClearingNumberReservedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** A clearing session that has logged on here, and the newest messages of its stream. It outlives its connections. */
final class Firm {
    static final int MAX_CONNECTIONS = 8;

    /** Reservations enter the sequence, so a firm must not be able to cause them at will, however often it logs on. */
    private static final long RESERVATION_COST_NANOS = MILLISECONDS.toNanos(5);

    /** 60,000 repeats, which is more than sockets and an engine hold. One that waits here would be lost with this process. */
    private static final long REPEAT_BURST_NANOS = MINUTES.toNanos(5);

    /** Far more than sockets hold, since a connection is then read no further, and what is unread when it ends may be lost. */
    private static final int MAX_WAITING_REPEATS = 1 << 17;

    /** A new ticket comes within seconds of the old one's end. */
    private static final long DOUBT_NANOS = MINUTES.toNanos(1);

    private static final int MAX_ENGINES = 64;

    final int sessionId;
    final List<ReportStream> connections = new ArrayList<>();

    private final Allowance reservations;
    private final Allowance repeats;
    private final Queue<Long> toRepeat = new ArrayDeque<>();
    /** When each repeat was asked for that has not been seen in the stream, oldest first. The leader drops one whose ticket is out of date. */
    private final Map<Long, Long> awaited = new LinkedHashMap<>();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingNumberReservedDecoder reserved = new ClearingNumberReservedDecoder();
    private final Queue<FixSession> leaving = new ArrayDeque<>();

    /** By SenderCompID: the MsgSeqNum that an engine expected, when this front end's was too low for it. Negative if it was beyond the stream. */
    private final Map<String, Long> expectations = new HashMap<>();

    /** Those that the archives are to be told of in the next round, even if they have left by then or have given no receipt. */
    private final Set<Integer> enginesSeen = new HashSet<>();

    /** What the sequence demands for a reservation. */
    long ticket;

    /** Of its newest Logon. Null while a renewal is on its way, and once it has been refused. */
    private LoginClaim claim;

    private SharedStream stream;

    Firm(int sessionId, long nowNanos) {
        this.sessionId = sessionId;
        reservations = new Allowance(0, nowNanos);
        repeats = new Allowance(REPEAT_BURST_NANOS, nowNanos);
        forgetOutput();
    }

    SharedStream stream() {
        return stream;
    }

    void forgetOutput() {
        // Each connection has a FIX header of its own, so fills are kept as the core wrote them.
        stream = new SharedStream(sessionId, Firm::copy);
    }

    /** A replica sends only from when it is shown the password, so a message may follow a hole, or come late to fill one. */
    void onOutput(long number, DirectBuffer message, int offset, int length) {
        if (!awaited.isEmpty() && Envelope.templateId(message, offset) == ClearingNumberReservedDecoder.TEMPLATE_ID) {
            awaited.remove(-reserved.wrapAndApplyHeader(message, offset, header).token());
        }
        if (number > stream.lastNumber()) {
            stream.skipThrough(number - 1);
            stream.append(number, message, offset, length);
        }
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).onLive(number, message, offset);
        }
    }

    /** A replica that has just been shown the password sends what follows this number. */
    void onSuppliedAfter(long number) {
        stream.skipThrough(number);
    }

    void onAdmitted(LoginClaim admitted, LoginVerdict verdict) {
        claim = admitted;
        if (verdict.ticket() != ticket) {
            toRepeat.addAll(awaited.keySet());
            awaited.clear();
        }
        ticket = verdict.ticket();
    }

    void renewTicket(ReplicaPair replicas) {
        if (claim == null || (connections.isEmpty() && leaving.stream().noneMatch(FixSession::isOpen))) {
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

    boolean mayReserve(long nowNanos) {
        return spend(reservations, nowNanos);
    }

    void repeat(long number) {
        toRepeat.add(number);
    }

    boolean hasManyToRepeat() {
        return toRepeat.size() >= MAX_WAITING_REPEATS;
    }

    /** The number of a report for which another may be reserved now, or 0. */
    long nextToRepeat(long nowNanos) {
        while (!awaited.isEmpty() && nowNanos - awaited.values().iterator().next() > DOUBT_NANOS) {
            awaited.remove(awaited.keySet().iterator().next());
        }
        if (toRepeat.isEmpty() || !spend(repeats, nowNanos)) {
            return 0;
        }
        awaited.putIfAbsent(toRepeat.element(), nowNanos);
        return toRepeat.remove();
    }

    /** A machine that has died never closes its connection, so only the newest few are waited for. */
    void awaitClose(FixSession connection) {
        leaving.removeIf(earlier -> !earlier.isOpen());
        if (leaving.size() == MAX_CONNECTIONS) {
            leaving.remove().close();
        }
        leaving.add(connection);
    }

    void noteExpected(String compId, long msgSeqNum) {
        if (expectations.size() == MAX_ENGINES) {
            expectations.clear();
        }
        expectations.put(compId, msgSeqNum);
    }

    /** 0 if none is known. It is told once, since the engine may move on elsewhere. */
    long takeExpected(String compId) {
        Long expected = expectations.remove(compId);
        return expected == null ? 0 : expected;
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
