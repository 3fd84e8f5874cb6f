package meridian.migration.format6;

import java.nio.ByteBuffer;

/**
 * The place in one history where a file ends.
 *
 * @param digest of the block that holds the record
 * @param originNanos the time of the history's first record
 */
public record OldStamp(long sequence, long digest, long timeNanos, long originNanos) {
    static final int BYTES = 4 * Long.BYTES;

    static OldStamp readFrom(ByteBuffer bytes) {
        return new OldStamp(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    }
}
