package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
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

class EngineTest {
    private final Map<Integer, Long> expected = new HashMap<>();
    private final Engine engine = new Engine(2, expected, owing -> {}, 0);

    @BeforeEach
    void twoRepeatsAreAskedForAndOneIsSequenced() {
        giveTicket(11);
        engine.repeat(new Reservation(-5, 4, 5, 0, 0));
        engine.repeat(new Reservation(-6, 4, 6, 0, 0));
        assertThat(engine.nextToRepeat(0).token()).isEqualTo(-5);
        assertThat(engine.nextToRepeat(0).token()).isEqualTo(-6);
        UnsafeBuffer repeat =
                new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ClearingNumberReservedEncoder.BLOCK_LENGTH]);
        new ClearingNumberReservedEncoder()
                .wrapAndApplyHeader(repeat, 0, new MessageHeaderEncoder())
                .token(-5);
        engine.onOutput(7, repeat, 0, repeat.capacity());
    }

    @Test
    void whatAnEngineExpectsIsToldOnceOnWhicheverThreadItComesBackTo() {
        engine.noteExpected(77);

        assertThat(new Engine(2, expected, owing -> {}, 0).takeExpected()).isEqualTo(77);
        assertThat(engine.takeExpected()).isZero();
    }

    @Test
    void theOtherIsAskedForAgainWithANewTicket() {
        giveTicket(11);
        assertThat(engine.nextToRepeat(0)).isNull();

        giveTicket(13);
        assertThat(engine.nextToRepeat(0).token()).isEqualTo(-6);
        assertThat(engine.nextToRepeat(0)).isNull();
    }

    @Test
    void unlessThatComesMuchLater() {
        assertThat(engine.nextToRepeat(MINUTES.toNanos(2))).isNull();
        giveTicket(13);

        assertThat(engine.nextToRepeat(MINUTES.toNanos(2))).isNull();
    }

    private void giveTicket(long ticket) {
        engine.onAdmitted(
                new LoginClaim(2, "secret"),
                new LoginVerdict(
                        Access.ADMITTED, true, SessionKind.Clearing, 0, 0, 0, 0, ticket, 0, 0, 0, StreamHistory.NONE));
    }
}
