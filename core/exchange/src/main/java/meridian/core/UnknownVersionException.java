package meridian.core;

/** The venue has moved to a version that this binary lacks. The state is as it was before the record that said so. */
public class UnknownVersionException extends RuntimeException {
    private final int version;

    public UnknownVersionException(int clusterVersion, int newest) {
        this(
                clusterVersion,
                "the venue needs cluster version " + clusterVersion + ", but this binary has none after " + newest
                        + ": run a newer release");
    }

    UnknownVersionException(int version, String message) {
        super(message);
        this.version = version;
    }

    public int version() {
        return version;
    }
}
