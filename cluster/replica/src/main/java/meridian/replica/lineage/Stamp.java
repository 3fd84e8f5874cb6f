package meridian.replica.lineage;

import java.nio.ByteBuffer;

/**
 * The place in one history where a saved file ends. A number alone will not do: another cluster has the same numbers, and so has
 * this one again after records were lost for good.
 *
 * @param digest of the block that holds the record
 * @param timeNanos the record's
 * @param originNanos the time of the history's first record
 */
public record Stamp(long sequence, long digest, long timeNanos, long originNanos) {
    public static final int BYTES = 4 * Long.BYTES;
    /** Of the empty venue, with which every history begins. */
    public static final Stamp EMPTY = new Stamp(0, 0, 0, 0);

    public static Stamp readFrom(ByteBuffer bytes) {
        return new Stamp(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    }

    public ByteBuffer writeTo(ByteBuffer bytes) {
        return bytes.putLong(sequence).putLong(digest).putLong(timeNanos).putLong(originNanos);
    }
}
