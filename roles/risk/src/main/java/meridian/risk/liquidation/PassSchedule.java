package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import meridian.core.Core;

/**
 * When to look at every account again: four times a second, but only once while the venue is calm. A late liquidation costs
 * what the marks move meanwhile, so it costs next to nothing until one does. See {@code journal/103}.
 */
final class PassSchedule {
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double TELLING_MOVE = 0.0005;
    /** More than price feeds alone send between two passes. Fills can put an account under water too. */
    private static final long BUSY_RECORDS = 5_000;

    private final IntToLongFunction markPrices;
    private final long[] marksAtPass = new long[Core.MAX_INSTRUMENT_ID + 1];

    private long lookedAtNanos;
    private long passAtNanos;
    private long sequenceAtPass;

    PassSchedule(IntToLongFunction markPrices, long nowNanos) {
        this.markPrices = markPrices;
        lookedAtNanos = passAtNanos = nowNanos;
    }

    /** Whether the next pass begins now. */
    boolean begins(long nowNanos, long sequence, boolean anyDistressed) {
        if (nowNanos - lookedAtNanos < SHORTEST_NANOS) {
            return false;
        }
        lookedAtNanos = nowNanos;
        boolean calm = !anyDistressed && sequence - sequenceAtPass < BUSY_RECORDS && !anyMarkHasMoved();
        if (calm && nowNanos - passAtNanos < LONGEST_NANOS) {
            return false;
        }
        passAtNanos = nowNanos;
        sequenceAtPass = sequence;
        for (int id = 1; id < marksAtPass.length; id++) {
            marksAtPass[id] = markPrices.applyAsLong(id);
        }
        return true;
    }

    /** No pass begins before this. */
    long nextLookNanos() {
        return lookedAtNanos + SHORTEST_NANOS;
    }

    private boolean anyMarkHasMoved() {
        for (int id = 1; id < marksAtPass.length; id++) {
            if (Math.abs(markPrices.applyAsLong(id) - marksAtPass[id]) > marksAtPass[id] * TELLING_MOVE) {
                return true;
            }
        }
        return false;
    }
}
