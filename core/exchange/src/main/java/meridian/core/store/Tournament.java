package meridian.core.store;

/** A count for each ID of 22 bits, and which ID has the greatest. It is a tree whose nodes each hold the best of one cache line below. */
public final class Tournament {
    private static final int ID_BITS = 22;
    private static final int ID_ONES = (1 << ID_BITS) - 1;
    private static final int ROOT = 1;

    /** A power of the number of children. */
    private static final int FIRST_LEAF = 1 << 24;

    /** Each is a count and then an inverted ID, or 0. */
    private final SummedSlabs nodes;

    public Tournament(Store store) {
        nodes = new SummedSlabs(store);
    }

    public long greatest() {
        return nodes.getLong(ROOT) >>> ID_BITS;
    }

    /** Of equals, it is the lowest. Some count must be positive. */
    public int winner() {
        return ~(int) nodes.getLong(ROOT) & ID_ONES;
    }

    /** No count may become negative. */
    public void add(int id, int change) {
        int node = FIRST_LEAF + id;
        long before = nodes.getLong(node);
        long count = (before >>> ID_BITS) + change;
        long after = count == 0 ? 0 : (count << ID_BITS) | (~id & ID_ONES);
        nodes.setLong(node, after);
        for (node /= Words.PER_LINE; node >= ROOT; node /= Words.PER_LINE) {
            long best = nodes.getLong(node);
            if (best != before && best > after) {
                return;
            }
            before = best;
            after = after > best ? after : bestBelow(node);
            nodes.setLong(node, after);
        }
    }

    private long bestBelow(int node) {
        long best = 0;
        for (int child = 0; child < Words.PER_LINE; child++) {
            best = Math.max(best, nodes.getLong(node * Words.PER_LINE + child));
        }
        return best;
    }
}
