package meridian.core;

/** The state is not what this replica last made it. Nothing more may be said or saved from it. */
public final class DamagedStateException extends RuntimeException {
    public DamagedStateException(String message) {
        super(message);
    }

    /** Unlike {@code assert}, this is always on. */
    public static void invariant(boolean holds, String promise) {
        if (!holds) {
            throw new DamagedStateException("broken invariant: " + promise);
        }
    }
}
