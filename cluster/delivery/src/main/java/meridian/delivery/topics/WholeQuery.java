package meridian.delivery.topics;

import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A {@link Query} that has more to say than its subject, with the client's own message. The answer is the same. */
public record WholeQuery(Query query, DirectBuffer message) {
    public static final int TOPIC = Query.TOPIC + 1;

    public static WholeQuery decode(DirectBuffer body) {
        int end = Integer.BYTES + body.getInt(0);
        return new WholeQuery(
                Query.decode(new UnsafeBuffer(body, end, body.capacity() - end)),
                new UnsafeBuffer(body, Integer.BYTES, body.getInt(0)));
    }

    public DirectBuffer encode() {
        DirectBuffer rest = query.encode();
        int end = Integer.BYTES + message.capacity();
        UnsafeBuffer body = new UnsafeBuffer(new byte[end + rest.capacity()]);
        body.putInt(0, message.capacity());
        body.putBytes(Integer.BYTES, message, 0, message.capacity());
        body.putBytes(end, rest, 0, rest.capacity());
        return body;
    }

    /** A field that the message lacks reads as 0, so reading one never throws on the core's thread. */
    public <D extends MessageDecoderFlyweight> D as(D decoder) {
        byte[] block = new byte[decoder.sbeBlockLength()];
        int length = Math.min(block.length, message.capacity() - Envelope.HEADER_BYTES);
        if (length > 0) {
            message.getBytes(Envelope.HEADER_BYTES, block, 0, length);
        }
        decoder.wrap(new UnsafeBuffer(block), 0, block.length, decoder.sbeSchemaVersion());
        return decoder;
    }
}
