package meridian.core.stages;

import meridian.core.store.Shards;

/**
 * How a core divides its work. None of it changes any result.
 *
 * @param shortestRun fewer requests than this are left to the caller's thread
 * @param givesUp whether to leave everything to that thread for a while when many attempts have failed
 */
public record Staging(int threads, int shortestRun, int longestRun, boolean givesUp) {
    public static final int MOST_THREADS = Shards.COUNT;
    public static final int LONGEST_RUN = Run.CAPACITY;

    private static final int USUAL_SHORTEST_RUN = 64;

    public Staging {
        if (threads < 1 || threads > MOST_THREADS) {
            throw new IllegalArgumentException("a core has 1 to " + MOST_THREADS + " threads, not " + threads);
        }
        if (shortestRun < 1 || shortestRun > longestRun || longestRun > LONGEST_RUN) {
            throw new IllegalArgumentException("runs cannot be " + shortestRun + " to " + longestRun + " long");
        }
    }

    public static Staging on(int threads) {
        return new Staging(threads, USUAL_SHORTEST_RUN, LONGEST_RUN, true);
    }
}
