package meridian.core.wire;

import meridian.core.ChainListener;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Hands on the outputs in each {@link Transcript}, and extends the hash chain. It reads no state, so any one thread at a time may run it.
 *
 * <p>A record's chain value covers the previous value, the record, its outputs and the state after it. The outputs are summed:
 * each names its own stream and number, and the order between streams is not part of the rules.
 */
public final class Publisher {
    private static final Channel[] CHANNELS = Channel.values();

    private final OutputHandler handler;
    private final UnsafeBuffer messages = new UnsafeBuffer();
    private long chain;

    public Publisher(long chain, OutputHandler handler) {
        this.chain = chain;
        this.handler = handler;
    }

    public long chain() {
        return chain;
    }

    /** Empties the transcript. */
    public void publish(Transcript transcript, ChainListener listener) {
        byte[] bytes = transcript.bytes;
        int end = transcript.whole;
        transcript.whole = 0;
        messages.wrap(bytes);
        long contents = 0;
        for (int at = 0; at < end; ) {
            long head = Bytes.int64(bytes, at);
            int kind = (int) head;
            int upperHalf = (int) (head >>> Integer.SIZE);
            long number = Bytes.int64(bytes, at + Transcript.NUMBER);
            if (kind >= 0) {
                int length = Transcript.BLOCK + (char) Bytes.int16(bytes, at + Transcript.MESSAGE);
                contents += Rapidhash.of(bytes, at, length);
                handler.onOutput(
                        CHANNELS[kind],
                        upperHalf,
                        number,
                        messages,
                        at + Transcript.MESSAGE,
                        length - Transcript.MESSAGE);
                at += Transcript.inWholeWords(length);
            } else if (kind == Transcript.INPUT) {
                contents = Rapidhash.of(bytes, at + Long.BYTES, upperHalf);
                at += Transcript.inWholeWords(Long.BYTES + upperHalf);
            } else {
                chain = Rapidhash.LIBRARY.hashLongLongLongToLong(
                        chain, contents, Bytes.int64(bytes, at + Transcript.STATE_HASH));
                listener.onChain(number, chain);
                at += Transcript.END_BYTES;
            }
        }
    }
}
