package meridian.platform.disk;

import java.util.zip.CRC32C;

/** For a small file whose first four bytes are the CRC-32C of the rest. */
public final class LeadingChecksum {
    private LeadingChecksum() {}

    public static int of(byte[] file) {
        CRC32C crc = new CRC32C();
        crc.update(file, Integer.BYTES, file.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
