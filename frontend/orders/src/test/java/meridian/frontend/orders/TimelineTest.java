package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nobody resumes across lost history (U3), and no deadline or price outlives its timeline (D28). */
class TimelineTest {
    private static final String FIRST_TIMELINE = "000000A001";
    private static final int OPERATOR = 50;

    private final SteppedVenue venue = newVenue();

    TimelineTest() {
        venue.depositGold();
        venue.openSession(OPERATOR, SessionKind.Operator);
        venue.startTimeline(0);
        venue.runMillis(20);
    }

    /** To the restored venue, a client that has a lost fill is one that claims a response more than it was sent. */
    @ParameterizedTest
    @ValueSource(strings = {"", "MERIDIAN", FIRST_TIMELINE, "00000BEEF0"})
    void aClientWithALostResponseIsRefusedThoughItsNumberExistsAgain(String name) {
        long last = restOrdersAndRestart();
        crossThem();

        for (int attempt = 0; attempt < 3; attempt++) {
            expectHistoryLost(resume(name, last + 2));
        }
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(1);

        BareClient anotherProgram = resume("", 0);
        expectHistoryLost(resume(name, last + 2));
        assertThat(anotherProgram.closed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "MERIDIAN", FIRST_TIMELINE})
    void aClientThatHasLostNothingResumesAfterAnyNumberOfRestarts(String name) {
        long last = restOrdersAndRestart();
        crossThem();
        for (int restart = 0; restart < 10; restart++) {
            venue.startTimeline(0);
        }
        venue.runMillis(20);

        BareClient resumed = resume(name, last + 1);

        assertThat(resumed.responses).hasAtLeastOneElementOfType(Response.OrderCancelled.class);
        assertThat(resumed.timeline).isEqualTo(name.equals("MERIDIAN") ? name : "000000A00C");
        // It may also have been cut off in the middle of that replay.
        assertThat(resume(name.isEmpty() ? "" : resumed.timeline, last + 2).accepted)
                .isTrue();
    }

