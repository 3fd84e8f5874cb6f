package meridian.frontend.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LevelEncodingTest {
    /** The archive can hold one after a rollback. */
    @Test
    void aMessageOfALaterReleaseIsPassedOnAsItIs() {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + BookOrderAddedEncoder.BLOCK_LENGTH]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        new BookOrderAddedEncoder()
                .wrapAndApplyHeader(message, 0, header)
                .number(5)
                .orderId(1)
                .side(Side.Buy)
                .price(2);
        header.templateId(179);
        byte[] packet = new byte[256];

        int end = new LevelEncoding().write(message, 0, message.capacity(), new UnsafeBuffer(packet), 0);

        assertThat(Arrays.copyOf(packet, end)).endsWith(message.byteArray());
    }
}
