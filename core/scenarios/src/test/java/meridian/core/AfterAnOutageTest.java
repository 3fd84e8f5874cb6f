package meridian.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.Test;

/** What a session can rely on in a new timeline, of which nobody knows how long ago the last one ended, or where. */
class AfterAnOutageTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 100_000);

    @Test
    void anOrderOfAnEarlierLoginIsNotToldThatItsDeadlineHasPassed() {
        send.login(alice.session());
        send.startTimeline(7, TimelineCause.ColdStart);

        alice.buys(1)
                .with(order -> order.deadline(send.nowNanos() + SECONDS.toNanos(5)))
                .at(99);

        alice.isRefused(RejectReason.VenueRestarted);
    }

    @Test
    void aSecondLossDoesNotHideTheFirstFromAClientThatNamesNoTimeline() {
        long first = tradeAndLose(7);
        long second = tradeAndLose(8);

        assertThat(lostAfter(first + 1)).isEmpty();
        for (long next = first + 2; next <= second + 2; next++) {
            assertThat(lostAfter(next)).as("asking for %d", next).hasValue(first);
        }
    }

    @Test
    void oneThatGoesOnWithABlankNameFromTheSecondLossIsNotTakenToHaveLostMore() {
        tradeAndLose(7);
        long second = tradeAndLose(8);
        var history = exchange.core.control().responseHistory(alice.session());

        assertThat(history.cannotTell(TimelineName.NONE, second + 1, second)).isTrue();
        assertThat(history.cannotTell(TimelineName.NONE, second + 2, second)).isFalse();
    }

    @Test
    void aClientThatKeepsItsOldNameGoesOnFromWhereTheSecondLossHasLeftIt() {
        tradeAndLose(7);
        long second = tradeAndLose(8);
        var history = exchange.core.control().responseHistory(alice.session());

        assertThat(history.lostAfter(TimelineName.of(7), second + 5)).hasValue(second);
        assertThat(history.lostAfter(TimelineName.of(7), second + 1)).isEmpty();
    }

    @Test
    void oneWhoseOnlyLoginOfATimelineIsLostHearsWhatStandsAndADormantOneHearsNothing() {
        send.startTimeline(6, TimelineCause.ColdStart);
        long last = tradeAndLose(7);
        for (int timeline = 8; timeline < 16; timeline++) {
            send.startTimeline(timeline, TimelineCause.Restored);
            var history = exchange.core.control().responseHistory(alice.session());

            assertThat(history.lostAfter(TimelineName.of(timeline - 1), last + 5))
                    .hasValue(last);
            assertThat(history.lostAfter(TimelineName.of(6), last + 1)).isEmpty();
        }
    }

    /** Returns the last response that stands. */
    private long tradeAndLose(long timelineId) {
        send.login(alice.session());
        alice.buys(1).at(99);
        send.startTimeline(timelineId, TimelineCause.Restored);
        return exchange.core.lastNumber(Channel.RESPONSE, alice.session());
    }

    private OptionalLong lostAfter(long firstResponse) {
        return exchange.core.control().responseHistory(alice.session()).lostAfter(TimelineName.NONE, firstResponse);
    }
}
