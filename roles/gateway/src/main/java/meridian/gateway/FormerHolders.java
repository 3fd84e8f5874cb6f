package meridian.gateway;

import meridian.platform.Miniature;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** Where each session's responses went before the newest logins, so that a desk that has missed some can be sent its own again. */
final class FormerHolders {
    static final int NONE = -1;

    /** One for each of 120,000 sessions that move at once. */
    private static final int LOGINS_KEPT = Miniature.size(1 << 17, 16);

    private final long[] sequences = new long[LOGINS_KEPT];
    private final long[] numbers = new long[LOGINS_KEPT];
    private final int[] sessions = new int[LOGINS_KEPT];
    private final short[] desks = new short[LOGINS_KEPT];
    private final int[] starts = new int[LOGINS_KEPT];
    private long count;
    private long knownAfter = Long.MAX_VALUE;

    /** From this record on, the holder before each login is known. */
    void beginAfter(long sequence) {
        knownAfter = sequence;
    }

    /** @param number that of its {@code LoggedIn} among the session's responses */
    void onLogin(long sequence, int sessionId, long number, short formerDesk, int formerStart) {
        int login = placeOf(count++);
        knownAfter = Math.max(knownAfter, sequences[login]);
        sequences[login] = sequence;
        numbers[login] = number;
        sessions[login] = sessionId;
        desks[login] = formerDesk;
        starts[login] = formerStart;
    }

    /** Null unless all the logins after that record are known. It holds until the next. */
    Logins after(long sequence) {
        return sequence < knownAfter ? null : new Logins(sequence);
    }

    int deskBefore(int login) {
        return desks[login];
    }

    int startBefore(int login) {
        return starts[login];
    }

    private static int placeOf(long index) {
        return (int) (index % LOGINS_KEPT);
    }

    final class Logins {
        private final Int2ObjectHashMap<IntArrayList> newestFirst = new Int2ObjectHashMap<>();

        private Logins(long afterSequence) {
            for (long index = count - 1;
                    index >= Math.max(0, count - LOGINS_KEPT) && sequences[placeOf(index)] > afterSequence;
                    index--) {
                newestFirst
                        .computeIfAbsent(sessions[placeOf(index)], any -> new IntArrayList())
                        .addInt(placeOf(index));
            }
        }

        /** The session's first login after this response, or {@link #NONE}. */
        int following(int sessionId, long number) {
            IntArrayList logins = newestFirst.get(sessionId);
            int found = NONE;
            for (int index = 0;
                    logins != null && index < logins.size() && numbers[logins.getInt(index)] > number;
                    index++) {
                found = logins.getInt(index);
            }
            return found;
        }
    }
}
