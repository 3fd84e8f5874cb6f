package meridian.core.wire;

import java.util.List;
import meridian.core.ChainListener;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.version.ClusterVersions;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes and hands on the outputs in each {@link Transcript}, and extends the hash chain. It reads no state, so any one thread at a time may run it.
 *
 * <p>A record's chain value covers the previous value, the record, its outputs and the state after it. The outputs are summed:
 * each names its own stream and number, and the order between streams is not part of the rules.
 */
public final class Publisher {
    private static final Channel[] CHANNELS = Channel.values();

    private final OutputHandler handler;
    private final Draft draft = new Draft();
    private final UnsafeBuffer messages = new UnsafeBuffer(draft.bytes);
    private final Encoder encoder;
    private long outputsHash;

    private long chain;

    public Publisher(ClusterVersions known, long chain, OutputHandler handler) {
        this.encoder = new Encoder(known, draft);
        this.chain = chain;
        this.handler = handler;
    }

    /** The channel as the chain has it. */
    static int code(Channel channel) {
        return List.of(CHANNELS).indexOf(channel);
    }

    public long chain() {
        return chain;
    }

    /** Empties the transcript. */
    public void publish(Transcript transcript, ChainListener listener) {
        int end = transcript.whole;
        transcript.whole = 0;
        outputsHash = 0;
        // In two passes, since a processor stalls on a word that it has only just written in pieces.
        for (int at = 0; at < end; ) {
            at = encoder.encode(transcript.bytes, at, end);
            handOn(listener);
        }
    }

    private void handOn(ChainListener listener) {
        byte[] bytes = draft.bytes;
        int end = draft.end;
        draft.end = 0;
        for (int at = 0; at < end; ) {
            long stream = Bytes.int64(bytes, at);
            long number = Bytes.int64(bytes, at + Draft.NUMBER);
            if ((int) stream == Draft.END) {
                long contents = Bytes.int64(bytes, at + Draft.INPUT_HASH) + outputsHash;
                chain = Rapidhash.LIBRARY.hashLongLongLongToLong(
                        chain, contents, Bytes.int64(bytes, at + Draft.STATE_HASH));
                outputsHash = 0;
                listener.onChain(number, chain);
                at += Draft.END_BYTES;
            } else {
                int length = Draft.BLOCK + (char) Bytes.int16(bytes, at + Draft.MESSAGE);
                outputsHash += Rapidhash.of(bytes, at, length);
                int key = (int) (stream >>> Integer.SIZE);
                handler.onOutput(
                        CHANNELS[(int) stream], key, number, messages, at + Draft.MESSAGE, length - Draft.MESSAGE);
                at += Transcript.inWholeWords(length);
            }
        }
    }
}
