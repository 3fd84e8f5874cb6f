package meridian.core.stages;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * The core's only threads. In each <i>round</i> a task is run once for every lane, and {@link #run} returns when all are done.
 * Whatever happened before a round is visible in it, and whatever happened in it is visible afterwards.
 *
 * <p>The caller takes lane 0, and each other lane has a helper. A lane that its helper has not begun by the time the caller
 * is free is taken by the caller, so a helper that is asleep or has no processor holds nobody up. Helpers spin between
 * rounds only until they are told to {@link #rest}, and end after a long sleep, so a crew needs no closing.
 */
final class Crew {

    private static final long LONGEST_SPIN_NANOS = 500_000;
    private static final long LONGEST_SLEEP_NANOS = 1_000_000_000;
    private static final int SPINS_BETWEEN_YIELDS = 256;

    // Each lane's words have a pair of cache lines to themselves.
    private static final int APART = 16;
    private static final int CLAIMED_ROUND = 0;
    private static final int DONE_ROUND = 1;
    private static final int HELPER = 2;

    // What a helper is doing.
    private static final long ABSENT = 0;
    private static final long AWAKE = 1;
    private static final long ASLEEP = 2;

    private final int lanes;

    private final AtomicLongArray words;
    private final Thread[] helpers;
    private final Throwable[] failures;
    private volatile long round;
    private volatile boolean resting = true;
    /** Is null while resting, so that a sleeping helper keeps no core from being collected. */
    private IntConsumer task;

    Crew(int lanes) {
        this.lanes = lanes;
        this.words = new AtomicLongArray((lanes + 1) * APART);
        this.helpers = new Thread[lanes];
        this.failures = new Throwable[lanes];
    }

    /** If the task throws for any lane, this throws once all the others are done. */
    void run(IntConsumer task) {

        this.task = task;

        long now = round + 1;
        round = now;
        wake();
        for (int lane = 0; lane < lanes; lane++) {
            take(lane, now);
        }
        for (int lane = 1; lane < lanes; lane++) {
            for (int spins = 1; words.get(word(lane, DONE_ROUND)) != now; spins++) {
                pause(spins);
            }
        }
        for (int lane = 0; lane < lanes; lane++) {
            if (failures[lane] != null) {
                Throwable failure = failures[lane];
                Arrays.fill(failures, null);
                throw new IllegalStateException("lane " + lane + " failed", failure);
            }
        }
    }

    /** Says that a round is near, since waking takes a while. */
    void wake() {

        if (resting) {
            resting = false;
        }
        for (int lane = 1; lane < lanes; lane++) {
            long doing = words.get(word(lane, HELPER));
            if (doing == ASLEEP && words.compareAndSet(word(lane, HELPER), ASLEEP, AWAKE)) {
                LockSupport.unpark(helpers[lane]);
            } else if (doing == ABSENT) {
                hire(lane);
            }
        }
    }

    void rest() {
        if (!resting) {
            task = null;
            resting = true;
        }
    }

    private void hire(int lane) {
        words.set(word(lane, HELPER), AWAKE);
        helpers[lane] = new Thread(() -> help(lane), "core-lane-" + lane);
        helpers[lane].setDaemon(true);
        helpers[lane].start();
    }

    private void help(int lane) {
        long seen = 0;
        while (spinUntilAfter(seen) || sleep(lane, seen)) {
            seen = round;
            take(lane, seen);
        }
    }

    private void take(int lane, long inRound) {
        int claimed = word(lane, CLAIMED_ROUND);
        if (words.get(claimed) == inRound - 1 && words.compareAndSet(claimed, inRound - 1, inRound)) {
            try {

                task.accept(lane);
            } catch (RuntimeException | Error e) {
                failures[lane] = e;
            }
            words.set(word(lane, DONE_ROUND), inRound);
        }
    }

    private boolean spinUntilAfter(long seen) {
        long startNanos = System.nanoTime();
        for (int spins = 1; round == seen; spins++) {
            if (resting || pause(spins) && System.nanoTime() - startNanos > LONGEST_SPIN_NANOS) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether it is still wanted. */
    private boolean sleep(int lane, long seen) {
        int doing = word(lane, HELPER);
        words.set(doing, ASLEEP);
        // A round that began before that write is seen here, and the caller of a later one sees the write.
        if (round != seen) {
            words.set(doing, AWAKE);
        }
        long endNanos = System.nanoTime() + LONGEST_SLEEP_NANOS;
        while (words.get(doing) == ASLEEP && System.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(LONGEST_SLEEP_NANOS);
        }
        return !words.compareAndSet(doing, ASLEEP, ABSENT);
    }

    /** Now and then it offers the processor to others, one of whom may be the thread that is waited for, and says so. */
    private static boolean pause(int spins) {
        boolean yields = spins % SPINS_BETWEEN_YIELDS == 0;
        if (yields) {
            Thread.yield();
        } else {
            Thread.onSpinWait();
        }
        return yields;
    }

    private static int word(int lane, int word) {
        return (lane + 1) * APART + word;
    }
}
