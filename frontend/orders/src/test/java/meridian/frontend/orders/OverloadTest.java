package meridian.frontend.orders;

import static meridian.frontend.orders.LibraryClient.longestWaitMillis;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lasting overload, where what cannot keep up is the replicas, and some are slower than others. */
@Tag("slow")
class OverloadTest {
    private final SteppedVenue venue = new SteppedVenue();
    private final List<LibraryClient> all = new ArrayList<>();
    private int sent;

    @ParameterizedTest
    @CsvSource({"11, 11, 11", "8, 10, 11", "8, 8, 11"})
    void atTwiceCapacityEveryRequestHasItsOutcomeInTimeAndTheQuietHardlyWait(int first, int second, int third) {
        List<LibraryClient> quiet = connect(90);
        List<LibraryClient> loud = connect(90);
        setSpeeds(first, second, third);

        long mostBehind = 0;
        for (int millis = 0; millis < 15_000; millis++) {
            send(quiet, 2);
            send(loud, 22);
            venue.runMillis(1);
            mostBehind = Math.max(
                    mostBehind, venue.sequence.entries.size() - venue.core().sequence());
        }
        finish();

        assertThat(longestWaitMillis(loud)).isLessThan(2_000);
        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
        assertThat(count(quiet, RejectReason.Overloaded)).isZero();
        assertThat(count(loud, RejectReason.Overloaded)).isPositive();
        assertThat(mostBehind).as("records that wait where nobody has priority").isLessThan(8_000);
        assertNobodyMovedOrWaits();
    }

    @Test
    void aFloodAtOneFrontEndIsAnsweredInTimeWhileTheOthersAreFullToo() {
        List<LibraryClient> traders = connect(90);
        List<LibraryClient> atOne = traders.stream()
                .filter(client -> client.frontEnd() == venue.frontEnd(1))
                .toList();
        setSpeeds(20, 20, 20);
        for (int millis = 0; millis < 8_000; millis++) {
            send(traders, 21);
            send(atOne, 19);
            venue.runMillis(1);
        }
        finish();

        assertThat(longestWaitMillis(traders)).isLessThan(2_000);
        assertThat(all).allMatch(client -> client.session.unanswered() == 0);
    }

    /** Here the least that credits allow is a few milliseconds of work, as it is in a real venue. */
    @Test
    void theQuietWaitUnderAQuarterOfASecondInAFlood() {
        List<LibraryClient> quiet = connect(90);
        List<LibraryClient> loud = connect(90);
        setSpeeds(60, 60, 60);
        for (int millis = 0; millis < 4_000; millis++) {
            send(quiet, 2);
            send(loud, 118);
            venue.runMillis(1);
        }
        finish();

        assertThat(longestWaitMillis(quiet)).isLessThan(250);
        assertThat(longestWaitMillis(loud)).isLessThan(2_000);
        assertThat(count(loud, RejectReason.Overloaded)).isPositive();
        assertNobodyMovedOrWaits();
    }

    @Test
    void noCancelIsShedAndEachFindsItsOrderUnlessThatWas() {
        List<LibraryClient> loud = connect(90);
        setSpeeds(10, 10, 10);
        for (int pair = 0; pair < 6_000 * 10; pair++) {
            LibraryClient client = loud.get(pair % loud.size());
            client.send(Messages.cancel(0, client.send(Messages.order(0))));
            venue.runMillis(pair % 10 == 0 ? 1 : 0);
        }
        finish();

        for (LibraryClient client : loud) {
            List<Response> outcomes = client.outcomes();
            for (int order = 0; order < outcomes.size(); order += 2) {
                if (outcomes.get(order) instanceof Response.OrderAccepted) {
                    assertThat(outcomes.get(order + 1)).isInstanceOf(Response.OrderCancelled.class);
                } else {
                    assertThat(((Response.Rejected) outcomes.get(order + 1)).reason())
                            .isEqualTo(RejectReason.UnknownOrder);
                }
            }
        }
        assertThat(count(loud, RejectReason.Overloaded)).isPositive();
        assertThat(longestWaitMillis(loud)).isLessThan(2_000);
        assertNobodyMovedOrWaits();
    }

    /** It needs a twentieth of the venue. */
    @Test
    void aSteadilyBusySessionLosesNothingWhileItSendsLessThanThoseWhoFlood() {
        List<LibraryClient> busy = connect(1);
        List<LibraryClient> loud = connect(9);
        setSpeeds(20, 20, 20);
        for (int millis = 0; millis < 5_000; millis++) {
            send(busy, 1);
            send(loud, 39);
            venue.runMillis(1);
        }
        finish();

        assertThat(busy.get(0).outcomes()).hasSize(5_000).hasOnlyElementsOfType(Response.OrderAccepted.class);
        assertThat(count(loud, RejectReason.Overloaded)).isPositive();
    }

