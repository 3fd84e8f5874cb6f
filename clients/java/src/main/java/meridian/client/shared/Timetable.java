package meridian.client.shared;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import meridian.platform.Duty;

/** Gives each of one thread's many duties a turn when it asks for one, or has been idle for as long as it may. The idle cost nothing. */
public final class Timetable {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(5);

    /** No duty rests for longer than so many. */
    private static final int TICKS = 256;

    private static final long NEVER = Long.MAX_VALUE;

    /** One duty's place. */
    public final class Entry {
        private final Duty duty;
        private boolean isDue;
        private boolean isRemoved;
        private long dueTick = NEVER;

        private Entry(Duty duty) {
            this.duty = duty;
        }

        /** It gets a turn in the next {@link #doWork}. */
        public void attend() {
            if (!isDue) {
                isDue = true;
                due.add(this);
            }
        }

        public void remove() {
            isRemoved = true;
            entries.remove(this);
        }
    }

    private final Set<Entry> entries = new HashSet<>();
    private final Queue<Entry> due = new ArrayDeque<>();

    /** An entry whose turn has been brought forward is in two of these, and the later is ignored. */
    private final List<Queue<Entry>> byTick = new ArrayList<>();

    private final long startNanos;
    private long tick;

    public Timetable(long nowNanos) {
        startNanos = nowNanos;
        while (byTick.size() < TICKS) {
            byTick.add(new ArrayDeque<>());
        }
    }

    /** Its first turn is in the next {@link #doWork}. */
    public Entry add(Duty duty) {
        Entry entry = new Entry(duty);
        entries.add(entry);
        entry.attend();
        return entry;
    }

    public void doWork(long nowNanos) {
        for (long present = (nowNanos - startNanos) / TICK_NANOS; tick < present; ) {
            Queue<Entry> resting = restingUntil(++tick);
            for (Entry entry; (entry = resting.poll()) != null; ) {
                if (entry.dueTick == tick) {
                    entry.dueTick = NEVER;
                    entry.attend();
                }
            }
        }
        for (int left = due.size(); left > 0; left--) {
            Entry entry = due.remove();
            entry.isDue = false;
            if (!entry.isRemoved) {
                giveTurn(entry, nowNanos);
            }
        }
    }

    private void giveTurn(Entry entry, long nowNanos) {
        if (entry.duty.doWork(nowNanos) > 0) {
            entry.attend();
            return;
        }
        long wanted = tick + Math.max(1, Math.min(TICKS - 1, entry.duty.idleNanos() / TICK_NANOS));
        if (wanted < entry.dueTick) {
            entry.dueTick = wanted;
            restingUntil(wanted).add(entry);
        }
    }

    /** How long the thread may wait before the next {@link #doWork}. */
    public long idleNanos(long nowNanos) {
        if (!due.isEmpty()) {
            return 0;
        }
        long next = tick + 1;
        while (next < tick + TICKS && restingUntil(next).isEmpty()) {
            next++;
        }
        return Math.max(0, startNanos + next * TICK_NANOS - nowNanos);
    }

    public void closeAll() {
        List.copyOf(entries).forEach(entry -> entry.duty.close());
    }

    private Queue<Entry> restingUntil(long then) {
        return byTick.get((int) (then % TICKS));
    }
}
