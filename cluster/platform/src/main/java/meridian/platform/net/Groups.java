package meridian.platform.net;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Things that wait for something scarce, grouped by who sent them, so that one sender cannot crowd out another. */
public final class Groups<K, T> {
    private final Map<K, Deque<T>> groups = new LinkedHashMap<>();
    private int size;

    public int size() {
        return size;
    }

    public void add(K key, T member) {
        groups.computeIfAbsent(key, absent -> new ArrayDeque<>(1)).addLast(member);
        size++;
    }

    /** Returns whether it was there. */
    public boolean remove(K key, T member) {
        Deque<T> group = groups.get(key);
        if (group == null || !group.remove(member)) {
            return false;
        }
        if (group.isEmpty()) {
            groups.remove(key);
        }
        size--;
        return true;
    }

    /** The one to drop when there is no room. There must be one. */
    public T oldestOfLargest() {
        Deque<T> largest = null;
        for (Deque<T> group : groups.values()) {
            largest = largest == null || group.size() > largest.size() ? group : largest;
        }
        return largest.getFirst();
    }

    /**
     * The one to serve next, or null. Groups take turns. Within one the newest goes first, because under overload the
     * oldest is about to be dropped, and work on it would be wasted.
     */
    T takeInTurn() {
        if (size == 0) {
            return null;
        }
        K key = groups.keySet().iterator().next();
        Deque<T> group = groups.remove(key);
        T newest = group.removeLast();
        if (!group.isEmpty()) {
            groups.put(key, group);
        }
        size--;
        return newest;
    }
}
