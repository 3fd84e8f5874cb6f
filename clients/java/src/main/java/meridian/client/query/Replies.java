package meridian.client.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The messages that answer one query. */
final class Replies {
    private final List<DirectBuffer> messages = new ArrayList<>();

    void add(DirectBuffer message, int offset, int length) {
        byte[] copy = new byte[length];
        message.getBytes(offset, copy);
        messages.add(new UnsafeBuffer(copy));
    }

    /** The stamp is on the last message. */
    long sequence() {
        return Envelope.sequence(messages.get(messages.size() - 1), 0);
    }

    long timeNanos() {
        return Envelope.timeNanos(messages.get(messages.size() - 1), 0);
    }

    <D extends MessageDecoderFlyweight, T> List<T> all(D decoder, Function<D, T> read) {
        List<T> values = new ArrayList<>();
        for (DirectBuffer message : messages) {
            if (Envelope.templateId(message, 0) == decoder.sbeTemplateId()) {
                int blockLength = message.capacity() - Envelope.HEADER_BYTES;
                int version = new MessageHeaderDecoder().wrap(message, 0).version();
                decoder.wrap(message, Envelope.HEADER_BYTES, blockLength, version);
                values.add(read.apply(decoder));
            }
        }
        return List.copyOf(values);
    }

    <D extends MessageDecoderFlyweight> D only(D decoder) {
        if (all(decoder, Function.identity()).size() != 1) {
            throw new QueryException(
                    "the answer does not have exactly one message of template " + decoder.sbeTemplateId());
        }
        return decoder;
    }
}
