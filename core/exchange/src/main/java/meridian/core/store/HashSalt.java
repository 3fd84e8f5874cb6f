package meridian.core.store;

import java.security.SecureRandom;

/**
 * Keeps traders from choosing keys that collide in an index. It differs between processes, which is safe because it only
 * decides where in an index an entry lies, and no index is ever read in that order.
 */
public final class HashSalt {
    private static final long VALUE = new SecureRandom().nextLong();

    private HashSalt() {}

    /** Only the upper half is well mixed. */
    public static long mix(long key) {
        long mixed = (key + VALUE) * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    }
}
