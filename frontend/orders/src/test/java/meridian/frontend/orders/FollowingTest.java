package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.AccountFollower;
import meridian.client.Response;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.LoginRequest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Alice and Bob are two sessions of one account. */
@Tag("slow")
class FollowingTest {
    private static final int READER = 77;

    private SteppedVenue venue = new SteppedVenue();

    private final class Reader implements AccountFollower.Listener {
        final List<AccountFollower.Sent> heard = new ArrayList<>();
        final AccountFollower client;
        String failure;
        boolean stalled;

        Reader(int sessionId, String password) {
            ClientNetwork network = venue.newNetwork("10.0.2." + sessionId);
            client = new AccountFollower(network, venue, venue.addresses(), sessionId, password, this);
            venue.stepAlso(nowNanos -> {
                if (!stalled) {
                    network.poll(0);
                    client.doWork(nowNanos);
                }
            });
            venue.runMillis(30);
        }

        @Override
        public void onResponses(List<AccountFollower.Sent> responses, long throughSequence) {
            heard.addAll(responses);
        }

        @Override
        public void onFailed(String reason) {
            failure = reason;
        }

        List<Response> of(int sessionId) {
            return heard.stream()
                    .filter(sent -> sent.sessionId() == sessionId)
                    .map(AccountFollower.Sent::response)
                    .toList();
        }
    }

    @Test
    void aFollowerHearsEverySessionOnceAndInOrderThroughTheLossOfItsFrontEndAndOfAReplica() {
        Reader reader = new Reader(ALICE, SteppedVenue.PASSWORD);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        LibraryClient bob = new LibraryClient(venue, BOB);
        for (int round = 0; round < 300; round++) {
            alice.order();
            bob.order();
            venue.runMillis(7);
            if (round == 100) {
                venue.restart(venue.addresses().indexOf(reader.client.replica()) + 1);
            } else if (round == 200) {
                venue.replicas().get(0).kill();
            }
        }
        venue.runMillis(3_000);

        assertThat(alice.outcomes()).hasSize(300);
        assertThat(reader.of(ALICE)).isEqualTo(alice.responses);
        assertThat(reader.of(BOB)).isEqualTo(bob.responses);
        assertThat(reader.heard).extracting(sent -> sent.response().sequence()).isSorted();
        assertThat(reader.failure).isNull();
    }

    /** There a scout is told its front end's zone before it is answered. */
    @Test
    void inZonesTooItLeavesAFrozenFrontEndInTime() {
        venue = SteppedVenue.inZones("a", "b", "c");
        Reader reader = new Reader(ALICE, SteppedVenue.PASSWORD);
        venue.runMillis(1_000);
        int frozen = venue.addresses().indexOf(reader.client.replica()) + 1;
        BareClient alice = BareClient.loggedIn(venue, frozen % 3 + 1, ALICE, 0);

        venue.frontEnd(frozen).frozen = true;
        alice.orders(1, 1);
        venue.runMillis(1_500);

        assertThat(reader.of(ALICE)).hasAtLeastOneElementOfType(Response.OrderAccepted.class);
    }

    @Test
    void followingEndsNoLoginAndAQuietAccountsNewsComesAtOnce() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        Reader reader = new Reader(ALICE, SteppedVenue.PASSWORD);
        venue.runMillis(20_500);
        alice.order();
        venue.runMillis(15);

