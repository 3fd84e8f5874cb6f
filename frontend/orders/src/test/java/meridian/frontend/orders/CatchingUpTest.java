package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session that has been held up once gets back to normal by itself. */
@Tag("slow")
class CatchingUpTest {
    private static final int BUSY = 100;

    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @CsvSource({"10000, 500, false", "10000, 500, true", "1000, 15000, false"})
    void aSessionThatKeepsToItsAllowanceIsNotHeldBackAfterAStall(int allowance, int stallMillis, boolean thenMoves) {
        venue.setSocketBytes(1 << 20);
        venue.openSession(BUSY, SessionKind.Trader, false, allowance, 1_000);
        LibraryClient busy = new LibraryClient(venue, BUSY);
        long sent = 0;
        long refusedEarly = 0;
        for (int millis = -stallMillis - 1_000, elapsed = 1; millis < 5_000; millis++, elapsed++) {
            venue.quorum = millis < -stallMillis || millis >= 0;
            for (; sent < elapsed * 9L * allowance / 10_000; sent++) {
                busy.send(Messages.immediateOrder(0));
            }
            if (thenMoves && millis == 20) {
                busy.frontEnd().kill();
            } else if (millis == 200) {
                busy.longestWaitMillis = 0;
                refusedEarly = busy.count(RejectReason.RateLimit);
            }
            venue.runMillis(1);
        }

        assertThat(refusedEarly).isPositive().isEqualTo(busy.count(RejectReason.RateLimit));
        assertThat(busy.longestWaitMillis).isLessThan(50);
        assertThat(busy.session.unanswered()).isLessThan(100);
    }

    /** The login takes two round trips of 100 ms. Replays that began small and doubled would take three more. */
    @Test
    void aSessionThatHasMissedThousandsGetsThemInOneRoundTrip() {
        venue.setSocketBytes(1 << 20);
        BareClient first = BareClient.loggedIn(venue, 1, ALICE, 0);
        first.orders(1, 5_000);
        venue.runMillis(1_000);
        venue.frontEnd(2).downlink.delayMillis = 100;

        BareClient resuming = BareClient.loggedIn(venue, 2, ALICE, 1);
        venue.runMillis(450);

        assertThat(resuming.responses).hasSizeGreaterThan(5_000);
    }

    /** It is sent 1,500 responses in each round trip. */
    @Test
    void aBusySessionThatOnceStopsReadingCatchesUp() {
        venue.setSocketBytes(128 << 10);
        LibraryClient busy = new LibraryClient(venue, ALICE);
        venue.frontEnds().forEach(frontEnd -> frontEnd.cycleMillis = 100);
        for (int millis = -5_000; millis < 5_000; millis++) {
            busy.session.pauseReading(millis >= 0 && millis < 400);
            IntStream.range(0, 15).forEach(order -> busy.order());
            busy.longestWaitMillis = millis == 3_000 ? 0 : busy.longestWaitMillis;
            venue.runMillis(1);
        }

        assertThat(busy.longestWaitMillis).isBetween(1L, 250L);
        assertThat(busy.logins).isEqualTo(1);
    }

    /** At the pace of other replays, the one desk that is left would need a second. */
    @Test
    void theCancellationsOfAFailoverAreNotPacedLikeOldHistory() {
        venue.setSocketBytes(1 << 20);
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        IntStream.range(BUSY, BUSY + 200).forEach(id -> venue.openSession(id, SessionKind.Trader, true, 0, 1));
        venue.runMillis(1);
        List<LibraryClient> moving = IntStream.range(BUSY, BUSY + 200)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        venue.runMillis(500);
        venue.restart(2);
        for (int round = 0; round < 1_000; round++) {
            moving.forEach(LibraryClient::order);
            venue.runMillis(1);
        }
        venue.runMillis(100);
        moving.forEach(client -> client.longestWaitMillis = 0);

        venue.frontEnd(1).kill();
        moving.forEach(LibraryClient::order);
        venue.runMillis(2_000);

        assertThat(LibraryClient.longestWaitMillis(moving)).isLessThan(200);
        assertThat(moving).allSatisfy(client -> {
            assertThat(client.outcomes()).hasSize(1_001);
            assertThat(client.responses)
                    .filteredOn(Response.OrderCancelled.class::isInstance)
                    .hasSize(1_000);
        });
    }
}
