package meridian.frontend.common;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.Packets;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Each message has 100 bytes, and four come in a second. */
class SharedStreamTest {
    private static final long QUARTER_SECOND = 250_000_000;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[100]);
    private final BookOrderAddedEncoder fields =
            new BookOrderAddedEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private long number;

    @Test
    void whatAClientWaitsForIsKeptForTenSecondsAndThenItsRoomIsFreeAgain() {
        SharedStream stream = new SharedStream(1, Packets::write, new SharedStream.Reserve(5_000));
        for (int round = 0; round < 3; round++) {
            long wanted = number + 1;

            flow(stream, 9, wanted);
            assertThat(stream.holds(wanted)).isTrue();

            flow(stream, 4, wanted);
            assertThat(stream.holds(wanted)).isFalse();
            flow(stream, 2, Long.MAX_VALUE);
            assertThat(stream.holds(number - 16)).isFalse();
        }
    }

    @Test
    void neverBeyondTheReserve() {
        SharedStream stream = new SharedStream(1, Packets::write, new SharedStream.Reserve(1_000));

        flow(stream, 9, 1);

        assertThat(stream.holds(1)).isFalse();
        assertThat(stream.holds(number - 12)).isTrue();
    }

    private void flow(SharedStream stream, int seconds, long wanted) {
        for (int count = 0; count < 4 * seconds; count++) {
            fields.time(++number * QUARTER_SECOND);
            stream.append(number, message, 0, message.capacity());
            stream.want(wanted);
            stream.review(number * QUARTER_SECOND);
        }
    }
}