        assertThat(alice.logins).isOne();
        assertThat(reader.of(ALICE)).hasExactlyElementsOfTypes(Response.OrderAccepted.class);
    }

    @Test
    void aBatchCostsEachReplicaOneLookAtTheCore() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        Reader reader = new Reader(BOB, SteppedVenue.PASSWORD);
        venue.runMillis(5_000);
        venue.replicas().forEach(replica -> replica.looks = 0);
        // The role looks for other reasons too, as often in the next 15 s as in these.
        venue.runMillis(15_000);
        venue.replicas().forEach(replica -> replica.looks = -replica.looks);

        for (int batch = 0; batch < 50; batch++) {
            alice.order();
            venue.runMillis(300);
        }

        assertThat(reader.of(ALICE)).hasSize(50);
        assertThat(venue.replicas())
                .allSatisfy(replica -> assertThat(replica.looks).isLessThan(60));
    }

    @Test
    void aFollowerHearsNothingFromTheRecordThatDisablesItsSession() {
        venue.openSession(READER);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        Reader reader = new Reader(READER, SteppedVenue.PASSWORD);
        venue.disableSession(READER, true);
        alice.order();
        venue.runMillis(100);

        assertThat(reader.heard).isEmpty();
        assertThat(reader.failure).contains("disabled");
    }

    @Test
    void aFollowerThatHasMissedTooMuchFailsAndSkipsNothing() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        Reader reader = new Reader(BOB, SteppedVenue.PASSWORD);
        reader.client.moveOn("it is about to stall");
        reader.stalled = true;
        for (int round = 0; round < 400; round++) {
            for (int count = 0; count < 100; count++) {
                alice.send(Messages.immediateOrder(0));
            }
            venue.runMillis(5);
        }
        reader.stalled = false;
        venue.runMillis(3_000);

        assertThat(reader.heard).isEmpty();
        assertThat(reader.failure).contains("too old");
    }

    /** All at once, their answers would overflow the link that carries everybody's responses. */
    @Test
    void followersThatAreFarBehindCatchUpInTurn() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        List<Reader> readers = followersFarBehind(alice);
        readers.forEach(reader -> reader.stalled = false);

        List<Long> answeredInEachStep = new ArrayList<>();
        for (long step = 0, answered = 0; step < 300; step++) {
            venue.runMillis(10);
            long before = answered;
            answered =
                    readers.stream().filter(reader -> !reader.heard.isEmpty()).count();
            answeredInEachStep.add(answered - before);
        }

        assertThat(answeredInEachStep).allMatch(count -> count <= 6);
        assertThat(readers)
                .extracting(reader -> reader.of(ALICE).equals(alice.responses.subList(1, alice.responses.size())))
                .containsOnly(true);
    }

    @Test
    void andWaitWhileTheLinkToTheirFrontEndIsBackedUp() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        List<Reader> readers = followersFarBehind(alice);
        readers.forEach(reader -> reader.stalled = false);
        for (int millis = 0; millis < 3_000 && readers.stream().allMatch(reader -> reader.heard.isEmpty()); millis++) {
            venue.runMillis(1);
        }

        venue.frontEnd(1).frozen = venue.frontEnd(2).frozen = true;
        venue.runMillis(550);

        assertThat(venue.replicas())
                .allSatisfy(
                        replica -> assertThat(replica.network.mostQueuedBytes()).isLessThan(3 << 20));
        venue.frontEnd(1).frozen = venue.frontEnd(2).frozen = false;
        venue.runMillis(3_000);
        assertThat(readers).allMatch(reader -> reader.of(ALICE).size() >= 10_000);
    }

    private List<Reader> followersFarBehind(LibraryClient alice) {
        List<Reader> readers = Stream.generate(() -> new Reader(BOB, SteppedVenue.PASSWORD))
                .limit(16)
                .toList();
        for (Reader reader : readers) {
            reader.client.moveOn("it is about to stall");
            reader.stalled = true;
        }
        for (int count = 1; count <= 10_000; count++) {
            alice.send(Messages.immediateOrder(0));
            if (count % 100 == 0) {
                venue.runMillis(5);
            }
        }
        venue.runMillis(500);
        return readers;
    }

    @Test
    void aFollowerCannotTrade() {
        BareClient follower = new BareClient(venue, 1);
        follower.send(
                new LoginRequest(Integer.toString(ALICE), SteppedVenue.PASSWORD, LoginRequest.FOLLOWING, 0).encode());
        venue.runMillis(30);
        assertThat(follower.closed).isFalse();
        follower.request(Messages.order(1));
        venue.runMillis(30);

        assertThat(follower.closed).isTrue();
        assertThat(venue.core().openOrders()).isZero();
    }

    @Test
    void aWrongPasswordAndASessionWithoutAnAccountFollowNothing() {
        venue.openSession(READER, SessionKind.PriceFeed);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        List<Reader> readers = List.of(new Reader(ALICE, "a.guess"), new Reader(READER, SteppedVenue.PASSWORD));
        alice.order();
        venue.runMillis(15_000);

        assertThat(readers).allSatisfy(reader -> {
            assertThat(reader.heard).isEmpty();
            assertThat(reader.failure).isNotNull();
        });
    }
}
