package meridian.harness.differential;

import java.util.Comparator;
import java.util.List;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.reference.check.Messages;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A copy of one message that the core or the model gave. */
record Output(Channel channel, int key, long number, UnsafeBuffer message) {
    /** Only the order within a stream is defined, and sorting is stable. */
    static final Comparator<Output> BY_STREAM =
            Comparator.comparing(Output::channel).thenComparingInt(Output::key);

    static OutputHandler collectInto(List<Output> outputs) {
        return (channel, key, number, message, offset, length) ->
                outputs.add(new Output(channel, key, number, copy(message, offset, length)));
    }

    static UnsafeBuffer copy(DirectBuffer source, int offset, int length) {
        byte[] bytes = new byte[length];
        source.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }

    @Override
    public String toString() {
        return channel + " " + key + " #" + number + " " + Messages.describe(message);
    }
}
