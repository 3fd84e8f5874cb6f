package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static meridian.frontend.orders.SteppedVenue.CAUTIOUS;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.client.Response;
import meridian.protocol.RecordKind;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session on a shared connection fares as one with a connection of its own, whatever its neighbours do. */
@Tag("slow")
class SharedConnectionTest {
    private SteppedVenue venue = new SteppedVenue();
    private Broker broker = new Broker(venue, venue.addresses());

    private void useOneFrontEnd() {
        broker = new Broker(venue, venue.addresses().subList(0, 1));
    }

    private void trade(List<LibraryClient> sessions, int rounds) {
        for (int round = 0; round < rounds; round++) {
            sessions.forEach(session -> session.send(Messages.immediateOrder(0)));
            venue.runMillis(50);
        }
    }

    private static void assertAnswered(List<LibraryClient> sessions, int requests, long withinMillis) {
        assertThat(sessions).allSatisfy(session -> {
            assertThat(session.outcomes())
                    .hasOnlyElementsOfType(Response.OrderAccepted.class)
                    .extracting(Response::clientOrderId)
                    .isEqualTo(LongStream.rangeClosed(1, requests).boxed().toList());
            assertThat(session.longestWaitMillis).isLessThan(withinMillis);
        });
    }

    @Test
    void aCrowdNeedsOneConnectionToEachFrontEnd() {
        List<LibraryClient> crowd = broker.sessions(FIRST_OF_CROWD, LAST_OF_CROWD);
        trade(crowd, 10);
        venue.runMillis(20_000);
        trade(crowd, 10);

        assertAnswered(crowd, 20, 20);
        assertThat(crowd).allMatch(session -> session.logins == 1);
        assertThat(broker.uplink.dials).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "drained"})
    void aThousandMoveInTimeFromAFrontEndThatIs(String fault) {
        IntStream.range(100, 1_100).forEach(venue::openSession);
        venue.runMillis(20);
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        List<LibraryClient> crowd = broker.sessions(100, 1_099);
        venue.restart(2);
        trade(crowd, 10);
        switch (fault) {
            case "killed" -> venue.frontEnd(1).kill();
            case "frozen" -> venue.frontEnd(1).frozen = true;
            default ->
                assertThat(venue.frontEnd(1).drain(MILLISECONDS.toNanos(500))).isNotDone();
        }
        trade(crowd, 30);

        assertAnswered(crowd, 40, fault.equals("frozen") ? 1_000 : 300);
        assertThat(crowd).allMatch(session -> session.logins == 2 && session.frontEnd() == venue.frontEnd(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void sessionsWhoseConnectionsHaveAllFallenSilentScoutOnNewOnes(int frontEnds) {
        broker = new Broker(venue, venue.addresses().subList(0, frontEnds));
        List<LibraryClient> crowd = broker.sessions(FIRST_OF_CROWD, LAST_OF_CROWD);
        trade(crowd, 10);

        broker.uplink.forgetConnections();
        trade(crowd, 1);
        venue.runMillis(3_000);

        assertAnswered(crowd, 11, 2_000);
        assertThat(broker.uplink.dials).isLessThanOrEqualTo(2 * frontEnds);
    }

    @Test
    void theEndOfAChannelCancelsItsOwnOrdersAndNobodyElses() {
        useOneFrontEnd();
        LibraryClient alice = broker.session(ALICE);
        BareClient cautious = broker.bare(CAUTIOUS, PASSWORD);
        alice.order();
        cautious.orders(1, 1);
        venue.runMillis(20);
        cautious.link.close();
        venue.runMillis(20);

        assertThat(cautious.closed).isTrue();
        assertThat(venue.count(RecordKind.LOGOUT, CAUTIOUS)).isEqualTo(1);
        assertThat(BareClient.loggedIn(venue, 2, CAUTIOUS, 1).responses)
                .hasAtLeastOneElementOfType(Response.OrderCancelled.class);
        assertThat(alice.responses).hasSize(2);
        assertThat(broker.uplink.dials).isEqualTo(1);
    }

    @Test
    void aSessionThatDoesNotReadIsDroppedAloneAndLosesNothing() {
        useOneFrontEnd();
        List<LibraryClient> bob = broker.sessions(BOB, BOB);
        LibraryClient alice = broker.session(ALICE);
        alice.session.pauseReading(true);
        for (int round = 0; round < 100; round++) {
            IntStream.range(0, 200).forEach(order -> alice.send(Messages.immediateOrder(0)));
            trade(bob, 1);
        }
        assertThat(venue.frontEnd(1).sessions().size()).isEqualTo(1);
        alice.session.pauseReading(false);
        venue.runMillis(2_000);

        assertAnswered(bob, 100, 20);
        assertThat(alice.outcomes()).hasSize(20_000);
        assertThat(alice.logins).isEqualTo(2);
    }

    @Test
    void aSessionThatIsHeldBackForWasteHoldsUpNobodyAndIsServedLater() {
        useOneFrontEnd();
        List<LibraryClient> bob = broker.sessions(BOB, BOB);
        BareClient alice = broker.bare(ALICE, PASSWORD);
        IntStream.range(0, 6_000).forEach(copy -> alice.request(Messages.order(7)));
        alice.orders(1, 1);
        trade(bob, 5);
        assertThat(alice.link.queuedBytes()).isPositive();
        assertThat(alice.outcomes()).isEmpty();
        trade(bob, 55);

        assertAnswered(bob, 60, 20);
        assertThat(alice.outcomes()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEndOfAChannelThatIsHeldBackIsNoticedAtOnce(boolean byLogout) {
        useOneFrontEnd();
        broker.session(BOB);
        BareClient cautious = broker.bare(CAUTIOUS, PASSWORD);
        IntStream.range(0, 10_000).forEach(beat -> cautious.send(Soup.packet(Soup.CLIENT_HEARTBEAT)));
        if (byLogout) {
            cautious.send(Soup.packet(Soup.LOGOUT_REQUEST));
        } else {
            cautious.link.close();
        }
        venue.runMillis(150);

        assertThat(venue.frontEnd(1).sessions().size()).isEqualTo(1);
    }

    @Test
    void aWrongPasswordIsDelayedAndDelaysOnlyThatSession() {
        useOneFrontEnd();
        BareClient guess = broker.bare(ALICE, "wrong");
        BareClient right = broker.bare(ALICE, PASSWORD);
        BareClient bob = broker.bare(BOB, PASSWORD);
        assertThat(bob.accepted).isTrue();
        venue.runMillis(400);
        assertThat(guess.closed || right.accepted).isFalse();
        venue.runMillis(200);

        assertThat(guess.codes()).containsExactly(Code.NOT_AUTHORIZED);
        assertThat(right.accepted).isTrue();
        assertThat(bob.closed).isFalse();
    }

    @Test
    void aSilentChannelTimesOutBesideOnesThatSpeak() {
        useOneFrontEnd();
        LibraryClient bob = broker.session(BOB);
        BareClient alice = broker.bare(ALICE, PASSWORD);
        venue.runMillis(15_200);

        assertThat(alice.lastNotice().code()).isEqualTo(Code.TIMED_OUT);
        assertThat(bob.logins).isEqualTo(1);
    }

    @Test
    void aStrangerIsGrantedFewChannels() {
        useOneFrontEnd();
        List<BareClient> channels = IntStream.range(0, 100)
                .mapToObj(number -> new BareClient(venue, 1, broker))
                .toList();
        venue.runMillis(2_000);

        assertThat(channels.stream().filter(channel -> channel.link.isOpen())).hasSizeBetween(16, 19);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoginThatHasWaitedThroughAFreezeEvictsNobody(boolean tls) {
        venue = new SteppedVenue(1_000, 1, tls);
        useOneFrontEnd();
        broker.session(BOB);
        BareClient scout = new BareClient(venue, 1, broker);
        venue.frontEnd(1).frozen = true;
        venue.runMillis(700);
        BareClient newer = BareClient.loggedIn(venue, 2, ALICE, 0);
        broker.stalled = true;
        scout.logIn(ALICE, PASSWORD, 0);
        venue.frontEnd(1).frozen = false;
        venue.runMillis(50); // As if it were behind megabytes of others' requests.
        broker.stalled = false;
        venue.runMillis(100);

        assertThat(scout.accepted).isFalse();
        assertThat(newer.closed).isFalse();
    }

    @Test
    void eightChannelsTakeOnePlace() {
        venue = new SteppedVenue(4);
        useOneFrontEnd();
        List<BareClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> broker.bare(id, PASSWORD))
                .toList();

        assertThat(crowd.stream().filter(client -> client.accepted)).hasSize(1 + 3 * 8);
    }
}