    /** It needs a fifth of the venue, as it did before the crowd came. */
    @Test
    void aSteadilyBusySessionKeepsItsPartWhenACrowdFloods() {
        List<LibraryClient> busy = connect(1);
        List<LibraryClient> loud = connect(36);
        setSpeeds(20, 20, 20);
        for (int millis = -1_000; millis < 3_000; millis++) {
            send(busy, 4);
            send(loud, millis < 0 ? 0 : 36);
            venue.runMillis(1);
        }
        finish();

        assertThat(count(busy, RejectReason.Overloaded)).isZero();
    }

    @Test
    void aFrontEndHoldsOnlySoMuchOfWhatItCannotAdmit() {
        BareClient flooder = BareClient.loggedIn(venue, 1, SteppedVenue.ALICE, 0);
        venue.quorum = false;
        flooder.orders(1, 200_000);
        long sentBytes = flooder.link.queuedBytes();
        venue.runMillis(1_000);

        assertThat(sentBytes - flooder.link.queuedBytes()).isLessThan(5 << 20);

        venue.quorum = true;
        venue.runMillis(5_000);
        assertThat(flooder.outcomes()).hasSize(200_000);
    }

    @Test
    void norOfWhatManySessionsSendTogether() {
        List<BareClient> crowd = IntStream.rangeClosed(SteppedVenue.FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> BareClient.loggedIn(venue, 1, id, 0))
                .toList();
        venue.quorum = false;
        long sentBytes = 0;
        for (int millis = 0; millis < 200; millis++) {
            for (BareClient flooder : crowd) {
                flooder.orders(200L * millis + 1, 200L * millis + 200);
                sentBytes += 200L * (1 + Messages.order(0).capacity());
            }
            venue.runMillis(1);
        }
        long unreadBytes =
                crowd.stream().mapToLong(flooder -> flooder.link.queuedBytes()).sum();

        assertThat(sentBytes).isGreaterThan(80 << 20);
        assertThat(sentBytes - unreadBytes).isLessThan(64 << 20);
    }

