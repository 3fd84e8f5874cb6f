package meridian.core;

/** The venue has moved to rules that this binary lacks. The state is as it was before the record that said so. */
public final class UnknownRulesException extends UnknownVersionException {
    public UnknownRulesException(int version, int newest) {
        super(
                version,
                "the venue needs rules version " + version + ", but this binary has only 1 to " + newest
                        + ": run a newer distribution");
    }
}
