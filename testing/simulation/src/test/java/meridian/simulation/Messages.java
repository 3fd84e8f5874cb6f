package meridian.simulation;

import java.util.function.Consumer;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

final class Messages {
    static final String PASSWORD = "open.sesam";

    /** Of that password, with a salt that is the same in every run. */
    static final String CREDENTIAL =
            "00000000000000000000000000000000" + "b14d827111d8d8e8ecb18f498ee034904022ad3cba0886f164df615666078460";

    private Messages() {}

    static <T extends MessageEncoderFlyweight> UnsafeBuffer of(T encoder, Consumer<T> fields) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + encoder.sbeBlockLength()]);
        fields.accept(Envelope.begin(encoder, new MessageHeaderEncoder(), message, 0));
        return message;
    }

    static byte[] copy(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }

    static String text(byte[] message) {
        return MessageText.describe(new UnsafeBuffer(message), 0, message.length);
    }
}
