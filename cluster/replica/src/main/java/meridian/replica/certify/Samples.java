package meridian.replica.certify;

/** The last values of a number that is sampled at a steady pace. */
final class Samples {
    static final int KEPT = 64;

    private final long[] values = new long[KEPT];
    private int newest;

    void add(long value) {
        newest = (newest + 1) % KEPT;
        values[newest] = value;
    }

    /** @param samples 0 for the newest, and less than {@link #KEPT} */
    long ago(int samples) {
        return values[(newest + KEPT - samples) % KEPT];
    }

    long growthOver(int samples) {
        return ago(0) - ago(samples);
    }

    /** For how many samples a number that only grows has been above this, up to {@link #KEPT}. */
    int samplesAbove(long value) {
        int samples = 0;
        while (samples < KEPT && ago(samples) > value) {
            samples++;
        }
        return samples;
    }
}
