package meridian.sequencer.peer;

import java.util.Arrays;
import java.util.function.Consumer;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * One message of {@code links.xml} between sequencers. Each member sends its requests over a link that it dialled, and the answers
 * come back on that link. The first field of every message is the number of the call.
 */
public record PeerFrame(int template, byte[] bytes, int bodyOffset) {
    /** The call number of a request that wants no answer. */
    public static final long NO_ANSWER = 0;

    private static final int CALL_OFFSET = LinkMessages.HEADER_BYTES;
    private static final byte[] NO_BODY = {};

    public static <E extends MessageEncoderFlyweight> PeerFrame of(E message, Consumer<E> fields) {
        return of(message, fields, NO_BODY);
    }

    public static PeerFrame of(MessageEncoderFlyweight message, byte[] body) {
        return of(message, noFields -> {}, body);
    }

    public static <E extends MessageEncoderFlyweight> PeerFrame of(E message, Consumer<E> fields, byte[] body) {
        PeerFrame frame = in(new byte[lengthOf(message, body.length)], message);
        fields.accept(message);
        System.arraycopy(body, 0, frame.bytes, frame.bodyOffset, body.length);
        return frame;
    }

    public static int lengthOf(MessageEncoderFlyweight message, int bodyBytes) {
        return LinkMessages.HEADER_BYTES + message.sbeBlockLength() + bodyBytes;
    }

    /** Begins a frame in the caller's array. The caller fills in the body. */
    public static PeerFrame in(byte[] bytes, MessageEncoderFlyweight message) {
        new LinkMessages().begin(message, new UnsafeBuffer(bytes), 0);
        return new PeerFrame(message.sbeTemplateId(), bytes, lengthOf(message, 0));
    }

    /** Copies the frame. Returns null unless it holds a message with a call number. */
    static PeerFrame read(LinkMessages messages, DirectBuffer frame, int offset, int length) {
        int template = messages.read(frame, offset, length);
        if (template == LinkMessages.MALFORMED || messages.bodyOffset() < offset + CALL_OFFSET + Long.BYTES) {
            return null;
        }
        byte[] bytes = new byte[length];
        frame.getBytes(offset, bytes);
        return new PeerFrame(template, bytes, messages.bodyOffset() - offset);
    }

    public long call() {
        return new UnsafeBuffer(bytes).getLong(CALL_OFFSET);
    }

    public PeerFrame numbered(long call) {
        new UnsafeBuffer(bytes).putLong(CALL_OFFSET, call);
        return this;
    }

    public <D extends MessageDecoderFlyweight> D as(D decoder) {
        LinkMessages messages = new LinkMessages();
        messages.read(new UnsafeBuffer(bytes), 0, bytes.length);
        return messages.as(decoder);
    }

    public int bodyBytes() {
        return bytes.length - bodyOffset;
    }

    public byte[] body() {
        return Arrays.copyOfRange(bytes, bodyOffset, bytes.length);
    }

    public void answer(Link link, PeerFrame answer) {
        answer.numbered(call()).sendOn(link);
    }

    public void sendOn(Link link) {
        link.send(new UnsafeBuffer(bytes), 0, bytes.length);
        link.flush();
    }
}
