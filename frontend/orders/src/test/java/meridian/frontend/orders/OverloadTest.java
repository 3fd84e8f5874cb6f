package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A venue that is slow all over, and what clients do then and afterwards. */
class OverloadTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @ValueSource(ints = {300, 450, 900})
    void whenEveryGatewayIsShortOfProcessorTimeNobodyMoves(int cycleMillis) {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 10; tenth++) {
            for (SteppedGateway gateway : gateways()) {
                gateway.cycleMillis = cycleMillis * tenth / 10;
            }
            trade(crowd, 700);
        }
        trade(crowd, 4_000);
        gateways().forEach(gateway -> gateway.cycleMillis = 1);
        venue.runMillis(1_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @Test
    void aGatewayThatLagsMoreKeepsItsClientsIfTheOthersAreSlowToo() {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 60; tenth++) {
            venue.gateway(1).lagNanos = MILLISECONDS.toNanos(30L * tenth);
            venue.gateway(2).lagNanos = venue.gateway(3).lagNanos = MILLISECONDS.toNanos(Math.min(600, 30L * tenth));
            trade(crowd, 100);
        }

        assertThat(crowd).allMatch(client -> client.logins == 1);
    }

    @Test
    void aStallWhileTheOtherGatewaysAreTooBusyToReportMovesNobody() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(1_000);
        venue.gateway(2).frozen = venue.gateway(3).frozen = venue.gateway(1).cutFromStream = true;
        venue.runMillis(1_500);

        assertThat(alice.closed).isFalse();
    }

    @Test
    void aGatewayThatHearsNobodySendsItsClientsAway() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(1_000);
        venue.gateway(2).frozen = venue.gateway(3).frozen = true;
        venue.gateway(1).cutFromStream = venue.gateway(1).cutFromSequencers = true;
        venue.runMillis(1_000);

        assertThat(alice.closed).isTrue();
    }

    @Test
    void anOutageMovesNobodyAndAGatewayThatFreezesAfterItIsLeftInTime() {
        List<LibraryClient> crowd = crowd();
        venue.quorum = false;
        gateways().forEach(gateway -> gateway.frozen = true);
        trade(crowd, 5_000);
        venue.quorum = true;
        gateways().forEach(gateway -> gateway.frozen = false);
        trade(crowd, 2_000);
        int logins = crowd.stream().mapToInt(client -> client.logins).sum();

        crowd.forEach(client -> client.longestWaitMillis = 0);
        venue.gateway(1).frozen = true;
        trade(crowd, 4_000);

        assertThat(crowd).allMatch(client -> client.longestWaitMillis < 1_000 && client.session.unanswered() == 0);
        assertThat(logins).isEqualTo(crowd.size());
    }

    /** The others' own delay, of two round trips through their lag, comes on top of the time to leave. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFailedGatewayIsLeftEvenIfTheOthersAreSlow(boolean frozen) {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 20; tenth++) {
            venue.gateway(2).lagNanos = venue.gateway(3).lagNanos = MILLISECONDS.toNanos(19L * tenth);
            trade(crowd, 100);
        }
        venue.gateway(1).frozen = frozen;
        venue.gateway(1).cutFromSequencers = true;
        trade(crowd, 4_000);

        assertThat(crowd)
                .allMatch(client -> client.gateway() != venue.gateway(1) && client.longestWaitMillis < 1_500 + 2 * 380);
    }

    @Test
    void aHotSessionThatHasFallenBehindCatchesUpAtASlowGateway() {
        venue.setSocketBytes(1 << 20);
        LibraryClient hot = new LibraryClient(venue, ALICE);
        gateways().forEach(gateway -> gateway.cycleMillis = 100);
        for (int millis = 0; millis < 8_000; millis++) {
            venue.quorum = millis < 1_000 || millis > 1_600;
            IntStream.range(0, 7).forEach(order -> hot.order());
            venue.runMillis(1);
        }

        assertThat(hot.longestWaitMillis).isLessThan(1_500);
        assertThat(hot.outcomes()).hasOnlyElementsOfType(Response.OrderAccepted.class);
    }

    @Test
    void aSteadilyBusySessionKeepsItsPartOfThePoolWhenACrowdFloods() {
        BareClient busy = loggedIn(venue, 1, ALICE, 0);
        List<BareClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> loggedIn(venue, 1, id, 0))
                .toList();
        busy.orders(1, 5_000);
        venue.runMillis(100);
        venue.quorum = false;
        crowd.forEach(flooder -> flooder.orders(1, 1_000));
        venue.runMillis(50);
        long before = venue.gateway(1).gauge("requests_in_flight");

        busy.orders(5_001, 7_000);
        venue.runMillis(50);

        assertThat(venue.gateway(1).gauge("requests_in_flight") - before).isEqualTo(2_000);
    }

    /** Each quiet session needs more than an equal share of the venue, but together they need only half of it. */
    @Test
    void atThreeTimesCapacityTheQuietKeepUpAndTheFloodsAreAnsweredInTheEnd() {
        venue.setSocketBytes(1 << 20);
        List<LibraryClient> all = new ArrayList<>();
        for (int id = LAST_OF_CROWD + 1; all.size() < 200; id++) {
            venue.openSession(id);
            all.add(new LibraryClient(venue, id));
        }
        List<LibraryClient> quiet = all.subList(0, 80);
        List<LibraryClient> loud = all.subList(80, 200);
        venue.sequence.recordsPerMilli = 10;
        for (int millis = 0; millis < 12_000; millis++) {
            for (int i = 0; i < 30; i++) {
                (i < 5 ? quiet.get((5 * millis + i) % 80) : loud.get((25 * millis + i) % 120)).order();
            }
            venue.runMillis(1);
        }
        venue.sequence.recordsPerMilli = 1_000;
        venue.runMillis(1_000);

        assertThat(quiet.stream()
                        .mapToLong(client -> client.longestWaitMillis)
                        .max()
                        .orElseThrow())
                .isLessThan(2_000);
        assertThat(all).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @Test
    void aGatewayThatLagsTooLittleToBeFarBehindButTooMuchToKeepUpIsLeftInTime() {
        venue.setSocketBytes(1 << 20);
        List<LibraryClient> crowd = crowd();
        SteppedGateway slow = venue.gateway(1);
        List<LibraryClient> busy =
                crowd.stream().filter(client -> client.gateway() == slow).toList();
        venue.runMillis(1_000);
        for (int millis = 0; millis < 7_000; millis++) {
            slow.lagNanos = MILLISECONDS.toNanos(Math.min(600, millis / 2));
            for (int i = 0; i < 25; i++) {
                busy.get((25 * millis + i) % busy.size()).order();
            }
            venue.runMillis(1);
        }

        venue.runMillis(2_000);

        assertThat(busy).allMatch(client -> client.session.unanswered() == 0);
        assertThat(busy.stream()
                        .mapToLong(client -> client.longestWaitMillis)
                        .max()
                        .orElseThrow())
                .isLessThan(2_000);
    }

    private List<SteppedGateway> gateways() {
        return List.of(venue.gateway(1), venue.gateway(2), venue.gateway(3));
    }

    private List<LibraryClient> crowd() {
        return IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> new LibraryClient(venue, id))
                .toList();
    }

    private void trade(List<LibraryClient> crowd, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += 50) {
            crowd.forEach(LibraryClient::order);
            venue.runMillis(50);
        }
    }
}
