package meridian.platform;

/**
 * The simulation runs everything in miniature. A cluster then starts in a millisecond or two, and a few hundred orders
 * make its rings wrap, its files roll and its history expire. No real node starts like that.
 */
public final class Miniature {
    public static final boolean ON = Boolean.getBoolean("meridian.miniature");

    /** The unit of the settings that are sizes. */
    public static final long MEGABYTE = size(1 << 20, 1 << 10);

    private Miniature() {}

    public static int size(int real, int simulated) {
        return ON ? simulated : real;
    }
}
