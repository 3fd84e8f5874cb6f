package meridian.reference.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** One book's four queues of stops, and which of them have triggered (section 12). */
final class WaitingOrders {
    private final Instrument instrument;
    private final Venue venue;
    /** In the order of releasing. */
    private final List<TriggerQueue> queues = List.of(
            new TriggerQueue(TriggerSource.Mark, false),
            new TriggerQueue(TriggerSource.Mark, true),
            new TriggerQueue(TriggerSource.LastTrade, false),
            new TriggerQueue(TriggerSource.LastTrade, true));

    private final Map<Account, Integer> countsByAccount = new HashMap<>();
    private final NavigableSet<Order> unarmed = new TreeSet<>(Order.BY_ID);

    final class TriggerQueue {
        final TriggerSource source;
        private final boolean rises;
        private final NavigableSet<Order> untriggered;
        private final NavigableSet<Order> triggered;
        private final NavigableSet<Order> fixed;
        private final List<Order> trailing = new ArrayList<>();
        private long furthest;

        private TriggerQueue(TriggerSource source, boolean rises) {
            this.source = source;
            this.rises = rises;
            Comparator<Order> passedFirst = Comparator.<Order>comparingLong(
                            order -> rises ? order.trigger : -order.trigger)
                    .thenComparing(Order.BY_ID);
            untriggered = new TreeSet<>(passedFirst);
            triggered = new TreeSet<>(passedFirst);
            fixed = new TreeSet<>(passedFirst);
        }

        long present() {
            return source == TriggerSource.Mark ? instrument.reference : instrument.lastTrade;
        }

        long extreme() {
            return triggered.isEmpty() ? present() : furthest;
        }

        /** The price by which a new stop is judged. */
        long forNewStops() {
            return venue.version >= 7 ? present() : extreme();
        }

        boolean reaches(long price, long trigger) {
            return price != 0 && (rises ? price >= trigger : price <= trigger);
        }

        /** That of a new trailing stop. */
        long firstTrigger(long distance) {
            long peak = forNewStops();
            for (Order other : trailing) {
                peak = rises
                        ? Math.max(peak, other.trigger - other.distance)
                        : Math.min(peak, other.trigger + other.distance);
            }
            return rises ? peak + distance : peak - distance;
        }

        private long triggerAtPresentMark(Order stop) {
            return rises
                    ? Math.min(stop.trigger, present() + stop.distance)
                    : Math.max(stop.trigger, present() - stop.distance);
        }

        private void fix(Case cause) {
            if (venue.version < 7 || triggered.isEmpty()) {
                return;
            }
            venue.count(cause);
            for (Order stop : triggered) {
                venue.attachments.onNoLongerWaiting(stop);
                trailing.remove(stop);
                stop.distance = 0;
            }
            fixed.addAll(triggered);
            triggered.clear();
        }

        private void beforeJoining(Order stop) {
            if (reaches(extreme(), stop.trigger) && !reaches(present(), stop.trigger)) {
                fix(Case.ORDERS_FIXED_BY_A_JOINING_STOP);
            }
        }

        private void followMark() {
            if (trailing.stream().anyMatch(stop -> triggerAtPresentMark(stop) != stop.trigger)) {
                fix(Case.ORDERS_FIXED_BY_A_PEAK);
            }
            for (Order stop : trailing) {
                long trigger = triggerAtPresentMark(stop);
                if (trigger != stop.trigger && triggered.isEmpty()) {
                    untriggered.remove(stop);
                    stop.trigger = trigger;
                    untriggered.add(stop);
                    venue.count(Case.TRAILING_STOP_MOVED);
                } else {
                    venue.countIf(trigger != stop.trigger, Case.PEAKS_STAND_STILL);
                }
            }
        }

        boolean hasTriggered(Order order) {
            return triggered.contains(order) || fixed.contains(order);
        }

        private void look() {
            long price = present();
            furthest = triggered.isEmpty() || reaches(price, furthest) ? price : furthest;
            while (!untriggered.isEmpty() && reaches(price, untriggered.first().trigger)) {
                triggered.add(untriggered.pollFirst());
            }
        }
    }

    WaitingOrders(Instrument instrument, Venue venue) {
        this.venue = venue;
        this.instrument = instrument;
    }

    TriggerQueue queueFor(Side side, TriggerKind kind, TriggerSource source) {
        boolean rises = (side == Side.Buy) == (kind != TriggerKind.TakeProfit);
        return queues.get((source == TriggerSource.Mark ? 0 : 2) + (rises ? 1 : 0));
    }

    boolean isEmpty() {
        return countsByAccount.isEmpty();
    }

    int countOf(Account account) {
        return countsByAccount.getOrDefault(account, 0);
    }

    void add(Order order) {
        if (order.unfinished) {
            order.queue.fixed.add(order);
        } else if (order.isArmed()) {
            order.queue.beforeJoining(order);
            order.queue.untriggered.add(order);
        } else {
            unarmed.add(order);
        }
        if (order.distance != 0) {
            order.queue.trailing.add(order);
        }
        countsByAccount.merge(order.account, 1, Integer::sum);
    }

    void arm(Order order) {
        unarmed.remove(order);
        TriggerQueue queue = order.queue;
        queue.beforeJoining(order);
        boolean isReached = !queue.triggered.isEmpty() && queue.reaches(queue.furthest, order.trigger);
        (isReached ? queue.triggered : queue.untriggered).add(order);
    }

    void followMark() {
        queues.forEach(TriggerQueue::followMark);
    }

    void remove(Order order) {
        unarmed.remove(order);
        order.queue.trailing.remove(order);
        order.queue.untriggered.remove(order);
        order.queue.triggered.remove(order);
        order.queue.fixed.remove(order);
        countsByAccount.compute(order.account, (account, count) -> count == 1 ? null : count - 1);
    }

    /** Follows every change of a source or of the status. Returns whether the book had no triggered order, and now has one. */
    boolean look() {
        if (isEmpty()) {
            return false;
        }
        boolean hadNone = first(queue -> queue.triggered) == null;
        for (TriggerQueue queue : queues) {
            if (instrument.status == InstrumentStatus.Open) {
                queue.look();
            } else {
                queue.untriggered.addAll(queue.triggered);
                queue.triggered.clear();
                queue.fixed.stream().filter(stop -> !stop.unfinished).forEach(queue.untriggered::add);
                queue.fixed.removeIf(stop -> !stop.unfinished);
            }
        }
        return hadNone && first(queue -> queue.triggered) != null;
    }

    /** Null if there is none. */
    Order nextTriggered() {
        boolean fixedCount =
                instrument.status == InstrumentStatus.Open || instrument.status == InstrumentStatus.Delisted;
        return fixedCount && hasFixed() ? first(queue -> queue.fixed) : first(queue -> queue.triggered);
    }

    boolean hasFixed() {
        return first(queue -> queue.fixed) != null;
    }

    /** Null if there is none. */
    Order nextUntriggered() {
        return first(queue -> queue == queues.get(1) && queue.untriggered.isEmpty() ? unarmed : queue.untriggered);
    }

    private Order first(Function<TriggerQueue, NavigableSet<Order>> part) {
        for (TriggerQueue queue : queues) {
            if (!part.apply(queue).isEmpty()) {
                return part.apply(queue).first();
            }
        }
        return null;
    }
}
