package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.core.state.RequestEnds.End;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimelineCause;
import meridian.reference.model.Exchange;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each restart of the whole venue adds to the state, and none can be refused. */
class RequestEndsTest {
    private static final int HEAP_MEGABYTES = 40;
    /** Their ends would take a tenth of the room. */
    private static final int MANY_RESTARTS = 50;

    private final Exchange model = new Exchange(Cores.DEAF);
    private final Crowd venue = new Crowd(0, 0, model);
    private final Sender send = venue.send;
    private final int[] sessions = IntStream.rangeClosed(1, 1_000)
            .map(account -> venue.open(account, 1_000_000))
            .toArray();
    private int timelines;

    @BeforeEach
    void listABookThatNeedsNoIndex() {
        send.listAsset(2, 0);
        send.listing(1, InstrumentKind.Spot, 2, PRICE);
        send.request(Sender.OPERATOR);
    }

    @AfterEach
    void theModelHasTheSameFootprint() {
        assertThat(venue.core.footprintBytes()).isEqualTo(model.footprintBytes());
    }

    @Test
    void onlyASessionThatHasMadeARequestAddsToTheFootprint() {
        restartAfterARequestFromEach(1);
        long before = venue.core.footprintBytes();

        send.massCancel(sessions[0], 0);
        send.startTimeline(++timelines, TimelineCause.ColdStart);
        send.startTimeline(++timelines, TimelineCause.ColdStart);

        assertThat(venue.core.footprintBytes()).isEqualTo(before + 32);
        assertThat(endsOf(sessions[0])).containsExactly(new End(1, 2), new End(0, 1));
    }

    @Test
    void tradersWhoFillTheVenueDoNotMakeItForgetAnEnd() {
        fillWithOrders();

        restartAfterARequestFromEach(15);

        assertThat(endsOf(sessions[sessions.length - 1])).hasSize(15);
    }

    @Test
    void restartsStopAddingEndsWhileThereIsStillRoomForWithdrawals() {
        int flatAccount = sessions.length + 1;
        venue.open(flatAccount, 1);
        fillWithOrders();
        restartAfterARequestFromEach(MANY_RESTARTS);
        long rows = venue.core.records();
        List<End> before = endsOf(sessions[0]);

        restartAfterARequestFromEach(MANY_RESTARTS);

        assertThat(venue.core.records())
                .as("a row for each timeline, and no more")
                .isEqualTo(rows + MANY_RESTARTS);
        assertThat(endsOf(sessions[0]))
                .hasSameSizeAs(before)
                .startsWith(new End(timelines - 1, before.get(0).lastClientOrderId() + MANY_RESTARTS))
                .containsAll(before.subList(1, before.size()));
        send.withdraw(flatAccount, DOLLARS, 1);
        assertThat(venue.rejection()).isNull();
    }

    @Test
    void anEndThatNamesAnOpenOrderStaysUntilThatOrderHasGone() {
        fillWithOrders();
        restartAfterARequestFromEach(MANY_RESTARTS);
        IntStream.of(sessions).forEach(session -> send.massCancel(session, 0));
        List<End> naming = new ArrayList<>();

        for (int each = 0; each < MANY_RESTARTS; each++) {
            venue.order(sessions[0], 1, Side.Buy, 1, PRICE);
            assertThat(venue.rejection()).isNull();
            send.startTimeline(++timelines, TimelineCause.ColdStart);
            naming.add(endsOf(sessions[0]).get(0));
            restartAfterARequestFromEach(2);
        }
        assertThat(endsOf(sessions[0])).containsAll(naming).hasSize(naming.size() + 2);

        send.massCancel(sessions[0], 0);
        venue.order(sessions[0], 1, Side.Buy, 1, PRICE);
        restartAfterARequestFromEach(5);
        assertThat(endsOf(sessions[0])).hasSize(naming.size() + 2);
    }

    @Test
    void aLargerHeapLetsThemBeKeptAgainInALoadedCopyToo() throws IOException {
        fillWithOrders();
        restartAfterARequestFromEach(MANY_RESTARTS);
        int kept = endsOf(sessions[0]).size();
        Core copy = Cores.copy(venue.core);
        venue.alsoTo((sequence, time, kind, writer, payload, offset, length) -> {
            copy.onRecord(sequence, time, kind, writer, payload, offset, length);
            model.onRecord(sequence, time, kind, writer, payload, offset, length);
        });

        restartAfterARequestFromEach(1);
        send.alive(Sender.NODE, 2, 2 * HEAP_MEGABYTES);
        restartAfterARequestFromEach(2);

        assertThat(endsOf(sessions[0])).hasSize(kept + 2);
        assertThat(copy.chain()).isEqualTo(venue.core.chain());
    }

    @Test
    void aSessionsOldestEndStaysEvenIfItIsItsOnlyOne() {
        int quiet = venue.open(sessions.length + 1, 1);
        fillWithOrders();
        restartAfterARequestFromEach(MANY_RESTARTS);
        End oldest = endsOf(quiet).get(0);

        for (int each = 0; each < 3; each++) {
            send.massCancel(quiet, 0);
            send.startTimeline(++timelines, TimelineCause.ColdStart);
        }

        assertThat(endsOf(quiet)).containsExactly(new End(timelines - 1, 3), oldest);
    }

    private void fillWithOrders() {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);
        for (int each = 0; venue.rejection() == null; each++) {
            venue.order(sessions[each % sessions.length], 1, Side.Buy, 1, PRICE);
        }
        assertThat(venue.rejection()).isEqualTo(RejectReason.VenueFull);
    }

    private void restartAfterARequestFromEach(int times) {
        for (int each = 0; each < times; each++) {
            IntStream.of(sessions).forEach(session -> send.massCancel(session, 2));
            send.startTimeline(++timelines, TimelineCause.ColdStart);
        }
    }

    private List<End> endsOf(int session) {
        return venue.core.control().requestEnds(session);
    }
}
