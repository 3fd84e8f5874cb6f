package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.OrderName;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OnceDecoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The venue stores a signature's time, and comes to refuse all of the key's requests up to it. */
class WrongClockTest {
    private static final long VENUE_MILLIS = 1_800_000_000_000L;
    private static final long VENUE_NANOS = MILLISECONDS.toNanos(VENUE_MILLIS);

    @Test
    void anOrderFromTheFutureIsNotSent() {
        assertThat(OrderRequests.fitToVenueTime(signed(order(), HOURS.toMillis(1)), VENUE_NANOS))
                .isFalse();
    }

    @Test
    void aCancelFromTheFutureIsSentWithoutThatTime() {
        for (byte[] cargo :
                new byte[][] {OrderRequests.cancel(1, OrderName.tag("mine")).byteArray(), {}}) {
            UnsafeBuffer request = signed(cargo, HOURS.toMillis(1));

            assertThat(OrderRequests.fitToVenueTime(request, VENUE_NANOS)).isTrue();
            assertThat(millisAhead(request)).isBetween(0L, 5_000L);
        }
    }

    @Test
    void aSoundRequestKeepsItsTime() {
        UnsafeBuffer request = signed(order(), 1_000);

        assertThat(OrderRequests.fitToVenueTime(request, VENUE_NANOS)).isTrue();
        assertThat(millisAhead(request)).isEqualTo(1_000);
    }

    static byte[] order() {
        byte[] order = new byte[Envelope.HEADER_BYTES + ExtendedOrderEncoder.BLOCK_LENGTH];
        Envelope.begin(new ExtendedOrderEncoder(), new MessageHeaderEncoder(), new UnsafeBuffer(order), 0);
        return order;
    }

    private static UnsafeBuffer signed(byte[] cargo, long millisAhead) {
        return OrderRequests.once(new Keyring.Signed(null, "0123456789abcdef", VENUE_MILLIS + millisAhead), cargo);
    }

    private static long millisAhead(UnsafeBuffer request) {
        return new OnceDecoder()
                        .wrapAndApplyHeader(request, 0, new MessageHeaderDecoder())
                        .madeAt()
                - VENUE_MILLIS;
    }
}
