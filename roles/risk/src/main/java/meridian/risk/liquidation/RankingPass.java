package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import meridian.core.Core;

/** Brings {@link Holdings} up to date for a ranking. It reads the accounts that have changed, a slice at a time. */
final class RankingPass {
    private static final int ROWS_PER_SLICE = 4_096;

    private final Looks looks;
    private final MarginWatch watch;
    private final Deque<Readings> spareReadings = new ArrayDeque<>();
    // While any slice is on its way, only looks touch these two.
    private final BitSet accounts = new BitSet();
    private int nextAccount;

    private int slicesOnTheirWay;
    private boolean allRead;

    RankingPass(Looks looks, MarginWatch watch) {
        this.looks = looks;
        this.watch = watch;
    }

    void begin() {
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
        watch.onReadings(slice);
        slice.clear();
        spareReadings.push(slice);
    }
}
