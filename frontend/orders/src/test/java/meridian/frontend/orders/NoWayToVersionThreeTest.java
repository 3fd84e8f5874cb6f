package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetVersionEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Version 3 would end protections and cancel timers without a word (TO4). */
class NoWayToVersionThreeTest {
    private static final int OPERATOR = 50;

    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void theSequenceRejectsTheSwitch() {
        venue.openSession(OPERATOR, SessionKind.Operator);
        venue.runMillis(20);
        BareClient operator = BareClient.loggedIn(venue, 1, OPERATOR, 0);

        operator.request(switchTo(3));
        venue.runMillis(20);

        assertThat(operator.last())
                .isInstanceOfSatisfying(
                        Response.Rejected.class,
                        rejected -> assertThat(rejected.reason()).isEqualTo(RejectReason.VersionOutOfReach));
    }

    @Test
    void itIsAlsoFoundInsideARequestThatActsOnce() {
        UnsafeBuffer cargo = switchTo(3);
        UnsafeBuffer once = new UnsafeBuffer(new byte[Envelope.ONCE_CARGO_OFFSET + cargo.capacity()]);
        once.putBytes(
                0,
                Messages.of(new OnceEncoder(), outer -> outer.clientOrderId(1)).byteArray());
        once.putBytes(Envelope.ONCE_CARGO_OFFSET, cargo.byteArray());

        assertThat(once.getShort(Envelope.switchTo(3, once, 0, once.capacity())))
                .isEqualTo((short) 3);
        assertThat(Envelope.switchTo(4, once, 0, once.capacity())).isZero();
    }

    private static UnsafeBuffer switchTo(int version) {
        return Messages.of(
                new SetVersionEncoder(), request -> request.clientOrderId(1).clusterVersion(version));
    }
}
