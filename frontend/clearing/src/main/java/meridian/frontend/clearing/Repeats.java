package meridian.frontend.clearing;

import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * In FIX a rejected message uses up its number, so the report is given another in the stream, as a <em>repeat</em>. These are the
 * repeats that one connection has asked for or sent.
 */
final class Repeats {
    private static final int MOST_REMEMBERED = 1 << 17;

    private final LongHashSet owed = new LongHashSet();
    private final Long2LongHashMap originalOf = new Long2LongHashMap(0);

    /** The connection should then end, since another starts with nothing to remember. */
    boolean isFull() {
        return originalOf.size() >= MOST_REMEMBERED;
    }

    /** The number that the report under this one first had. */
    long original(long number) {
        return originalOf.getOrDefault(number, number);
    }

    /** Returns false if a repeat of it is on its way already. */
    boolean owe(long original) {
        return owed.add(original);
    }

    /** The engine has taken all up to this number, so it will reject none of those. */
    void forgetThrough(long number) {
        if (!originalOf.isEmpty()) {
            originalOf.keySet().removeIf(repeat -> repeat <= number);
        }
    }

    void onSent(long repeat, long original) {
        owed.remove(original);
        originalOf.put(repeat, original);
    }
}
