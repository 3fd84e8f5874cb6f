package meridian.frontend.feeds.snapshot;

import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/** Checksums for what a front end keeps of a book. No second copy is compared with that, so nothing else would find damage to it. */
public final class Sums {
    private Sums() {}

    /** For a buffer on the heap. */
    public static int of(DirectBuffer bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.byteArray(), bytes.wrapAdjustment() + offset, length);
        return (int) crc.getValue();
    }

    /** It differs if either alone does. A total of these can be kept up to date without reading its other terms. */
    public static long of(long first, long second) {
        return mix(mix(first) + second);
    }

    private static long mix(long value) {
        long mixed = value * 0x9E37_79B9_7F4A_7C15L;
        return mixed ^ mixed >>> 32;
    }
}
