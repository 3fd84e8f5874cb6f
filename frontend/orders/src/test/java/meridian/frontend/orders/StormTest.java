package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Trouble that is everybody's must not set everybody connecting. */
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

    private static double dialsEach(Crowd crowd) {
        return crowd.traders.stream()
                .mapToInt(trader -> trader.uplink.dials)
                .average()
                .orElseThrow();
    }
}
