package meridian.risk.liquidation;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The accounts to liquidate, in classes by size that take turns. One large account can cost the fund more than thousands
 * of small ones, so it must not wait behind them.
 */
final class ReviewQueue {
    /** Each class is for margins four times those of the last. */
    private static final int CLASSES = Long.SIZE / 2;

    private final List<Set<DistressedAccount>> classes = Stream.<Set<DistressedAccount>>generate(LinkedHashSet::new)
            .limit(CLASSES)
            .toList();
    private final Map<Integer, Place> places = new HashMap<>();
    private int turn;

    private record Place(DistressedAccount account, int sizeClass) {}

    /** Whether the account is missing, or waits in too low a class because it has grown since it was added. */
    boolean lacks(int accountId, long maintenanceMargin) {
        Place place = places.get(accountId);
        return place == null || place.sizeClass() < classOf(maintenanceMargin);
    }

    /** It replaces any earlier entry for the same account. */
    void add(DistressedAccount account, long maintenanceMargin) {
        put(account, classOf(maintenanceMargin));
    }

    /** The queue must not be empty. */
    DistressedAccount take() {
        do {
            turn = (turn + 1) % CLASSES;
        } while (classes.get(turn).isEmpty());
        DistressedAccount account = classes.get(turn).iterator().next();
        remove(account.id());
        return account;
    }

    /** Returns the account that was taken last to the end of its class. */
    void putBack(DistressedAccount account) {
        put(account, turn);
    }

    /** Unless a newer entry has taken its place. */
    void remove(DistressedAccount account) {
        Place place = places.get(account.id());
        if (place != null && place.account() == account) {
            remove(account.id());
        }
    }

    int size() {
        return places.size();
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    private void put(DistressedAccount account, int sizeClass) {
        remove(account.id());
        places.put(account.id(), new Place(account, sizeClass));
        classes.get(sizeClass).add(account);
    }

    private void remove(int accountId) {
        Place place = places.remove(accountId);
        if (place != null) {
            classes.get(place.sizeClass()).remove(place.account());
        }
    }

    static int classOf(long maintenanceMargin) {
        return (Long.SIZE - Long.numberOfLeadingZeros(maintenanceMargin)) / 2;
    }
}
