package meridian.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OracleTest {
    @Test
    void aShedMayStandOnlyForAnOrderThatWasMadeWithItsId() {
        byte[] shed = new byte[Envelope.MIN_REQUEST_BYTES];
        Envelope.writeShed(new UnsafeBuffer(shed), 0, 7);
        byte[] cancel =
                Messages.of(new CancelOrderEncoder(), it -> it.clientOrderId(7)).byteArray();

        assertThat(Oracle.isShedOrder(shed, order(7))).isTrue();
        assertThat(Oracle.isShedOrder(shed, order(8))).isFalse();
        assertThat(Oracle.isShedOrder(shed, cancel)).isFalse();
        assertThat(Oracle.isShedOrder(shed, null)).isFalse();
    }

    private static byte[] order(long clientOrderId) {
        return Messages.of(new NewOrderEncoder(), it -> it.clientOrderId(clientOrderId))
                .byteArray();
    }
}
