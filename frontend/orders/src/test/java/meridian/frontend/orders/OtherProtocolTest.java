package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.Envelope;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A desk's sessions need nothing of SoupBinTCP. This client has no socket at all. */
class OtherProtocolTest {
    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void itResumesASessionOfSoupBinTcpTradesOnceAndIsClosedByANewTimeline() {
        BareClient soup = BareClient.loggedIn(venue, 2, ALICE, 0);
        soup.orders(1, 2);
        venue.runMillis(10);

        Direct direct = new Direct();
        venue.frontEnd(1).sessions().logins().begin(new LoginAttempt(direct, ALICE, PASSWORD, "", 1, venue.nanoTime()));
        venue.runMillis(50);
        for (long id : new long[] {2, 3, 3}) {
            DirectBuffer order = Messages.order(id);
            direct.session.onRequest(order, 0, order.capacity());
        }
        venue.runMillis(10);

        assertThat(soup.lastNotice().code()).isEqualTo(Code.REPLACED);
        assertThat(direct.outcomes).containsExactly(1L, 2L, 3L);
        assertThat(direct.told).containsExactly(Code.ALREADY_SEQUENCED, Code.ALREADY_PENDING);

        venue.startTimeline(0);
        venue.runMillis(10);
        assertThat(direct.closedWith).isEqualTo(Code.TRY_AGAIN);
    }

    private static final class Direct extends Client {
        final List<Long> outcomes = new ArrayList<>();
        final List<Code> told = new ArrayList<>();
        LiveSession session;
        Code closedWith;
        private boolean accepted;
        private boolean paused;

        @Override
        Object source() {
            return "direct";
        }

        @Override
        boolean isStillWaiting(long withinNanos, long nowNanos) {
            return true;
        }

        @Override
        void onLoginSequenced(LiveSession started) {
            session = started;
        }

        @Override
        void accept(long timelineId, long firstResponse, int epoch) {
            accepted = true;
        }

        @Override
        boolean accepted() {
            return accepted;
        }

        @Override
        void respond(DirectBuffer response, int offset, int length) {
            if (Envelope.outcomeId(response, offset) != 0) {
                outcomes.add(Envelope.outcomeId(response, offset));
            }
        }

        @Override
        void tell(Code code, long number, String text) {
            told.add(code);
        }

        @Override
        boolean full() {
            return false;
        }

        @Override
        boolean hasRoom() {
            return true;
        }

        @Override
        void pause(boolean pause) {
            paused = pause;
        }

        @Override
        boolean paused() {
            return paused;
        }

        @Override
        void close(Code code, long number, String text) {
            closedWith = code;
            session.end();
        }

        @Override
        boolean isClosed() {
            return closedWith != null;
        }
    }
}
