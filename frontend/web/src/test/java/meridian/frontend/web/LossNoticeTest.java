package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.client.query.VenueTimelines;
import meridian.client.query.VenueTimelines.Timeline;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LossNoticeTest {
    private static final int SESSION = 10_001;
    private static final Timeline FOUNDED = new Timeline(0xA, 1, daysAgo(30), false);
    private static final Timeline RESTORED_TODAY = new Timeline(0xB, 100, daysAgo(0), true);
    private static final Timeline RESTORED_FROM_AN_OLD_BACKUP = new Timeline(0xC, 100, daysAgo(8), true);
    private static final Timeline RESTARTED = new Timeline(0xD, 200, daysAgo(0), false);

    @Test
    void noDateEndsTheNoticeOfAKeyThatHasNotTradedSince() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_FROM_AN_OLD_BACKUP);

        assertThat(isTold(() -> notice.onRead(false))).isTrue();
        assertThat(isTold(notice::onStream)).isTrue();
        assertThat(isTold(() -> notice.onOrders(List.of(""), 1_000, 0))).isTrue();
    }

    @Test
    void aNewServerSparesAKeyThatHasTradedOnlyAfterSevenDays() {
        assertThat(isTold(noticeIn(true, FOUNDED, RESTORED_TODAY)::onStream)).isTrue();
        assertThat(isTold(noticeIn(true, FOUNDED, RESTORED_FROM_AN_OLD_BACKUP)::onStream))
                .isFalse();
    }

    @Test
    void ordersThatWereMadeBeforeTheRefusalAreRefusedToo() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_TODAY);

        assertThat(isTold(() -> notice.onOrders(List.of(""), 1_000, 50))).isTrue();
        assertThat(isTold(() -> notice.onOrders(List.of(""), 1_040, 10))).isTrue();
        assertThat(isTold(() -> notice.onOrders(List.of(""), 1_060, 0))).isFalse();
    }

    @Test
    void aProgramThatOnlyResendsIsToldFiveTimes() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_TODAY);

        assertThat(IntStream.rangeClosed(1, 6)
                        .mapToObj(copy -> isTold(() -> notice.onOrders(List.of("again"), 1_000L * copy, 0))))
                .containsExactly(true, true, true, true, true, false);
    }

    @Test
    void aBatchIsToldAgainIfAnyOfItsOrdersHasBeenRefused() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_TODAY);

        assertThat(isTold(() -> notice.onOrders(List.of("a", "b"), 1_000, 0))).isTrue();
        assertThat(isTold(() -> notice.onOrders(List.of("c", "b"), 2_000, 0))).isTrue();
        assertThat(isTold(() -> notice.onOrders(List.of("d", "e"), 3_000, 0))).isFalse();
    }

    @Test
    void ordersForClosedBooksDoNotUseTheNoticeUp() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_TODAY);

        assertThat(IntStream.range(0, 10).mapToObj(order -> isTold(notice::onOrderForClosedBooks)))
                .containsOnly(true);
        assertThat(isTold(() -> notice.onOrders(List.of(""), 1_000, 0))).isTrue();
        assertThat(isTold(() -> notice.onOrders(List.of(""), 2_000, 0))).isFalse();
        assertThat(isTold(notice::onOrderForClosedBooks)).as("in a later halt").isFalse();
    }

    @Test
    @ExpectedToFail("SK1: programs with one key, one address and no name share a notice once the books are open")
    void aProgramThatRestedUntilAnotherHadBeenToldIsToldToo() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_TODAY);
        Program both = new Program("192.0.2.1", "", 0);
        isTold(() -> notice.to(both).onOrders(List.of("first's"), 1_000, 0));

        assertThat(isTold(() -> notice.to(both).onOrders(List.of("second's"), 2_000, 0)))
                .isTrue();
    }

    @Test
    void aRestartThatLosesNothingIsNoNews() {
        LossNotice notice = noticeIn(false, FOUNDED, RESTORED_TODAY);
        assertThat(isTold(notice::onStream)).isTrue();

        assertThat(isTold(notice.in(timelines(FOUNDED, RESTORED_TODAY, RESTARTED), SESSION, any -> false)::onStream))
                .isFalse();
        assertThat(isTold(noticeIn(false, FOUNDED, RESTARTED)::onStream)).isFalse();
    }

    @Test
    void onlyALossEndsACursor() {
        Query nextPage = new Query(JsonObject.of("cursor", new Ids(timelines(FOUNDED)).cursor(LongStream.of(7))));

        assertThat(isTold(() -> new Ids(timelines(FOUNDED, RESTARTED)).cursorIn(nextPage, 1)))
                .isFalse();
        assertThat(isTold(() -> new Ids(timelines(FOUNDED, RESTORED_TODAY, RESTARTED)).cursorIn(nextPage, 1)))
                .isTrue();
    }

    @Test
    void theResumedTimeIsThatOfTheLossAndNotOfALaterRestart() {
        JsonObject summary = LossNotice.summary(timelines(FOUNDED, RESTORED_FROM_AN_OLD_BACKUP, RESTARTED));

        assertThat(summary.getLong("resumedTime"))
                .isEqualTo(Documents.millis(RESTORED_FROM_AN_OLD_BACKUP.startedNanos()));
    }

    private static boolean isTold(Runnable request) {
        Refusal refusal = catchThrowableOfType(Refusal.class, request::run);
        return refusal != null && refusal.retCode == 10_016;
    }

    private static LossNotice noticeIn(boolean hasTradedSince, Timeline... all) {
        return LossNotice.none().in(timelines(all), SESSION, sequence -> hasTradedSince);
    }

    private static VenueTimelines timelines(Timeline... all) {
        return new VenueTimelines(
                List.of(all), Map.of(SESSION, List.of(new VenueTimelines.RequestsEnd(SESSION, 1, 0))));
    }

    private static long daysAgo(int days) {
        return Duration.between(Instant.EPOCH, Instant.now()).minusDays(days).toNanos();
    }
}
