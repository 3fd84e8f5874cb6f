package meridian.risk.liquidation;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayQueue;

/**
 * Shares out the orders that rest near each mark among the accounts in distress. In a crash a book is emptied and refilled many times a
 * second, and a proposal that finds it empty costs every replica and closes nothing. So no more is proposed than rests there, less
 * what is on its way. The others wait, and those who have gone longest without a close are woken first.
 */
final class Takers {
    private static final int PROMISE_WORDS = 4;

    private static final class Demand {
        /** For each: the account's ticket, its count of liquidations until the core has acted, the quantity, and when it was made. */
        final LongArrayQueue promises = new LongArrayQueue();

        /** Their tickets. */
        final PairHeap waiters = new PairHeap();

        boolean inUse;
        long waiting;
        long left;
    }

    private final Holdings holdings;
    private final DistressedAccounts accounts;
    private final Consumer<DistressedAccount> onWoken;
    private final LongPredicate isInDistress;
    // By the side that the positions are on.
    private final Demand[] demands = new Demand[BookSide.COUNT];
    /** How much is worth counting in the book. */
    private final long[] wanted = new long[BookSide.COUNT];

    private int waiters;

    Takers(Holdings holdings, DistressedAccounts accounts, Consumer<DistressedAccount> onWoken) {
        this.holdings = holdings;
        this.accounts = accounts;
        this.onWoken = onWoken;
        isInDistress = ticket -> accounts.withTicket(ticket) != null;
    }

    boolean haveRoomFor(Position position) {
        Demand demand = demands[BookSide.of(position).index()];
        return position.side().depth != 0 && (demand == null || !demand.inUse || demand.left > 0);
    }

    void promise(DistressedAccount account, Position position, long quantity, long nowNanos) {
        if (haveRoomFor(position)) {
            Demand demand = demandFor(position);
            addPromise(demand, account, quantity, nowNanos);
            demand.left -= quantity;
        }
    }

    /** For an account that waits at no book. */
    void await(DistressedAccount account, Position position, long quantity) {
        Demand demand = demandFor(position);
        demand.waiters.add(account.progressedAtNanos(), DistressedAccounts.ticket(account));
        demand.waiting += quantity;
        account.awaitedSide = BookSide.of(position).index();
        account.awaitedQuantity = quantity;
    }

    static boolean waits(DistressedAccount account) {
        return account.awaitedSide != 0;
    }

    /** For an account whose ticket has been taken from the queue, or is about to be void. */
    void endWait(DistressedAccount account) {
        if (waits(account)) {
            demands[account.awaitedSide].waiting -= account.awaitedQuantity;
            account.awaitedSide = 0;
        }
    }

    /** Fills an array with a place for each {@link BookSide}. */
    void writeWanted(long[] bySide) {
        System.arraycopy(wanted, 0, bySide, 0, wanted.length);
    }

    void onPrices(long nowNanos) {
        boolean mostHaveRecovered = waiters > 2 * accounts.size();
        waiters = 0;
        for (int index = 0; index < demands.length; index++) {
            Demand demand = demands[index];
            if (demand != null && demand.inUse) {
                if (mostHaveRecovered) {
                    demand.waiters.retainValues(isInDistress);
                }
                shareOut(BookSide.at(index), demand, nowNanos);
                waiters += demand.waiters.size();
            }
        }
    }

    private void shareOut(BookSide side, Demand demand, long nowNanos) {
        long promised = promised(demand, nowNanos);
        // Those who have been woken count in neither, so it falls slowly.
        wanted[side.index()] = Math.max(2 * (promised + demand.waiting), wanted[side.index()] / 2);
        demand.left = holdings.perpetual(side.instrumentId()).side(side.sign()).depth - promised;
        wakeEnough(demand, nowNanos);
        demand.inUse = wanted[side.index()] != 0 || !demand.waiters.isEmpty();
    }

    private Demand demandFor(Position position) {
        int index = BookSide.of(position).index();
        if (demands[index] == null) {
            demands[index] = new Demand();
        }
        Demand demand = demands[index];
        demand.left = demand.inUse ? demand.left : position.side().depth;
        demand.inUse = true;
        return demand;
    }

    private void addPromise(Demand demand, DistressedAccount account, long quantity, long madeAtNanos) {
        demand.promises.addLong(DistressedAccounts.ticket(account));
        demand.promises.addLong(holdings.liquidationCount(account.id()));
        demand.promises.addLong(quantity);
        demand.promises.addLong(madeAtNanos);
    }

    private long promised(Demand demand, long nowNanos) {
        long promised = 0;
        for (int left = demand.promises.size() / PROMISE_WORDS; left > 0; left--) {
            DistressedAccount account = accounts.withTicket(demand.promises.pollLong());
            long liquidationCount = demand.promises.pollLong();
            long quantity = demand.promises.pollLong();
            long madeAtNanos = demand.promises.pollLong();
            if (account != null
                    && holdings.liquidationCount(account.id()) == liquidationCount
                    && nowNanos - madeAtNanos < DistressedAccount.IGNORED_AFTER_NANOS) {
                promised += quantity;
                addPromise(demand, account, quantity, madeAtNanos);
            }
        }
        return promised;
    }

    private void wakeEnough(Demand demand, long nowNanos) {
        for (long left = demand.left; left > 0 && !demand.waiters.isEmpty(); ) {
            DistressedAccount account = accounts.withTicket(demand.waiters.removeFirst());
            if (account != null) {
                endWait(account);
                if (account.onOrders(nowNanos)) {
                    onWoken.accept(account);
                    left -= account.awaitedQuantity;
                }
            }
        }
    }
}
