package meridian.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.delivery.orders.Standing;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.LoggedOutEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LastOrdersTest {
    private static final int SESSION = 11;

    private final UnsafeBuffer response = new UnsafeBuffer(new byte[128]);
    private int finalVersion = 5;
    private final LastOrders lastOrders = new LastOrders(() -> finalVersion);

    @Test
    void aLoginThatEndedBeforeVersionSixWasFinalIsNotTakenForCutButTheNextCanBe() {
        logIn(100, Flag.No);
        logOut();
        finalVersion = 6;
        assertThat(lastOrders.nanosOf(SESSION)).isEqualTo(Standing.BEFORE_CUTS_WERE_KNOWN);

        logIn(200, Flag.Yes);
        logOut();
        assertThat(lastOrders.nanosOf(SESSION)).isEqualTo(200);
    }

    private void logIn(long nanos, Flag afterCut) {
        new LoggedInEncoder()
                .wrapAndApplyHeader(response, 0, new MessageHeaderEncoder())
                .time(nanos)
                .afterCut(afterCut);
        lastOrders.onResponse(SESSION, Envelope.templateId(response, 0), response, 0);
    }

    private void logOut() {
        new LoggedOutEncoder().wrapAndApplyHeader(response, 0, new MessageHeaderEncoder());
        lastOrders.onResponse(SESSION, Envelope.templateId(response, 0), response, 0);
    }
}
