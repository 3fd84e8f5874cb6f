package meridian.migration.format6;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Every file of format 6 uses CRC-32C. */
final class Checksums {
    private Checksums() {}

    /** Of the remaining bytes, which it leaves unread. */
    static int of(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }
}