    @Test
    void aNamedTimelineIsJudgedEvenAfterOthersHaveUsedTheSession() {
        long last = restOrdersAndRestart();
        crossThem();
        for (int restart = 0; restart < 2; restart++) {
            resume("", 1);
            venue.startTimeline(0);
            venue.runMillis(20);
        }

        BareClient refused = resume(FIRST_TIMELINE, last + 2);

        expectHistoryLost(refused);
        assertThat(refused.notices.get(0).number()).isEqualTo(last);
        assertThat(resume(FIRST_TIMELINE, last + 1).accepted).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"'', Restored", "MERIDIAN, Restored", "'', RecordsGivenUp"})
    void afterALossSoIsAClientThatNamesNone(String name, TimelineCause cause) {
        long last = restOrdersAndRestart(cause);
        crossThem();
        BareClient anotherProgram = resume("", 1);
        assertThat(anotherProgram.last().number()).isGreaterThan(last + 2);

        BareClient refused = resume(name, last + 2);

        expectToBeAskedForItsTimeline(refused, last);
        expectHistoryLost(resume(name, anotherProgram.last().number() + 2));
        assertThat(resume(anotherProgram.timeline, last + 2).accepted).isTrue();
        assertThat(resume(name, last + 1).accepted).isTrue();
        venue.startTimeline(0, cause);
        venue.runMillis(20);
        expectToBeAskedForItsTimeline(resume(name, last + 2), last);
    }

    /** It has lost nothing, but sends the same login as one that has. */
    @Test
    void oneThatNamesNoneAndHasOnlyNewResponsesIsNotToldOfALoss() {
        long last = restOrdersAndRestart(TimelineCause.Restored);
        BareClient afresh = resume("", 0);
        long next = afresh.last().number() + 1;

        expectToBeAskedForItsTimeline(resume("", next), last);
        assertThat(resume(afresh.timeline, next).accepted).isTrue();
    }

    @Test
    @ExpectedToFail(value = "X11, BK10: it sends the login of one that has", withExceptions = AssertionError.class)
    void norIsItRefused() {
        restOrdersAndRestart(TimelineCause.Restored);
        long next = resume("", 0).last().number() + 1;

        assertThat(resume("", next).accepted).isTrue();
    }

    @Test
    void oneThatWasAwayWhileItsSessionWasUsedInFiveTimelinesHasLostNothing() {
        long last = restOrdersAndRestart();
        for (int restart = 0; restart < 4; restart++) {
            resume("", 0);
            venue.startTimeline(0);
            venue.runMillis(20);
        }

        expectHistoryLost(resume(FIRST_TIMELINE, last + 2));
        assertThat(resume(FIRST_TIMELINE, last + 1).accepted).isTrue();
    }

    @Test
    void aNewPasswordLetsItResumeAgain() {
        restOrdersAndRestart(TimelineCause.Restored);
        venue.changePassword(ALICE, "second");
        venue.runMillis(20);
        long next = resume("second", "", 0).last().number() + 1;

        assertThat(resume("second", "", next).accepted).isTrue();
    }

    @Test
    void aLoginThatWasOnItsWayAtTheRestartVouchesForNothing() {
        BareClient first = resume("", 0);
        first.link.close();
        venue.runMillis(20);
        long last = first.last().number() + 1;
        venue.quorum = false;
        BareClient waiting = BareClient.loggedIn(venue, 1, ALICE, last + 2);
        venue.startTimeline(0);
        venue.runMillis(20);

        assertThat(waiting.accepted).isFalse();
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(2);
        expectHistoryLost(resume("", last + 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderFromBeforeAnOutageThatVenueTimeMissedIsRejected(boolean frontEndDies) {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.quorum = false;
        alice.order();
        venue.runMillis(8_000);
        if (frontEndDies) {
            alice.frontEnd().kill();
        }
        venue.startTimeline(7_900);
        venue.runMillis(1_000);
        alice.order();
        venue.runMillis(20);

        assertThat(alice.failure).isNull();
        assertThat(alice.count(frontEndDies ? RejectReason.DeadlinePassed : reasonForAnOldOrder()))
                .isEqualTo(1);
        assertThat(alice.outcomes().get(1)).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void soIsOneThatAnOlderClientSendsAgainUnchanged() {
        BareClient first = resume("", 0);
        UnsafeBuffer order = orderMadeNow(1);
        outage(8_000, 7_900);

        BareClient second = BareClient.loggedIn(venue, 2, ALICE, first.last().number() + 1);
        second.request(order);
        venue.runMillis(10);
        assertThat(((Response.Rejected) second.last()).reason()).isEqualTo(reasonForAnOldOrder());

        second.request(orderMadeNow(2));
        venue.runMillis(10);
        assertThat(second.last()).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void aNewOrderIsTakenRightBehindOneThatItsClientHasMarked() {
        BareClient first = resume("", 0);
        UnsafeBuffer order = orderMadeNow(1);
        Envelope.expire(order, 0, order.capacity());
        outage(8_000, 7_900);

        BareClient second = BareClient.loggedIn(venue, 2, ALICE, first.last().number() + 1);
        second.request(order);
        second.request(orderMadeNow(2));
        venue.runMillis(10);

        assertThat(second.outcomes()).containsExactly(1L, 2L);
        assertThat(second.last()).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void soIsOneFromAClientThatKnowsTheTimeBetterThanALaggingFrontEnd() {
        BareClient first = resume("", 0);
        outage(8_000, 0);
        venue.lagReplicasOf(2, 200);

        BareClient second = BareClient.loggedIn(venue, 2, ALICE, first.last().number() + 1);
        venue.runMillis(400);
        assertThat(second.accepted).isTrue();
        second.request(orderMadeNow(1));
        venue.runMillis(400);

        assertThat(second.last()).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void anOrderWithoutADeadlineDoesNotOutliveItsTimeline() {
        BareClient first = resume("", 0);
        outage(8_000, 0);
        BareClient second = BareClient.loggedIn(venue, 2, ALICE, first.last().number() + 1);

        second.request(Messages.order(1));
        venue.runMillis(10);
        assertThat(((Response.Rejected) second.last()).reason()).isEqualTo(RejectReason.DeadlinePassed);

        venue.runMillis(1_100);
        second.request(Messages.order(2));
        venue.runMillis(10);
        assertThat(second.last()).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void soIsOneWithAnUnusualDeadline() {
        assertThat(outcomeOfALongDeadline(0)).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void whichIsToldTheTrueReasonIfTheOutageWasNotMeasured() {
        assertThat(((Response.Rejected) outcomeOfALongDeadline(7_900)).reason()).isEqualTo(reasonForAnOldOrder());
    }

    @Test
    @ExpectedToFail(
            value = "RC6: as its session's first, it has the bytes of a new order",
            withExceptions = AssertionError.class)
    void notEvenALongDeadlineOutlivesItsTimeline() {
        BareClient first = resume("", 0);
        UnsafeBuffer order = Messages.order(1);
        Envelope.setDeadline(order, 0, venue.epochNanos() + 60_000_000_000L);
        outage(8_000, 0);

        BareClient second = BareClient.loggedIn(venue, 2, ALICE, first.last().number() + 1);
        second.request(order);
        venue.runMillis(10);

        assertThat(second.last()).isInstanceOf(Response.Rejected.class);
    }

    SteppedVenue newVenue() {
        return SteppedVenue.onTheNewestVersion();
    }

    RejectReason reasonForAnOldOrder() {
        return RejectReason.VenueRestarted;
    }

    Response outcomeOfALongDeadline(long unmeasuredMillis) {
        BareClient first = resume("", 0);
        outage(8_000, unmeasuredMillis);
        BareClient second = BareClient.loggedIn(venue, 2, ALICE, first.last().number() + 1);
        UnsafeBuffer order = Messages.order(1);
        Envelope.setDeadline(order, 0, venue.epochNanos() + 5_000_000_000L);

        second.request(order);
        venue.runMillis(10);

        return second.last();
    }

    @Test
    void noPriceThatTheLibraryTookDuringSuchAnOutageCounts() {
        LibraryClient feed = new LibraryClient(venue, OPERATOR);
        venue.quorum = false;
        for (int count = 0; count < 300; count++) {
            feed.send(price(0, 0));
            venue.runMillis(100);
        }
        feed.frontEnd().kill();
        venue.startTimeline(20_000);
        venue.runMillis(1_000);
        feed.send(price(0, 0));
        venue.runMillis(20);

        assertThat(feed.count(RejectReason.StaleIndex)).isEqualTo(300);
        assertThat(feed.outcomes().get(300)).isInstanceOf(Response.Done.class);
    }

    @Test
    void norDoesAnyInTheBacklogOfAnOlderClient() {
        BareClient first = BareClient.loggedIn(venue, 1, OPERATOR, 0);
        List<UnsafeBuffer> backlog = new ArrayList<>();
        for (int id = 1; id <= 600; id++) {
            backlog.add(price(id, venue.epochNanos() + id * 50_000_000L));
        }
        outage(30_000, 20_000);

        BareClient second = BareClient.loggedIn(venue, 2, OPERATOR, first.last().number() + 1);
        backlog.forEach(second::request);
        venue.runMillis(100);

        assertThat(second.outcomes()).hasSize(600);
        assertThat(second.responses).doesNotHaveAnyElementsOfTypes(Response.Done.class);
    }

    private void outage(long millis, long unmeasuredMillis) {
        venue.quorum = false;
        venue.runMillis(millis);
        venue.startTimeline(unmeasuredMillis);
        venue.runMillis(300);
    }

    /** Returns the number of Alice's last response. */
    private long restOrdersAndRestart() {
        return restOrdersAndRestart(TimelineCause.ColdStart);
    }

    private long restOrdersAndRestart(TimelineCause cause) {
        BareClient alice = resume("", 0);
        alice.orders(1, 3);
        venue.runMillis(10);
        long last = alice.last().number();
        venue.startTimeline(0, cause);
        venue.runMillis(20);

        assertThat(alice.timeline).isEqualTo(FIRST_TIMELINE);
        assertThat(alice.closed).isTrue();
        assertThat(alice.last().number()).isEqualTo(last);
        return last;
    }

    /** All sessions share an account, so Alice is told that her orders were cancelled to prevent a self-trade. */
    private void crossThem() {
        LibraryClient bob = new LibraryClient(venue, BOB);
        bob.send(Messages.order(Side.Sell, TimeInForce.ImmediateOrCancel, 100));
        venue.runMillis(10);
    }

    private BareClient resume(String timeline, long firstResponse) {
        return resume(SteppedVenue.PASSWORD, timeline, firstResponse);
    }

    private BareClient resume(String password, String timeline, long firstResponse) {
        BareClient client = new BareClient(venue, 1);
        client.send(new LoginRequest(Integer.toString(ALICE), password, timeline, firstResponse).encode());
        venue.runMillis(600);
        return client;
    }

    private static void expectHistoryLost(BareClient client) {
        assertThat(client.codes()).containsExactly(Code.HISTORY_LOST, Code.IN_THE_FUTURE);
        assertThat(client.lastNotice().text()).startsWith("history was lost");
        assertThat(client.responses).isEmpty();
    }

    private static void expectToBeAskedForItsTimeline(BareClient client, long lastStanding) {
        assertThat(client.codes()).containsExactly(Code.TIMELINE_REQUIRED, Code.IN_THE_FUTURE);
        assertThat(client.notices.get(0).number()).isEqualTo(lastStanding);
        assertThat(client.responses).isEmpty();
    }

    private UnsafeBuffer orderMadeNow(long id) {
        UnsafeBuffer order = Messages.order(id);
        Envelope.setDeadline(order, 0, venue.epochNanos() + OrderEntry.ORDER_LIFETIME_NANOS);
        return order;
    }

    private static UnsafeBuffer price(long id, long observedAt) {
        return Messages.of(
                new IndexPriceEncoder(),
                price -> price.clientOrderId(id)
                        .instrumentId(Messages.BOOK)
                        .price(100)
                        .observedAt(observedAt));
    }
}
