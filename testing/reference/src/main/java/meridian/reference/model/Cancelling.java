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
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Side;

/** Section 5: cancelling one order, and cancelling many. */
final class Cancelling {
    static final int ALL_INSTRUMENTS = 0;
    static final int MAX_PER_RECORD = 10_000;

    private static final Comparator<Order> BY_INSTRUMENT_THEN_ID =
            Comparator.<Order>comparingInt(order -> order.instrument.id).thenComparingLong(order -> order.id);

    private final Venue venue;
    private final Outputs outputs;
    private final OpenOrders openOrders;
    private final Queue<Job> queue = new ArrayDeque<>();
    private int cancelledInRecord;
    private int mostInRecord;

    private record Job(List<Session> sessions, int instrumentId, CancelReason reason, long begunBy) {
        Account account() {
            return sessions.get(0).account;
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
        outputs.cancelled(order, reason, false);
        end(order);
    }

    /** The cancellation is the request's outcome. */
    void cancelAsRequested(Order order) {
        outputs.cancelled(order, CancelReason.Requested, true);
        end(order);
    }

    void cancelEach(List<Order> orders, CancelReason reason) {
        orders.forEach(order -> cancel(order, reason));
    }

    /** Cancels the account's reduce-only orders on the side of this one, if all on that side could open a position. */
    void trimBeside(Order order, CancelReason reason) {
        Position position = order.position;
        Side side = order.side;
        if (position.reducing(side) > 0 && position.open(side) > position.opposite(side)) {
            for (Order other : order.account.reduceOnlyOrders(order.instrument, side)) {
                if (other != order) {
                    cancel(other, reason);
                }
            }
        }
    }

    /** Returns whether the job is finished. If it is not, it joins the queue, except in a liquidation. */
    boolean cancelMany(List<Session> sessions, int instrumentId, CancelReason reason) {
        Job job = new Job(sessions, instrumentId, reason, venue.sequence);
        Account account = sessions.isEmpty() ? null : sessions.get(0).account;
        boolean finished = account == null || reason == CancelReason.Liquidation ? workOn(job) : workOn(job, account);
        if (!finished && reason != CancelReason.Liquidation) {
            venue.count(Case.CANCEL_JOB_QUEUED);
            queue.add(job);
        }
        return finished;
    }

    /** Whether a job for this one session stands in the way of its mass cancel. A block's job is for an account. */
    boolean isUnfinished(Session session, int instrumentId) {
        return queue.stream()
                .filter(job -> job.reason != CancelReason.AccountBlocked && job.sessions.contains(session))
                .anyMatch(job -> instrumentId != ALL_INSTRUMENTS || job.instrumentId == ALL_INSTRUMENTS);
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
                } else {
                    unfinished.add(job.account());
                }
                used.merge(job.account(), cancelledInRecord - before, Integer::sum);
            }
        }
        venue.countIf(cancelledInRecord > 0, Case.CANCEL_JOB_WORKED_ON);
        if (venue.disks.areFull()) {
            mostInRecord = cancelledInRecord + MAX_PER_RECORD;
            workOn(new Job(venue.sessions.values(), ALL_INSTRUMENTS, CancelReason.DisksFull, venue.sequence));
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
    private boolean workOn(Job job, Account account) {
        long tenth = venue.nowNanos / 100_000_000;
        if (account.cancelsTenth != tenth) {
            account.cancelsTenth = tenth;
            account.cancelsInTenth = 0;
        }
        mostInRecord = Math.max(1, MAX_PER_RECORD - account.cancelsInTenth);
        boolean finished = workOn(job);
        venue.countIf(!finished && account.cancelsInTenth > 0, Case.CANCEL_JOB_AFTER_OTHERS_IN_ITS_TENTH);
        account.cancelsInTenth += cancelledInRecord;
        return finished;
    }

    /** Returns whether the job has nothing left. */
    private boolean workOn(Job job) {
        for (Session session : job.sessions) {
            List<Order> orders = session.ordersOn(job.instrumentId)
                    .filter(order -> order.id < job.begunBy)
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
        return true;
    }

    private void end(Order order) {
        showAtMost(order, 0);
        order.lowerTo(0);
        openOrders.remove(order);
    }
}
