package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sessions that keep to their windows are answered within 2 s, however little a rejection saves and whatever others send. */
@Tag("slow")
class BoundedWaitTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @CsvSource({"sequencers, 30", "sequencers, 40", "replicas, 40"})
    void whenARejectionCostsAsMuchAsAnOrder(String limit, int requestsPerMilli) {
        Crowd crowd = new Crowd(venue, 1_500);
        if (limit.equals("sequencers")) {
            venue.sequence.recordsPerMilli = 20;
        } else {
            setSpeed(20);
            venue.replicas().forEach(replica -> replica.rejectionsAreCheap = false);
        }
        crowd.trade(requestsPerMilli, 10_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
        assertThat(crowd.refusals()).isPositive();
    }

    @Test
    void whenAnOverloadLasts() {
        expectOutcomesInTimeAtOneAndAHalfTimesCapacity(true);
    }

    @Test
    @ExpectedToFail(value = "O7: only a client's window bounds its backlog", withExceptions = AssertionError.class)
    void evenThoseOfClientsWhoKeepNoWindow() {
        expectOutcomesInTimeAtOneAndAHalfTimesCapacity(false);
    }

    private void expectOutcomesInTimeAtOneAndAHalfTimesCapacity(boolean keepsWindows) {
        Crowd crowd = new Crowd(venue, 1_500);
        crowd.keepsWindows = keepsWindows;
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(4, 1_000);
        for (int second = 0; second < 12; second++) {
            crowd.trade(30, 1_000);
            assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"election", "killed", "frozen"})
    void throughAFailoverAtTwiceCapacity(String fault) {
        Crowd crowd = new Crowd(venue, 1_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(40, 3_000);
        switch (fault) {
            case "killed" -> venue.frontEnd(1).kill();
            case "frozen" -> venue.frontEnd(1).frozen = true;
            default -> venue.quorum = false;
        }
        crowd.trade(40, 500);
        venue.quorum = true;
        crowd.trade(40, 5_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** Nothing has been shed yet, and a full window would be 1.25 s of twice what the venue can answer. */
    @ParameterizedTest
    @CsvSource({"election, 900, 10", "election, 400, 10", "election, 900, 18", "frozen, 900, 10"})
    void whenTwiceCapacityBeginsWithAnElection(String fault, int millis, int requestsPerMilliBefore) {
        Crowd crowd = new Crowd(venue, 1_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(requestsPerMilliBefore, 1_000);
        venue.quorum = !fault.equals("election");
        venue.frontEnd(1).frozen = fault.equals("frozen");
        crowd.trade(40, millis);
        venue.quorum = true;
        crowd.trade(40, 3_500);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** One client's burst had the whole venue to itself, so its desk once measured three times its share. */
    @Test
    void evenAtADeskThatHasKnownBetterTimes() {
        Crowd crowd = new Crowd(venue, 1_500);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.sequence.recordsPerMilli = 20;
        for (int order = 1; order <= 30_000; order++) {
            alice.send(Messages.immediateOrder(0));
            venue.runMillis(order % 20 == 0 ? 1 : 0);
        }
        venue.runMillis(3_000);
        crowd.trade(10, 1_000);
        elect(crowd, 40, 900);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    void whenALongElectionComesASecondIntoAnOverload() {
        Crowd crowd = new Crowd(venue, 1_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(18, 1_000);
        crowd.trade(40, 1_000);
        elect(crowd, 40, 900);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** As on a machine that also makes the load. */
    @Test
    void evenIfTheDesksAreShortOfProcessorTime() {
        Crowd crowd = new Crowd(venue, 1_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(18, 1_000);
        venue.frontEnds().forEach(frontEnd -> frontEnd.cycleMillis = 150);
        crowd.trade(40, 500);
        elect(crowd, 40, 500);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** Traffic grows to a fifth of what the venue can carry. */
    @Test
    void nothingIsRefusedWhenABurstMeetsAnElectionOnAnIdleVenue() {
        Crowd crowd = new Crowd(venue, 600);
        venue.sequence.recordsPerMilli = 100;
        crowd.trade(4, 1_000);
        elect(crowd, 20, 900);

        assertThat(crowd.refusals()).isZero();
    }

    private void elect(Crowd crowd, int requestsPerMilli, int millis) {
        venue.quorum = false;
        crowd.trade(requestsPerMilli, millis);
        venue.quorum = true;
        crowd.trade(requestsPerMilli, 3_500);
    }

    /** The excess is 10 requests in each millisecond. */
    @Test
    void noMoreThanTheExcessIsRefusedOrShed() {
        Crowd crowd = new Crowd(venue, 1_500);
        setSpeed(30);
        crowd.trade(20, 1_000);
        venue.frontEnds().forEach(frontEnd -> frontEnd.cycleMillis = 50);
        crowd.trade(40, 3_000);

        long shed = crowd.traders.stream()
                .mapToLong(trader -> trader.count(RejectReason.Overloaded))
                .sum();
        assertThat(shed + crowd.refusals()).isPositive().isLessThan(10 * 3_000);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** Refusing must not be a way to be quick. */
    @Test
    void windowsCostTheVenueNoOrders() {
        assertThat(acceptedAtTwiceCapacity(true)).isGreaterThan(acceptedAtTwiceCapacity(false) * 98 / 100);
    }

    private static long acceptedAtTwiceCapacity(boolean keepsWindows) {
        SteppedVenue busy = new SteppedVenue();
        Crowd crowd = new Crowd(busy, 600);
        crowd.keepsWindows = keepsWindows;
        busy.replicas().forEach(replica -> replica.recordsPerCycle = 30);
        crowd.trade(60, 3_000);
        busy.runMillis(1_000);
        return crowd.traders.stream()
                .flatMap(trader -> trader.responses.stream())
                .filter(Response.OrderAccepted.class::isInstance)
                .count();
    }

    /** Here shedding does pay, so it needs no windows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void atTwiceCapacityWithBusyDesks(boolean keepsWindows) {
        Crowd crowd = new Crowd(venue, 3_000);
        crowd.keepsWindows = keepsWindows;
        setSpeed(30);
        crowd.trade(6, 1_500);
        venue.frontEnds().forEach(frontEnd -> frontEnd.cycleMillis = 150);
        crowd.trade(60, 6_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    void besideAFirmThatSendsCancelsOfNothingAsFastAsTheyAreRead() {
        Crowd crowd = new Crowd(venue, 1_500);
        List<BareClient> flooders = IntStream.range(FIRST_OF_CROWD, FIRST_OF_CROWD + 8)
                .mapToObj(id -> BareClient.loggedIn(venue, 1, id, 0))
                .toList();
        long[] lastIds = new long[flooders.size()];
        setSpeed(30);
        for (int millis = 0; millis < 6_000; millis++) {
            for (int index = 0; index < flooders.size(); index++) {
                BareClient flooder = flooders.get(index);
                for (int sent = 0; sent < 400 && flooder.link.queuedBytes() < 65_536; sent++) {
                    flooder.request(Messages.cancel(++lastIds[index], 1));
                }
                flooder.responses.clear();
            }
            crowd.trade(15, 1);
        }

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** The venue is nine tenths full, and a rejection saves it nothing. */
    @ParameterizedTest
    @ValueSource(ints = {4_000, 30_000, 60_000})
    void theBacklogOfAnOutageOfAnyLengthIsAnsweredInTime(int outageMillis) {
        expectBacklogAnsweredInTime(outageMillis, true);
    }

    @Test
    @ExpectedToFail(value = "P5: only a client's window bounds its backlog", withExceptions = AssertionError.class)
    void evenThatOfClientsWhoKeepNoWindow() {
        expectBacklogAnsweredInTime(4_000, false);
    }

    /** Every other session keeps none. What those have sent takes many seconds. */
    @ParameterizedTest
    @CsvSource({"outage, 15000, 18", "power cut, 15000, 18", "overload, 6000, 40"})
    void clientsWhoKeepNoWindowDelayOnlyThemselves(String trouble, int millis, int requestsPerMilli) {
        Crowd crowd = new Crowd(venue, 600);
        crowd.ignoresWindow = rank -> rank % 2 == 1;
        List<LibraryClient> others = IntStream.range(0, 600)
                .filter(crowd.ignoresWindow.negate())
                .mapToObj(crowd.traders::get)
                .toList();
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(18, 500);
        venue.quorum = trouble.equals("overload");
        crowd.trade(requestsPerMilli, millis);
        if (trouble.equals("power cut")) {
            IntStream.rangeClosed(1, 3).forEach(venue::restart);
        }
        if (!venue.quorum) {
            others.forEach(LibraryClient::startWaitsAfresh);
        }
        venue.quorum = true;
        crowd.trade(requestsPerMilli, 3_000);

        assertThat(LibraryClient.worstWaitMillis(others)).isLessThan(2_000);
    }

    /** In the outage, 300 firms cancel nine seconds of the venue's work, order by order. */
    @Test
    void soDoThoseWithABacklogOfCancels() {
        Crowd crowd = new Crowd(venue, 600);
        IntStream.range(1_000, 1_300).forEach(venue::openSession);
        venue.runMillis(1);
        List<LibraryClient> firms = IntStream.range(1_000, 1_300)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(12, 500);
        venue.quorum = false;
        for (int order = 1; order <= 600; order++) {
            for (LibraryClient firm : firms) {
                firm.send(Messages.cancel(0, order));
            }
            crowd.trade(12, 5);
        }
        crowd.traders.forEach(LibraryClient::startWaitsAfresh);
        venue.quorum = true;
        crowd.trade(12, 3_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** They have broken no rule, and the overload that follows the outage leaves no turns over. */
    @Test
    void butFirmsThatCancelThroughAnOutageAreNotStarved() {
        Crowd crowd = new Crowd(venue, 600);
        List<LibraryClient> firms = IntStream.range(FIRST_OF_CROWD, FIRST_OF_CROWD + 30)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(12, 1_000);
        venue.quorum = false;
        for (int order = 1; order <= 100; order++) {
            for (LibraryClient firm : firms) {
                firm.send(Messages.cancel(0, order));
            }
            crowd.trade(30, 40);
        }
        firms.forEach(LibraryClient::startWaitsAfresh);
        venue.quorum = true;
        crowd.trade(30, 3_000);

        assertThat(LibraryClient.worstWaitMillis(firms)).isLessThan(2_000);
    }

    private void expectBacklogAnsweredInTime(int outageMillis, boolean keepsWindows) {
        Crowd crowd = new Crowd(venue, 600);
        crowd.keepsWindows = keepsWindows;
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(18, 500);
        venue.quorum = false;
        crowd.trade(18, outageMillis);
        venue.quorum = true;
        List<Long> firstIdsAfter = crowd.traders.stream()
                .map(trader -> trader.session.nextClientOrderId())
                .toList();
        crowd.trade(18, 2_000);

        assertThat(IntStream.range(0, 600))
                .allMatch(rank -> crowd.traders.get(rank).outcomes().size() + 1 >= firstIdsAfter.get(rank));
    }

    @ParameterizedTest
    @CsvSource({"election, 500, 18", "election, 900, 6", "frozen, 900, 18"})
    void nothingIsRefusedInAFailover(String fault, int millis, int requestsPerMilli) {
        Crowd crowd = new Crowd(venue, 600);
        setSpeed(30);
        crowd.trade(requestsPerMilli, 500);
        venue.quorum = !fault.equals("election");
        venue.frontEnd(1).frozen = fault.equals("frozen");
        crowd.trade(requestsPerMilli, millis);
        venue.quorum = true;
        crowd.trade(requestsPerMilli, 3_000);

        assertThat(crowd.refusals()).isZero();
    }

    /** At four fifths of capacity, the backlog takes seconds to clear. */
    @Test
    void norWhileTheBacklogOfALongOneShrinks() {
        Crowd crowd = new Crowd(venue, 600);
        setSpeed(40);
        crowd.trade(32, 1_500);
        elect(crowd, 32, 600);

        assertThat(crowd.refusals()).isZero();
    }

    /** As when every fsync turns slow. The venue is half idle, and could take far more at once. */
    @ParameterizedTest
    @CsvSource({"120, 0", "200, 3500", "300, 3500"})
    void norOnceItIsClearThatLongRoundTripsAreNoQueue(int lagMillis, int settlingMillis) {
        Crowd crowd = new Crowd(venue, 600);
        setSpeed(40);
        crowd.trade(20, 1_500);
        venue.replicas().forEach(replica -> replica.lagNanos = MILLISECONDS.toNanos(lagMillis));
        crowd.trade(20, settlingMillis);
        long refusals = crowd.refusals();
        crowd.trade(20, 3_000);

        assertThat(crowd.refusals()).isEqualTo(refusals);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    void evenIfEveryRoundTripSuddenlyTakesHalfASecond() {
        Crowd crowd = new Crowd(venue, 600);
        setSpeed(40);
        crowd.trade(20, 1_500);
        venue.replicas().forEach(replica -> replica.lagNanos = MILLISECONDS.toNanos(500));
        crowd.trade(20, 4_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(600);
        assertThat(crowd.refusals()).isZero();
    }

    @Test
    void nothingIsRefusedBecauseTheClientHasNotBeenReading() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.session.pauseReading(true);
        alice.offerOrder();
        venue.runMillis(2_000);
        alice.offerOrder();
        alice.session.pauseReading(false);
        alice.offerOrder();

        assertThat(alice.refusals).isZero();
    }

    /** As in a long collection, or a slow listener. The venue is idle, and its answer is waiting in the socket. */
    @Test
    void orBecauseItsOwnThreadHasStalled() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.offerOrder();
        alice.cycleMillis = Integer.MAX_VALUE;
        venue.runMillis(2_000);
        alice.offerOrder();
        alice.session.doWork(alice.nanoTime());
        alice.offerOrder();

        assertThat(alice.refusals).isZero();
    }

    @Test
    void butAThreadThatKeepsStallingStillHasAWindow() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.cycleMillis = 400;
        venue.quorum = false;
        alice.offerOrder();
        venue.runMillis(4_000);

        assertThat(alice.offerOrder()).isZero();
    }

    private void setSpeed(int recordsPerMilli) {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = recordsPerMilli);
    }
}
