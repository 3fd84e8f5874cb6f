package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.CAUTIOUS;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.protocol.RecordKind;
import meridian.protocol.soup.Notice.Code;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a front end's clients notice when the replicas behind it fail. */
class ReplicaFaultTest {
    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void everyReplicaHasAsManyFrontEndsToServe() {
        for (SteppedReplica replica : venue.replicas()) {
            assertThat(venue.frontEnds())
                    .filteredOn(frontEnd -> frontEnd.replicas().contains(replica))
                    .hasSize(2);
        }
    }

    /** The second failure finds out whether the first replica was replaced. */
    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "cut from the stream", "fenced", "lagging", "starved"})
    void twoThatFailInTurnDelayAndDisconnectNobody(String fault) {
        List<LibraryClient> crowd = IntStream.range(FIRST_OF_CROWD, FIRST_OF_CROWD + 12)
                .mapToObj(id -> new LibraryClient(venue, id))
                .toList();
        for (SteppedReplica failing : venue.replicas().subList(0, 2)) {
            switch (fault) {
                case "killed" -> failing.kill();
                case "frozen" -> failing.frozen = true;
                case "cut from the stream" -> failing.cutFromStream = true;
                case "fenced" -> failing.closeRole();
                case "lagging" -> failing.lagNanos = MILLISECONDS.toNanos(800);
                default -> failing.cycleMillis = 900;
            }
            for (int round = 0; round < 200; round++) {
                crowd.forEach(LibraryClient::order);
                venue.runMillis(10);
            }
        }

        assertThat(crowd)
                .allMatch(client -> client.logins == 1 && client.outcomes().size() == 400);
        assertThat(LibraryClient.longestWaitMillis(crowd)).isLessThan(10);
    }

    @Test
    void norDoesOneThatIsResumedAndCatchesUp() {
        List<LibraryClient> crowd = IntStream.range(FIRST_OF_CROWD, FIRST_OF_CROWD + 12)
                .mapToObj(id -> new LibraryClient(venue, id))
                .toList();
        SteppedReplica paused = venue.replicas().get(0);
        paused.recordsPerCycle = 3;
        for (int round = 0; round < 500; round++) {
            paused.frozen = round < 200;
            crowd.forEach(LibraryClient::order);
            crowd.get(round % crowd.size()).session.changeGateway();
            venue.runMillis(round % 2 == 0 ? 10 : 20);
        }

        assertThat(LibraryClient.worstWaitMillis(crowd)).isLessThan(50);
    }

    /** On full processors every process stalls now and then. That is hidden in the calm, but not while a replica is missing. */
    @Test
    @ExpectedToFail(
            value = "P17: while one replica is out, nothing hides the short stalls of another",
            withExceptions = AssertionError.class)
    void evenIfAnotherStallsForAMomentMeanwhile() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        List<SteppedReplica> serving = alice.frontEnd().replicas();
        serving.forEach(replica -> replica.frozen = true);
        alice.order();
        venue.runMillis(120);
        serving.get(1).frozen = false;
        venue.runMillis(100);

        assertThat(alice.worstWaitMillis()).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLoginIsHardlyDelayedByOneThatHasJustFrozen(int which) {
        venue.frontEnd(1).replicas().get(which).frozen = true;
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(40);

        assertThat(alice.accepted).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nobodyIsSentAwayBecauseReplicasFallBehind(int lagging) {
        List<BareClient> clients = IntStream.rangeClosed(1, 3)
                .mapToObj(frontEnd -> loggedIn(venue, frontEnd, FIRST_OF_CROWD + frontEnd, 0))
                .toList();
        for (int tenth = 1; tenth <= 60; tenth++) {
            for (SteppedReplica replica : venue.replicas().subList(0, lagging)) {
                replica.lagNanos = MILLISECONDS.toNanos(50L * tenth);
            }
            venue.runMillis(100);
        }
        clients.forEach(client -> client.orders(1, 1));
        venue.runMillis(10);

        assertThat(clients).noneMatch(client -> client.closed);
        assertThat(clients).allMatch(client -> client.outcomes().size() == (lagging < 3 ? 1 : 0));
    }

    @Test
    void aGapEndsEveryConnectionAndTheNextOneMissesNothing() {
        BareClient before = loggedIn(venue, 1, CAUTIOUS, 0);
        before.orders(1, 1);
        venue.runMillis(10);
        venue.replicas().forEach(SteppedReplica::closeRole);
        before.orders(2, 2);
        endGap();

        assertThat(before.outcomes()).containsExactly(1L);
        assertThat(before.lastNotice().code()).isEqualTo(Code.CUT_OFF);
        assertThat(venue.core().account(1).openOrders()).isZero();
        BareClient after = loggedIn(venue, 1, CAUTIOUS, 1);
        assertThat(after.responses).startsWith(before.responses.toArray(Response[]::new));
        assertThat(after.outcomes()).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoginThatIsSequencedInAGapIsEnded(boolean passwordChanges) {
        offerALoginAndStartAGap();
        if (passwordChanges) {
            venue.changePassword(ALICE, "brand.new");
        }
        venue.frontEnd(1).cutFromSequencers = false;
        endGap();

        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isOne();
        assertThat(venue.core().session(ALICE).loggedIn()).isFalse();
    }

    @Test
    void aLoginThatIsSequencedAfterAGapIsEnded() {
        offerALoginAndStartAGap();
        endGap();
        venue.frontEnd(1).cutFromSequencers = false;
        venue.runMillis(100);

        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isOne();
        assertThat(venue.core().session(ALICE).loggedIn()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGapEvictsNoLoginThatWasMadeElsewhere(boolean oursCameFirst) {
        offerALogin();
        venue.frontEnd(1).replicas().forEach(SteppedReplica::closeRole);
        venue.frontEnd(1).downlink.cut = true;
        venue.frontEnd(1).cutFromSequencers = !oursCameFirst;
        venue.runMillis(10);
        BareClient elsewhere = loggedIn(venue, 2, ALICE, 0);
        venue.frontEnd(1).cutFromSequencers = venue.frontEnd(1).downlink.cut = false;
        venue.runMillis(1_000);

        assertThat(venue.frontEnd(1).gauge("output_gaps")).isOne();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(oursCameFirst ? 2 : 1);
        assertThat(elsewhere.accepted && !elsewhere.closed).isTrue();
    }

    /** It waits at the first front end, which is left cut from the sequencers. */
    private void offerALogin() {
        new BareClient(venue, 1).logIn(ALICE, PASSWORD, 0);
        venue.runMillis(1);
        venue.frontEnd(1).cutFromSequencers = true;
        venue.runMillis(5);
    }

    private void offerALoginAndStartAGap() {
        offerALogin();
        venue.replicas().forEach(SteppedReplica::closeRole);
    }

    private void endGap() {
        venue.runMillis(100);
        venue.replicas().forEach(SteppedReplica::openRole);
        venue.runMillis(200);
        assertThat(venue.frontEnd(1).gauge("output_gaps")).isOne();
    }
}
