package meridian.reference.model;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Side;

/** Section 5: cancelling one order, and cancelling many. */
final class Cancelling {
    static final int ALL_INSTRUMENTS = 0;
    static final int MAX_PER_RECORD = 10_000;

    static final Comparator<Order> BY_INSTRUMENT_THEN_ID =
            Comparator.<Order>comparingInt(order -> order.instrument.id).thenComparing(Order.BY_ID);

    private final Venue venue;
    private final Outputs outputs;
    private final OpenOrders openOrders;
    private final Queue<Job> queue = new ArrayDeque<>();
    private int cancelledInRecord;
    private int mostInRecord;

    private record Job(
            List<Session> sessions,
            boolean wholeAccount,
            int instrumentId,
            CancelReason reason,
            long begunBy,
            Predicate<Order> wanted) {

        Job(List<Session> sessions, boolean wholeAccount, int instrumentId, CancelReason reason, long begunBy) {
            this(sessions, wholeAccount, instrumentId, reason, begunBy, order -> true);
        }

        Account account() {
            return sessions.get(0).account;
        }

        Stream<Order> orders() {
            return sessions.stream().flatMap(this::ordersOf);
        }

        Stream<Order> ordersOf(Session session) {
            return session.ordersOn(instrumentId).filter(order -> order.record() < begunBy && wanted.test(order));
        }
    }

    Cancelling(Venue venue, Outputs outputs, OpenOrders openOrders) {
        this.venue = venue;
        this.outputs = outputs;
        this.openOrders = openOrders;
    }

    void onRecord() {
        cancelledInRecord = 0;
        mostInRecord = MAX_PER_RECORD;
    }

    /** How many orders this record has cancelled as parts of jobs. */
    int cancelledInRecord() {
        return cancelledInRecord;
    }

    void cancel(Order order, CancelReason reason) {
        venue.attachments.onTakenAway(order);
        end(order);
        outputs.cancelled(order, reason, false);
    }

    /** @param outcome whether the order's own session has asked, so that this is its request's outcome */
    void cancelAsRequested(Order order, boolean outcome) {
        venue.tags.endAfterPartners(
                () -> {
                    end(order);
                    outputs.cancelled(order, CancelReason.Requested, outcome);
                },
                () -> {
                    boolean stays =
                            order.partner != null && order.partner.attachment != null && order.partner.reduceOnly;
                    venue.countIf(stays, Case.ATTACHED_STOP_OUTLIVES_ITS_PARTNER);
                    if (!stays) {
                        cancelPartnerOf(order);
                    }
                });
    }

    /** The order itself may have ended. */
    void cancelPartnerOf(Order order) {
        if (order.partner != null) {
            cancel(order.partner, CancelReason.PairedOrder);
            order.partner = null;
        }
    }

    /** For a quote, whose session is not told. */
    void withdraw(Order quote) {
        end(quote);
    }

    /** Cancels the void orders of one owner after another. Each order is 1 work, and each owner 10 more once it is finished. */
    <T> void clearAway(List<T> owners, Function<T, List<Order>> ordersOf, Consumer<T> onFinished, int mostWork) {
        int work = 0;
        for (int index = 0; index < owners.size() && work < mostWork; index++) {
            boolean frozenRemain = false;
            for (Order order : ordersOf.apply(owners.get(index))) {
                if (order.instrument.isFrozen()) {
                    frozenRemain = true;
                    continue;
                }
                if (work++ >= mostWork) {
                    venue.count(Case.VOID_ORDERS_LEFT);
                    return;
                }
                cancel(order, order.voidReason(venue));
            }
            if (frozenRemain) {
                return;
            }
            onFinished.accept(owners.get(index));
            work += 10;
        }
    }

    void cancelEach(List<Order> orders, CancelReason reason) {
        orders.forEach(order -> cancel(order, reason));
    }

    /** Cancels the account's reduce-only orders on the side of this one, if all on that side could open a position. Returns how many orders it has looked at. */
    int trimBeside(Order order, CancelReason reason) {
        Position position = order.position;
        Side side = order.side;
        if (position.reducing(side) > 0 && position.open(side) > position.opposite(side)) {
            if (venue.version >= 6) {
                return trimExcessBeside(order, reason);
            }
            for (Order other : venue.version >= 5
                    ? order.account.reduceOnlyFurthestFirst(order.instrument, side, venue.versionChangedAt)
                    : order.account.reduceOnlyOrders(order.instrument, side)) {
                if (other != order && (venue.version < 5 || position.open(side) > position.opposite(side))) {
                    cancel(other, reason);
                }
            }
        }
        return 0;
    }

