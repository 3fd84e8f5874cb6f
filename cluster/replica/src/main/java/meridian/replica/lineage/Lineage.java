package meridian.replica.lineage;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Enough of a history to judge a file that is older than the stream: when it began, and where it stood still for longest.
 * Histories part only during an outage, and what was abandoned is older than the record that ended that outage. Every snapshot
 * carries one, and it is the same in every replica.
 */
public record Lineage(List<Outage> outages) {
    public static final Lineage EMPTY = new Lineage(List.of());

    /** Giving up records takes an operator, and so far longer than this. */
    public static final long SHORTEST_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MOST_OUTAGES = 256;

    /** The number and time of the record that ended it. The first record ends the longest of all. */
    public record Outage(long sequence, long timeNanos, long lengthNanos) {}

    public Lineage with(long sequence, long timeNanos, long lengthNanos) {
        List<Outage> all = new ArrayList<>(outages);
        all.add(new Outage(sequence, timeNanos, sequence == 1 ? Long.MAX_VALUE : lengthNanos));
        all.sort(Comparator.comparingLong(Outage::lengthNanos).reversed());
        return new Lineage(List.copyOf(all.subList(0, Math.min(all.size(), MOST_OUTAGES))));
    }

    public long originNanos() {
        return outages.isEmpty() ? 0 : outages.get(0).timeNanos();
    }

    public boolean excludes(Stamp stamp) {
        return stamp.originNanos() != originNanos()
                || outages.stream()
                        .anyMatch(outage ->
                                outage.sequence() <= stamp.sequence() && outage.timeNanos() > stamp.timeNanos());
    }

    public void writeTo(DataOutput out) throws IOException {
        out.writeShort(outages.size());
        for (Outage outage : outages) {
            out.writeLong(outage.sequence());
            out.writeLong(outage.timeNanos());
            out.writeLong(outage.lengthNanos());
        }
    }

    public static Lineage readFrom(DataInput in) throws IOException {
        List<Outage> outages = new ArrayList<>();
        for (int left = in.readUnsignedShort(); left > 0; left--) {
            outages.add(new Outage(in.readLong(), in.readLong(), in.readLong()));
        }
        return new Lineage(List.copyOf(outages));
    }
}
