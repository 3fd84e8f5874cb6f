package meridian.simulator;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import meridian.platform.Clock;

/** Simulated time, which jumps from one event to the next, and the only source of chance. */
public final class Scheduler implements Clock {
    private static final long START_EPOCH_NANOS = 1_800_000_000_000_000_000L;

    private record Event(long dueNanos, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long scheduled;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public void after(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduled++, action));
    }

    /** Whatever an event throws ends the run. */
    public void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (!events.isEmpty() && events.element().dueNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.dueNanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    /** Both ends are included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Every order of magnitude in the range is as likely as any other. */
    public long nanosBetweenMicros(long least, long most) {
        double spread = StrictMath.log((double) most / least);
        return (long) (1_000 * least * StrictMath.exp(random.nextDouble() * spread));
    }

    public long upTo(long most) {
        return random.nextLong(most + 1);
    }

    public boolean oneIn(int odds) {
        return random.nextInt(odds) == 0;
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return START_EPOCH_NANOS + nowNanos;
    }
}