    private int trimExcessBeside(Order order, CancelReason reason) {
        Position position = order.position;
        Side side = order.side;
        boolean imposed = order.session == null;
        long incoming = imposed ? 0 : order.open;
        List<Order> reduceOnly = order.account.reduceOnlyOrders(order.instrument, side).stream()
                .filter(other -> other != order)
                .toList();
        boolean plainToo = reduceOnly.stream().anyMatch(other -> other.isStopLossReleasedAfter(venue.versionChangedAt))
                && !order.isQuote()
                && incoming < position.opposite(side)
                && (venue.version >= 7
                        || venue.releasing
                        || order.account.openOrders - (imposed ? 0 : 1) < OpenOrders.LARGE_ACCOUNT)
                && position.plain(side) > (order.reduceOnly ? 0 : incoming);
        List<Order> lookedAt = plainToo ? order.account.firstOrdersOn(order.instrument, order.side) : List.of();
        Stream<Order> plain =
                lookedAt.stream().filter(other -> other != order && other.side == side && other.isPlainAndActive());
        for (Order other : Account.ranked(Stream.concat(reduceOnly.stream(), plain), venue.versionChangedAt)) {
            long excess = position.open(side) - position.opposite(side);
            if (excess > 0 && reduceOnly.stream().anyMatch(each -> each.open > 0)) {
                venue.countIf(!other.reduceOnly, Case.PLAIN_ORDER_SPARES_STOP_LOSS);
                giveWay(other, other.leftAfter(excess), reason);
            }
        }
        return lookedAt.size();
    }

    void giveWay(Order order, long left, CancelReason reason) {
        if (left == 0) {
            cancel(order, reason);
            return;
        }
        venue.count(Case.REDUCED_TO_MAKE_WAY);
        showAtMost(order, left);
        order.lowerTo(left);
        outputs.replaced(order, true, false);
    }

    /** Returns whether the job is finished. If it is not, it joins the queue. */
    boolean cancelMany(Session session, int instrumentId, CancelReason reason) {
        return cancelMany(List.of(session), false, instrumentId, reason, MAX_PER_RECORD);
    }

    boolean cancelMany(Account account, int instrumentId, CancelReason reason) {
        return cancelMany(account.sessions, true, instrumentId, reason, MAX_PER_RECORD);
    }

    void cancelWithParent(Account subAccount) {
        cancelMany(subAccount.sessions, true, ALL_INSTRUMENTS, CancelReason.AccountBlocked, 100);
    }

    private boolean cancelMany(
            List<Session> sessions, boolean wholeAccount, int instrumentId, CancelReason reason, int most) {
        Job job = new Job(sessions, wholeAccount, instrumentId, reason, venue.sequence);
        Account account = sessions.isEmpty() ? null : sessions.get(0).account;
        boolean finished = account == null ? workOn(job) : workOn(job, account, most);
        if (!finished) {
            venue.count(Case.CANCEL_JOB_QUEUED);
            queue.add(job);
        }
        return finished;
    }

    /** Whether a job of the same breadth stands in the way of the session's mass cancel. */
    boolean isUnfinished(Session session, boolean wholeAccount, int instrumentId) {
        return queue.stream()
                .filter(job -> job.wholeAccount == wholeAccount && job.sessions.contains(session))
                .anyMatch(job -> instrumentId != ALL_INSTRUMENTS || job.instrumentId == ALL_INSTRUMENTS);
    }

    boolean hasJobs() {
        return !queue.isEmpty();
    }

    /** Returns whether none of its orders remains. No job is queued for the rest. */
    boolean liquidate(Pool pool) {
        mostInRecord = cancelledInRecord + MAX_PER_RECORD;
        if (venue.version < 7) {
            return workOn(liquidationOf(pool, order -> true));
        }
        boolean noPlainRemains = workOn(liquidationOf(pool, order -> !order.reduceOnly));
        venue.leverages.giveBackEarly(pool);
        if (!noPlainRemains) {
            return false;
        }
        Job reduceOnly = liquidationOf(pool, order -> !order.waits());
        if (pool.isHealthy()) {
            venue.countIf(reduceOnly.orders().findAny().isPresent(), Case.LIQUIDATION_KEEPS_REDUCE_ONLY);
            return true;
        }
        boolean noneRemains = workOn(reduceOnly);
        venue.leverages.giveBackEarly(pool);
        return noneRemains;
    }

