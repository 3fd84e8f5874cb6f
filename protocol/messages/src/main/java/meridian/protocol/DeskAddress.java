package meridian.protocol;

/**
 * Names one thread of one front end. A login carries it, so the sequence itself says where a session's responses go, and every
 * replica sends a desk the same ones.
 */
public final class DeskAddress {
    private static final int NODE_BITS = 10;
    private static final int COUNTER_BITS = 18;

    private DeskAddress() {}

    /** It fits a login's {@code gatewayId}, for desks 0 to 15. */
    public static int of(int nodeId, int desk) {
        return desk << NODE_BITS | nodeId;
    }

    public static int nodeId(int address) {
        return address & (1 << NODE_BITS) - 1;
    }

    /** Unlike the token of any other login that could be racing with this one. */
    public static long token(int incarnation, int address, long loginsSoFar) {
        return (long) incarnation << Integer.SIZE
                | (long) address << COUNTER_BITS
                | loginsSoFar & (1 << COUNTER_BITS) - 1;
    }

    public static int inToken(long token) {
        return (int) token >>> COUNTER_BITS;
    }
}
