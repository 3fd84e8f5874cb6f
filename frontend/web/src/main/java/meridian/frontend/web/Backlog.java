package meridian.frontend.web;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.platform.Clock;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;

/**
 * The requests that wait for one of the server's threads to pass them on. Each has waited about as long in its socket, and its outcome will
 * wait as long again. So a thread that cannot keep up refuses orders, which about halves their cost, while there is time to say so.
 */
final class Backlog {
    static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** With fewer, the thread has only been held up, and a refusal would gain nothing. */
    static final int LEAST_REQUESTS = 1_000;

    private final Clock clock;
    private final AtomicInteger requests = new AtomicInteger();

    Backlog(Clock clock) {
        this.clock = clock;
    }

    /** For any thread. Returns the time. */
    long join() {
        requests.incrementAndGet();
        return clock.nanoTime();
    }

    /** Returns whether it is to be refused, which a cancel or a close never is. */
    boolean leave(long joinedNanos, DirectBuffer request) {
        return requests.getAndDecrement() > LEAST_REQUESTS
                && clock.nanoTime() - joinedNanos > LONGEST_WAIT_NANOS
                && Envelope.isSheddable(request, 0, request.capacity())
                && !Envelope.isClose(request, 0, request.capacity());
    }
}
