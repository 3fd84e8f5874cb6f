package meridian.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.EnumSet;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.sequencer.numbering.Stamp;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.stream.block.Timelines;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test is the clock of a follower that is 14 s behind, until a time service speeds it up. */
class TimekeeperTest implements Clock {
    private static final long SECOND = 1_000_000_000L;
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private long trueNanos = 1_000 * SECOND;
    private long gainedNanos;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAFollowersClocksGainInASlewIsNoPartOfItsVenueTime(boolean anotherGainsToo) {
        Timekeeper time = new Timekeeper((Node) Proxy.newProxyInstance(
                Node.class.getClassLoader(), new Class<?>[] {Node.class}, (proxy, clock, none) -> this));

        for (; gainedNanos <= 14 * SECOND; gainedNanos += SECOND / 10, trueNanos += SECOND) {
            List<Survey.Heard> answers = anotherGainsToo
                    ? List.of(answerOf(2, 0, Report.Flag.LEADS), answerOf(3, gainedNanos))
                    : List.of(answerOf(2, 0), answerOf(3, 0));
            time.review(answers, VOTERS, new Stamp(trueNanos, 0), false);

            assertThat(time.venueClock().timeNanos(nanoTime())).isBetween(trueNanos, trueNanos + SECOND / 4);
        }
    }

    private Survey.Heard answerOf(int peer, long aheadNanos, Report.Flag... flags) {
        Report report = new Report(
                peer,
                1,
                Position.NONE,
                Membership.of(VOTERS),
                EnumSet.of(Report.Flag.TIME_AGREED, flags),
                trueNanos,
                trueNanos + aheadNanos,
                0,
                0,
                Lives.UNKNOWN);
        return new Survey.Heard(report, Timelines.NONE, 0, nanoTime(), nanoTime());
    }

    @Override
    public long nanoTime() {
        return trueNanos + gainedNanos;
    }

    @Override
    public long epochNanos() {
        return nanoTime() - 14 * SECOND;
    }
}
