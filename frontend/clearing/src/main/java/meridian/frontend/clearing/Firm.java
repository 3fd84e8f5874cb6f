package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import meridian.frontend.common.SharedStream;
import meridian.platform.Allowance;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** A clearing session that has logged on here, and the newest messages of its stream. It outlives its connections. */
final class Firm {
    /** Reservations enter the sequence, so a firm must not be able to cause them at will, however often it logs on. */
    private static final long RESERVATION_COST_NANOS = MILLISECONDS.toNanos(5);

    final int sessionId;
    final SharedStream stream;
    final List<ReportStream> connections = new ArrayList<>();

    private final Allowance reservations;

    Firm(int sessionId, long nowNanos) {
        this.sessionId = sessionId;
        // Each connection has a FIX header of its own, so fills are kept as the core wrote them.
        stream = new SharedStream(sessionId, Firm::copy);
        reservations = new Allowance(0, nowNanos);
    }

    void onOutput(long number, DirectBuffer message, int offset, int length) {
        stream.append(number, message, offset, length);
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).onLive(number, message, offset);
        }
    }

    boolean mayReserve(long nowNanos) {
        boolean may = reservations.isLeft(nowNanos);
        if (may) {
            reservations.spend(RESERVATION_COST_NANOS, nowNanos);
        }
        return may;
    }

    private static int copy(DirectBuffer message, int offset, int length, MutableDirectBuffer to, int at) {
        to.putBytes(at, message, offset, length);
        return length;
    }
}
