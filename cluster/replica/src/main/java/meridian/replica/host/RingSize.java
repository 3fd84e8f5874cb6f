package meridian.replica.host;

import meridian.platform.ClusterConfig;
import meridian.platform.Miniature;
import meridian.platform.Setting;

/**
 * How much of its newest output a role keeps. That should outlast a client's move to another front end, since the archive may be behind
 * just then (journal/521). A venue that is given a large heap is taken to be a busy one.
 */
final class RingSize {
    private static final long USUAL_HEAP_GB = 4;
    private static final long GB_PER_DOUBLING = 2;

    private static final long RINGFULS_OF_OVERFLOW = Miniature.size(4, 1);
    private static final int LEAST_OVERFLOW_BYTES = Miniature.size(256 << 20, 0);
    private static final int MOST_OVERFLOW_BYTES = 1 << 30;

    private RingSize() {}

    /** With the ring, it lasts for over 2 s of a crash. A role that is later than that has lost its front ends anyway. */
    static int overflowBytes(int ringBytes) {
        return (int) Math.max(LEAST_OVERFLOW_BYTES, Math.min(MOST_OVERFLOW_BYTES, RINGFULS_OF_OVERFLOW * ringBytes));
    }

    /** While no archive answers. */
    static int reserveBytes(int ringBytes) {
        return (int) Math.max(256 * Miniature.MEGABYTE, overflowBytes(ringBytes));
    }

    static int bytes(ClusterConfig cluster, long heapBytes) {
        long megabytes = cluster.get(Setting.RECENT_OUTPUT_MB);
        if (!cluster.settings().containsKey(Setting.RECENT_OUTPUT_MB)) {
            long doublings = (Math.round(heapBytes / (double) (1L << 30)) - USUAL_HEAP_GB) / GB_PER_DOUBLING;
            for (; doublings > 0 && megabytes < Setting.RECENT_OUTPUT_MB.max(); doublings--) {
                megabytes *= 2;
            }
        }
        return (int) (megabytes * Miniature.MEGABYTE);
    }
}
