package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import meridian.protocol.RecordKind;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A roll uses up the standbys, so a front end must serve its clients until their handshakes elsewhere are over. */
@Tag("slow")
class RollUnderTlsTest {
    private static final int QUEUE_MILLIS = 3_200;

    private final SteppedVenue venue = new SteppedVenue(18_000, 1, true);

    @Test
    void nobodyWaitsForAHandshakeWhileEachFrontEndIsReplacedInTurn() {
        List<LibraryClient> crowd = crowd();
        crowd.forEach(client -> client.uplink.handshakeMillis = QUEUE_MILLIS);

        for (int number = 1; number <= 3; number++) {
            Future<Void> drained = venue.frontEnd(number).drain(SECONDS.toNanos(1));
            for (int waited = 0; waited < 6_000 && !drained.isDone(); waited += 100) {
                trade(crowd, 100);
            }
            assertThat(drained).as("it ends when the last client has gone").isDone();
            venue.restart(number);
            trade(crowd, 500);
        }
        trade(crowd, QUEUE_MILLIS);

        assertThat(LibraryClient.worstWaitMillis(crowd)).isLessThan(100);
        for (int index = 0; index < crowd.size(); index++) {
            LibraryClient client = crowd.get(index);
            assertThat(client.refusals).isZero();
            assertThat(venue.count(RecordKind.REQUEST, FIRST_OF_CROWD + index))
                    .isEqualTo(client.outcomes().size());
        }
    }

    @Test
    void theNoticeLastsForAsLongAsClientsKeepLeavingButAMinuteAtMost() {
        List<BareClient> queue = IntStream.range(0, 10)
                .mapToObj(place -> BareClient.loggedIn(venue, 1, FIRST_OF_CROWD + place, 0))
                .toList();
        Future<Void> drained = venue.frontEnd(1).drain(SECONDS.toNanos(1));
        for (int second = 1; second <= 65; second++) {
            queue.stream()
                    .filter(client -> !client.closed)
                    .forEach(client -> client.send(Soup.packet(Soup.CLIENT_HEARTBEAT)));
            venue.runMillis(1_000);
            if (second % 8 == 0 && second < 60) {
                BareClient next = queue.get(second / 8);
                assertThat(next.closed).isFalse();
                next.send(Soup.packet(Soup.LOGOUT_REQUEST));
            }
        }

        assertThat(queue).allMatch(client -> client.closed);
        assertThat(drained).isDone();
    }

    @Test
    void aClientThatIgnoresTheAdviceIsSentAwayInTheEnd() {
        BareClient stock = BareClient.loggedIn(venue, 1, ALICE, 0);
        Future<Void> drained = venue.frontEnd(1).drain(SECONDS.toNanos(1));
        for (int second = 0; second < 17 && !stock.closed; second++) {
            stock.send(Soup.packet(Soup.CLIENT_HEARTBEAT));
            venue.runMillis(1_000);
        }
        venue.runMillis(200);

        assertThat(stock.lastNotice().code()).isEqualTo(Code.DRAINING);
        assertThat(drained).isDone();
    }

    @Test
    void aClientStaysIfTheDrainIsCalledOffBeforeItHasMoved() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.uplink.handshakeMillis = QUEUE_MILLIS;
        Future<Void> drained = alice.frontEnd().drain(0);
        trade(List.of(alice), 1_000);
        alice.frontEnd().stopDraining();
        trade(List.of(alice), 20_000);

        assertThat(alice.logins).isOne();
        assertThat(drained).isNotDone();
    }

    private List<LibraryClient> crowd() {
        List<LibraryClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        venue.runMillis(10_000);
        return crowd;
    }

    private void trade(List<LibraryClient> crowd, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += 100) {
            crowd.forEach(LibraryClient::offerOrder);
            venue.runMillis(100);
        }
    }
}
