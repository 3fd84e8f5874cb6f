package meridian.risk.liquidation;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Accounts that rest because their book has no order near the mark. In a crash a book is emptied and refilled many times a second,
 * so the books are watched instead of the accounts. When one has orders again, those who have gone longest without a close are woken first.
 */
final class EmptyBooks {
    /** The new orders may be few, so each set of prices wakes this many, and one more for each so many that wait. */
    private static final int WOKEN = 16;

    private final Holdings holdings;
    private final Predicate<DistressedAccount> isInDistress;
    private final Consumer<DistressedAccount> onWoken;
    /** By the side that would take the position. */
    private final Map<BookSide, Queue<Waiter>> waiters = new LinkedHashMap<>();

    private int count;

    private record Waiter(DistressedAccount account, long sinceNanos) {}

    EmptyBooks(Holdings holdings, Predicate<DistressedAccount> isInDistress, Consumer<DistressedAccount> onWoken) {
        this.holdings = holdings;
        this.isInDistress = isInDistress;
        this.onWoken = onWoken;
    }

    void add(DistressedAccount account, BookSide side) {
        waiters.computeIfAbsent(
                        side,
                        any -> new PriorityQueue<>((one, other) -> Long.signum(one.sinceNanos() - other.sinceNanos())))
                .add(new Waiter(account, account.progressedAtNanos()));
        count++;
    }

    void onPrices(long nowNanos, int accountsInDistress) {
        if (count > 2 * accountsInDistress) {
            waiters.values().forEach(queue -> queue.removeIf(waiter -> !isInDistress.test(waiter.account())));
            count = waiters.values().stream().mapToInt(Queue::size).sum();
        }
        waiters.values().removeIf(Queue::isEmpty);
        waiters.forEach((side, queue) -> {
            if (holdings.perpetual(side.instrumentId()).side(-side.sign()).hasTakers()) {
                wakeSome(queue, nowNanos);
            }
        });
    }

    private void wakeSome(Queue<Waiter> queue, long nowNanos) {
        for (int left = WOKEN + queue.size() / WOKEN; left > 0 && !queue.isEmpty(); count--) {
            DistressedAccount account = queue.remove().account();
            if (isInDistress.test(account) && account.onOrders(nowNanos)) {
                onWoken.accept(account);
                left--;
            }
        }
    }
}
