package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A third of the front ends are lost at once. */
@Tag("slow")
class LostZoneTest {
    private static final int FRONT_ENDS = 18;
    private static final int ELECTION_MILLIS = 400;

    @Test
    void sessionsThatKnowOfNoZonesSoonGetPastMachinesThatAreOutOfReach() {
        loseAThird(onMachinesOfTheirOwn(), frontEnd -> frontEnd.host.isolate());
    }

    @Test
    void aSessionThatReconnectsByChoiceLosesLittleByDiallingThem() {
        SteppedVenue venue = onMachinesOfTheirOwn();

        Crowd crowd = reconnectAfterLosingAThird(venue, 4_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(150);
        assertThat(crowd.refusals()).isZero();
    }

    @Test
    void norDoesItLogInOnAStandbyThatHasStoppedAnswering() {
        SteppedVenue venue = SteppedVenue.inZones("a", "a", "b", "b", "c", "c");

        Crowd crowd = reconnectAfterLosingAThird(venue, 7_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(150);
        assertThat(crowd.refusals()).isZero();
    }

    @Test
    void sessionsWithoutStandbysLookInOtherZonesFirst() {
        String[] zones = IntStream.range(0, FRONT_ENDS)
                .mapToObj(index -> "zone-" + index / 6)
                .toArray(String[]::new);

        loseAThird(SteppedVenue.inZones(zones), frontEnd -> frontEnd.frozen = true);
    }

    /** With two witnesses left, every answer waits for the slower. */
    @Test
    void thousandsLogInAtADeskInASecondAlthoughEachAnswerTakesAFifthOfThat() {
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 9_000);
        venue.runMillis(1_500);
        venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.delayMillis = 200);
        venue.runMillis(300);

        venue.frontEnd(1).kill();
        venue.runMillis(1_000);

        assertThat(crowd.traders.stream()
                        .filter(trader -> trader.frontEnd() == venue.frontEnd(1))
                        .count())
                .isZero();
    }

    /** The zone is lost when the requests that wait there are oldest. */
    @Test
    void outcomesAreInTimeAtTwiceCapacity() {
        SteppedVenue venue = SteppedVenue.inZones("a", "a", "b", "b", "c", "c");

        assertThat(loseAZoneInAnOverload(venue, 40, 0).worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    void evenIfTheElectionIsLong() {
        SteppedVenue venue = SteppedVenue.inZones("a", "a", "b", "b", "c", "c");

        assertThat(loseAZoneInAnOverload(venue, 40, 0, 900).worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    void slowAnswersDoNotLeaveTheVenueIdle() {
        SteppedVenue venue = SteppedVenue.inZones("a", "a", "b", "b", "c", "c");
        Crowd crowd = loseAZoneInAnOverload(venue, 30, 200);
        int before = venue.sequence.entries.size();

        crowd.trade(30, 1_000);

        assertThat(venue.sequence.entries.size() - before).as("of 20,000").isGreaterThan(15_000);
    }

    @Test
    void evenInAnOverloadWithSlowAnswers() {
        SteppedVenue venue = SteppedVenue.inZones("a", "a", "b", "b", "c", "c");

        assertThat(loseAZoneInAnOverload(venue, 30, 200).worstWaitMillis()).isLessThan(2_000);
    }

    /** As a market maker's is, which has missed thousands of fills. */
    @Test
    void whatIsResentAfterASlowReplayIsStillKnownToBeOld() {
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 600);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(30, 1_500);
        SteppedFrontEnd lost = alice.frontEnd();
        lost.downlink.delayMillis = 10_000;
        alice.order();
        crowd.trade(30, 200);
        lost.frozen = true;
        IntStream.range(0, 500).forEach(order -> alice.order());

        while (venue.count(RecordKind.LOGIN, ALICE) < 2) {
            crowd.trade(30, 1);
        }
        venue.replicas().forEach(replica -> replica.replaysWait = true);
        crowd.trade(30, 600);
        venue.replicas().forEach(replica -> replica.replaysWait = false);
        crowd.trade(30, 300);

        assertThat(alice.session.unanswered()).isZero();
    }

    private static Crowd loseAZoneInAnOverload(SteppedVenue venue, int requestsPerMilli, int delayMillis) {
        return loseAZoneInAnOverload(venue, requestsPerMilli, delayMillis, ELECTION_MILLIS);
    }

    private static Crowd loseAZoneInAnOverload(
            SteppedVenue venue, int requestsPerMilli, int delayMillis, int electionMillis) {
        Crowd crowd = new Crowd(venue, 1_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(requestsPerMilli, 1_500);

        venue.frontEnds().subList(0, 2).forEach(frontEnd -> frontEnd.frozen = true);
        venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.delayMillis = delayMillis);
        venue.quorum = false;
        crowd.trade(requestsPerMilli, electionMillis);
        venue.quorum = true;
        crowd.trade(requestsPerMilli, 5_000);
        return crowd;
    }

    private static SteppedVenue onMachinesOfTheirOwn() {
        return SteppedVenue.onMachines(IntStream.rangeClosed(1, FRONT_ENDS)
                .mapToObj(number -> "10.0.3." + number)
                .toArray(String[]::new));
    }

    /** Each session reconnects eight times, a second apart. Only the waits from then on count. */
    private static Crowd reconnectAfterLosingAThird(SteppedVenue venue, int millisLater) {
        Crowd crowd = new Crowd(venue, 100);
        venue.runMillis(10_000);
        venue.frontEnds().subList(0, venue.frontEnds().size() / 3).forEach(frontEnd -> frontEnd.host.isolate());
        venue.runMillis(millisLater);
        for (int round = 0; round < 8; round++) {
            for (LibraryClient trader : crowd.traders) {
                trader.session.changeGateway();
                trader.offerOrder();
                crowd.trade(1, 10);
            }
        }
        return crowd;
    }

    /** Six of eighteen fall silent, together with the leader. */
    private static void loseAThird(SteppedVenue venue, Consumer<SteppedFrontEnd> fault) {
        Crowd crowd = new Crowd(venue, 1_500);
        List<SteppedFrontEnd> lost = venue.frontEnds().subList(0, FRONT_ENDS / 3);
        crowd.trade(5, 300);

        lost.forEach(fault);
        venue.quorum = false;
        crowd.trade(5, ELECTION_MILLIS);
        venue.quorum = true;
        crowd.trade(5, 2_600);

        assertThat(crowd.worstWaitMillis()).isBetween(700L, 1_000L);
        assertThat(crowd.refusals()).isZero();
        assertThat(crowd.traders).allSatisfy(trader -> {
            assertThat(trader.frontEnd()).isNotIn(lost);
            assertThat(trader.count(RejectReason.DeadlinePassed) + trader.count(RejectReason.Overloaded))
                    .isZero();
        });
    }
}
