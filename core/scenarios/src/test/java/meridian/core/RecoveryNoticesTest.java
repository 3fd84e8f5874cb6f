package meridian.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetRetentionEncoder;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.Test;

class RecoveryNoticesTest {
    private static final int FIRM = 900;
    private static final int ALL_OTHERS = 0;
    private static final int EARLY = 11;
    private static final int LATE = 13;

    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;

    @Test
    void aNoticeOutlastsTheRetentionPeriodForAProgramThatHasNeverBeenTold() {
        send.openSession(FIRM, SessionKind.Clearing, 0);
        send.write(new SetRetentionEncoder()::wrapAndApplyHeader).seconds(5);
        send.request(Sender.OPERATOR);
        send.startTimeline(0xAB00, TimelineCause.Restored);
        tell(EARLY);
        for (int second = 0; second < 10; second++) {
            send.advance(SECONDS.toNanos(1));
            send.tick();
        }

        assertThat(exchange.core.firmOf(FIRM).firstLostReport()).isZero();
        assertThat(exchange.core.firmOf(FIRM).programsTold()).isEqualTo(Map.of(EARLY, 0L, ALL_OTHERS, 1L));
        tell(LATE);
        assertThat(exchange.core.firmOf(FIRM).programsTold()).containsEntry(LATE, 0L);
    }

    private void tell(int program) {
        send.write(new ClearingResumeEncoder()::wrapAndApplyHeader)
                .sessionId(FIRM)
                .toldOfLoss(Flag.Yes)
                .program(program);
        send.service(Sender.NODE);
    }
}
