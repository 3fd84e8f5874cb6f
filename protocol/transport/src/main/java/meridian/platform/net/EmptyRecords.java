package meridian.platform.net;

import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/**
 * A caller's allowance of TLS records without data: warnings, key updates, or a handshake in crumbs. Each costs the port time, and no
 * role ever hears of them (journal/132).
 */
final class EmptyRecords {
    /** A handshake takes about six. */
    private static final int RECORDS_AT_ONCE = 32;

    private static final long NANOS_PER_RECORD = TimeUnit.SECONDS.toNanos(1);

    /** One record can hold thousands of key updates, so after the handshake a long one counts as several. */
    private static final int BYTES_PER_RECORD = 32;

    private long paidUpNanos = System.nanoTime();

    void charge(int recordBytes, boolean established) throws SSLException {
        long now = System.nanoTime();
        int records = established ? 1 + recordBytes / BYTES_PER_RECORD : 1;
        long owedNanos = Math.max(0, paidUpNanos - now) + records * NANOS_PER_RECORD;
        paidUpNanos = now + owedNanos;
        if (owedNanos > RECORDS_AT_ONCE * NANOS_PER_RECORD) {
            throw new SSLException("too many TLS records without data");
        }
    }
}
