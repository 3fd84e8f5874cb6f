package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.DiskReportEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetRetentionEncoder;
import meridian.protocol.soup.Notice.Code;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FullDisksTest {
    private static final int STAFF = 77;

    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void tradersAddNothingToTheSequenceUntilThereIsRoomAndThenGetEveryOutcome() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        report(DiskLevel.Full);

        alice.orders(1, 100);
        alice.request(Messages.cancel(101, 1));
        BareClient elsewhere = new BareClient(venue, 2).logIn(ALICE, SteppedVenue.PASSWORD, 0);
        venue.runMillis(10_000);
        assertThat(venue.count(RecordKind.REQUEST, ALICE)).isZero();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isOne();
        assertThat(elsewhere.lastNotice().text()).contains("disks are full");
        assertThat(alice.codes()).contains(Code.UNAVAILABLE).doesNotContain(Code.AVAILABLE);

        report(DiskLevel.Ample);
        assertThat(alice.codes()).contains(Code.AVAILABLE);
        assertThat(alice.outcomes())
                .isEqualTo(LongStream.rangeClosed(1, 101).boxed().toList());
        assertThat(venue.core().openOrders())
                .as("orders that waited have expired")
                .isZero();
    }

    @Test
    void anOperatorStillGetsIn() {
        venue.openSession(STAFF, SessionKind.Operator);
        report(DiskLevel.Full);

        BareClient staff = loggedIn(venue, 1, STAFF, 0);
        staff.request(Messages.of(
                new SetRetentionEncoder(), request -> request.clientOrderId(1).seconds(60)));
        venue.runMillis(100);

        assertThat(venue.core().control().storage().retentionSeconds()).isEqualTo(60);
    }

    /** Clients of release 0.2.0 send these every 10 s. */
    @Test
    void aReceiptIsIgnored() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        alice.send(new UnsafeBuffer("+received 1 1".getBytes(StandardCharsets.US_ASCII)));
        alice.orders(1, 2);
        venue.runMillis(100);

        assertThat(alice.outcomes()).containsExactly(1L, 2L);
    }

    private void report(DiskLevel level) {
        venue.sequence.append(
                RecordKind.SERVICE,
                1,
                Messages.of(
                        new DiskReportEncoder(),
                        report -> report.sequencer(Flag.Yes).quorum((short) 1).level(level)));
        venue.runMillis(1_000);
    }
}
