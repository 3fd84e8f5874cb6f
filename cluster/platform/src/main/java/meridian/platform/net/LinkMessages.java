package meridian.platform.net;

import meridian.protocol.links.MessageHeaderDecoder;
import meridian.protocol.links.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Puts the messages of {@code links.xml} in frames, and takes them out. It serves one thread, and one message each way at a time. */
public final class LinkMessages {
    public static final int HEADER_BYTES = MessageHeaderEncoder.ENCODED_LENGTH;

    /** In place of the template ID of a frame that holds no whole message. */
    public static final int MALFORMED = 0;

    private static final int LARGEST_BLOCK_BYTES = 120;

    private final MessageHeaderEncoder headerOut = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();
    private final UnsafeBuffer out = new UnsafeBuffer(new byte[HEADER_BYTES + LARGEST_BLOCK_BYTES]);
    private final UnsafeBuffer in = new UnsafeBuffer(new byte[LARGEST_BLOCK_BYTES]);
    private int outBytes;
    private int bodyOffset;
    private int bodyBytes;

    /** Begins a message without a body, for {@link #send}. */
    public <E extends MessageEncoderFlyweight> E begin(E encoder) {
        outBytes = HEADER_BYTES + encoder.sbeBlockLength();
        return begin(encoder, out, 0);
    }

    /** Begins a message in the caller's own frame. */
    public <E extends MessageEncoderFlyweight> E begin(E encoder, MutableDirectBuffer frame, int offset) {
        headerOut
                .wrap(frame, offset)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(encoder.sbeSchemaId())
                .version(encoder.sbeSchemaVersion());
        frame.setMemory(offset + HEADER_BYTES, encoder.sbeBlockLength(), (byte) 0);
        encoder.wrap(frame, offset + HEADER_BYTES);
        return encoder;
    }

    /** Queues the message that was last begun. */
    public void send(Link link) {
        link.send(out, 0, outBytes);
    }

    public void sendAndFlush(Link link) {
        send(link);
        link.flush();
    }

    /** Returns the frame's template ID, which a later release may have added, or {@link #MALFORMED}. */
    public int read(DirectBuffer frame, int offset, int length) {
        headerIn.wrap(frame, offset);
        if (length < HEADER_BYTES
                || headerIn.schemaId() != MessageHeaderDecoder.SCHEMA_ID
                || headerIn.blockLength() > length - HEADER_BYTES) {
            return MALFORMED;
        }
        bodyOffset = offset + HEADER_BYTES + headerIn.blockLength();
        bodyBytes = offset + length - bodyOffset;
        return headerIn.templateId();
    }

    /** The fields of the message that was last read. Those that its sender lacks are 0. */
    public <D extends MessageDecoderFlyweight> D as(D decoder) {
        int known = decoder.sbeBlockLength();
        int sent = Math.min(known, headerIn.blockLength());
        in.putBytes(0, headerIn.buffer(), headerIn.offset() + HEADER_BYTES, sent);
        in.setMemory(sent, known - sent, (byte) 0);
        decoder.wrap(in, 0, known, decoder.sbeSchemaVersion());
        return decoder;
    }

    /** Where the body of the message that was last read begins in its buffer. */
    public int bodyOffset() {
        return bodyOffset;
    }

    public int bodyBytes() {
        return bodyBytes;
    }
}
