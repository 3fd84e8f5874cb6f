package meridian.replica.lineage;

import java.nio.ByteBuffer;
import meridian.stream.Verdict;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/**
 * The place in one history where a saved file ends. A number alone will not do: another cluster has the same numbers, and so has
 * this one again after records were lost for good.
 *
 * @param digest of the block that holds the record
 * @param timelineId of the timeline that the record is in
 */
public record Stamp(long sequence, long digest, long timelineId) {
    public static final int BYTES = 3 * Long.BYTES;
    /** Of the empty venue, with which every history begins. */
    public static final Stamp EMPTY = new Stamp(0, 0, Timelines.NO_ID);

    public static Stamp readFrom(ByteBuffer bytes) {
        return new Stamp(bytes.getLong(), bytes.getLong(), bytes.getLong());
    }

    public ByteBuffer writeTo(ByteBuffer bytes) {
        return bytes.putLong(sequence).putLong(digest).putLong(timelineId);
    }

    /** Only the block that holds the record, or the one that follows it, can tell. */
    public boolean isContradictedBy(Block block) {
        return block.contains(sequence)
                ? block.digest() != digest
                : block.firstSequence() == sequence + 1 && block.previousDigest() != digest;
    }

    public HistoryEnd end() {
        return HistoryEnd.at(timelineId, sequence);
    }

    public boolean isForeignTo(Timelines history) {
        return history.judge(timelineId, sequence) == Verdict.OTHER_HISTORY;
    }
}
