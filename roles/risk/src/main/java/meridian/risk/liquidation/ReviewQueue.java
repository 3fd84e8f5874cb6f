package meridian.risk.liquidation;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Accounts to liquidate, in classes by size that take turns. One large account can cost the fund more than thousands of small
 * ones, so it must not wait behind them; nor may large ones that cannot be closed keep the small ones waiting.
 */
final class ReviewQueue {
    /** Each class is for margins four times those of the last. */
    private static final int CLASSES = Long.SIZE / 2;

    private static final Comparator<Place> SOONEST_DUE = (one, other) -> Long.signum(one.dueAtNanos - other.dueAtNanos);

    /** A place that has been given up stays until it is due, and is then dropped. */
    private final List<Queue<Place>> classes = Stream.<Queue<Place>>generate(() -> new PriorityQueue<>(SOONEST_DUE))
            .limit(CLASSES)
            .toList();

    private final Int2ObjectHashMap<Place> places = new Int2ObjectHashMap<>();
    private int turn;

    /** It is used again after its turn. A new one for each review would be alive at the next collection, which stops the core to copy it. */
    private static final class Place {
        final DistressedAccount account;
        final int sizeClass;
        long dueAtNanos;
        boolean queued;

        Place(DistressedAccount account, int sizeClass) {
            this.account = account;
            this.sizeClass = sizeClass;
        }
    }

    /** Null if it is not here. */
    DistressedAccount find(int accountId) {
        Place place = places.get(accountId);
        return place == null ? null : place.account;
    }

    boolean holds(DistressedAccount account) {
        Place place = places.get(account.id());
        return place != null && place.account == account;
    }

    /** Whether the account is missing, or waits in too low a class because it has grown since it was added. */
    boolean lacks(Distress distress) {
        Place place = places.get(distress.accountId());
        return place == null || place.sizeClass < classOf(distress);
    }

    /** It replaces any earlier entry for the same account. */
    void add(DistressedAccount account, Distress distress) {
        places.put(account.id(), new Place(account, classOf(distress)));
        awaitTurn(account);
    }

    /** For the end of a review or of a rest. It does nothing unless the account belongs here. */
    void awaitTurn(DistressedAccount account) {
        Place place = places.get(account.id());
        if (place != null && place.account == account) {
            if (place.queued) {
                place = new Place(account, place.sizeClass);
                places.put(account.id(), place);
            }
            place.dueAtNanos = account.dueAtNanos();
            place.queued = true;
            classes.get(place.sizeClass).add(place);
        }
    }

    /** Null if none is due. It is not given again before {@link #awaitTurn}. */
    DistressedAccount nextDue(long nowNanos) {
        DistressedAccount account = null;
        for (int tried = 0; account == null && tried < CLASSES; tried++) {
            account = firstDue(turn, nowNanos);
            turn = (turn + 1) % CLASSES;
        }
        return account;
    }

    /** Returns false if it was not here, or a newer entry has taken its place. */
    boolean remove(DistressedAccount account) {
        boolean here = holds(account);
        if (here) {
            remove(account.id());
        }
        return here;
    }

    void remove(int accountId) {
        places.remove(accountId);
    }

    int size() {
        return places.size();
    }

    private DistressedAccount firstDue(int sizeClass, long nowNanos) {
        Queue<Place> waiting = classes.get(sizeClass);
        while (!waiting.isEmpty() && nowNanos - waiting.element().dueAtNanos >= 0) {
            Place place = waiting.remove();
            place.queued = false;
            if (places.get(place.account.id()) == place) {
                return place.account;
            }
        }
        return null;
    }

    private static int classOf(Distress distress) {
        return (Long.SIZE - Long.numberOfLeadingZeros(distress.margin().maintenance)) / 2;
    }
}
