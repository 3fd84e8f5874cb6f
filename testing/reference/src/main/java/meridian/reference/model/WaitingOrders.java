package meridian.reference.model;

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
    /** In the order of releasing. */
    private final List<TriggerQueue> queues = List.of(
            new TriggerQueue(TriggerSource.Mark, false),
            new TriggerQueue(TriggerSource.Mark, true),
            new TriggerQueue(TriggerSource.LastTrade, false),
            new TriggerQueue(TriggerSource.LastTrade, true));

    private final Map<Account, Integer> countsByAccount = new HashMap<>();

    final class TriggerQueue {
        private final TriggerSource source;
        private final boolean rises;
        private final NavigableSet<Order> untriggered;
        private final NavigableSet<Order> triggered;
        private long furthest;

        private TriggerQueue(TriggerSource source, boolean rises) {
            this.source = source;
            this.rises = rises;
            Comparator<Order> passedFirst = Comparator.<Order>comparingLong(
                            order -> rises ? order.trigger : -order.trigger)
                    .thenComparing(Order.BY_ID);
            untriggered = new TreeSet<>(passedFirst);
            triggered = new TreeSet<>(passedFirst);
        }

        long present() {
            return source == TriggerSource.Mark ? instrument.reference : instrument.lastTrade;
        }

        long extreme() {
            return triggered.isEmpty() ? present() : furthest;
        }

        boolean reaches(long price, long trigger) {
            return price != 0 && (rises ? price >= trigger : price <= trigger);
        }

        boolean hasTriggered(Order order) {
            return triggered.contains(order);
        }

        private void look() {
            long price = present();
            furthest = triggered.isEmpty() || reaches(price, furthest) ? price : furthest;
            while (!untriggered.isEmpty() && reaches(price, untriggered.first().trigger)) {
                triggered.add(untriggered.pollFirst());
            }
        }
    }

    WaitingOrders(Instrument instrument) {
        this.instrument = instrument;
    }

    TriggerQueue queueFor(Side side, TriggerKind kind, TriggerSource source) {
        boolean rises = (side == Side.Buy) == (kind == TriggerKind.Stop);
        return queues.get((source == TriggerSource.Mark ? 0 : 2) + (rises ? 1 : 0));
    }

    boolean isEmpty() {
        return countsByAccount.isEmpty();
    }

    int countOf(Account account) {
        return countsByAccount.getOrDefault(account, 0);
    }

    void add(Order order) {
        order.queue.untriggered.add(order);
        countsByAccount.merge(order.account, 1, Integer::sum);
    }

    void remove(Order order) {
        order.queue.untriggered.remove(order);
        order.queue.triggered.remove(order);
        countsByAccount.compute(order.account, (account, count) -> count == 1 ? null : count - 1);
    }

    /** Follows every change of a source or of the status. Returns whether the book had no triggered order, and now has one. */
    boolean look() {
        if (isEmpty()) {
            return false;
        }
        boolean hadNone = nextTriggered() == null;
        for (TriggerQueue queue : queues) {
            if (instrument.status == InstrumentStatus.Open) {
                queue.look();
            } else {
                queue.untriggered.addAll(queue.triggered);
                queue.triggered.clear();
            }
        }
        return hadNone && nextTriggered() != null;
    }

    /** Null if there is none. */
    Order nextTriggered() {
        return first(queue -> queue.triggered);
    }

    /** Null if there is none. */
    Order nextUntriggered() {
        return first(queue -> queue.untriggered);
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
