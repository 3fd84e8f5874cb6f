package meridian.protocol;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * What clients can have been sent of one stream, which is a session's responses or an instrument's feed. A connection carries
 * nothing of a later timeline than its own. So a client that claims more than this has it from a history that the venue has lost.
 *
 * @param timeline the {@link TimelineName} of the present one
 * @param firstSent the lowest number that the present timeline can have sent, or {@link #NOTHING_SENT}
 * @param firstInDoubt the lowest number that a client may hold from history that is known to be lost, or {@link #NO_DOUBT}
 * @param ends of the last few timelines that can have sent any, newest first
 */
public record StreamHistory(long timeline, long firstSent, long firstInDoubt, List<End> ends) {
    public static final long NOTHING_SENT = Long.MAX_VALUE;
    public static final long NO_DOUBT = 0;
    public static final int MOST_ENDS = 4;
    public static final StreamHistory NONE = new StreamHistory(TimelineName.NONE, 0, NO_DOUBT, List.of());

    private static final int FIRST_SENT = Long.BYTES;
    private static final int FIRST_IN_DOUBT = 2 * Long.BYTES;
    private static final int COUNT = 3 * Long.BYTES;
    private static final int ENDS = 4 * Long.BYTES;
    private static final int END_BYTES = 2 * Long.BYTES;
    public static final int BYTES = ENDS + MOST_ENDS * END_BYTES;

    public record End(long timeline, long lastNumber) {}

    /**
     * Judges a client that has all messages before {@code nextNumber} from the named timeline. If some of them may be lost, this
     * returns the last that is known to stand, which may be 0.
     */
    public OptionalLong lostAfter(long named, long nextNumber) {
        if (isInDoubt(named, nextNumber)) {
            return OptionalLong.of(firstInDoubt - 1);
        }
        if (named == TimelineName.NONE) {
            long last = lastBeforeTimeline();
            return nextNumber > last + 1 && nextNumber < firstSent ? OptionalLong.of(last) : OptionalLong.empty();
        }
        long last = ends.stream()
                .filter(end -> end.timeline() == named)
                .mapToLong(End::lastNumber)
                .findFirst()
                .orElse(0);
        return named != timeline && nextNumber > last + 1 ? OptionalLong.of(last) : OptionalLong.empty();
    }

    /** Whether the named timeline may only be too old for its end to be remembered. */
    public boolean mayHaveForgotten(long named) {
        return named != TimelineName.NONE
                && ends.size() == MOST_ENDS
                && ends.stream().noneMatch(end -> end.timeline() == named);
    }

    /** Both branches have used these numbers, and without a timeline nothing says from which the client has them. */
    public boolean isInDoubt(long named, long nextNumber) {
        return named == TimelineName.NONE && firstInDoubt != NO_DOUBT && nextNumber > firstInDoubt;
    }

    /** Whether a client that {@link #lostAfter} refuses may have lost nothing, since the stream, which ends at {@code last}, has all its numbers. */
    public boolean cannotTell(long named, long nextNumber, long last) {
        return isInDoubt(named, nextNumber) && nextNumber <= last + 1;
    }

    /** The highest number that an earlier timeline can have sent. */
    public long lastBeforeTimeline() {
        return ends.isEmpty() ? 0 : ends.get(0).lastNumber();
    }

    public void encode(MutableDirectBuffer bytes, int offset) {
        bytes.putLong(offset, timeline);
        bytes.putLong(offset + FIRST_SENT, firstSent);
        bytes.putLong(offset + FIRST_IN_DOUBT, firstInDoubt);
        bytes.putInt(offset + COUNT, ends.size());
        for (int index = 0; index < ends.size(); index++) {
            int at = offset + ENDS + index * END_BYTES;
            bytes.putLong(at, ends.get(index).timeline());
            bytes.putLong(at + Long.BYTES, ends.get(index).lastNumber());
        }
    }

    public static StreamHistory decode(DirectBuffer bytes, int offset) {
        List<End> ends = IntStream.range(0, bytes.getInt(offset + COUNT))
                .map(index -> offset + ENDS + index * END_BYTES)
                .mapToObj(at -> new End(bytes.getLong(at), bytes.getLong(at + Long.BYTES)))
                .toList();
        return new StreamHistory(
                bytes.getLong(offset),
                bytes.getLong(offset + FIRST_SENT),
                bytes.getLong(offset + FIRST_IN_DOUBT),
                ends);
    }
}
