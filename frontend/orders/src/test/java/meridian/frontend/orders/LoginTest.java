package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Response;
import meridian.protocol.RecordKind;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LoginTest {
    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void aClientResumesAtAnotherFrontEndFromAnyResponse() {
        BareClient first = loggedIn(venue, 1, ALICE, 0);
        first.orders(1, 3_000);
        venue.runMillis(100);
        first.link.close();

        BareClient second = loggedIn(venue, 2, ALICE, 7);
        venue.runMillis(500);

        assertThat(second.responses)
                .startsWith(first.responses.subList(6, 3_001).toArray(Response[]::new));
        Response.LoggedIn login = (Response.LoggedIn) second.last();
        assertThat(login.nextClientOrderId()).isEqualTo(3_001);
        assertThat(second.notices).extracting(Notice::number).containsExactly((long) login.epoch());
    }

    @Test
    void aResponseThatIsGoneOrInTheFutureIsRefusedWithTheNumberToAskFor() {
        BareClient before = loggedIn(venue, 1, ALICE, 0);
        before.orders(1, 10);
        venue.runMillis(10);
        before.link.close();
        venue.runMillis(10);
        venue.replicas().forEach(replica -> replica.oldestRetained = 5);

        BareClient late = loggedIn(venue, 2, ALICE, 4);
        BareClient early = loggedIn(venue, 2, ALICE, 99);

        assertThat(List.of(late, early)).allMatch(client -> client.rejection == 'S' && !client.accepted);
        assertThat(late.lastNotice()).extracting(Notice::code, Notice::number).containsExactly(Code.GONE, 5L);
        assertThat(early.lastNotice())
                .extracting(Notice::code, Notice::number)
                .containsExactly(Code.IN_THE_FUTURE, 15L);
    }

    @Test
    void aLoginThatCannotResumeLeavesAWorkingConnectionAlone() {
        BareClient working = loggedIn(venue, 1, ALICE, 0);
        working.orders(1, 10);
        venue.runMillis(10);
        venue.replicas().forEach(replica -> replica.oldestRetained = 5);

        BareClient late = loggedIn(venue, 2, ALICE, 4);
        BareClient early = loggedIn(venue, 2, ALICE, 99);
        venue.runMillis(400);

        assertThat(late.lastNotice()).extracting(Notice::code, Notice::number).containsExactly(Code.GONE, 5L);
        assertThat(early.lastNotice().code()).isEqualTo(Code.TRY_AGAIN);
        assertThat(working.closed).isFalse();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(1);
    }

    @Test
    void soDoesOneWhoseResponseIsOutOfReach() {
        BareClient working = withResponsesThatOnlyTheArchivesHave();
        venue.replicas().forEach(replica -> replica.archivesAreAway = true);

        BareClient late = loggedIn(venue, 2, ALICE, 4);
        venue.runMillis(1_500);

        assertThat(late.codes()).containsExactly(Code.TRY_AGAIN);
        assertThat(working.closed).isFalse();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isOne();
    }

    @Test
    void orWasRefusedByEachReplicaThatCanBeAsked() {
        BareClient working = withResponsesThatOnlyTheArchivesHave();
        venue.replicas().forEach(replica -> replica.archivesAreAway = true);
        venue.frontEnd(2).replicas().get(0).archivesAreAway = false;

        BareClient late = loggedIn(venue, 2, ALICE, 4);
        venue.runMillis(1_500);

        assertThat(late.codes()).containsExactly(Code.TRY_AGAIN);
        assertThat(working.closed).isFalse();
    }

    @Test
    void orIsSlowToBeFoundOutOfReach() {
        BareClient working = withResponsesThatOnlyTheArchivesHave();
        venue.replicas().forEach(replica -> replica.replaysWait = replica.archivesAreAway = true);
        BareClient late = loggedIn(venue, 2, ALICE, 4);
        venue.runMillis(500);
        venue.replicas().forEach(replica -> replica.replaysWait = false);
        venue.runMillis(1_500);

        assertThat(late.codes()).containsExactly(Code.TRY_AGAIN);
        assertThat(working.closed).isFalse();
    }

    private BareClient withResponsesThatOnlyTheArchivesHave() {
        BareClient working = loggedIn(venue, 1, ALICE, 0);
        working.orders(1, 10);
        venue.runMillis(10);
        venue.replicas().forEach(replica -> replica.oldestRetained = 5);
        return working;
    }

    @Test
    void aFrontEndThatIsBehindItsClientLetsItInOnceItHasCaughtUp() {
        BareClient first = loggedIn(venue, 1, ALICE, 0);
        venue.holdBackReplicasOf(2);
        first.orders(1, 10);
        venue.runMillis(10);
        BareClient second = loggedIn(venue, 2, ALICE, 12);

        venue.releaseReplicas();
        venue.runMillis(15);

        assertThat(((Response.LoggedIn) second.last()).nextClientOrderId()).isEqualTo(11);
    }

    @Test
    void strangersAreLimitedAndLockNobodyOut() {
        BareClient earlier = loggedIn(venue, 1, BOB, 0);
        List<BareClient> strangers =
                Stream.generate(() -> new BareClient(venue, 1)).limit(9_000).toList();
        BareClient later = loggedIn(venue, 1, ALICE, 0);

        assertThat(strangers.stream().filter(stranger -> !stranger.closed).count())
                .isLessThanOrEqualTo(2_048);
        assertThat(List.of(earlier, later)).allMatch(client -> client.accepted && !client.closed);
    }

    @Test
    void strangersWithAnAddressEachDoNotDisplaceAFirmThatHasLoggedInBefore() {
        loggedIn(venue, 1, ALICE, 0);
        List<BareClient> firm =
                Stream.generate(() -> new BareClient(venue, 1)).limit(100).toList();
        venue.runMillis(2);
        IntStream.range(0, 2_500).forEach(each -> new BareClient(venue, 1, "10.6." + each / 250 + "." + each % 250));
        venue.runMillis(200);

        assertThat(firm).noneMatch(client -> client.closed);
    }

    @Test
    void strangersCannotFillAFrontEndThatHasFewPlaces() {
        SteppedVenue small = new SteppedVenue(20);
        List<BareClient> strangers =
                Stream.generate(() -> new BareClient(small, 1)).limit(30).toList();
        small.runMillis(100);

        assertThat(loggedIn(small, 1, ALICE, 0).accepted).isTrue();
        assertThat(strangers.stream().filter(stranger -> !stranger.closed).count())
                .isLessThan(20);
    }

    @Test
    void guessingIsSlowedDownAndLeavesNoTraceButTheOwnerStillGetsIn() {
        List<BareClient> guesses = new ArrayList<>();
        for (int guess = 0; guess < 100; guess++) {
            guesses.add(new BareClient(venue, 1, "10.6.6.6").logIn(ALICE, "guess" + guess, 0));
            venue.runMillis(2);
        }
        BareClient luckyGuess = new BareClient(venue, 1, "10.6.6.6").logIn(ALICE, PASSWORD, 0);
        BareClient owner = loggedIn(venue, 1, ALICE, 0);
        assertThat(owner.accepted).isTrue();
        venue.runMillis(250);
        assertThat(guesses).noneMatch(guess -> guess.closed);
        assertThat(luckyGuess.accepted).isFalse();

        venue.runMillis(300);
        assertThat(guesses).allMatch(guess -> guess.rejection == 'A');
        assertThat(luckyGuess.accepted).isTrue();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "F12: the port for orders delays guesses, but answers them all",
            withExceptions = AssertionError.class)
    void guessesMadeAtOnceAreAnsweredOneASecond() {
        List<BareClient> guesses = IntStream.range(0, 100)
                .mapToObj(guess -> new BareClient(venue, 1, "10.6.6.6").logIn(ALICE, "guess" + guess, 0))
                .toList();
        venue.runMillis(900);

        assertThat(guesses.stream().filter(guess -> guess.rejection == 'A').count())
                .isLessThanOrEqualTo(1);
    }

    /** As after a failover: this front end has never seen the owner. Each guess is followed by the next at once. */
    @ParameterizedTest
    @ValueSource(ints = {5, 100})
    void aGuesserAtTheOwnersAddressDoesNotKeepHerOutOfAnotherFrontEnd(int sockets) {
        List<BareClient> guesses = new ArrayList<>();
        List<BareClient> logins = new ArrayList<>();
        for (int millis = 0; millis < 7_000; millis++) {
            guesses.removeIf(guess -> guess.closed);
            while (guesses.size() < sockets) {
                guesses.add(new BareClient(venue, 2).logIn(ALICE, "guess" + millis, 0));
            }
            if (millis == 3_333) {
                logins.add(new BareClient(venue, 2).logIn(ALICE, PASSWORD, 0));
            }
            venue.runMillis(1);
        }

        assertThat(logins).allMatch(owner -> owner.accepted);
    }

    /** An address is under suspicion only once its first guess has been answered, and by then it could have filled the line. */
    @Test
    void guessersWhoEachTryManyPasswordsAtOnceDoNotKeepTheOwnerOut() {
        BareClient owner = null;
        for (int address = 0; address < 34; address++) {
            for (int guess = 0; guess < 60; guess++) {
                new BareClient(venue, 1, "10.6.6." + address).logIn(ALICE, "guess" + guess, 0);
            }
            owner = address == 30 ? new BareClient(venue, 1).logIn(ALICE, PASSWORD, 0) : owner;
            venue.runMillis(50);
        }

        assertThat(owner.accepted).isTrue();
    }

    @Test
    void wrongPasswordsFromManyAddressesKeepFewSocketsOpen() {
        List<BareClient> guesses = IntStream.range(0, 4_000)
                .mapToObj(guess -> new BareClient(venue, 1, "10.6.6." + guess % 16).logIn(guess, "guess", 0))
                .toList();
        venue.runMillis(200);

        assertThat(guesses).filteredOn(guess -> !guess.closed).hasSizeBetween(1, 1_024);
        assertThat(loggedIn(venue, 1, ALICE, 0).accepted).isTrue();
    }

    /** In a table with a fixed number of places, one of these guesses would share the owner's. */
    @Test
    void guessesFromElsewhereDoNotDelayTheOwner() {
        for (int sessionId = 0; sessionId < 20_000; sessionId++) {
            new BareClient(venue, 1, "10.6.6.6").logIn(sessionId, "guess", 0);
            if (sessionId % 1_000 == 999) {
                venue.runMillis(20);
            }
        }
        assertThat(loggedIn(venue, 1, ALICE, 0).accepted).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 100", "2000, 3"})
    void aStrangerThatChattersIsSentAway(int bytes, int packets) {
        BareClient stranger = new BareClient(venue, 1);
        UnsafeBuffer debug = new UnsafeBuffer(new byte[bytes]);
        debug.putByte(0, Soup.DEBUG);
        for (int packet = 0; packet < packets; packet++) {
            stranger.send(debug);
        }
        venue.runMillis(10);

        assertThat(stranger.lastNotice().code()).isEqualTo(Code.PROTOCOL_ERROR);
    }

    @Test
    void aLateRelayDoesNotMakeANewSessionsPasswordWrong() {
        venue.replicas().forEach(replica -> {
            replica.relayIsLate = true;
            replica.lagNanos = 800_000_000;
        });
        venue.runMillis(2_000);
        venue.openSession(99);

        BareClient client = loggedIn(venue, 1, 99, 0);
        venue.runMillis(600);

        assertThat(client.lastNotice().code()).isEqualTo(Code.TRY_AGAIN);
    }

    @Test
    void aSessionTooNewForALaggingFrontEndIsNotToldThatItsPasswordIsWrong() {
        venue.holdBackReplicasOf(1);
        venue.openSession(99);
        BareClient client = loggedIn(venue, 1, 99, 0);
        venue.releaseReplicas();
        venue.runMillis(600);

        assertThat(client.accepted).isTrue();
    }

    @Test
    void norIsItToldSoByAFrontEndThatLagsForLongerThanThePenalty() {
        for (int tenth = 1; tenth <= 13; tenth++) {
            venue.lagReplicasOf(1, 50L * tenth);
            venue.runMillis(100);
        }
        venue.openSession(99);
        BareClient client = loggedIn(venue, 1, 99, 0);
        venue.runMillis(600);

        assertThat(client.lastNotice().code()).isEqualTo(Code.TRY_AGAIN);
    }

    /** A login that overtakes the first connection's logout ends that connection itself. */
    @ParameterizedTest
    @CsvSource({"2, 2", "0, 1"})
    void aLaggingFrontEndGivesNothingForAPasswordThatHasBeenChanged(int millisLater, int logouts) {
        BareClient earlier = loggedIn(venue, 1, ALICE, 0);
        earlier.orders(1, 10);
        venue.runMillis(10);
        venue.holdBackReplicasOf(2);
        venue.changePassword(ALICE, "brand.new");
        venue.runMillis(millisLater);
        BareClient thief = loggedIn(venue, 2, ALICE, 1);
        venue.releaseReplicas();
        venue.runMillis(20);

        assertThat(thief.accepted).isFalse();
        assertThat(thief.closed).isTrue();
        assertThat(thief.rejection).isEqualTo('S');
        assertThat(thief.lastNotice().code()).isEqualTo(Code.TRY_AGAIN);
        assertThat(thief.responses).isEmpty();
        assertThat(earlier.lastNotice().code()).isEqualTo(Code.LOGGED_OUT);
        assertThat(venue.count(RecordKind.LOGOUT, ALICE))
                .as("one for each connection")
                .isEqualTo(logouts);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldPasswordNeverEndsAConnectionMadeWithTheNewOne(boolean heldUpInHistory) {
        loggedIn(venue, 1, ALICE, 0);
        if (!heldUpInHistory) {
            venue.holdBackReplicasOf(2);
        }
        venue.frontEnd(2).replicas().forEach(replica -> replica.replaysWait = heldUpInHistory);
        BareClient thief = heldUpInHistory ? loggedIn(venue, 2, ALICE, 1) : null;
        venue.changePassword(ALICE, "brand.new");
        BareClient owner = new BareClient(venue, 1).logIn(ALICE, "brand.new", 0);
        venue.runMillis(10);
        thief = heldUpInHistory ? thief : loggedIn(venue, 2, ALICE, 1);
        venue.releaseReplicas();
        venue.runMillis(700);

        assertThat(thief.closed && !thief.accepted).isTrue();
        assertThat(thief.responses).isEmpty();
        // A login that was already sequenced is only told to try again. It is the next attempt that is refused for
        // good.
        assertThat(thief.rejection).isEqualTo(heldUpInHistory ? 'A' : 'S');
        assertThat(thief.codes()).containsExactly(heldUpInHistory ? Code.NOT_AUTHORIZED : Code.TRY_AGAIN);
        BareClient again = loggedIn(venue, 2, ALICE, 1);
        venue.runMillis(700);
        assertThat(again.rejection).isEqualTo('A');
        assertThat(owner.accepted && !owner.closed).isTrue();
    }

    @Test
    void aLoginAtALaggingFrontEndLosesItsRaceAndIsRetried() {
        venue.holdBackReplicasOf(2);
        BareClient older = loggedIn(venue, 1, ALICE, 0);
        BareClient newer = loggedIn(venue, 2, ALICE, 0);
        venue.releaseReplicas();
        venue.runMillis(20);

        assertThat(((Response.LoggedIn) newer.last()).epoch()).isEqualTo(2);
        assertThat(older.last()).isInstanceOf(Response.LoggedOut.class);
        assertThat(older.lastNotice().code()).isEqualTo(Code.REPLACED);
    }

    @Test
    void aLoginThatWasHeldUpDoesNotEvictTheOneThatOvertookIt() {
        BareClient stale = new BareClient(venue, 1).logIn(ALICE, PASSWORD, 0);
        venue.runMillis(1); // Its password is being checked.
        venue.frontEnd(1).cutFromSequencers = true;
        venue.runMillis(400);
        BareClient newer = loggedIn(venue, 2, ALICE, 0);
        venue.frontEnd(1).cutFromSequencers = false;
        venue.runMillis(100);

        assertThat(stale.rejection).isEqualTo('S');
        assertThat(newer.closed).isFalse();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(1);
    }

    /** The stale connection is left open, as if the client's attempt to close it had been lost. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFrozenFrontEndDoesNotActOnTheLoginsThatWaitedForIt(int millisBeforeTheFreeze) {
        BareClient stale = new BareClient(venue, 1).logIn(ALICE, PASSWORD, 0);
        venue.runMillis(millisBeforeTheFreeze);
        venue.frontEnd(1).frozen = true;
        venue.runMillis(700);
        BareClient newer = loggedIn(venue, 2, ALICE, 0);
        venue.frontEnd(1).frozen = false;
        venue.runMillis(1_000);

        assertThat(stale.closed).isTrue();
        assertThat(newer.closed).isFalse();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(1);
        assertThat(loggedIn(venue, 1, BOB, 0).accepted).isTrue();
    }

    @Test
    void aLoginThatIsSequencedAfterItsClientHasLeftIsEnded() {
        BareClient client = new BareClient(venue, 1).logIn(ALICE, PASSWORD, 0);
        venue.runMillis(1);
        venue.quorum = false;
        venue.runMillis(1); // It has been offered.
        client.link.close();
        venue.runMillis(100);
        venue.quorum = true;
        venue.runMillis(10);

        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(1);
        assertThat(venue.count(RecordKind.LOGOUT, ALICE)).isEqualTo(1);
    }

    @Test
    void silentConnectionsAreEnded() {
        BareClient anonymous = new BareClient(venue, 1);
        BareClient silent = loggedIn(venue, 1, ALICE, 0);
        LibraryClient beating = new LibraryClient(venue, BOB);
        venue.runMillis(15_100);

        assertThat(List.of(anonymous, silent))
                .allMatch(client -> client.lastNotice().code() == Code.TIMED_OUT);
        assertThat(silent.longestSilenceNanos).isLessThan(MILLISECONDS.toNanos(1_100));
        assertThat(beating.logins).isEqualTo(1);
    }
}
