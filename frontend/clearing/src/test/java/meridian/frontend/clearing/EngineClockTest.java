package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All times are true ones, in milliseconds since the engine sent its Logon. */
class EngineClockTest {
    private static final long EPOCH_MILLI = 1_800_000_000_007L;

    private EngineClock clock;
    private long delayMillis;
    private long aheadMillis;
    private long msgSeqNum = 2;

    @ParameterizedTest
    @CsvSource({
        "0, 0",
        "900, 0",
        "4000, 0",
        "4000, 60000",
        "4000, -60000",
        "4000, 2000",
        "4000, 4000",
        "60000, 60000",
        "0, 60000",
        "0, -60000"
    })
    void anOrderIsAsOldAsItsLinkIsSlowWhateverTheEnginesClockSays(long delay, long ahead) {
        delayMillis = delay;
        aheadMillis = ahead;
        clock = new EngineClock(EPOCH_MILLI + ahead, MILLISECONDS.toNanos(delay), () -> 0);
        long answered = delay + 10;

        assertThat(ageOf(Fix.NEW_ORDER_SINGLE, answered + 1, body -> {})).isBetween(delay, delay + 100);
        assertThat(ageOf(Fix.NEW_ORDER_SINGLE, answered + 20_000, body -> {})).isBetween(delay, delay + 100);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "4000, 4000", "4000, 0", "0, -60000"})
    void soItIsIfTheEngineIsSilentUntilItIsTested(long delay, long ahead) {
        delayMillis = delay;
        aheadMillis = ahead;
        long testedNanos = MILLISECONDS.toNanos(delay + 300);
        clock = new EngineClock(EPOCH_MILLI + ahead, MILLISECONDS.toNanos(delay), () -> testedNanos);

        ageOf(Fix.HEARTBEAT, delay + 310, clock.test(testedNanos).body());

        assertThat(ageOf(Fix.NEW_ORDER_SINGLE, delay + 20_000, body -> {})).isBetween(delay, delay + 100);
    }

    @Test
    void aClockThatIsSetBackBetweenAGarbledOrderAndItsResendMakesItNoYounger() {
        long testedNanos = MILLISECONDS.toNanos(6_000);
        clock = new EngineClock(EPOCH_MILLI, 0, () -> testedNanos);
        ageOf(Fix.HEARTBEAT, 10, body -> {});
        long garbledNanos = MILLISECONDS.toNanos(EPOCH_MILLI + 1_000);

        aheadMillis = -5_000;
        msgSeqNum = 4;
        ageOf(Fix.HEARTBEAT, 6_000, body -> {});
        msgSeqNum = 5;
        ageOf(Fix.HEARTBEAT, 6_010, clock.test(testedNanos).body());
        msgSeqNum = 3;
        long age = ageOf(
                Fix.NEW_ORDER_SINGLE,
                6_020,
                body -> body.character(Tag.POSS_DUP_FLAG, 'Y').time(Tag.ORIG_SENDING_TIME, garbledNanos));

        assertThat(age).isBetween(5_020L, 5_120L);
        msgSeqNum = 6;
        assertThat(ageOf(Fix.NEW_ORDER_SINGLE, 6_030, body -> {})).isLessThan(100);
    }

    @Test
    @ExpectedToFail("UL23: it sends the same bytes at the same times as an engine that was idle")
    void aStepForwardAsTheLinkSlowsByAsMuchMakesAnOrderNoYounger() {
        clock = new EngineClock(EPOCH_MILLI, 0, () -> 0);
        ageOf(Fix.HEARTBEAT, 10, body -> {});

        aheadMillis = 4_000;
        delayMillis = 4_000;

        assertThat(ageOf(Fix.NEW_ORDER_SINGLE, 1_000, body -> {})).isGreaterThanOrEqualTo(4_000);
    }

    @Test
    void aResetWithinTheConnectionDoesNotMakeAnOrderThatWaitsYounger() {
        long apartMillis = -EPOCH_MILLI;
        EngineClock.Sent inDoubt = new EngineClock.Sent(0, apartMillis - 4_000, apartMillis);

        assertThat(new EngineClock(EPOCH_MILLI, 0, () -> 0).earliestNanos(inDoubt))
                .isEqualTo(MILLISECONDS.toNanos(-4_000));
    }

    @ParameterizedTest
    @CsvSource({"0, 830, 0", "0, 1100, 0", "0, 6000, 6000", "7, 830, 830", "7, 200, 0"})
    void wholeSecondsDoNotPassForAClockThatWasSetBack(long fraction, long seemingMillis, long setBackMillis) {
        long sentMilli = 1_800_000_000_000L + fraction;
        clock = new EngineClock(sentMilli, 0, () -> 0);

        assertThat(clock.setBackNanos(seemingMillis)).isEqualTo(MILLISECONDS.toNanos(setBackMillis));
    }

    private long ageOf(char type, long sentMillis, Consumer<FixWriter> body) {
        FixWriter writer = new FixWriter("ENGINE", Fix.ORDERS)
                .begin(type, msgSeqNum, MILLISECONDS.toNanos(EPOCH_MILLI + aheadMillis + sentMillis));
        body.accept(writer);
        long nowNanos = MILLISECONDS.toNanos(sentMillis + delayMillis);
        AtomicLong firstSentNanos = new AtomicLong();
        new FixReader(message -> {
                    clock.onMessage(message, nowNanos);
                    firstSentNanos.set(clock.earliestNanos(clock.sent(message, nowNanos)));
                })
                .read(new UnsafeBuffer(writer.finish()), writer.offset(), writer.length());
        return NANOSECONDS.toMillis(nowNanos - firstSentNanos.get());
    }
}
