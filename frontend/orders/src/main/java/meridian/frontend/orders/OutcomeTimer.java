package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.frontend.orders.DeskStatus.sum;
import static meridian.frontend.orders.DeskStatus.worst;

import java.util.List;
import meridian.platform.Admin;
import meridian.platform.Clock;
import org.HdrHistogram.Histogram;

/**
 * How long requests take from being read to having their certified outcome ready to write. That leaves out the network and
 * any wait in a socket's buffer, so a client always sees somewhat more.
 */
final class OutcomeTimer {
    private static final long LONGEST_MICROS = SECONDS.toMicros(60);
    private static final long SLOW_MICROS = MILLISECONDS.toMicros(50);
    /** From such a wait on, a client may refuse orders as Overloaded by itself, and no desk sees those. */
    private static final long STALLED_MICROS = MILLISECONDS.toMicros(750);

    private static final long LATE_MICROS = SECONDS.toMicros(2);

    private final Clock clock;
    private final Histogram micros = new Histogram(LONGEST_MICROS, 2);
    private long publishedNanos;
    private long slowCount;
    private long stalledCount;
    private long lateCount;

    private volatile long p50;
    private volatile long p99;
    private volatile long max;
    private volatile long timed;
    private volatile long slow;
    private volatile long stalled;
    private volatile long late;

    OutcomeTimer(Clock clock) {
        this.clock = clock;
        publishedNanos = clock.nanoTime();
    }

    /** Percentiles are those of the front end's slowest desk. */
    static void report(Admin admin, List<OutcomeTimer> desks) {
        admin.gauge(
                "latency_p50_us",
                "Median time to an outcome in the last second; 0 if none came",
                worst(desks, desk -> desk.p50));
        admin.gauge(
                "latency_p99_us",
                "99th percentile of the time to an outcome in the last second",
                worst(desks, desk -> desk.p99));
        admin.gauge(
                "latency_max_us", "The longest time to an outcome in the last second", worst(desks, desk -> desk.max));
        admin.counter(
                "outcomes_timed",
                "Outcomes that were timed: one at a time for each session",
                sum(desks, desk -> desk.timed));
        admin.counter("outcomes_slow", "Timed outcomes that took over 50 ms", sum(desks, desk -> desk.slow));
        admin.counter(
                "outcomes_stalled",
                "Timed outcomes that took over 750 ms, which makes clients refuse orders",
                sum(desks, desk -> desk.stalled));
        admin.counter("outcomes_late", "Timed outcomes that took over 2 s", sum(desks, desk -> desk.late));
    }

    long start() {
        return clock.nanoTime();
    }

    void stop(long startNanos) {
        long tookMicros = NANOSECONDS.toMicros(clock.nanoTime() - startNanos);
        micros.recordValue(Math.max(0, Math.min(tookMicros, LONGEST_MICROS)));
        slowCount += tookMicros > SLOW_MICROS ? 1 : 0;
        stalledCount += tookMicros > STALLED_MICROS ? 1 : 0;
        lateCount += tookMicros > LATE_MICROS ? 1 : 0;
    }

    void publishEachSecond(long nowNanos) {
        if (nowNanos - publishedNanos < SECONDS.toNanos(1)) {
            return;
        }
        publishedNanos = nowNanos;
        p50 = micros.getValueAtPercentile(50);
        p99 = micros.getValueAtPercentile(99);
        max = micros.getMaxValue();
        timed += micros.getTotalCount();
        slow = slowCount;
        stalled = stalledCount;
        late = lateCount;
        micros.reset();
    }
}
