package meridian.replica;

import meridian.core.Core;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Fault injection. To switch rules one record early a core must see ahead, so this keeps it one record behind. */
final class Foresight implements RecordHandler {
    private final Core core;
    private final RecordHandler follower;
    private Runnable held;

    Foresight(Core core, RecordHandler follower) {
        this.core = core;
        this.follower = follower;
    }

    boolean wanted() {
        return held != null || core.needsForesight();
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        core.foresee(kind, writerId, payload, offset, length);
        if (held != null) {
            held.run();
        }
        UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
        copy.putBytes(0, payload, offset, length);
        held = () -> follower.onRecord(sequence, timeNanos, kind, writerId, copy, 0, length);
        if (!core.needsForesight()) {
            held.run();
            held = null;
        }
    }
}
