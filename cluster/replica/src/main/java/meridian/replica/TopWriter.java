package meridian.replica;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import meridian.protocol.RecordKind;

/** Finds the session that adds most to the sequence, so that an alert about disks can name it. For the core's thread. */
final class TopWriter {
    /** A prime, so that sessions which take turns are all sampled. */
    private static final int RECORDS_PER_SAMPLE = 251;

    private static final long PERIOD_SECONDS = 60;

    /** Whoever writes more than one part in so many is never displaced for good. */
    private static final int CANDIDATES = 64;

    record Rate(int sessionId, long bytesPerSecond) {}

    private final int[] sessions = new int[CANDIDATES];
    private final long[] bytes = new long[CANDIDATES];

    /** What a candidate took over from the one that it displaced. */
    private final long[] inheritedBytes = new long[CANDIDATES];

    private long period;
    private volatile Rate top = new Rate(0, 0);

    void onRecord(long sequence, long timeNanos, RecordKind kind, int writerId, int length) {
        if (sequence % RECORDS_PER_SAMPLE == 0) {
            long present = TimeUnit.NANOSECONDS.toSeconds(timeNanos) / PERIOD_SECONDS;
            if (present != period) {
                endPeriod();
                period = present;
            }
            if (kind == RecordKind.REQUEST) {
                count(writerId, length);
            }
        }
    }

    /** In the last whole minute. For any thread. */
    Rate top() {
        return top;
    }

    private void count(int sessionId, int length) {
        int least = 0;
        for (int place = 0; place < CANDIDATES; place++) {
            if (sessions[place] == sessionId) {
                bytes[place] += length;
                return;
            }
            least = bytes[place] < bytes[least] ? place : least;
        }
        sessions[least] = sessionId;
        inheritedBytes[least] = bytes[least];
        bytes[least] += length;
    }

    private void endPeriod() {
        int most = 0;
        for (int place = 1; place < CANDIDATES; place++) {
            most = ownBytes(place) > ownBytes(most) ? place : most;
        }
        top = new Rate(sessions[most], ownBytes(most) * RECORDS_PER_SAMPLE / PERIOD_SECONDS);
        Arrays.fill(sessions, 0);
        Arrays.fill(bytes, 0);
        Arrays.fill(inheritedBytes, 0);
    }

    private long ownBytes(int place) {
        return bytes[place] - inheritedBytes[place];
    }
}
