package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Accounts to liquidate, in classes by size that take turns. One large account can cost the fund more than thousands of small
 * ones, so it must not wait behind them; nor may large ones that cannot be closed keep the small ones waiting.
 */
final class ReviewQueue {
    /** Each class is for margins four times those of the last. */
    private static final int CLASSES = Long.SIZE / 2;
    /** Bounds the search of a class for accounts that are due. */
    private static final int MOST_PASSED_OVER = 512;

    private final List<Set<DistressedAccount>> classes = Stream.<Set<DistressedAccount>>generate(LinkedHashSet::new)
            .limit(CLASSES)
            .toList();
    private final Map<Integer, Place> places = new HashMap<>();
    private final int[] unseen = new int[CLASSES];
    private int turn;

    private record Place(DistressedAccount account, int sizeClass) {}

    boolean has(int accountId) {
        return places.containsKey(accountId);
    }

    /** Whether the account is missing, or waits in too low a class because it has grown since it was added. */
    boolean lacks(Distress distress) {
        Place place = places.get(distress.accountId());
        return place == null || place.sizeClass() < classOf(distress);
    }

    /** It replaces any earlier entry for the same account. */
    void add(DistressedAccount account, Distress distress) {
        remove(account.id());
        places.put(account.id(), new Place(account, classOf(distress)));
        classes.get(classOf(distress)).add(account);
    }

    /** The next that are due, each of which goes to the end of its class. */
    List<DistressedAccount> nextDue(int most, long nowNanos) {
        List<DistressedAccount> due = new ArrayList<>();
        for (int sizeClass = 0; sizeClass < CLASSES; sizeClass++) {
            unseen[sizeClass] = Math.min(classes.get(sizeClass).size(), most + MOST_PASSED_OVER);
        }
        for (int empty = 0; due.size() < most && empty < CLASSES; turn = (turn + 1) % CLASSES) {
            DistressedAccount account = firstDue(turn, nowNanos);
            empty = account == null ? empty + 1 : 0;
            if (account != null) {
                due.add(account);
            }
        }
        return due;
    }

    /** Returns false if it was not here, or a newer entry has taken its place. */
    boolean remove(DistressedAccount account) {
        Place place = places.get(account.id());
        boolean here = place != null && place.account() == account;
        if (here) {
            remove(account.id());
        }
        return here;
    }

    void remove(int accountId) {
        Place place = places.remove(accountId);
        if (place != null) {
            classes.get(place.sizeClass()).remove(place.account());
        }
    }

    int size() {
        return places.size();
    }

    private DistressedAccount firstDue(int sizeClass, long nowNanos) {
        Set<DistressedAccount> waiting = classes.get(sizeClass);
        while (unseen[sizeClass] > 0) {
            unseen[sizeClass]--;
            DistressedAccount account = waiting.iterator().next();
            waiting.remove(account);
            waiting.add(account);
            if (account.due(nowNanos)) {
                return account;
            }
        }
        return null;
    }

    private static int classOf(Distress distress) {
        return (Long.SIZE - Long.numberOfLeadingZeros(distress.margin().maintenance())) / 2;
    }
}
