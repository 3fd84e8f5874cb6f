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

    /** The JDK's engine takes thousands of key updates from one record, so there a long one may count as several. */
    private static final int BYTES_PER_RECORD = 32;

    private long paidUpNanos = System.nanoTime();

    /** A record is refused for the debt before it, and not for its length, which may all be padding. */
    void charge(int recordBytes, boolean mayHoldMany) throws SSLException {
        long now = System.nanoTime();
        int records = mayHoldMany ? 1 + recordBytes / BYTES_PER_RECORD : 1;
        long owedNanos = Math.max(0, paidUpNanos - now);
        paidUpNanos = now + owedNanos + records * NANOS_PER_RECORD;
        if (owedNanos > (RECORDS_AT_ONCE - 1) * NANOS_PER_RECORD) {
            throw new SSLException("too many TLS records without data");
        }
    }
}
