package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The accounts to liquidate, in classes by size that take turns. One large account can cost the fund more than thousands
 * of small ones, so it must not wait behind them.
 */
final class ReviewQueue {
    /** Each class is for margins four times those of the last. */
    private static final int CLASSES = Long.SIZE / 2;

    private final List<Queue<DistressedAccount>> classes = Stream.<Queue<DistressedAccount>>generate(ArrayDeque::new)
            .limit(CLASSES)
            .toList();
    private int turn;
    private int size;

    void add(DistressedAccount account, long maintenanceMargin) {
        classes.get((Long.SIZE - Long.numberOfLeadingZeros(maintenanceMargin)) / 2)
                .add(account);
        size++;
    }

    /** The queue must not be empty. */
    DistressedAccount take() {
        do {
            turn = (turn + 1) % CLASSES;
        } while (classes.get(turn).isEmpty());
        size--;
        return classes.get(turn).remove();
    }

    /** Returns the account that was taken last to the end of its class. */
    void putBack(DistressedAccount account) {
        classes.get(turn).add(account);
        size++;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }
}