    /** Whether the pool has orders, and all of them are on frozen books. */
    boolean hasOnlyFrozenOrders(Pool pool) {
        Job plain = liquidationOf(pool, order -> venue.version < 7 || !order.reduceOnly);
        boolean plainRemain = venue.version < 7 || plain.orders().findAny().isPresent();
        return isHeld(plainRemain ? plain : liquidationOf(pool, order -> !order.waits()));
    }

    private Job liquidationOf(Pool pool, Predicate<Order> kind) {
        return new Job(
                pool.account.sessions,
                true,
                ALL_INSTRUMENTS,
                CancelReason.Liquidation,
                venue.sequence,
                kind.and(order -> order.pool() == pool));
    }

    void onTick() {
        long accounts = queue.stream().map(Job::account).distinct().count();
        Map<Account, Integer> used = new HashMap<>();
        Set<Account> unfinished = new HashSet<>();
        for (Iterator<Job> jobs = queue.iterator(); jobs.hasNext(); ) {
            Job job = jobs.next();
            if (!unfinished.contains(job.account())) {
                int before = cancelledInRecord;
                int share = (int) Math.max(1, MAX_PER_RECORD / accounts);
                mostInRecord = before + share - used.getOrDefault(job.account(), 0);
                if (workOn(job)) {
                    jobs.remove();
                } else if (cancelledInRecord < mostInRecord && isHeld(job)) {
                    used.merge(job.account(), 1, Integer::sum);
                } else {
                    unfinished.add(job.account());
                }
                used.merge(job.account(), cancelledInRecord - before, Integer::sum);
            }
        }
        venue.countIf(cancelledInRecord > 0, Case.CANCEL_JOB_WORKED_ON);
        if (venue.disks.areFull()) {
            mostInRecord = cancelledInRecord + MAX_PER_RECORD;
            workOn(new Job(venue.sessions.values(), false, ALL_INSTRUMENTS, CancelReason.DisksFull, venue.sequence));
        }
    }

    void showAtMost(Order order, long quantity) {
        long reduction = order.shown - quantity;
        if (reduction > 0) {
            outputs.bookOrderReduced(
                    order, reduction, order.instrument.side(order.side).reduce(order, reduction));
        }
    }

    /** For a record that is neither a tick nor a liquidation. */
    private boolean workOn(Job job, Account account, int most) {
        long tenth = venue.nowNanos / 100_000_000;
        if (account.cancelsTenth != tenth) {
            account.cancelsTenth = tenth;
            account.cancelsInTenth = 0;
        }
        // A login can log its session out twice, and each time counts as a record.
        cancelledInRecord = 0;
        mostInRecord = Math.max(1, most - account.cancelsInTenth);
        boolean finished = workOn(job);
        venue.countIf(!finished && account.cancelsInTenth > 0, Case.CANCEL_JOB_AFTER_OTHERS_IN_ITS_TENTH);
        account.cancelsInTenth += cancelledInRecord;
        return finished;
    }

    /** Returns whether the job has nothing left. */
    private boolean workOn(Job job) {
        for (Session session : job.sessions) {
            List<Order> orders = job.ordersOf(session)
                    .filter(order -> !order.instrument.isFrozen())
                    .sorted(BY_INSTRUMENT_THEN_ID)
                    .toList();
            for (Order order : orders) {
                if (cancelledInRecord == mostInRecord) {
                    return false;
                }
                cancelledInRecord++;
                cancel(order, job.reason);
            }
        }
        return job.orders().findAny().isEmpty();
    }

    private static boolean isHeld(Job job) {
        return job.orders().findAny().isPresent() && job.orders().allMatch(order -> order.instrument.isFrozen());
    }

    private void end(Order order) {
        showAtMost(order, 0);
        order.cancelled = order.open;
        order.lowerTo(0);
        openOrders.remove(order);
    }
}
