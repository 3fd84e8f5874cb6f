package meridian.risk.liquidation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.risk.liquidation.Ranking.BookSide;

/**
 * Accounts that rest because their book has no order near the mark. In a crash a book is emptied and refilled many times a second,
 * so the books are watched instead of the accounts. When one has orders again, those who have gone longest without a close are woken first.
 */
final class EmptyBooks {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** The new orders may be few, so each look wakes this many, and one more for each so many that wait. */
    private static final int WOKEN = 16;

    private final Looks looks;
    private final Predicate<DistressedAccount> isInDistress;
    private final Consumer<DistressedAccount> onWoken;
    /** By the side that would take the position. */
    private final Map<BookSide, Queue<Waiter>> waiters = new LinkedHashMap<>();

    private int count;
    private long lookedAtNanos;
    private boolean looking;

    private record Waiter(DistressedAccount account, long sinceNanos) {}

    EmptyBooks(
            Looks looks,
            Predicate<DistressedAccount> isInDistress,
            Consumer<DistressedAccount> onWoken,
            long nowNanos) {
        this.looks = looks;
        this.isInDistress = isInDistress;
        this.onWoken = onWoken;
        lookedAtNanos = nowNanos;
    }

    void add(DistressedAccount account, BookSide side) {
        waiters.computeIfAbsent(
                        side,
                        any -> new PriorityQueue<>((one, other) -> Long.signum(one.sinceNanos() - other.sinceNanos())))
                .add(new Waiter(account, account.progressedAtNanos()));
        count++;
    }

    void step(long nowNanos, int accountsInDistress) {
        if (count > 2 * accountsInDistress) {
            waiters.values().forEach(queue -> queue.removeIf(waiter -> !isInDistress.test(waiter.account())));
            count = waiters.values().stream().mapToInt(Queue::size).sum();
        }
        if (count > 0 && !looking && nowNanos - lookedAtNanos >= LOOK_NANOS) {
            looking = true;
            lookedAtNanos = nowNanos;
            waiters.values().removeIf(Queue::isEmpty);
            List<BookSide> sides = List.copyOf(waiters.keySet());
            looks.ask(
                    core -> sides.stream()
                            .filter(side -> core.hasOrdersForLiquidating(side.instrumentId(), -side.sign()))
                            .toList(),
                    this::onRefilled);
        }
    }

    private void onRefilled(List<BookSide> sides) {
        looking = false;
        for (BookSide side : sides) {
            Queue<Waiter> queue = waiters.get(side);
            for (int left = WOKEN + queue.size() / WOKEN; left > 0 && !queue.isEmpty(); count--) {
                DistressedAccount account = queue.remove().account();
                if (isInDistress.test(account) && account.wake(lookedAtNanos)) {
                    onWoken.accept(account);
                    left--;
                }
            }
        }
    }
}
