package meridian.core.wire;

/**
 * The hash chain. Each record's value covers the previous value, the record, its outputs and the state after it. The
 * outputs are summed: each names its own stream and number, and the order between streams is not part of the rules.
 */
public final class Chain {
    private long value;
    private long contents;

    public Chain(long value) {
        this.value = value;
    }

    public long value() {
        return value;
    }

    void begin() {
        contents = 0;
    }

    void cover(byte[] bytes, int length) {
        contents += Rapidhash.of(bytes, length);
    }

    public void extend(long stateHash) {
        value = Rapidhash.LIBRARY.hashLongLongLongToLong(value, contents, stateHash);
    }
}
