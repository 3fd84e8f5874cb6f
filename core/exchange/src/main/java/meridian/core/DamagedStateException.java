package meridian.core;

/** The state is not what this replica last made it. Nothing more may be said or saved from it. */
public final class DamagedStateException extends RuntimeException {
    public DamagedStateException(String message) {
        super(message);
    }
}
