package meridian.frontend.clearing;

import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Which reports one connection's firm still lacks because it rejected them. In FIX a rejected message uses up its number, so the
 * report is given another in the stream, as a <em>repeat</em>. All of the session's connections come to that number, and it is a
 * gap fill for those that have sent the report and heard nothing against it.
 */
final class Rejections {
    private static final int MOST_REMEMBERED = 1 << 17;

    private static final long NONE = 0;

    private final LongHashSet owed = new LongHashSet();
    private final Long2LongHashMap repeatOf = new Long2LongHashMap(NONE);
    private final Long2LongHashMap originalOf = new Long2LongHashMap(NONE);

    /** The connection should then end, since another starts with nothing to remember. */
    boolean isFull() {
        return originalOf.size() >= MOST_REMEMBERED;
    }

    /** Whether this connection has sent a repeat under this number. */
    boolean isRepeat(long number) {
        return originalOf.containsKey(number);
    }

    boolean hasRepeated(long original) {
        return repeatOf.containsKey(original);
    }

    /** The number that the report under this one first had. */
    long original(long number) {
        return isRepeat(number) ? originalOf.get(number) : number;
    }

    boolean owesNothing() {
        return owed.isEmpty();
    }

    /** Returns the number of the report that is to be repeated, or 0 if that has been asked for already. */
    long onRejected(long number) {
        long original = original(number);
        return owed.add(original) ? original : NONE;
    }

    /**
     * @param unsent whether this connection has left the original to an earlier one
     * @param again whether this is part of a resend. An engine ignores that where it has gone past, so it pays no debt.
     */
    boolean needs(long repeat, long original, boolean unsent, boolean again) {
        long earlierRepeat = repeatOf.get(original);
        return (!again && owed.contains(original)) || earlierRepeat == repeat || (earlierRepeat == NONE && unsent);
    }

    void onRepeated(long repeat, long original, boolean again) {
        if (!again) {
            owed.remove(original);
        }
        originalOf.put(repeat, original);
        repeatOf.put(original, repeat);
    }

    void forget(long original) {
        owed.remove(original);
    }
}
