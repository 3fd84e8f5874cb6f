package meridian.risk.liquidation;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import meridian.core.trading.Liquidations;
import org.agrona.collections.IntArrayList;

/**
 * What is left to a replica that stays behind. By the time that it sees a fall, the margins may be used up. So it names all the
 * accounts that it knows, over and over, and the core liquidates those that are nearly bankrupt by then. That takes no looks.
 */
final class RollCall {
    /** In a fall of 1% a second, the last quarter of the maintenance margin lasts over twice as long. */
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final IntArrayList accounts = new IntArrayList();
    private final SplittableRandom random;
    private long steppedNanos;
    private long dueNanos;
    private int next;

    RollCall(long nowNanos) {
        random = new SplittableRandom(nowNanos);
        steppedNanos = dueNanos = nowNanos;
    }

    /** Each goes to a random place, since large accounts that are named together would have to take turns. */
    void add(IntArrayList newAccounts) {
        for (int index = 0; index < newAccounts.size(); index++) {
            accounts.addInt(newAccounts.getInt(index));
            int place = random.nextInt(accounts.size());
            accounts.setInt(accounts.size() - 1, accounts.setInt(place, newAccounts.getInt(index)));
        }
    }

    void step(long nowNanos) {
        // What could not be sent in its time is not made up for.
        dueNanos = dueNanos - steppedNanos < 0 ? steppedNanos : dueNanos;
        steppedNanos = nowNanos;
    }

    boolean isDue() {
        return !accounts.isEmpty() && steppedNanos - dueNanos > 0;
    }

    Proposal next() {
        int[] names = new int[Math.min(Ranking.NAMES_PER_MESSAGE, accounts.size())];
        for (int place = 0; place < names.length; place++) {
            names[place] = accounts.getInt(next);
            next = (next + 1) % accounts.size();
        }
        dueNanos += ROUND_NANOS * names.length / accounts.size();
        return new Proposal(Liquidations.ROLL_CALL, 0, 0, 0, names);
    }
}
