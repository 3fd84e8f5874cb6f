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
import java.util.stream.Stream;
import meridian.client.Response;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A venue that is slow all over, and what clients do then and afterwards. */
@Tag("slow")
class SlowVenueTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @ValueSource(ints = {300, 450, 900})
    void whenEveryNodeIsShortOfProcessorTimeNobodyMoves(int cycleMillis) {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 10; tenth++) {
            for (SteppedNode node : nodes()) {
                node.cycleMillis = cycleMillis * tenth / 10;
            }
            trade(crowd, 700);
        }
        trade(crowd, 4_000);
        nodes().forEach(node -> node.cycleMillis = 1);
        venue.runMillis(1_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @ParameterizedTest
    @CsvSource({"300, 0", "450, 0", "900, 0", "1, 380", "1, 800"})
    void whenOnlyTheReplicasAreSlowOrFarAwayNobodyMoves(int cycleMillis, int distanceMillis) {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 10; tenth++) {
            for (int number = 1; number <= 3; number++) {
                replica(number).cycleMillis = Math.max(1, cycleMillis * tenth / 10);
                venue.frontEnd(number).downlink.delayMillis = distanceMillis * tenth / 10;
            }
            trade(crowd, 700);
        }
        trade(crowd, 10_000);
        venue.runMillis(2_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
        assertThat(LibraryClient.longestWaitMillis(crowd)).isLessThan(2_000);
    }

    /** Every desk has its clients ask the others, and they find that those are no quicker. */
    @Test
    void nobodyMovesBetweenSlowFrontEndsThatCannotHearEachOther() {
        List<LibraryClient> crowd = crowd();
        venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.partedFromFrontEnds = true);
        for (int tenth = 1; tenth <= 100; tenth++) {
            long delayMillis = Math.min(900, 10L * tenth);
            venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.delayMillis = delayMillis);
            trade(crowd, 100);
        }
        trade(crowd, 7_000);
        venue.runMillis(1_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
        assertThat(crowd).allMatch(client -> client.uplink.dials > 1);
    }

    @Test
    void nobodyMovesWhenAllReplicasLagAndOneLagsMore() {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 60; tenth++) {
            replica(1).lagNanos = MILLISECONDS.toNanos(30L * tenth);
            replica(2).lagNanos = replica(3).lagNanos = MILLISECONDS.toNanos(Math.min(600, 30L * tenth));
            trade(crowd, 100);
        }
        venue.runMillis(1_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStallOfEveryCoreMovesNobody(boolean twoAreTooBusyToAnswer) {
        List<BareClient> clients = IntStream.rangeClosed(1, 3)
                .mapToObj(frontEnd -> loggedIn(venue, frontEnd, FIRST_OF_CROWD + frontEnd, 0))
                .toList();
        venue.runMillis(1_000);
        venue.replicas().forEach(replica -> replica.cutFromStream = true);
        replica(2).frozen = replica(3).frozen = twoAreTooBusyToAnswer;
        clients.forEach(client -> client.orders(1, 1));
        venue.runMillis(1_500);
        assertThat(clients).noneMatch(client -> client.closed);

        venue.releaseReplicas();
        replica(2).frozen = replica(3).frozen = false;
        venue.runMillis(1_000);
        assertThat(clients)
                .allMatch(client -> !client.closed && client.outcomes().size() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFrontEndThatHearsNobodySendsItsClientsAway(boolean notEvenOtherFrontEnds) {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(1_000);
        venue.frontEnd(1).downlink.cut = venue.frontEnd(1).cutFromSequencers = true;
        venue.frontEnd(1).downlink.partedFromFrontEnds = notEvenOtherFrontEnds;
        venue.runMillis(1_000);

        assertThat(alice.closed).isTrue();
    }

    @Test
    void anOutageMovesNobodyAndAFrontEndThatFreezesAfterItIsLeftInTime() {
        List<LibraryClient> crowd = crowd();
        venue.quorum = false;
        nodes().forEach(node -> node.frozen = true);
        trade(crowd, 5_000);
        venue.quorum = true;
        nodes().forEach(node -> node.frozen = false);
        trade(crowd, 2_000);
        int logins = crowd.stream().mapToInt(client -> client.logins).sum();

        crowd.forEach(client -> client.longestWaitMillis = 0);
        venue.frontEnd(1).frozen = true;
        trade(crowd, 4_000);

        assertThat(crowd).allMatch(client -> client.longestWaitMillis < 1_000 && client.session.unanswered() == 0);
        assertThat(logins).isEqualTo(crowd.size());
    }

    /** The others' own delay, of two round trips through their lag, comes on top of the time to leave. On their links it delays both checks of the password and the replay too. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aFailedFrontEndIsLeftEvenIfTheOthersAreSlow(boolean frozen, boolean onTheirLinks) {
        List<LibraryClient> crowd = loseAFrontEndBesideSlowOnes(frozen, onTheirLinks);

        assertThat(crowd)
                .allMatch(client -> client.frontEnd() != venue.frontEnd(1) && client.session.unanswered() == 0);
        assertThat(LibraryClient.longestWaitMillis(crowd)).isLessThan(1_500 + (onTheirLinks ? 4 : 2) * 380);
    }

    @Test
    void andAsQuicklyIfItIsTheirLinksThatAreSlow() {
        assertThat(LibraryClient.longestWaitMillis(loseAFrontEndBesideSlowOnes(true, true)))
                .isLessThan(2_000);
    }

    private List<LibraryClient> loseAFrontEndBesideSlowOnes(boolean frozen, boolean onTheirLinks) {
        List<LibraryClient> crowd = crowd();
        for (int tenth = 1; tenth <= 20; tenth++) {
            for (int number = 1; number <= 3; number++) {
                replica(number).lagNanos = onTheirLinks ? 0 : MILLISECONDS.toNanos(19L * tenth);
                venue.frontEnd(number).downlink.delayMillis = onTheirLinks ? 19L * tenth : 0;
            }
            trade(crowd, 100);
        }
        venue.frontEnd(1).frozen = frozen;
        venue.frontEnd(1).cutFromSequencers = true;
        trade(crowd, 4_000);
        venue.runMillis(500);
        return crowd;
    }

    @Test
    void aHotSessionThatHasFallenBehindCatchesUpAtASlowFrontEnd() {
        venue.setSocketBytes(1 << 20);
        LibraryClient hot = new LibraryClient(venue, ALICE);
        nodes().forEach(node -> node.cycleMillis = 100);
        for (int millis = 0; millis < 8_000; millis++) {
            venue.quorum = millis < 1_000 || millis > 1_600;
            IntStream.range(0, 7).forEach(order -> hot.order());
            venue.runMillis(1);
        }

        assertThat(hot.longestWaitMillis).isLessThan(1_500);
        assertThat(hot.outcomes()).hasOnlyElementsOfType(Response.OrderAccepted.class);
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

        assertThat(LibraryClient.longestWaitMillis(quiet)).isLessThan(2_000);
        assertThat(all).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @Test
    void aFrontEndThatLagsTooLittleToBeFarBehindButTooMuchToKeepUpIsLeftInTime() {
        venue.setSocketBytes(1 << 20);
        List<LibraryClient> crowd = crowd();
        SteppedFrontEnd slow = venue.frontEnd(1);
        List<LibraryClient> busy =
                crowd.stream().filter(client -> client.frontEnd() == slow).toList();
        venue.runMillis(1_000);
        for (int millis = 0; millis < 7_000; millis++) {
            slow.downlink.delayMillis = Math.min(600, millis / 2);
            for (int i = 0; i < 25; i++) {
                busy.get((25 * millis + i) % busy.size()).order();
            }
            venue.runMillis(1);
        }

        venue.runMillis(2_000);

        assertThat(busy).allMatch(client -> client.session.unanswered() == 0);
        assertThat(LibraryClient.longestWaitMillis(busy)).isLessThan(2_000);
    }

    /** Its clients' responses, twice over, are about four times what the link carries. The other front ends' answers may be lost on it too. */
    @ParameterizedTest
    @CsvSource({"2, false", "25, false", "2, true", "25, true"})
    void aFrontEndWithANarrowLinkIsLeftInTime(int ordersPerMilli, boolean hearsNoOtherFrontEnd) {
        venue.setSocketBytes(1 << 20);
        SteppedFrontEnd narrow = venue.frontEnd(1);
        List<LibraryClient> busy =
                crowd().stream().filter(client -> client.frontEnd() == narrow).toList();
        venue.runMillis(1_000);
        narrow.downlink.bytesPerMilli = 33L * ordersPerMilli;
        narrow.downlink.partedFromFrontEnds = hearsNoOtherFrontEnd;
        for (int order = 0; order < 7_000 * ordersPerMilli; order++) {
            busy.get(order % busy.size()).order();
            venue.runMillis(order % ordersPerMilli == 0 ? 1 : 0);
        }
        venue.runMillis(2_000);

        assertThat(busy).allMatch(client -> client.session.unanswered() == 0);
        assertThat(LibraryClient.longestWaitMillis(busy)).isLessThan(2_000);
    }

    private SteppedReplica replica(int number) {
        return venue.replicas().get(number - 1);
    }

    private List<SteppedNode> nodes() {
        return Stream.<SteppedNode>concat(venue.frontEnds().stream(), venue.replicas().stream())
                .toList();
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
