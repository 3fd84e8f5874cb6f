package meridian.client.marketdata;

import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** The messages that one record of the venue's sequence has caused in one instrument's feed. A book is true only before them, and after them all. */
public final class FeedRecord {
    @FunctionalInterface
    public interface Handler {
        void onMessage(DirectBuffer message, int offset, int length);
    }

    /** Each message follows its length. */
    private final ExpandableArrayBuffer messages = new ExpandableArrayBuffer();

    private int end;
    private int count;
    private long sequence;
    private long receivedNanos;

    FeedRecord() {}

    public void forEach(Handler handler) {
        for (int at = 0; at < end; at += Integer.BYTES + messages.getInt(at)) {
            handler.onMessage(messages, at + Integer.BYTES, messages.getInt(at));
        }
    }

    void add(DirectBuffer message, int offset, int length, long nowNanos) {
        if (count++ == 0) {
            sequence = Envelope.sequence(message, offset);
            receivedNanos = nowNanos;
        }
        messages.putInt(end, length);
        messages.putBytes(end + Integer.BYTES, message, offset, length);
        end += Integer.BYTES + length;
    }

    int count() {
        return count;
    }

    long sequence() {
        return sequence;
    }

    /** It had been sequenced by then. */
    long receivedNanos() {
        return receivedNanos;
    }

    void clear() {
        end = count = 0;
    }
}
