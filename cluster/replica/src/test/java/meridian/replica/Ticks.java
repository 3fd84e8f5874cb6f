package meridian.replica;

import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.concurrent.UnsafeBuffer;

/** A stream that has a tick whenever a test wants one applied. */
final class Ticks extends SilentTail {
    private long sequence;
    private long timeNanos;

    void applyOne(Follower follower, long nowNanos) {
        sequence = follower.applied() + 1;
        timeNanos = nowNanos;
        follower.decide(nowNanos);
        follower.publishing().publish();
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        if (sequence == 0) {
            return 0;
        }
        handler.onRecord(sequence, timeNanos, RecordKind.TICK, 0, new UnsafeBuffer(new byte[128]), 0, 0);
        sequence = 0;
        return 1;
    }
}
