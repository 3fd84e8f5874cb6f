package meridian.harness.traffic;

/**
 * Sizes aggressive orders so that they cross the wanted number of levels on average. Traders do not watch the book, so
 * this learns from their own fills: each order makes the size a little larger, and each level crossed a little smaller.
 */
final class SweepSize {
    private static final double GAIN = 0.002;
    /** In mean resting orders. Beyond it, sweeps of books too dense for the workload would only empty them. */
    private static final double LARGEST_PER_LEVEL = 3;

    private static final double SMALLEST = 0.1;

    private double wantedLevels;
    private double size;

    void aimAt(double levels) {
        if (Math.max(1, levels) != wantedLevels) {
            wantedLevels = Math.max(1, levels);
            size = SMALLEST + 1.5 * (wantedLevels - 1);
        }
    }

    void onSweep() {
        size = Math.min(size * (1 + GAIN), LARGEST_PER_LEVEL * wantedLevels);
    }

    void onLevel() {
        size = Math.max(size * (1 - GAIN / wantedLevels), SMALLEST);
    }

    double meanLots() {
        return size * Market.MEAN_ORDER_LOTS;
    }
}
