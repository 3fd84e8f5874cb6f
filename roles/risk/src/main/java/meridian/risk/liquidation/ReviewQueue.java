package meridian.risk.liquidation;

import java.util.stream.Stream;

/**
 * Accounts to liquidate, in classes by size that take turns. One large account can cost the fund more than thousands of small
 * ones, so it must not wait behind them; nor may large ones that cannot be closed keep the small ones waiting.
 */
final class ReviewQueue {
    /** Each class is for margins four times those of the last. */
    private static final int CLASSES = Long.SIZE / 2;

    private final DistressedAccounts accounts;
    /** By when they are due. A place that has been given up stays until then, and is dropped. */
    private final PairHeap[] classes =
            Stream.generate(PairHeap::new).limit(CLASSES).toArray(PairHeap[]::new);

    private int size;
    private int turn;

    ReviewQueue(DistressedAccounts accounts) {
        this.accounts = accounts;
    }

    /** Whether the account waits in too low a class, because it has grown since it was added. */
    static boolean hasGrown(DistressedAccount account, Distress distress) {
        return account.sizeClass < classOf(distress);
    }

    /** It has no place until {@link #awaitTurn}. */
    void add(DistressedAccount account, Distress distress) {
        account.sizeClass = classOf(distress);
        size++;
    }

    void remove(DistressedAccount account) {
        account.turn++;
        size--;
    }

    /** For the end of a review or of a rest. */
    void awaitTurn(DistressedAccount account) {
        account.turn++;
        classes[account.sizeClass].add(account.dueAtNanos(), placeOf(account));
    }

    /** Null if none is due. It is not given again before {@link #awaitTurn}. */
    DistressedAccount nextDue(long nowNanos) {
        DistressedAccount account = null;
        for (int tried = 0; account == null && tried < CLASSES; tried++) {
            account = firstDue(classes[turn], nowNanos);
            turn = (turn + 1) % CLASSES;
        }
        return account;
    }

    int size() {
        return size;
    }

    private DistressedAccount firstDue(PairHeap waiting, long nowNanos) {
        while (!waiting.isEmpty() && nowNanos - waiting.firstKey() >= 0) {
            long place = waiting.removeFirst();
            DistressedAccount account = accounts.inSlot((int) place);
            if (placeOf(account) == place) {
                return account;
            }
        }
        return null;
    }

    private static long placeOf(DistressedAccount account) {
        return ((long) account.turn << Integer.SIZE) | account.slot;
    }

    private static int classOf(Distress distress) {
        return (Long.SIZE - Long.numberOfLeadingZeros(distress.margin().maintenance)) / 2;
    }
}
