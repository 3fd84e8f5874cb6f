package meridian.stream.block;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import meridian.stream.Verdict;

/**
 * The timelines of one history, oldest first. Each is the parent of the next, and ends where that begins. History can fork only
 * where a timeline begins, and IDs are random, so a timeline and a number name one record of one cluster for ever.
 */
public record Timelines(List<Timeline> all) {
    /** Stands for the timeline of whatever precedes the first: nothing, or the records of a release that had no timelines. */
    public static final long NO_ID = 0;

    public static final Timelines NONE = new Timelines(List.of());

    private static final int TIMELINE_BYTES = 3 * Long.BYTES;

    /** @param timeNanos the venue time of its first record */
    public record Timeline(long id, long firstSequence, long timeNanos) {
        @Override
        public String toString() {
            return nameOf(id) + " from " + firstSequence + " at "
                    + Instant.EPOCH.plusNanos(timeNanos).truncatedTo(ChronoUnit.SECONDS);
        }
    }

    public Timelines {
        all = List.copyOf(all);
    }

    public static String nameOf(long timelineId) {
        return HexFormat.of().toHexDigits(timelineId);
    }

    public Timelines then(long id, long firstSequence, long timeNanos) {
        List<Timeline> longer = new ArrayList<>(all);
        longer.add(new Timeline(id, firstSequence, timeNanos));
        return new Timelines(longer);
    }

    /** With the timeline that the next block of this history begins, if it begins one. Otherwise this very object. */
    public Timelines through(Block next) {
        return next.timelineId() == currentId()
                ? this
                : then(next.timelineId(), next.firstSequence(), next.timeNanos());
    }

    public boolean isEmpty() {
        return all.isEmpty();
    }

    /** A promotion's timeline has a negative ID, so that the table alone says which of two histories has superseded the other. */
    public static long newPromotionId(RandomGenerator random) {
        return random.nextLong(Long.MIN_VALUE + 1, -1);
    }

    /** How often a standby site has been promoted in this history. Allocates nothing. */
    public int promotions() {
        int count = 0;
        for (int i = 0; i < all.size(); i++) {
            count += all.get(i).id() < 0 ? 1 : 0;
        }
        return count;
    }

    /**
     * Whether this history has replaced the other: it has had more promotions, or as many, of which the last began later. Two sites that
     * cannot reach each other may each be promoted, and the operator's later word stands. Allocates nothing.
     */
    public boolean supersedes(Timelines other) {
        if (promotions() != other.promotions()) {
            return promotions() > other.promotions();
        }
        Timeline own = lastPromotion();
        Timeline theirs = other.lastPromotion();
        return own != null && own.id() != theirs.id() && own.timeNanos() > theirs.timeNanos();
    }

    /** Null if there has been none. */
    private Timeline lastPromotion() {
        for (int i = all.size() - 1; i >= 0; i--) {
            if (all.get(i).id() < 0) {
                return all.get(i);
            }
        }
        return null;
    }

    /** Whether the newest timeline has been decided on, but lies wholly after this number. Only a promotion's is named in advance. */
    public boolean beginsAfter(long sequence) {
        return idAt(sequence) != currentId();
    }

    /** The timelines that have begun by this number. */
    public Timelines upTo(long sequence) {
        return new Timelines(all.stream()
                .filter(timeline -> timeline.firstSequence() <= sequence)
                .toList());
    }

    /** The first number that the two tables give to different timelines, or the largest if there is none. */
    public long partsFromAt(Timelines other) {
        return Stream.concat(all.stream(), other.all.stream())
                .mapToLong(Timeline::firstSequence)
                .filter(first -> idAt(first) != other.idAt(first))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public long currentId() {
        return idAt(Long.MAX_VALUE);
    }

    /** Allocates nothing. */
    public long idAt(long sequence) {
        for (int i = all.size() - 1; i >= 0; i--) {
            if (all.get(i).firstSequence() <= sequence) {
                return all.get(i).id();
            }
        }
        return NO_ID;
    }

    /** Whether the record with this number in that timeline belongs to this history. */
    public Verdict judge(long timelineId, long sequence) {
        return idAt(sequence) == timelineId ? Verdict.SAME_HISTORY : Verdict.OTHER_HISTORY;
    }

    /** The same for a whole block. One from before the first timeline names none, and only the chain can judge it. */
    public boolean admits(Block block) {
        long id = idAt(block.lastSequence());
        return id == NO_ID || id == block.timelineId();
    }

    /** Whether the place is in one of these timelines, but beyond where the next began. */
    public boolean hasGivenUp(HistoryEnd place) {
        return idAt(place.sequence()) != place.timelineId()
                && all.stream().anyMatch(timeline -> timeline.id() == place.timelineId());
    }

    /** Whether this is the earlier table, or that table with more timelines. Allocates nothing. */
    public boolean continues(Timelines earlier) {
        boolean same = all.size() >= earlier.all.size();
        for (int i = 0; same && i < earlier.all.size(); i++) {
            same = all.get(i).equals(earlier.all.get(i));
        }
        return same;
    }

    public int encodedBytes() {
        return Integer.BYTES + all.size() * TIMELINE_BYTES;
    }

    public ByteBuffer encode(ByteBuffer out) {
        out.putInt(all.size());
        all.forEach(timeline ->
                out.putLong(timeline.id()).putLong(timeline.firstSequence()).putLong(timeline.timeNanos()));
        return out;
    }

    /** @throws java.nio.BufferUnderflowException if the bytes end early */
    public static Timelines decode(ByteBuffer in) {
        List<Timeline> all = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            all.add(new Timeline(in.getLong(), in.getLong(), in.getLong()));
        }
        return new Timelines(all);
    }

    @Override
    public String toString() {
        return isEmpty() ? "no timeline" : "timeline " + all.get(all.size() - 1);
    }
}
