package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.LoginVerdict.Access;
import meridian.protocol.Envelope;
import meridian.protocol.StreamHistory;
import meridian.protocol.sbe.ClearingNumberReservedEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.SessionKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FirmTest {
    private final Firm firm = new Firm(2, 0);

    @BeforeEach
    void twoRepeatsAreAskedForAndOneIsSequenced() {
        giveTicket(11);
        firm.repeat(5);
        firm.repeat(6);
        assertThat(firm.nextToRepeat(0)).isEqualTo(5);
        assertThat(firm.nextToRepeat(0)).isEqualTo(6);
        UnsafeBuffer repeat =
                new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ClearingNumberReservedEncoder.BLOCK_LENGTH]);
        new ClearingNumberReservedEncoder()
                .wrapAndApplyHeader(repeat, 0, new MessageHeaderEncoder())
                .token(-5);
        firm.onOutput(7, repeat, 0, repeat.capacity());
    }

    @Test
    void theOtherIsAskedForAgainWithANewTicket() {
        giveTicket(11);
        assertThat(firm.nextToRepeat(0)).isZero();

        giveTicket(13);
        assertThat(firm.nextToRepeat(0)).isEqualTo(6);
        assertThat(firm.nextToRepeat(0)).isZero();
    }

    @Test
    void unlessThatComesMuchLater() {
        assertThat(firm.nextToRepeat(MINUTES.toNanos(2))).isZero();
        giveTicket(13);

        assertThat(firm.nextToRepeat(MINUTES.toNanos(2))).isZero();
    }

    private void giveTicket(long ticket) {
        firm.onAdmitted(
                new LoginClaim(2, "secret"),
                new LoginVerdict(
                        Access.ADMITTED, true, SessionKind.Clearing, 0, 0, 0, 0, ticket, 0, 0, 0, StreamHistory.NONE));
    }
}
