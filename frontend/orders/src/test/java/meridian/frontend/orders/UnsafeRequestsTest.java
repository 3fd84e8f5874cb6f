package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetFeedsEncoder;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.version.ClusterVersions;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Version 3 would end protections and cancel timers without a word (TO4), and one wrong feed of two can cost money (M12). */
class UnsafeRequestsTest {
    private static final int OPERATOR = 50;

    @Test
    void theSequenceRejectsASwitchThatNobodyHasChecked() {
        SteppedVenue venue = new SteppedVenue();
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
    void onlyACheckedSwitchAsksForVersionThreeEvenInsideARequestThatActsOnce() {
        assertDefused(switchTo(3), switchTo(0));
        assertDefused(switchTo(ClusterVersions.FIRST_ONCE_CHECKED), switchTo(3));
        assertDefused(switchTo(4), switchTo(4));
    }

    @Test
    void noRequestMayAskForOneFeedOrTwoButItMayForNone() {
        assertDefused(listing(Flag.Yes), listing(Flag.No));
        assertDefused(setFeeds(7, Flag.Yes), setFeeds(7, Flag.No));
        assertDefused(setFeeds(0, Flag.Yes), setFeeds(0, Flag.Yes));
    }

    private static void assertDefused(UnsafeBuffer sent, UnsafeBuffer sequenced) {
        assertThat(defused(sent)).isEqualTo(sequenced.byteArray());
        assertThat(defused(once(sent))).isEqualTo(once(sequenced).byteArray());
    }

    private static byte[] defused(UnsafeBuffer request) {
        byte[] bytes = new byte[request.capacity()];
        new UnsafeRequests(false).defused(request, 0, bytes.length).getBytes(0, bytes);
        return bytes;
    }

    private static UnsafeBuffer once(UnsafeBuffer cargo) {
        UnsafeBuffer once = new UnsafeBuffer(new byte[Envelope.ONCE_CARGO_OFFSET + cargo.capacity()]);
        once.putBytes(
                0,
                Messages.of(new OnceEncoder(), outer -> outer.clientOrderId(1)).byteArray());
        once.putBytes(Envelope.ONCE_CARGO_OFFSET, cargo.byteArray());
        return once;
    }

    private static UnsafeBuffer switchTo(int version) {
        return Messages.of(
                new SetVersionEncoder(), request -> request.clientOrderId(1).clusterVersion((short) version));
    }

    private static UnsafeBuffer listing(Flag allowFewer) {
        return Messages.of(new ListInstrumentEncoder(), request -> request.allowFewerFeeds(allowFewer));
    }

    private static UnsafeBuffer setFeeds(int feed, Flag allowFewer) {
        return Messages.of(
                new SetFeedsEncoder(), request -> request.feeds(6, feed).allowFewerFeeds(allowFewer));
    }
}
