package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.soup.Notice.Code;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client moves when there is somewhere better, and only then, and its move succeeds. */
class MovingTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatIsCutOffLosesItsTraders(boolean fromOtherFrontEndsToo) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        SteppedFrontEnd alone = alice.frontEnd();
        venue.runMillis(1_000);
        cutOffWithItsOwnReplica(alone);
        alone.downlink.partedFromFrontEnds = fromOtherFrontEndsToo;
        trade(List.of(alice), 4_000);

        assertThat(alice.outcomes()).hasSize(80).hasOnlyElementsOfType(Response.OrderAccepted.class);
        assertThat(alice.longestWaitMillis).isLessThan(1_250);
        assertThat(alice.logins).isEqualTo(2);
    }

    @Test
    void andThoseOfThemWhoCannotSeeNotices() {
        BareClient stock = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(1_000);
        cutOffWithItsOwnReplica(venue.frontEnd(1));
        venue.runMillis(1_000);

        assertThat(stock.lastNotice().code()).isEqualTo(Code.CUT_OFF);
    }

    @Test
    void evenIfItCannotAskTheOtherFrontEnds() {
        BareClient stock = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(1_000);
        cutOffWithItsOwnReplica(venue.frontEnd(1));
        venue.frontEnd(1).downlink.partedFromFrontEnds = true;
        venue.runMillis(1_600);
        assertThat(stock.closed).isTrue();

        venue.runMillis(10_000);
        assertThat(loggedIn(venue, 1, ALICE, 0).closed).isTrue();
    }

    @Test
    void theLastFrontEndKeepsItsClientsThroughAnOutageWhileItHearsTwoReplicas() {
        BareClient stock = loggedIn(venue, 1, ALICE, 0);
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        venue.frontEnd(1).cutFromSequencers = true;
        venue.quorum = false;
        venue.runMillis(15_000);

        assertThat(stock.codes()).doesNotContain(Code.CUT_OFF);
    }

    /** A leader that commits has a majority, so this desk's machine is not cut off. */
    @Test
    void andThroughAPauseOfAllReplicasWhileItsRecordsAreCommitted() {
        BareClient stock = loggedIn(venue, 1, ALICE, 0);
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        venue.replicas().forEach(replica -> replica.frozen = true);
        venue.runMillis(3_000);

        assertThat(stock.codes()).doesNotContain(Code.CUT_OFF);
    }

    /** For this desk it is the same as if its own machine had been cut off. */
    @Test
    @ExpectedToFail(
            value = "P16: a desk that hears only its own machine takes itself to be the one that is lost",
            withExceptions = AssertionError.class)
    void andAlsoIfTheOtherMachinesAreDead() {
        BareClient stock = loggedIn(venue, 1, ALICE, 0);
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        venue.replicas().stream().skip(1).forEach(SteppedReplica::kill);
        venue.quorum = false;
        venue.runMillis(3_000);

        assertThat(stock.codes()).doesNotContain(Code.CUT_OFF);
    }

    @Test
    void sessionsSpreadOutAgainAfterARestart() {
        List<LibraryClient> crowd = crowd();
        venue.frontEnd(1).kill();
        venue.runMillis(1_000);
        venue.restart(1);
        venue.runMillis(60_000);

        assertThat(venue.frontEnd(1).gauge("sessions")).isGreaterThan(crowd.size() / 6);
    }

    @Test
    void butNotThoseThatWouldLoseTheirOrders() {
        LibraryClient cautious = new LibraryClient(venue, SteppedVenue.CAUTIOUS);
        restartFrontEndOf(cautious);
        cautious.order();
        venue.runMillis(60_000);

        assertThat(cautious.logins).isEqualTo(2);
        assertThat(cautious.responses).last().isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void aSessionThatGoesBackWhileItTradesHardlyWaits() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        SteppedFrontEnd restarted = restartFrontEndOf(alice);
        trade(List.of(alice), 45_000);

        assertThat(alice.frontEnd()).isSameAs(restarted);
        assertThat(alice.outcomes()).hasSize(900).hasOnlyElementsOfType(Response.OrderAccepted.class);
        assertThat(alice.longestWaitMillis).isLessThan(50);
    }

    private SteppedFrontEnd restartFrontEndOf(LibraryClient client) {
        int number = venue.frontEnds().indexOf(client.frontEnd()) + 1;
        venue.frontEnd(number).kill();
        venue.runMillis(1_000);
        venue.restart(number);
        return venue.frontEnd(number);
    }

    @Test
    void whenAZoneIsLostItsSessionsHaveStandbysInAnother() {
        SteppedVenue zoned = SteppedVenue.inZones("a", "a", "a", "b");
        List<LibraryClient> crowd = IntStream.rangeClosed(SteppedVenue.FIRST_OF_CROWD, SteppedVenue.LAST_OF_CROWD)
                .mapToObj(id -> new LibraryClient(zoned, id))
                .toList();
        zoned.runMillis(60_000);

        // Each session is logged in there, or has its standby there.
        assertThat(zoned.frontEnd(4).gauge("connections")).isGreaterThanOrEqualTo(crowd.size());
        zoned.frontEnds().subList(0, 3).forEach(frontEnd -> frontEnd.frozen = true);
        crowd.forEach(LibraryClient::order);
        zoned.runMillis(3_000);
        assertThat(LibraryClient.worstWaitMillis(crowd)).isLessThan(1_000);
    }

    @Test
    void itTakesClientsAgainWhenItIsTheBestThereIs() {
        venue.frontEnd(1).cutFromSequencers = true;
        venue.runMillis(1_500);
        assertThat(loggedIn(venue, 1, ALICE, 0).closed).isTrue();

        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        venue.runMillis(1_000);
        BareClient waiting = loggedIn(venue, 1, ALICE, 0);
        venue.frontEnd(1).cutFromSequencers = false;
        venue.runMillis(100);
        assertThat(waiting.accepted).isTrue();
    }

    /** Sixty thousand clients would otherwise each make two handshakes, just when the venue is trying to recover. */
    @Test
    void inAnOutageTheFrontEndsAskEachOtherAndNoClientScouts() {
        List<LibraryClient> crowd = crowd();
        venue.quorum = false;
        trade(crowd, 12_000);
        venue.quorum = true;
        trade(crowd, 2_000);

        assertThat(crowd).allMatch(client -> client.uplink.dials == 1 && client.session.unanswered() == 0);
    }

    /** One front end is dead, so clients are told to ask the others. Those have too few places for the scouts. */
    @Test
    void scoutsThatDisplaceEachOtherComeBackEverMoreRarely() {
        SteppedVenue small = new SteppedVenue(25);
        small.frontEnd(3).kill();
        List<LibraryClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> new LibraryClient(small, id))
                .toList();
        small.quorum = false;
        small.runMillis(20_000);
        long displacedBefore = small.frontEnd(1).gauge("closed_try_again");
        small.runMillis(10_000);

        assertThat(small.frontEnd(1).gauge("closed_try_again") - displacedBefore)
                .isLessThan(15);
        assertThat(displacedBefore).isPositive();
        assertThat(crowd).allMatch(client -> client.logins == 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 800, 1_100, 6_000})
    void theFirstFrontEndToRecoverFromAnOutageTakesNobodysClients(int outageMillis) {
        venue.frontEnd(3).kill();
        List<LibraryClient> crowd = crowd();
        venue.quorum = false;
        venue.frontEnd(1).cutFromSequencers = true;
        trade(crowd, outageMillis);
        venue.quorum = true;
        trade(crowd, 200);
        venue.frontEnd(1).cutFromSequencers = false;
        trade(crowd, 2_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000})
    void aPauseOfAllReplicasMovesNobody(int pauseMillis) {
        List<LibraryClient> crowd = crowd();
        venue.replicas().forEach(replica -> replica.frozen = true);
        trade(crowd, pauseMillis);
        venue.replicas().forEach(replica -> replica.frozen = false);
        trade(crowd, 3_000);

        assertThat(crowd).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @Test
    void anIdleFrontEndDoesNotPassForAQuickOne() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        for (int tenth = 1; tenth <= 60; tenth++) {
            long lagNanos = MILLISECONDS.toNanos(Math.min(1_200, 40L * tenth));
            venue.replicas().forEach(replica -> replica.lagNanos = lagNanos);
            alice.orders(tenth, tenth);
            venue.runMillis(100);
        }

        assertThat(alice.closed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distanceDoesNotPassForASlowLink(boolean othersAreIdle) {
        venue.setSocketBytes(1 << 20);
        venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.delayMillis = 35);
        venue.runMillis(2_000);
        List<LibraryClient> crowd = crowd();
        List<LibraryClient> busy = crowd.stream()
                .filter(client -> !othersAreIdle || client.frontEnd() == venue.frontEnd(1))
                .toList();
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 20);
        for (int order = 0; order < 4_000 * 30; order++) {
            busy.get(order % busy.size()).order();
            venue.runMillis(order % 30 == 0 ? 1 : 0);
        }

        assertThat(crowd).allMatch(client -> client.logins == 1);
    }

    /** Something gets through just often enough for no silence to be long, as when TCP has to send much again. */
    @Test
    void aFrontEndThatGetsItsOutcomesEverLaterIsLeftInTime() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        SteppedFrontEnd lossy = alice.frontEnd();
        venue.runMillis(1_000);
        for (int step = 0; step < 200; step++) {
            lossy.entrances.forEach(entrance -> entrance.mostPerPoll = 0);
            alice.order();
            venue.runMillis(45);
            boolean getsThrough = step % 4 == 0;
            lossy.entrances.forEach(entrance -> entrance.mostPerPoll = getsThrough ? 1 : 0);
            venue.runMillis(1);
        }
        venue.runMillis(100);

        assertThat(alice.session.unanswered()).isZero();
        assertThat(alice.longestWaitMillis).isLessThan(2_000);
    }

    @Test
    void aClientThatHearsItsFrontEndButIsNotHeardMoves() {
        venue.depositGold();
        LibraryClient alice = new LibraryClient(venue, ALICE);
        LibraryClient bob = new LibraryClient(venue, BOB);
        IntStream.rangeClosed(91, 109)
                .forEach(price -> alice.send(Messages.order(Side.Buy, TimeInForce.GoodTillCancel, price)));
        venue.runMillis(1_000);
        alice.host.cutWayTo(alice.frontEnd().host);
        alice.send(Messages.cancel(0, 1));
        for (int price = 109; price > 91; price--) {
            bob.send(Messages.order(Side.Sell, TimeInForce.ImmediateOrCancel, price)); // It ends one of her orders.
            venue.runMillis(150);
        }

        assertThat(alice.responses)
                .filteredOn(Response.OrderCancelled.class::isInstance)
                .hasSize(19);
        assertThat(alice.longestWaitMillis).isLessThan(1_000);
    }

    @Test
    void fillsDoNotStandInForTheHeartbeatsThatAWaitingClientIsOwed() {
        venue.depositGold();
        LibraryClient alice = new LibraryClient(venue, ALICE);
        IntStream.rangeClosed(91, 109)
                .forEach(price -> alice.send(Messages.order(Side.Buy, TimeInForce.GoodTillCancel, price)));
        venue.runMillis(1_000);
        LibraryClient bob = new LibraryClient(venue, BOB);
        IntStream.range(0, 4_000).forEach(copy -> alice.session.sendAgain(Messages.order(1), 0, 55));
        alice.send(Messages.cancel(0, 1)); // It waits until her waste has been paid for.
        for (int price = 109; price > 91; price--) {
            bob.send(Messages.order(Side.Sell, TimeInForce.ImmediateOrCancel, price));
            venue.runMillis(150);
        }

        assertThat(alice.longestWaitMillis).isGreaterThan(1_000);
        assertThat(alice.logins).isEqualTo(1);
    }

    /** From far away, or from the back of a long queue. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1_200, 3_000})
    void aScoutIsKeptHoweverLongItsHandshakeTakes(int handshakeMillis) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(1_000);
        alice.uplink.handshakeMillis = handshakeMillis;
        alice.frontEnd().frozen = true;
        alice.order();
        venue.runMillis(700 + handshakeMillis + 50);

        assertThat(alice.outcomes()).hasSize(1);
        assertThat(alice.uplink.dials).isEqualTo(handshakeMillis < 500 ? 2 : 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void twoFrozenFrontEndsAreLeftInTime(int wellAfter) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        SteppedFrontEnd well = venue.frontEnds().get((venue.frontEnds().indexOf(alice.frontEnd()) + wellAfter) % 3);
        venue.runMillis(1_000);
        venue.frontEnds().forEach(frontEnd -> frontEnd.frozen = frontEnd != well);
        alice.order();
        venue.runMillis(1_300);

        assertThat(alice.outcomes()).hasSize(1);
    }

    @Test
    void aClientWhoseOwnThreadKeepsStallingStillLeavesAFrozenFrontEnd() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(1_000);
        alice.cycleMillis = 400;
        alice.frontEnd().frozen = true;
        alice.order();
        venue.runMillis(6_000);

        assertThat(alice.outcomes()).hasSize(1);
    }

    /** Stalls of less than 350 ms are not excused, and longer ones only in part. */
    @ParameterizedTest
    @ValueSource(ints = {100, 340, 360, 700, 1_300, 4_000})
    void andRefusesNoOrderToAVenueThatIsWell(int cycleMillis) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.cycleMillis = cycleMillis;
        for (int elapsed = 0; elapsed < 13_000; elapsed += 10) {
            alice.offerOrder();
            venue.runMillis(10);
        }

        assertThat(alice.refusals).isZero();
        assertThat(alice.logins).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 18_000})
    void strangersDisplaceOnlyThemselves(int connectionsPerFrontEnd) {
        assertThat(logsInThroughAFlood(connectionsPerFrontEnd, "10.6.6.6")).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "K17: before a login, only the address tells clients apart",
            withExceptions = AssertionError.class)
    void strangersAtAClientsOwnAddressDoNotDisplaceIt() {
        assertThat(logsInThroughAFlood(18_000, "10.0.0.1")).isTrue();
    }

    private static boolean logsInThroughAFlood(int connectionsPerFrontEnd, String strangersHost) {
        SteppedVenue attacked = new SteppedVenue(connectionsPerFrontEnd);
        BareClient honest = new BareClient(attacked, 1, "10.0.0.1");
        attacked.runMillis(2);
        IntStream.range(0, 2_100).forEach(stranger -> new BareClient(attacked, 1, strangersHost));
        attacked.runMillis(200);
        honest.logIn(ALICE, PASSWORD, 0);
        attacked.runMillis(10);
        return honest.accepted;
    }

    /** The replica beside it still answers its pings, but that one's stream stands still. */
    private void cutOffWithItsOwnReplica(SteppedFrontEnd alone) {
        SteppedReplica beside = alone.replicas().get(0);
        alone.cutFromSequencers = beside.cutFromStream = true;
        for (SteppedReplica replica : venue.replicas()) {
            if (replica != beside) {
                replica.host.cutWayTo(alone.host);
                alone.host.cutWayTo(replica.host);
            }
        }
    }

    private List<LibraryClient> crowd() {
        List<LibraryClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        venue.runMillis(1_000);
        return crowd;
    }

    private void trade(List<LibraryClient> crowd, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += 50) {
            crowd.forEach(LibraryClient::order);
            venue.runMillis(50);
        }
    }
}
