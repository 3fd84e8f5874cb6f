package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static meridian.frontend.orders.SteppedVenue.CAUTIOUS;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import meridian.client.Response;
import meridian.platform.Admin;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.RecordKind;
import meridian.protocol.links.AudienceEncoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FrontEndFaultTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "cut from the sequencers", "cut from the replicas"})
    void aClientWhoseFrontEndFailsMovesAndEveryOrderExecutesOnceInTime(String fault) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        SteppedFrontEnd failing = alice.frontEnd();
        trade(alice, 20);
        switch (fault) {
            case "killed" -> failing.kill();
            case "frozen" -> failing.frozen = true;
            case "cut from the sequencers" -> failing.cutFromSequencers = true;
            default -> failing.downlink.cut = true;
        }
        trade(alice, 200);
        failing.frozen = fault.equals("killed");
        failing.cutFromSequencers = failing.downlink.cut = false;
        trade(alice, 80);
        venue.runMillis(10);

        assertThat(alice.outcomes()).hasSize(300).hasOnlyElementsOfType(Response.OrderAccepted.class);
        assertThat(venue.count(RecordKind.REQUEST, ALICE)).isEqualTo(300);
        assertThat(alice.logins).isEqualTo(2);
        assertThat(alice.longestWaitMillis).isLessThan(1_000);
    }

    @Test
    void throughAnOutageClientsAreToldAndKeptAndNobodyIsTakenForDead() {
        BareClient cautious = loggedIn(venue, 1, CAUTIOUS, 0);
        cautious.orders(1, 1);
        venue.runMillis(10);
        venue.quorum = false;
        cautious.request(Messages.cancel(2, 99));
        venue.runMillis(10_000);
        assertThat(cautious.longestSilenceNanos).isLessThan(MILLISECONDS.toNanos(320));

        venue.quorum = true;
        venue.runMillis(4_000);
        assertThat(cautious.codes()).containsExactly(Code.LOGGED_IN, Code.UNAVAILABLE, Code.AVAILABLE);
        assertThat(cautious.outcomes()).containsExactly(1L, 2L);
        assertThat(venue.count(RecordKind.LOGOUT, CAUTIOUS)).isZero();
    }

    /** Venue time may not have counted the outage, and a feed stamps its prices by what it is told (M1). */
    @Test
    void afterAnOutageNobodyIsToldTheTimeUntilARecordHasShownIt() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        venue.quorum = false;
        venue.replicas().forEach(replica -> replica.cutFromStream = true);
        for (int second = 0; second < 50; second++) {
            alice.send(Soup.packet(Soup.CLIENT_HEARTBEAT));
            venue.runMillis(1_000);
        }
        venue.quorum = true;
        venue.runMillis(500);
        assertThat(alice.codes()).doesNotContain(Code.TIME);

        venue.releaseReplicas();
        venue.runMillis(500);

        assertThat(alice.codes()).containsOnlyOnce(Code.TIME);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aFrontEndThatFallsBehindSendsItsClientsAwayUnlessAllDo(int behind) {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        for (int tenth = 1; tenth <= 60; tenth++) {
            for (SteppedFrontEnd frontEnd : venue.frontEnds().subList(0, behind)) {
                frontEnd.downlink.delayMillis = 50L * tenth;
            }
            venue.runMillis(100);
        }

        assertThat(alice.codes().contains(Code.CUT_OFF)).isEqualTo(behind < 3);
        assertThat(alice.closed).isEqualTo(behind < 3);
    }

    @Test
    void theFirstFrontEndToReturnTakesNoMoreClientsThanItHasFilesFor() {
        SteppedVenue small = new SteppedVenue(5);
        small.frontEnd(2).kill();
        small.frontEnd(3).kill();
        List<LibraryClient> crowd = IntStream.range(FIRST_OF_CROWD, FIRST_OF_CROWD + 8)
                .mapToObj(id -> new LibraryClient(small, id))
                .toList();
        assertThat(small.frontEnd(1).gauge("sessions")).isEqualTo(5);

        small.restart(2);
        small.runMillis(1_000);

        assertThat(crowd).allMatch(client -> client.logins == 1);
    }

    @Test
    void aFullFrontEndSaysSoAndStillTakesAnOperator() {
        SteppedVenue small = new SteppedVenue(5);
        int operatorId = SteppedVenue.LAST_OF_CROWD + 1;
        small.openSession(operatorId, SessionKind.Operator);
        IntStream.range(0, 5).forEach(each -> loggedIn(small, 1, FIRST_OF_CROWD + each, 0));
        small.runMillis(100);

        BareClient operator = new BareClient(small, 1);
        BareClient trader = new BareClient(small, 1);
        operator.logIn(operatorId, SteppedVenue.PASSWORD, 0);
        trader.logIn(ALICE, SteppedVenue.PASSWORD, 0);
        small.runMillis(100);

        assertThat(operator.accepted && !operator.closed).isTrue();
        assertThat(trader.accepted).isFalse();
        assertThat(small.frontEnd(1).gauge("free_places")).isZero();
        assertThat(small.frontEnd(2).gauge("free_places")).isEqualTo(5);
    }

    /** Traders can fill every place, and without prices nobody can trade a perpetual. */
    @Test
    void aFullFrontEndStillTakesAPriceFeed() {
        SteppedVenue small = new SteppedVenue(5);
        int feedId = SteppedVenue.LAST_OF_CROWD + 1;
        small.openSession(feedId, SessionKind.PriceFeed);
        IntStream.range(0, 5).forEach(each -> loggedIn(small, 1, FIRST_OF_CROWD + each, 0));
        small.runMillis(100);

        BareClient feed = new BareClient(small, 1);
        feed.logIn(feedId, SteppedVenue.PASSWORD, 0);
        small.runMillis(100);

        assertThat(feed.accepted && !feed.closed).isTrue();
    }

    @Test
    void aSlowReplayIsWaitedForBeforeAWorkingConnectionIsEnded() {
        BareClient working = loggedIn(venue, 1, ALICE, 0);
        venue.replicas().forEach(replica -> replica.replaysWait = true);
        BareClient resuming = loggedIn(venue, 2, ALICE, 1);
        venue.runMillis(5_000);
        assertThat(working.closed).isFalse();
        venue.replicas().forEach(replica -> replica.replaysWait = false);
        venue.runMillis(10); // As for any login, since it is sequenced only now.

        assertThat(resuming.responses).hasSize(3);
    }

    @Test
    void aSlowReplayIsWaitedFor() {
        loggedIn(venue, 1, ALICE, 0).link.close();
        venue.runMillis(10);
        venue.replicas().forEach(replica -> replica.replaysWait = true);
        BareClient resuming = loggedIn(venue, 2, ALICE, 1);
        venue.runMillis(5_000);
        venue.replicas().forEach(replica -> replica.replaysWait = false);
        venue.runMillis(5);

        assertThat(resuming.responses).hasSize(3);
    }

    @Test
    void aLongBacklogIsWorkedOffInOrderAcrossAMove() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        IntStream.range(0, 20_000).forEach(order -> alice.order());
        venue.runMillis(30);
        assertThat(alice.session.unanswered()).isBetween(5_000, 19_000);
        alice.frontEnd().kill();
        venue.runMillis(1_000);

        assertThat(alice.outcomes()).hasSize(20_000);
        assertThat(venue.count(RecordKind.REQUEST, ALICE)).isEqualTo(20_000);
    }

    @Test
    void aResendKeepsItsDeadline() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.quorum = false;
        alice.order();
        venue.runMillis(1_500);
        alice.frontEnd().kill();
        venue.runMillis(500);
        venue.quorum = true;
        venue.runMillis(500);

        assertThat(((Response.Rejected) alice.outcomes().get(0)).reason()).isEqualTo(RejectReason.DeadlinePassed);
    }

    @Test
    void aSilentFrontEndsSessionsAreEndedAfterTheTimeout() {
        BareClient cautious = withARestingOrder();
        venue.frontEnd(1).frozen = true;
        venue.runMillis(2_900);
        assertThat(openOrders()).isEqualTo(1);
        venue.runMillis(200);
        assertThat(openOrders()).isZero();

        venue.frontEnd(1).frozen = false;
        venue.runMillis(10);
        assertThat(((Response.OrderCancelled) cautious.responses.get(2)).reason())
                .isEqualTo(CancelReason.Disconnected);
        assertThat(cautious.lastNotice().code()).isEqualTo(Code.LOGGED_OUT);
    }

    @Test
    void aRestartedFrontEndsOldSessionsAreEndedAsADeadOnesAreAndItsNewOnesStay() {
        withARestingOrder();
        venue.restart(1);
        venue.runMillis(20);
        BareClient bob = loggedIn(venue, 1, BOB, 0);
        venue.runMillis(3_000);

        assertThat(openOrders()).isZero();
        assertThat(bob.accepted && !bob.closed).isTrue();
    }

    @Test
    void aRestartedFrontEndsOrdersAreCancelledWithinThreeSeconds() {
        withARestingOrder();
        venue.restart(1);
        venue.runMillis(20);
        loggedIn(venue, 1, BOB, 0); // In 10 ms.
        venue.runMillis(2_970);

        assertThat(openOrders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evenIfASessionHasTheHighestIdThereIs(boolean replicasCameAfterTheLogin) {
        venue.openSession(999_999);
        withARestingOrder();
        for (SteppedReplica replica : replicasCameAfterTheLogin ? venue.replicas() : List.<SteppedReplica>of()) {
            replica.closeRole();
            replica.openRole();
            venue.runMillis(1_500);
        }
        venue.runMillis(3_000);
        assertThat(openOrders()).isOne();

        venue.frontEnd(1).kill();
        venue.runMillis(3_000);

        assertThat(openOrders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90})
    void andSoAreThoseOfOneThatDiesJustAsItHasAnnouncedItselfHoweverManySessionsThereAre(int millisIntoATick) {
        venue.openSession(100_000);
        venue.runMillis(millisIntoATick);
        venue.restart(1);
        venue.runMillis(20);
        withARestingOrder();
        long announcements =
                venue.count(RecordKind.SERVICE, venue.frontEnd(1).config().id());
        while (venue.count(RecordKind.SERVICE, venue.frontEnd(1).config().id()) == announcements) {
            venue.runMillis(1);
        }
        venue.frontEnd(1).kill();
        venue.runMillis(2_900);
        assertThat(openOrders()).isOne();
        venue.runMillis(100);

        assertThat(openOrders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_300})
    void andThoseOfOneWhoseMachineHadTheLeader(int electionMillis) {
        withARestingOrder();
        venue.runMillis(1_000);
        venue.frontEnd(1).kill();
        loseQuorumFor(electionMillis);
        venue.runMillis(3_000 - electionMillis);

        assertThat(openOrders()).isZero();
    }

    /** They go after three seconds, or as soon after that as anything can be sequenced. */
    @ParameterizedTest
    @CsvSource({"400, 800, 3000", "1200, 800, 3000", "2100, 800, 3000", "2100, 4000, 6200"})
    void andThoseOfOneThatHadDiedBeforeAnOutage(int beginsMillis, int outageMillis, int goneMillis) {
        withARestingOrder();
        venue.runMillis(4_000);
        venue.frontEnd(1).kill();
        venue.runMillis(beginsMillis);
        loseQuorumFor(outageMillis);
        venue.runMillis(goneMillis - beginsMillis - outageMillis);

        assertThat(openOrders()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "O22: a front end that dies in an outage looks like one that is slow to find the leader",
            withExceptions = AssertionError.class)
    void andThoseOfOneThatDiesAsALongOutageBegins() {
        andThoseOfOneThatHadDiedBeforeAnOutage(0, 8_000, 8_500);
    }

    @Test
    void norDoesAStreamThatIsMerelyLate() {
        withARestingOrder();
        venue.runMillis(4_000);
        venue.frontEnd(1).kill();
        venue.replicas().forEach(replica -> replica.cutFromStream = true);
        venue.runMillis(2_000);
        venue.replicas().forEach(replica -> replica.cutFromStream = false);
        venue.runMillis(1_000);

        assertThat(openOrders()).isZero();
    }

    @Test
    void norOneThatIsLateUntilAnOutageIsOver() {
        withARestingOrder();
        BareClient bob = loggedIn(venue, 2, BOB, 0);
        venue.runMillis(4_000);
        venue.frontEnd(1).kill();
        venue.replicas().forEach(replica -> replica.cutFromStream = true);
        venue.runMillis(2_100);
        loseQuorumFor(2_000);
        venue.replicas().forEach(replica -> replica.cutFromStream = false);
        venue.runMillis(200);

        assertThat(openOrders()).isZero();
        assertThat(bob.codes()).doesNotContain(Code.LOGGED_OUT);
    }

    @Test
    void norDoesOneStallAfterAnotherPutThatOff() {
        withARestingOrder();
        venue.runMillis(4_000);
        venue.frontEnd(1).kill();
        for (int stall = 0; stall < 2; stall++) {
            loseQuorumFor(700);
            venue.runMillis(stall == 0 ? 1_300 : 300);
        }

        assertThat(openOrders()).isZero();
    }

    @Test
    void butAnOutageThatBeginsWithNobodyBeingHeardCancelsNothing() {
        withARestingOrder();
        venue.runMillis(4_000);
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        venue.frontEnd(1).cutFromSequencers = true;
        venue.runMillis(1_500);
        loseQuorumFor(1_300);
        venue.runMillis(500);
        venue.frontEnd(1).cutFromSequencers = false;
        venue.runMillis(4_000);

        assertThat(openOrders()).isOne();
    }

    /** It is heard last just before the first election, and finds the leader only a second after the last. */
    @ParameterizedTest
    @CsvSource({"1, 1300", "4, 1300", "1, 1600", "1, 2900", "1, 8000"})
    void butNotThoseOfOneThatIsSlowToFindTheNewLeader(int elections, int electionMillis) {
        withARestingOrder();
        venue.frontEnd(2).kill();
        venue.frontEnd(3).kill();
        venue.runMillis(1_000);
        venue.frontEnd(1).cutFromSequencers = true;
        for (int election = 0; election < elections; election++) {
            loseQuorumFor(electionMillis);
            venue.runMillis(200);
        }
        venue.runMillis(800);
        venue.frontEnd(1).cutFromSequencers = false;
        venue.runMillis(4_000);

        assertThat(openOrders()).isOne();
    }

    private void loseQuorumFor(int millis) {
        venue.quorum = false;
        venue.runMillis(millis);
        venue.quorum = true;
    }

    @Test
    void theStartOfATwinCancelsNobodysOrders() {
        BareClient cautious = withARestingOrder();
        venue.runMillis(400);
        venue.startTwin(1);
        venue.runMillis(8_000);

        assertThat(cautious.closed).isFalse();
        assertThat(openOrders()).isOne();
    }

    @Test
    void aFrontEndThatRunsTwiceKeepsBothCopiesSessionsUntilOneFallsSilent() {
        venue.runMillis(400);
        int twin = venue.startTwin(1);
        venue.runMillis(100);
        BareClient cautious = withARestingOrder();
        BareClient bob = loggedIn(venue, twin, BOB, 0);
        venue.runMillis(8_000);
        assertThat(cautious.closed || bob.closed).isFalse();

        venue.frontEnd(1).frozen = true;
        venue.runMillis(3_100);
        assertThat(openOrders()).isZero();
        assertThat(bob.closed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aCopyOfItsKeyCannotHaveAFrontEndTakenForDead(int announcementsAtOnce) {
        BareClient cautious = withARestingOrder();
        announceEverNewStarts(1, announcementsAtOnce, 1, 7_000);
        venue.runMillis(7_000);
        assertThat(cautious.closed).isFalse();
        assertThat(openOrders()).isOne();

        venue.frontEnd(1).kill();
        venue.runMillis(3_100);
        assertThat(openOrders()).isZero();
    }

    @Test
    void norCanItHaveOneTakenForAlive() {
        withARestingOrder();
        SteppedFrontEnd dead = venue.frontEnd(1);
        dead.kill();
        venue.stepAlso(nowNanos -> announce(1, dead.incarnation()));
        venue.runMillis(4_000);

        assertThat(openOrders()).isZero();
    }

    /** The replica has had the front end's own secret, and a minute's allowance of others. */
    @Test
    void aCopyOfAKeyMayGuessAtTheSecretOnlyOnceASecond() {
        SteppedReplica replica = venue.frontEnd(1).replicas().get(0);
        assertThat(guessesTaken(replica, 0, 200)).isBetween(55L, 62L);
        venue.runMillis(5_000);

        assertThat(guessesTaken(replica, 200, 400)).isBetween(4L, 6L);
    }

    private long guessesTaken(SteppedReplica replica, int from, int to) {
        Network thief = venue.newNetwork("10.6.6.6");
        List<Link> links = new ArrayList<>();
        for (int guess = from; guess < to; guess++) {
            // As meridian.delivery.Frame lays it out.
            int length = LinkMessages.HEADER_BYTES + AudienceEncoder.BLOCK_LENGTH;
            UnsafeBuffer hello = new UnsafeBuffer(new byte[length + Integer.BYTES]);
            new LinkMessages()
                    .begin(new AudienceEncoder(), hello, 0)
                    .audience(venue.frontEnd(1).config().id())
                    .startSecret(-1 - guess);
            CRC32C crc = new CRC32C();
            crc.update(hello.byteArray(), 0, length);
            hello.putInt(length, (int) crc.getValue());
            links.add(thief.connect(replica.config().serviceAddress(NodeRole.GATEWAY), Wire.PEER, new LinkHandler() {
                @Override
                public void onOpen(Link link) {
                    link.send(hello, 0, hello.capacity());
                    link.flush();
                }

                @Override
                public void onFrame(Link link, DirectBuffer frame, int offset, int length) {}

                @Override
                public void onClose(Link link, String reason) {}
            }));
        }
        venue.stepAlso(nowNanos -> thief.poll(0));
        venue.runMillis(100);
        return links.stream().filter(Link::isOpen).count();
    }

    @Test
    void aFloodOfStartsDoesNotKeepADeadOnesOrdersFromBeingCancelled() {
        withARestingOrder();
        announceEverNewStarts(1, 20, 1, 10_000);
        venue.frontEnd(1).kill();
        venue.runMillis(3_000);

        assertThat(openOrders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void anotherFrontEndsKeyCannotKeepADeadOnesOrdersFromBeingCancelled(int everyMillis) {
        venue.openSession(100_000);
        announceEverNewStarts(2, 1, everyMillis, 10_000);
        venue.runMillis(3_000);
        withARestingOrder();
        venue.frontEnd(1).kill();
        venue.runMillis(3_000);

        assertThat(openOrders()).isZero();
    }

    /** They are sequenced after the front end's own of the same millisecond, so that its own is never the newest for a look. */
    private void announceEverNewStarts(int frontEnd, int atOnce, long everyMillis, long forMillis) {
        long endNanos = venue.nanoTime() + MILLISECONDS.toNanos(forMillis);
        venue.sequence.recordsPerMilli = 1_000;
        venue.stepAlso(nowNanos -> {
            boolean due = nowNanos <= endNanos && nowNanos % MILLISECONDS.toNanos(everyMillis) == 0;
            for (int count = 0; due && count < atOnce; count++) {
                announce(frontEnd, -venue.sequence.entries.size());
            }
        });
    }

    private void announce(int frontEnd, int incarnation) {
        venue.sequence.append(
                RecordKind.SERVICE,
                venue.frontEnd(frontEnd).config().id(),
                Messages.of(
                        new NodeAliveEncoder(),
                        alive -> alive.incarnation(incarnation)
                                .oldestRules((short) 1)
                                .newestRules((short) 255)));
    }

    @Test
    void aDisconnectCancelsOrders() {
        withARestingOrder().link.close();
        venue.runMillis(5);

        assertThat(openOrders()).isZero();
    }

    @Test
    void drainingMovesClientsGraduallyAndDelaysNoOrder() throws Exception {
        List<LibraryClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> new LibraryClient(venue, id))
                .toList();
        SteppedFrontEnd leaving = venue.frontEnd(1);
        FutureTask<Object> drain =
                new FutureTask<>(() -> leaving.admin().actionAt("/admin/drain").perform(Map.of()));
        Thread operator = new Thread(drain);
        operator.start();
        while (operator.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        List<Long> remaining = new ArrayList<>();
        for (int round = 0; round < 120; round++) {
            crowd.forEach(LibraryClient::order);
            venue.runMillis(10);
            remaining.add(leaving.gauge("sessions"));
        }
        drain.get(10, SECONDS);

        assertThat(remaining.stream().distinct()).hasSizeGreaterThan(5).endsWith(0L);
        assertThat(crowd).allMatch(client -> client.outcomes().size() == 120 && client.longestWaitMillis < 100);
    }

    /** It waits the drain's 20 s by the machine's clock. */
    @Test
    void aDrainThatCannotFinishSaysWhyAndThatItGoesOn() throws Exception {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        SteppedFrontEnd leaving = venue.frontEnd(1);
        Admin.Action drain = leaving.admin().actionAt("/admin/drain");
        venue.quorum = false;
        alice.orders(1, 1);
        venue.runMillis(10);
        FutureTask<Object> first = new FutureTask<>(() -> drain.perform(Map.of("seconds", "0")));
        Thread operator = new Thread(first);
        operator.start();
        while (operator.getState() != Thread.State.TIMED_WAITING && !first.isDone()) {
            Thread.onSpinWait();
        }
        venue.runMillis(2_000);

        assertThatThrownBy(first::get).cause().hasMessageContainingAll("still draining", "quorum");
        assertThat(alice.closed).isTrue();
        assertThat(leaving.admin().reasonsNotReady()).anyMatch(reason -> reason.contains("draining"));

        venue.quorum = true;
        venue.runMillis(2_000);
        drain.perform(Map.of("seconds", "0"));
        assertThat(venue.count(RecordKind.REQUEST, ALICE)).isOne();
    }

    @Test
    void aDrainThatIsCalledOffLeavesNobodyUnread() throws Exception {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        SteppedFrontEnd frontEnd = alice.frontEnd();
        Admin.Action drain = frontEnd.admin().actionAt("/admin/drain");
        frontEnd.downlink.delayMillis = 200;
        alice.order();
        venue.runMillis(10);
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> drain.perform(Map.of("seconds", "0"))).isInstanceOf(InterruptedException.class);
        venue.runMillis(100);
        drain.perform(Map.of("on", "false"));
        alice.order();
        venue.runMillis(1_000);

        assertThat(alice.outcomes()).hasSize(2);
    }

    @Test
    void aClientNeverTakesAnotherClientsOutcomeForItsOwn() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        int other = alice.frontEnd() == venue.frontEnd(1) ? 2 : 1;
        alice.frontEnd().frozen = true;
        alice.order();
        loggedIn(venue, other, ALICE, 0).request(Messages.cancel(1, 99));
        venue.runMillis(1_000);

        assertThat(alice.failure).contains("another client");
        assertThat(alice.outcomes()).isEmpty();
    }

    @Test
    void loginsThatAClientGaveUpOnAreNotTakenForARival() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.order();
        venue.runMillis(10);
        SteppedFrontEnd awake = alice.frontEnd();
        IntStream.rangeClosed(1, 3).mapToObj(venue::frontEnd).forEach(frontEnd -> frontEnd.frozen = frontEnd != awake);
        for (int abandoned = 0; abandoned < 2; abandoned++) {
            alice.session.changeGateway();
            venue.runMillis(2_000);
        }
        IntStream.rangeClosed(1, 3).forEach(number -> venue.frontEnd(number).frozen = false);
        venue.runMillis(1_500);

        for (int stray = 0; stray < 2; stray++) {
            loggedIn(venue, 1, ALICE, 0);
            venue.runMillis(200);
        }
        alice.order();
        venue.runMillis(100);

        assertThat(alice.failure).isNull();
        assertThat(alice.outcomes()).hasSize(2);
    }

    @Test
    void aFrontEndThatFreezesSoonAfterAnOutageIsStillLeftInTime() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.order();
        freezeAllFrontEnds(5_000);
        venue.runMillis(1_500);
        alice.longestWaitMillis = 0;

        alice.frontEnd().frozen = true;
        alice.order();
        venue.runMillis(4_000);

        assertThat(alice.outcomes()).hasSize(2);
        assertThat(alice.longestWaitMillis).isLessThan(1_500);
    }

    private void freezeAllFrontEnds(long millis) {
        IntStream.rangeClosed(1, 3).forEach(number -> venue.frontEnd(number).frozen = true);
        venue.runMillis(millis);
        IntStream.rangeClosed(1, 3).forEach(number -> venue.frontEnd(number).frozen = false);
    }

    @Test
    void ofTwoClientsOnOneSessionTheNewerStays() {
        LibraryClient older = new LibraryClient(venue, ALICE);
        LibraryClient newer = new LibraryClient(venue, ALICE);
        venue.runMillis(500);

        assertThat(older.failure).contains("another client");
        assertThat(newer.failure).isNull();
    }

    private void trade(LibraryClient client, int orders) {
        for (int i = 0; i < orders; i++) {
            venue.runMillis(10);
            client.order();
        }
    }

    private BareClient withARestingOrder() {
        BareClient cautious = loggedIn(venue, 1, CAUTIOUS, 0);
        cautious.orders(1, 1);
        venue.runMillis(10);
        assertThat(openOrders()).isEqualTo(1);
        return cautious;
    }

    private int openOrders() {
        return venue.core().account(1).openOrders();
    }
}
