package meridian.core.store;

import java.security.SecureRandom;

/**
 * Keeps traders from choosing keys that collide in an index. It differs between processes, which is safe because it only
 * decides where in an index an entry lies, and no index is ever read in that order.
 */
public final class HashSalt {
    public static final long VALUE = new SecureRandom().nextLong();

    private HashSalt() {}
}
