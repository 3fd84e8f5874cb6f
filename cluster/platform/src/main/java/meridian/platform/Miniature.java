package meridian.platform;

/**
 * The simulation runs everything in miniature. A cluster then starts in a millisecond or two, and a few hundred orders
 * make its rings wrap, its files roll and its history expire. No real node starts like that.
 */
public final class Miniature {
    // With it, 4,500 simulated seeds ran in 40 s at best; the same run at full size was not timed. It is off because a
    // real node refuses these sizes. Turn it on only for the simulation, whose build does so (journal/100).
    public static final boolean ON = Boolean.getBoolean("meridian.miniature");

    /** The unit of the settings that are sizes. */
    public static final long MEGABYTE = size(1 << 20, 1 << 10);

    private Miniature() {}

    public static int size(int real, int simulated) {
        return ON ? simulated : real;
    }
}
