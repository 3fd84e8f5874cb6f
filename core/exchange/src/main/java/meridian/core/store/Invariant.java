package meridian.core.store;

import meridian.core.DamagedStateException;

/** Apart from {@link DamagedStateException} because the compiler does not inline the methods of an exception class. */
public final class Invariant {
    private Invariant() {}

    /** Unlike {@code assert}, this is always on. */
    public static void invariant(boolean holds, String promise) {
        if (!holds) {
            throw new DamagedStateException("broken invariant: " + promise);
        }
    }
}
