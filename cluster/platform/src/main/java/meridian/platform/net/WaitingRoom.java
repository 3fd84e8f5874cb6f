package meridian.platform.net;

import java.util.function.Predicate;

/**
 * Connections that have yet to log in, and which of them makes way. Among strangers who each have an address of their own, a firm with two
 * connections would have the most. So those from addresses that are known to have a password are counted apart, and keep half the room.
 */
public final class WaitingRoom<K, T> {
    private final Predicate<K> isKnown;
    private final Groups<K, T> known = new Groups<>();
    private final Groups<K, T> unknown = new Groups<>();

    public WaitingRoom(Predicate<K> isKnown) {
        this.isKnown = isKnown;
    }

    public int size() {
        return known.size() + unknown.size();
    }

    public void add(K key, T member) {
        (isKnown.test(key) ? known : unknown).add(key, member);
    }

    /** Returns whether it was there. */
    public boolean remove(K key, T member) {
        return known.remove(key, member) || unknown.remove(key, member);
    }

    /** Of the fuller half. There must be one. */
    public T oldestOfLargest() {
        return (unknown.size() >= known.size() ? unknown : known).oldestOfLargest();
    }

    /** The same for connections that are meant to stay. Of strangers with one each the newest goes, or a flood would turn them all out. */
    public T leastEstablished() {
        return unknown.size() >= known.size() && unknown.sizeOfLargest() == 1 ? unknown.newest() : oldestOfLargest();
    }

    /** Of an address that is not known and has more than so many. Null if there is none. */
    public T oldestOfFlood(int most) {
        return unknown.sizeOfLargest() > most ? unknown.oldestOfLargest() : null;
    }
}
