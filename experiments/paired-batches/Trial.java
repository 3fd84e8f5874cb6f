package meridian.core.store;

/** A trial's code asks for its bit. Those of -Dmask are drawn anew for each batch, those of -Dfixed are on, and the compiler drops the rest. */
public final class Trial {
    public static final int MASK = Integer.getInteger("mask", 0), FIXED = Integer.getInteger("fixed", 0);
    public static int bits;

    public static boolean on(int bit) {
        return (MASK >> bit & 1) != 0 ? (bits >> bit & 1) != 0 : (FIXED >> bit & 1) != 0;
    }
}
