package meridian.platform.net;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Things that wait for something scarce, grouped by who sent them, so that one sender cannot crowd out another. Nothing here searches,
 * since all of a dead front end's clients may be waiting, from one address or from as many.
 */
public final class Groups<K, T> {
    /** In the order of their turns, each with its members by their arrival. */
    private final Map<K, TreeMap<Long, T>> groups = new LinkedHashMap<>();

    private final Map<T, Long> arrivals = new HashMap<>();
    private final TreeMap<Long, T> byArrival = new TreeMap<>();
    private final TreeMap<Integer, Set<K>> keysBySize = new TreeMap<>();
    private long lastArrival;

    public int size() {
        return arrivals.size();
    }

    /** It must not be waiting already. */
    public void add(K key, T member) {
        TreeMap<Long, T> group = groups.computeIfAbsent(key, absent -> new TreeMap<>());
        arrivals.put(member, ++lastArrival);
        group.put(lastArrival, member);
        byArrival.put(lastArrival, member);
        onResized(key, group.size() - 1, group.size());
    }

    /** Returns whether it was there. */
    public boolean remove(K key, T member) {
        TreeMap<Long, T> group = groups.get(key);
        Long arrival = arrivals.get(member);
        if (group == null || arrival == null || group.remove(arrival) == null) {
            return false;
        }
        arrivals.remove(member);
        byArrival.remove(arrival);
        onResized(key, group.size() + 1, group.size());
        if (group.isEmpty()) {
            groups.remove(key);
        }
        return true;
    }

    private void onResized(K key, int oldSize, int newSize) {
        keysBySize.computeIfPresent(oldSize, (size, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
        if (newSize > 0) {
            keysBySize.computeIfAbsent(newSize, size -> new LinkedHashSet<>()).add(key);
        }
    }

    int sizeOfLargest() {
        return keysBySize.isEmpty() ? 0 : keysBySize.lastKey();
    }

    /** The one to drop when there is no room. There must be one. */
    public T oldestOfLargest() {
        K largest = keysBySize.lastEntry().getValue().iterator().next();
        return groups.get(largest).firstEntry().getValue();
    }

    /** There must be one. */
    T newest() {
        return byArrival.lastEntry().getValue();
    }

    /**
     * The one to serve next, or null. Groups take turns. Within one the newest goes first, because under overload the
     * oldest is about to be dropped, and work on it would be wasted.
     */
    T takeInTurn() {
        if (groups.isEmpty()) {
            return null;
        }
        K key = groups.keySet().iterator().next();
        groups.put(key, groups.remove(key));
        T newest = groups.get(key).lastEntry().getValue();
        remove(key, newest);
        return newest;
    }
}
