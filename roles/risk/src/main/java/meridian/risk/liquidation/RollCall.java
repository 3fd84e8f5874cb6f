package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import meridian.core.trading.Liquidations;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;

/**
 * What is left to a replica that stays behind. By the time that it sees a fall, the margins may be used up. So it names all the
 * accounts that it knows, over and over, and the core liquidates those that are nearly bankrupt by then. That takes no looks.
 *
 * <p>The core does a bounded amount of work for one message, and leaves the rest to the next. So the more orders
 * there are to cancel, the more messages a round has.
 */
final class RollCall {
    /** A whole message of accounts with no more than this cannot use up the core's work with their orders. */
    private static final int FEW_ORDERS = 80;

    /** Half of the core's work for a message. The rest is for executions. */
    private static final int MOST_ORDERS_AHEAD = 5_000;
    /** A small venue's names are spread over about so many, for the work that this replica cannot foresee. */
    private static final int MESSAGES_PER_ROUND = 128;
    /** In a fall of 1% a second, the last quarter of the maintenance margin lasts over twice as long. */
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final IntArrayList accounts = new IntArrayList();
    private final Int2IntHashMap orders = new Int2IntHashMap(0);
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

    /** @param toCancel how many orders a liquidation of the account would begin with */
    void weigh(int accountId, int toCancel) {
        if (toCancel > FEW_ORDERS) {
            orders.put(accountId, toCancel);
        } else {
            orders.remove(accountId);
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

    /** A replica that gets too little time to send more messages fills them, so that a round takes no longer for all this. */
    Proposal next(int messagesLeftInStep) {
        int most = Math.min(Ranking.NAMES_PER_MESSAGE, accounts.size());
        long dueNames = Math.min(ROUND_NANOS, steppedNanos - dueNanos) * accounts.size() / ROUND_NANOS;
        long least = Math.min(most, 1 + dueNames / messagesLeftInStep);
        int wanted = Math.min(most, 1 + (accounts.size() - 1) / MESSAGES_PER_ROUND);
        int[] names = new int[most];
        int count = 0;
        for (long work = 0; count < least || (count < wanted && work < MOST_ORDERS_AHEAD); count++) {
            names[count] = accounts.getInt(next);
            work += orders.get(names[count]);
            next = (next + 1) % accounts.size();
        }
        dueNanos += ROUND_NANOS * count / accounts.size();
        return new Proposal(Liquidations.ROLL_CALL, 0, 0, 0, Arrays.copyOf(names, count));
    }
}
