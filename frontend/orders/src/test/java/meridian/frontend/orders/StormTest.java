package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trouble that is everybody's must not set everybody connecting. */
@Tag("slow")
class StormTest {
    private static final int SESSIONS = 200;

    private final SteppedVenue venue = SteppedVenue.onMachines(
            IntStream.rangeClosed(1, 6).mapToObj(number -> "10.0.4." + number).toArray(String[]::new));
    private long linkBusyUntilNanos;

    /** One front end is dead, so clients are told to ask the others. */
    @Test
    void aLongOutageCostsEachClientAFewScouts() {
        venue.frontEnd(6).kill();
        Crowd crowd = new Crowd(venue, SESSIONS);
        double before = dialsEach(crowd);

        venue.quorum = false;
        crowd.trade(1, 30_000);
        long connections = IntStream.rangeClosed(1, 5)
                .mapToLong(number -> venue.frontEnd(number).gauge("connections"))
                .sum();

        assertThat(dialsEach(crowd) - before).isLessThan(4);
        assertThat(connections).isLessThan(4 * SESSIONS);
        assertThat(crowd.traders).allMatch(trader -> trader.logins == 1);
    }

    @Test
    void aClientWhoseFrontEndFrozeInAnOutageIsServedSoonAfterItsEnd() {
        Crowd crowd = new Crowd(venue, SESSIONS);
        venue.quorum = false;
        venue.frontEnd(1).frozen = true;
        crowd.trade(1, 20_000);

        crowd.traders.forEach(LibraryClient::startWaitsAfresh);
        venue.quorum = true;
        crowd.trade(1, 2_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(1_000);
    }

    @Test
    void clientsThatFindNoFrontEndTryEverMoreRarelyAndStillComeBackInTime() {
        Crowd crowd = new Crowd(venue, SESSIONS);
        venue.frontEnds().forEach(SteppedFrontEnd::kill);
        crowd.trade(1, 10_000);
        assertThat(dialsEach(crowd)).isLessThan(120);

        IntStream.rangeClosed(1, 6).forEach(venue::restart);
        crowd.traders.forEach(LibraryClient::startWaitsAfresh);
        crowd.trade(1, 2_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(1_200);
    }

    /** Every connection stalls soon after it is made, as on a link that loses packets, while every front end is well. */
    @Test
    void aClientThatMeetsSilenceEverywhereMovesEverMoreRarely() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(1_000);
        SteppedFrontEnd silent = alice.frontEnd();
        for (int millis = 0; millis < 30_000; millis += 50) {
            silent.frozen = false;
            silent = alice.frontEnd();
            silent.frozen = true;
            alice.order();
            venue.runMillis(50);
        }

        assertThat(alice.logins).isBetween(4, 8);
    }

    /** It carries 20 responses a millisecond. No desk can tell that it is full. */
    @Test
    void aFullLinkToTheClientsKeepsThemWithinTwoSecondsAndMovesNobody() {
        venue.clientsLink = () -> {
            linkBusyUntilNanos = Math.max(linkBusyUntilNanos, venue.nanoTime()) + MILLISECONDS.toNanos(1) / 20;
            return linkBusyUntilNanos;
        };
        Crowd crowd = new Crowd(venue, 1_500);

        crowd.trade(40, 15_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
        assertThat(crowd.traders).allMatch(trader -> trader.logins == 1);
        assertThat(crowd.traders.stream()
                        .mapToInt(trader -> trader.outcomes().size())
                        .sum())
                .isGreaterThan(18 * 15_000);
    }

    /** Its queue holds 50 ms. TCP sends a dropped packet again after 200 ms, and waits twice as long each time that it is dropped again. */
    @Test
    @ExpectedToFail(
            value = "O36: those whose packets get through see no reason to send less",
            withExceptions = AssertionError.class)
    void soDoesOneThatDropsPackets() {
        Random luck = new Random(1);
        venue.clientsLink = () -> {
            if (linkBusyUntilNanos - venue.nanoTime() < MILLISECONDS.toNanos(50)) {
                linkBusyUntilNanos = Math.max(linkBusyUntilNanos, venue.nanoTime()) + MILLISECONDS.toNanos(1) / 20;
                return linkBusyUntilNanos;
            }
            long lostMillis = 200;
            while (luck.nextInt(3) == 0) {
                lostMillis = 2 * lostMillis + 200;
            }
            return venue.nanoTime() + MILLISECONDS.toNanos(lostMillis);
        };
        Crowd crowd = new Crowd(venue, 300);

        crowd.trade(30, 4_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    private static double dialsEach(Crowd crowd) {
        return crowd.traders.stream()
                .mapToInt(trader -> trader.uplink.dials)
                .average()
                .orElseThrow();
    }
}
