package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.RecordKind;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Under TLS every dial is a handshake. A failover needs none, and no trouble makes anybody throw one away and make it again. */
@Tag("slow")
class HandshakesTest {
    /** The last of 16,000 sessions waits this long when the other front ends make 5,000 handshakes a second. */
    private static final int QUEUE_MILLIS = 3_200;

    private final SteppedVenue venue = new SteppedVenue(18_000, 1, true);

    @Test
    void everybodyMovesInTimeHoweverLongTheQueueForHandshakes() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(10_000);
        alice.uplink.handshakeMillis = QUEUE_MILLIS;
        alice.frontEnd().kill();
        alice.order();
        venue.runMillis(2_000);

        assertThat(alice.outcomes()).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "P3: for some seconds after a move, a session has no standby",
            withExceptions = AssertionError.class)
    void evenFromTheFrontEndThatItHasJustMovedTo() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(10_000);
        alice.uplink.handshakeMillis = QUEUE_MILLIS;
        alice.frontEnd().kill();
        venue.runMillis(1_000);
        alice.frontEnd().kill();
        alice.order();
        venue.runMillis(2_000);

        assertThat(alice.outcomes()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "cut off"})
    void aFailoverNeedsNoHandshakeAndNorDoesTheNext(String fault) {
        List<LibraryClient> crowd = crowd(venue);
        crowd.forEach(client -> client.uplink.handshakeMillis = QUEUE_MILLIS);
        for (int number = 1; number <= 2; number++) {
            int dials = dials(crowd);
            switch (fault) {
                case "killed" -> venue.frontEnd(number).kill();
                case "frozen" -> venue.frontEnd(number).frozen = true;
                default -> venue.frontEnd(number).cutFromSequencers = true;
            }
            trade(crowd, 1_500);
            assertThat(dials(crowd)).isEqualTo(dials);
            assertThat(crowd).allMatch(client -> client.worstWaitMillis() < 1_000);

            venue.restart(number);
            venue.runMillis(45_000);
        }
    }

    @Test
    void aStandbysOldAnswerCountsForNothing() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(10_000);
        SteppedFrontEnd well = venue.frontEnds().stream()
                .filter(frontEnd -> frontEnd.gauge("connections") == 2) // The other front ends' scouts.
                .findFirst()
                .orElseThrow();
        venue.frontEnds().forEach(frontEnd -> frontEnd.frozen = frontEnd != well);
        alice.order();
        venue.runMillis(1_300);

        assertThat(alice.outcomes()).hasSize(1);
    }

    /** The login waits in the socket of the standby's front end, which finds it when the session is being served elsewhere. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoginOnAStaleStandbyEvictsNobody(boolean onlyCutOff) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(10_000);
        SteppedFrontEnd stale = venue.frontEnds().stream()
                .filter(frontEnd -> frontEnd != alice.frontEnd() && frontEnd.gauge("connections") == 3)
                .findFirst()
                .orElseThrow();
        stale.frozen = !onlyCutOff;
        stale.cutFromSequencers = onlyCutOff;
        alice.frontEnd().kill();
        alice.order();
        venue.runMillis(2_000);
        assertThat(alice.outcomes()).hasSize(1);

        stale.frozen = stale.cutFromSequencers = false;
        venue.runMillis(5_000);
        assertThat(alice.logins).isEqualTo(2);
        assertThat(venue.count(RecordKind.REQUEST, ALICE)).isOne();
    }

    /** One front end is dead, so clients are told to ask the others. */
    @Test
    void scoutsLastThroughAnOutage() {
        List<LibraryClient> crowd = crowd(venue);
        venue.frontEnd(3).kill();
        venue.quorum = false;
        trade(crowd, 12_000);
        long connections = venue.frontEnd(1).gauge("connections");
        trade(crowd, 30_000);

        assertThat(venue.frontEnd(1).gauge("connections")).isBetween(connections - 1, connections + 1);
        assertThat(venue.frontEnd(1).gauge("closed_timed_out")).isZero();
        assertThat(venue.frontEnd(1).gauge("closed_protocol_error")).isZero();
    }

    @Test
    void andSoDoesALoginWhoseClientStillWaits() {
        venue.quorum = false;
        venue.runMillis(1_000);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        BareClient silent = new BareClient(venue, 1).logIn(FIRST_OF_CROWD, PASSWORD, 0);
        venue.runMillis(20_000);
        venue.quorum = true;
        venue.runMillis(200);

        assertThat(alice.logins).isOne();
        assertThat(alice.uplink.dials).isOne();
        assertThat(silent.closed).isTrue();
    }

    @Test
    void butASilentOneDoesNotWaitBehindIt() {
        venue.quorum = false;
        venue.runMillis(1_000);
        new LibraryClient(venue, ALICE, "10.0.1.2", List.of(venue.frontEnd(1).address()));
        venue.runMillis(100);
        BareClient silent = new BareClient(venue, 1).logIn(FIRST_OF_CROWD, PASSWORD, 0);
        venue.runMillis(2_200);

        assertThat(silent.closed).isTrue();
        assertThat(silent.lastNotice().code()).isEqualTo(Code.TRY_AGAIN);
    }

    /** A slow search used to end with two scouts at the front end that it moved to, and the spare one was then forgotten. */
    @Test
    void aFrontEndThatIsListedTwiceGetsNoSecondScout() {
        SteppedFrontEnd one = venue.frontEnd(1);
        SteppedFrontEnd other = venue.frontEnd(2);
        LibraryClient alice = new LibraryClient(
                venue, ALICE, "10.0.1.2", List.of(one.address(), one.address(), other.address(), other.address()));
        venue.runMillis(100);
        alice.uplink.handshakeMillis = 700;
        for (int move = 0; move < 2; move++) {
            SteppedFrontEnd left = alice.frontEnd();
            left.frozen = true;
            alice.order();
            venue.runMillis(2_000);
            left.frozen = false;
            venue.runMillis(500);
        }
        assertThat(alice.outcomes()).hasSize(2);
        alice.session.close();
        venue.runMillis(10_000);

        assertThat(List.of(one, other))
                .as("only the other front ends' scouts")
                .allMatch(frontEnd -> frontEnd.gauge("connections") <= 2);
    }

    @Test
    void aFrontEndHasItsOwnScoutsReady() {
        venue.runMillis(10_000);
        int dials = venue.frontEnd(1).downlink.dialsToFrontEnds;
        venue.quorum = false;
        venue.runMillis(20_000);

        assertThat(venue.frontEnd(1).downlink.dialsToFrontEnds).isEqualTo(dials);
    }

    @Test
    void aStallCostsNoStandbyButStillRefusesTheLoginsThatWaitedThroughIt() {
        BareClient standby = scout(venue, "10.0.0.1");
        BareClient stale = scout(venue, "10.0.0.1");
        venue.frontEnd(1).frozen = true;
        stale.logIn(ALICE, PASSWORD, 0);
        venue.runMillis(1_000);
        venue.frontEnd(1).frozen = false;
        venue.runMillis(100);
        assertThat(stale.lastNotice().code()).isEqualTo(Code.TRY_AGAIN);
        assertThat(venue.core().session(ALICE).epoch()).isZero();

        standby.logIn(ALICE, PASSWORD, 0);
        venue.runMillis(10);
        assertThat(standby.accepted).isTrue();
    }

    @Test
    void aStandbyThatFallsSilentIsClosed() {
        BareClient standby = scout(venue, "10.0.0.1");
        venue.runMillis(14_900);
        assertThat(standby.closed).isFalse();
        venue.runMillis(200);
        assertThat(standby.lastNotice().code()).isEqualTo(Code.TIMED_OUT);
    }

    @Test
    void standbysHaveOnlyFreePlacesAndAFloodOfThemDisplacesItself() {
        SteppedVenue small = new SteppedVenue(20, 1, true);
        BareClient honest = scout(small, "10.0.0.1");
        IntStream.range(0, 100).forEach(stranger -> scout(small, "10.6.6.6"));
        List<BareClient> traders = IntStream.range(FIRST_OF_CROWD, FIRST_OF_CROWD + 15)
                .mapToObj(id -> BareClient.loggedIn(small, 1, id, 0))
                .toList();
        small.runMillis(100);

        assertThat(traders).allMatch(trader -> trader.accepted && !trader.closed);
        assertThat(honest.closed).isFalse();
        assertThat(small.frontEnd(1).gauge("connections")).isEqualTo(20);
    }

    /** The firm's address holds the most places, and the strangers' takes all that are free. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evenBesideAFirmThatHasMore(boolean strangersScout) {
        SteppedVenue small = new SteppedVenue(1_000, 1, true);
        BareClient.loggedIn(small, 1, ALICE, 0);
        List<BareClient> firms = IntStream.range(0, 700)
                .mapToObj(session -> scout(small, "10.0.0.1"))
                .toList();
        for (int stranger = 0; stranger < 600; stranger++) {
            if (strangersScout) {
                scout(small, "10.6.6.6");
            } else {
                new BareClient(small, 1, "10.6.6.6");
            }
        }
        small.runMillis(100);

        assertThat(firms.stream().filter(standby -> standby.closed).count()).isZero();
    }

    @Test
    void andSoDoesOneFromManyAddresses() {
        SteppedVenue small = new SteppedVenue(20, 1, true);
        BareClient honest = scout(small, "10.0.0.1");
        IntStream.range(0, 100).forEach(stranger -> scout(small, "10.6.6." + stranger));

        assertThat(honest.closed).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "P3: a standby shows no password, so one that comes amid strangers counts as one of them",
            withExceptions = AssertionError.class)
    void evenIfTheStandbyComesInTheMiddleOfIt() {
        SteppedVenue small = new SteppedVenue(20, 1, true);
        IntStream.range(0, 50).forEach(stranger -> scout(small, "10.6.6." + stranger));

        BareClient honest = scout(small, "10.0.0.1");
        IntStream.range(50, 100).forEach(stranger -> scout(small, "10.6.6." + stranger));

        assertThat(honest.closed).isFalse();
    }

    @Test
    void onlyScoutsThatSeldomSpeakCanBeMany() {
        List<BareClient> scouts = IntStream.range(0, 3_000)
                .mapToObj(number -> new BareClient(venue, 1, "10.6.6.6"))
                .peek(scout -> {
                    scout.send(Soup.packet(Soup.CLIENT_HEARTBEAT));
                    venue.frontEnd(1).step(venue.nanoTime());
                })
                .toList();
        venue.runMillis(5);
        assertThat(scouts).noneMatch(scout -> scout.closed);

        IntStream.range(0, 4).forEach(beat -> scouts.forEach(scout -> scout.send(Soup.packet(Soup.CLIENT_HEARTBEAT))));
        venue.runMillis(5);
        assertThat(scouts).filteredOn(scout -> !scout.closed).hasSize(2_048);
    }

    @Test
    void standbysThatDisplaceEachOtherComeBackEverMoreRarely() {
        SteppedVenue small = new SteppedVenue(22, 1, true);
        List<LibraryClient> crowd = crowd(small);
        int dials = dials(crowd);
        small.runMillis(20_000);
        int early = dials(crowd) - dials;
        small.runMillis(80_000);
        dials = dials(crowd);
        small.runMillis(20_000);

        assertThat(dials(crowd) - dials).isLessThan(early / 2);
        assertThat(crowd).allMatch(client -> client.logins == 1);
    }

    private static BareClient scout(SteppedVenue at, String host) {
        BareClient scout = new BareClient(at, 1, host);
        scout.send(Soup.packet(Soup.CLIENT_HEARTBEAT));
        at.runMillis(2);
        return scout;
    }

    private static int dials(List<LibraryClient> crowd) {
        return crowd.stream().mapToInt(client -> client.uplink.dials).sum();
    }

    private static List<LibraryClient> crowd(SteppedVenue at) {
        List<LibraryClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> LibraryClient.connecting(at, id))
                .toList();
        at.runMillis(10_000);
        return crowd;
    }

    private void trade(List<LibraryClient> crowd, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += 50) {
            crowd.forEach(LibraryClient::offerOrder);
            venue.runMillis(50);
        }
    }
}