    @Test
    void aReplicaFarSlowerThanTheRestDoesNotSetThePace() {
        List<LibraryClient> loud = connect(90);
        setSpeeds(3, 12, 12);
        flood(loud, 6_000);

        assertFullSpeed(loud, 2_000);
        assertThat(all).allMatch(client -> client.logins == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nobodyGoesOnWaitingForANodeThatHasFrozen(boolean replica) {
        List<LibraryClient> loud = connect(90);
        setSpeeds(9, 12, 12);
        flood(loud, 5_000);
        (replica ? venue.replicas().get(2) : venue.frontEnd(1)).frozen = true;
        flood(loud, 500);

        assertFullSpeed(loud, 1_000);
    }

    /** Two requests from each of so many sessions would be three seconds of queue. */
    @Test
    void theQuietKeepUpWhenVeryManySessionsLoadAVerySlowVenue() {
        List<LibraryClient> quiet = connect(60);
        List<LibraryClient> loud = connect(3_000);
        setSpeeds(2, 2, 2);

        for (int millis = 0; millis < 10_000; millis++) {
            send(quiet, millis % 50 == 0 ? 1 : 0);
            send(loud, 6);
            venue.runMillis(1);
            if (millis == 5_000) { // By now it is known who is quiet.
                quiet.forEach(client -> client.longestWaitMillis = 0);
            }
        }
        finish();

        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
        assertNobodyMovedOrWaits();
    }

    /** A round of so many sessions takes longer than the busiest needs to fill a turn. */
    @Test
    void theBusiestSessionIsAnsweredInTimeAmongVeryMany() {
        List<LibraryClient> busiest = connect(1);
        List<LibraryClient> others = connect(3_000);
        setSpeeds(12, 12, 12);

        for (int millis = 0; millis < 8_000; millis++) {
            send(busiest, 6);
            send(others, 24);
            venue.runMillis(1);
        }
        finish();

        assertThat(longestWaitMillis(busiest)).isLessThan(2_000);
    }

    /** One full turn for each of so many sessions would take five seconds, and most have nothing in flight. */
    @Test
    void theQuietKeepUpWhenTheLoadComesFromVeryManySessions() {
        List<LibraryClient> quiet = connect(60);
        List<LibraryClient> loud = connect(3_000);
        setSpeeds(10, 10, 10);

        for (int millis = 0; millis < 10_000; millis++) {
            send(quiet, millis % 50 == 0 ? 1 : 0);
            send(loud, 30);
            venue.runMillis(1);
        }
        finish();

        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
        assertNobodyMovedOrWaits();
    }

    @ParameterizedTest
    @EnumSource(names = {"PriceFeed", "Operator"})
    void whoeverRunsTheVenueIsNotHeldBackAlthoughItIsTheLoudestOfAll(SessionKind kind) {
        List<LibraryClient> traders = connect(90);
        venue.openSession(9_999, kind);
        LibraryClient feed = LibraryClient.connecting(venue, 9_999);
        venue.runMillis(100);
        setSpeeds(10, 10, 10);

        for (int millis = 0; millis < 6_000; millis++) {
            feed.order(); // Any request will do.
            flood(traders, 1);
        }
        finish();

        assertThat(feed.longestWaitMillis).isLessThan(2_000);
        assertThat(longestWaitMillis(traders)).isGreaterThan(feed.longestWaitMillis + 500);
        assertThat(feed.count(RejectReason.Overloaded)).isZero();
    }

    /** The feed alone sends more than its front end's part of what the venue can carry. */
    @Test
    void aPriceFeedDoesNotUseUpTheTurnsOfTheTradersBesideIt() {
        List<LibraryClient> quiet = connect(90);
        List<LibraryClient> loud = connect(90);
        venue.openSession(9_999, SessionKind.PriceFeed);
        LibraryClient feed = LibraryClient.connecting(venue, 9_999);
        venue.runMillis(100);
        setSpeeds(8, 10, 11);
        for (int millis = 0; millis < 15_000; millis++) {
            send(List.of(feed), 4);
            send(quiet, millis % 5 == 0 ? 1 : 0);
            send(loud, 22);
            venue.runMillis(1);
        }
        finish();

        assertThat(feed.longestWaitMillis).isLessThan(2_000);
        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
    }

    /** Applied in full and in order of arrival, the backlog would take 1.6 s. */
    @Test
    void theBacklogOfAFourSecondOutageIsClearedWithinTwo() {
        List<LibraryClient> small = connect(900);
        List<LibraryClient> busy = connect(30);
        setSpeeds(100, 100, 100);
        Map<LibraryClient, Long> firstAfterOutage = new HashMap<>();

        for (int millis = -6_000; millis < 2_000; millis++) {
            venue.quorum = millis < -4_000 || millis >= 0;
            if (millis == 0) {
                all.forEach(client -> firstAfterOutage.put(client, client.session.nextClientOrderId()));
            }
            send(small, 20);
            send(busy, 20);
            venue.runMillis(1);
        }
        assertThat(all).allMatch(client -> client.outcomes().size() + 1 >= firstAfterOutage.get(client));
        assertThat(all).allMatch(client -> client.logins == 1);
    }

    @Test
    void anElectionAtSixTenthsOfCapacityShedsNothingAndMovesNobody() {
        List<LibraryClient> traders = connect(300);
        setSpeeds(50, 50, 50);
        for (int millis = -1_000; millis < 3_000; millis++) {
            venue.quorum = millis < 0 || millis >= 500;
            send(traders.subList(0, 10), 15);
            send(traders, 15);
            venue.runMillis(1);
        }
        finish();

        assertThat(count(traders, RejectReason.Overloaded) + count(traders, RejectReason.DeadlinePassed))
                .isZero();
        assertNobodyMovedOrWaits();
    }

    /** A desk's start counts as a stall, so that must be long past. */
    @Test
    void anOutageOfUnderASecondShedsNothing() {
        List<LibraryClient> traders = connect(30);
        setSpeeds(100, 100, 100);
        venue.runMillis(6_000);
        for (int millis = -500; millis < 2_000; millis++) {
            venue.quorum = millis < 0 || millis >= 800;
            send(traders, 30);
            venue.runMillis(1);
        }
        finish();

        assertThat(longestWaitMillis(traders)).isGreaterThanOrEqualTo(800);
        assertThat(count(traders, RejectReason.Overloaded)).isZero();
    }

    private List<LibraryClient> connect(int count) {
        venue.setSocketBytes(1 << 20);
        int firstId = LAST_OF_CROWD + 1 + all.size();
        IntStream.range(firstId, firstId + count).forEach(venue::openSession);
        venue.runMillis(1);
        List<LibraryClient> clients = IntStream.range(firstId, firstId + count)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        all.addAll(clients);
        venue.runMillis(1_000);
        return clients;
    }

    private void setSpeeds(int... recordsPerMilli) {
        for (int i = 0; i < recordsPerMilli.length; i++) {
            venue.replicas().get(i).recordsPerCycle = recordsPerMilli[i];
        }
    }

    private void send(List<LibraryClient> clients, int orders) {
        for (int i = 0; i < orders; i++) {
            clients.get(Math.floorMod(++sent * 0x9E3779B9 >> 8, clients.size())).order();
        }
    }

    private void flood(List<LibraryClient> clients, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed++) {
            send(clients, 30);
            venue.runMillis(1);
        }
    }

    private void finish() {
        setSpeeds(1_000, 1_000, 1_000);
        venue.runMillis(1_000);
    }

    /** At least nine tenths of what the fastest replica can do. */
    private void assertFullSpeed(List<LibraryClient> loud, int millis) {
        SteppedReplica fastest = venue.replicas().get(1);
        long before = fastest.busyCycles;
        flood(loud, millis);
        assertThat(fastest.busyCycles - before).isGreaterThan(millis * 9L / 10);
    }

    private void assertNobodyMovedOrWaits() {
        assertThat(all).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    private static long count(List<LibraryClient> clients, RejectReason reason) {
        return clients.stream().mapToLong(client -> client.count(reason)).sum();
    }
}
