package meridian.core.wire;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The hash chain. Each record's value covers the previous value, the record, its outputs and the state after it. The
 * outputs are summed: each names its own stream and number, and the order between streams is not part of the rules.
 */
public final class Chain {
    private static final Hasher64 HASHER = Hashing.rapidhashV3();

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
        contents += HASHER.hashBytesToLong(bytes, 0, length);
    }

    public void extend(long stateHash) {
        value = HASHER.hashLongLongLongToLong(value, contents, stateHash);
    }
}
