package meridian.frontend.clearing;

import java.util.function.Consumer;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.FixRequestKind;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds out whether an engine is still behind a resetting Logon that may have been held up. The Logon is answered before the core has
 * accepted it, which needs no number of the stream, since the engine expects 1. What it sends is kept until the core has decided.
 */
final class Probation {
    private static final String TEST_ID = "RESET";
    private static final int MOST_KEPT_BYTES = 16 << 10;

    private final FixReader reader = new FixReader(this::onMessage, garbled -> {});
    private final ExpandableArrayBuffer kept = new ExpandableArrayBuffer();
    private int keptBytes;
    private boolean isPassed;

    Probation(SessionWriter writer, SessionMessage answer) {
        writer.send(answer, 1);
        writer.send(SessionMessage.testRequest(TEST_ID), 2);
    }

    void onFrame(DirectBuffer frame, int offset, int length) {
        kept.putBytes(keptBytes, frame, offset, length);
        keptBytes += length;
        reader.read(frame, offset, length);
    }

    /** For an engine that has nothing to show. */
    Probation pass() {
        isPassed = true;
        return this;
    }

    boolean isPassed() {
        return isPassed;
    }

    boolean isFull() {
        return keptBytes > MOST_KEPT_BYTES;
    }

    DirectBuffer kept() {
        return new UnsafeBuffer(kept, 0, keptBytes);
    }

    /** For an engine that has hung up. */
    void replay(Consumer<FixMessage> handler) {
        try {
            new FixReader(handler, garbled -> {}).read(kept, 0, keptBytes);
        } catch (FixFormatException e) {
            // This would have ended the connection, so nothing after it counts.
        }
    }

    /** No engine may send a request before it has had the answer. */
    private void onMessage(FixMessage message) {
        boolean answersTest = message.type() == Fix.HEARTBEAT
                && message.has(Tag.TEST_REQ_ID)
                && message.text(Tag.TEST_REQ_ID).equals(TEST_ID);
        isPassed |= answersTest || TraderRequest.kindOf(message) != FixRequestKind.None;
    }
}
