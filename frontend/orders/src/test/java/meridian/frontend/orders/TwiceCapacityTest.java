package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Beyond its capacity the venue goes on executing at capacity, whatever the limit is. Each limit here is about 20 requests a millisecond. */
@Tag("slow")
class TwiceCapacityTest {
    private static final int CAPACITY_PER_MILLI = 20;
    private static final int OVERLOAD_MILLIS = 30_000;

    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @CsvSource({"core, 60", "core, 1500", "sequencers, 600", "links, 60", "links, 1500"})
    void itExecutesNineTenthsOfItsCapacityAndEveryCloseInTime(String limit, int sessions) {
        Crowd crowd = new Crowd(venue, sessions);
        switch (limit) {
            case "core" -> venue.replicas().forEach(replica -> replica.recordsPerCycle = CAPACITY_PER_MILLI);
            case "sequencers" -> venue.sequence.recordsPerMilli = CAPACITY_PER_MILLI;
            default -> venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.bytesPerMilli = 935);
        }
        crowd.trade(CAPACITY_PER_MILLI / 2, 1_000);
        long usualMillis = crowd.worstWaitMillis();
        long before = executed(crowd);

        int closes = 0;
        for (; closes < OVERLOAD_MILLIS / 10; closes++) {
            LibraryClient trader = crowd.traders.get(closes % sessions);
            assertThat(trader.offer(Messages.close(0))).as("the ID of a close").isPositive();
            crowd.trade(2 * CAPACITY_PER_MILLI, 10);
        }
        long executed = executed(crowd) - before;
        crowd.trade(CAPACITY_PER_MILLI / 2, 2_000);
        long worstMillis = crowd.worstWaitMillis();
        crowd.traders.forEach(trader -> trader.longestWaitMillis = 0);
        crowd.trade(CAPACITY_PER_MILLI / 2, 1_000);

        int allCloses = closes;
        assertSoftly(marks -> {
            marks.assertThat(executed).as("executed").isGreaterThan(9L * CAPACITY_PER_MILLI * OVERLOAD_MILLIS / 10);
            marks.assertThat(count(crowd, RejectReason.InvalidField))
                    .as("closes that reached the book, which is a spot book")
                    .isEqualTo(allCloses);
            marks.assertThat(worstMillis).as("the longest wait").isLessThan(2_000);
            marks.assertThat(crowd.worstWaitMillis())
                    .as("the longest wait afterwards")
                    .isLessThan(2 * usualMillis + 1);
            marks.assertThat(crowd.traders.stream()
                            .filter(trader -> trader.logins > 1)
                            .count())
                    .as("moves")
                    .isZero();
        });
    }

    private static long executed(Crowd crowd) {
        return crowd.traders.stream()
                .flatMap(trader -> trader.outcomes().stream())
                .filter(outcome -> !(outcome instanceof Response.Rejected))
                .count();
    }

    private static long count(Crowd crowd, RejectReason reason) {
        return crowd.traders.stream().mapToLong(trader -> trader.count(reason)).sum();
    }
}
