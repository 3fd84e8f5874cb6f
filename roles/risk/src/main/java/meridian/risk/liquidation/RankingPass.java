package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;

/** Brings {@link Holdings} up to date for a ranking. It reads the accounts that have changed, a slice at a time. */
final class RankingPass {
    private static final int ROWS_PER_SLICE = 4_096;
    /** A pass serves for about twenty times as long as it takes of the core's thread, within these limits. */
    private static final long SERVES_NANOS_PER_ROW = 4_000;

    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Looks looks;
    private final MarginWatch watch;
    private final Deque<Readings> spareReadings = new ArrayDeque<>();
    // While any slice is on its way, only looks touch these two.
    private final BitSet accounts = new BitSet();
    private int nextAccount;

    private int slicesOnTheirWay;
    private boolean allRead;
    private long beganNanos;
    private long rowsRead;

    RankingPass(Looks looks, MarginWatch watch) {
        this.looks = looks;
        this.watch = watch;
    }

    boolean stillServes(long nowNanos) {
        long servesNanos = Math.min(LONGEST_NANOS, SHORTEST_NANOS + rowsRead * SERVES_NANOS_PER_ROW);
        return allRead && nowNanos - beganNanos < servesNanos;
    }

    void begin(long nowNanos) {
        beganNanos = nowNanos;
        rowsRead = 0;
        accounts.clear();
        watch.addUnguardedTo(accounts);
        nextAccount = accounts.nextSetBit(0);
        allRead = nextAccount < 0;
    }

    /** Returns whether it is done, and may begin again. */
    boolean step() {
        if (!allRead) {
            Readings slice = spareReadings.isEmpty() ? new Readings() : spareReadings.pop();
            slicesOnTheirWay++;
            looks.ask(core -> read(core, slice), last -> onSlice(slice, last));
        }
        return allRead && slicesOnTheirWay == 0;
    }

    private boolean read(Core core, Readings slice) {
        for (; nextAccount >= 0 && slice.rows() < ROWS_PER_SLICE; nextAccount = accounts.nextSetBit(nextAccount + 1)) {
            slice.read(core, nextAccount);
        }
        return nextAccount < 0;
    }

    private void onSlice(Readings slice, boolean last) {
        slicesOnTheirWay--;
        allRead |= last;
        rowsRead += slice.rows();
        watch.onReadings(slice);
        slice.clear();
        spareReadings.push(slice);
    }
}
