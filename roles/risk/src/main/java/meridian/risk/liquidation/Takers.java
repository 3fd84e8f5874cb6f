package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Shares out the orders that rest near each mark among the accounts in distress. In a crash a book is emptied and refilled many times a
 * second, and a proposal that finds it empty costs every replica and closes nothing. So no more is proposed than rests there, less
 * what is on its way. The others wait, and those who have gone longest without a close are woken first.
 */
final class Takers {
    /** @param liquidationCount the account's, until the proposal has been acted on */
    private record Promise(DistressedAccount account, long liquidationCount, long quantity, long madeAtNanos) {}

    private record Waiter(DistressedAccount account, long quantity, long sinceNanos) {}

    private static final class Demand {
        final List<Promise> promises = new ArrayList<>();
        final Queue<Waiter> waiters =
                new PriorityQueue<>((one, other) -> Long.signum(one.sinceNanos() - other.sinceNanos()));
        long waiting;
        long left;
        /** How much is worth counting in the book. */
        long wanted;
    }

    private final Holdings holdings;
    private final Predicate<DistressedAccount> isInDistress;
    private final Consumer<DistressedAccount> onWoken;
    /** By the side that the positions are on. */
    private final Map<BookSide, Demand> demands = new LinkedHashMap<>();

    private int waiters;

    Takers(Holdings holdings, Predicate<DistressedAccount> isInDistress, Consumer<DistressedAccount> onWoken) {
        this.holdings = holdings;
        this.isInDistress = isInDistress;
        this.onWoken = onWoken;
    }

    boolean haveRoomFor(Position position) {
        if (position.side().depth() == 0) {
            return false;
        }
        Demand demand = demands.get(BookSide.of(position));
        return demand == null || demand.left > 0;
    }

    void promise(DistressedAccount account, Position position, long quantity, long nowNanos) {
        if (haveRoomFor(position)) {
            Demand demand = demandFor(position);
            demand.promises.add(new Promise(account, holdings.liquidationCount(account.id()), quantity, nowNanos));
            demand.left -= quantity;
        }
    }

    void await(DistressedAccount account, Position position, long quantity) {
        Demand demand = demandFor(position);
        demand.waiters.add(new Waiter(account, quantity, account.progressedAtNanos()));
        demand.waiting += quantity;
        waiters++;
    }

    /** Fills an array with a place for each {@link BookSide}. */
    void writeWanted(long[] bySide) {
        Arrays.fill(bySide, 0);
        demands.forEach((side, demand) -> bySide[side.index()] = demand.wanted);
    }

    void onPrices(long nowNanos, int accountsInDistress) {
        if (waiters > 2 * accountsInDistress) {
            demands.values().forEach(this::dropRecovered);
        }
        demands.forEach((side, demand) -> {
            long promised = promised(demand, nowNanos);
            // Those who have been woken count in neither, so it falls slowly.
            demand.wanted = Math.max(2 * (promised + demand.waiting), demand.wanted / 2);
            demand.left =
                    holdings.perpetual(side.instrumentId()).side(side.sign()).depth() - promised;
            wakeEnough(demand, nowNanos);
        });
        demands.values().removeIf(demand -> demand.wanted == 0);
    }

    private Demand demandFor(Position position) {
        return demands.computeIfAbsent(BookSide.of(position), side -> {
            Demand demand = new Demand();
            demand.left = position.side().depth();
            return demand;
        });
    }

    private long promised(Demand demand, long nowNanos) {
        long promised = 0;
        int kept = 0;
        for (Promise promise : demand.promises) {
            if (holdings.liquidationCount(promise.account().id()) == promise.liquidationCount()
                    && nowNanos - promise.madeAtNanos() < DistressedAccount.IGNORED_AFTER_NANOS
                    && isInDistress.test(promise.account())) {
                promised += promise.quantity();
                demand.promises.set(kept++, promise);
            }
        }
        demand.promises.subList(kept, demand.promises.size()).clear();
        return promised;
    }

    private void wakeEnough(Demand demand, long nowNanos) {
        for (long left = demand.left; left > 0 && !demand.waiters.isEmpty(); waiters--) {
            Waiter waiter = demand.waiters.remove();
            demand.waiting -= waiter.quantity();
            if (isInDistress.test(waiter.account()) && waiter.account().onOrders(nowNanos)) {
                onWoken.accept(waiter.account());
                left -= waiter.quantity();
            }
        }
    }

    private void dropRecovered(Demand demand) {
        waiters -= demand.waiters.size();
        demand.waiters.removeIf(waiter -> !isInDistress.test(waiter.account()));
        demand.waiting = demand.waiters.stream().mapToLong(Waiter::quantity).sum();
        waiters += demand.waiters.size();
    }
}
