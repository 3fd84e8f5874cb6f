package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window that a break in the output has widened lets a longer queue form, in which nobody has priority. */
@Tag("slow")
class AfterAnOutageTest {
    private final SteppedVenue venue = new SteppedVenue();

    /** A backlog that is answered at once shows what the venue can do, and that is remembered for some seconds. */
    @ParameterizedTest
    @CsvSource({"1, 600, 100", "2700, 1200, 8000"})
    void anIdleDesksWindowReturnsToItsUsualSize(int orders, int outageMillis, int millisLater) {
        venue.setSocketBytes(1 << 20);
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(2_000);
        long usual = alice.frontEnd().gauge("credits");

        venue.quorum = false;
        IntStream.range(0, orders).forEach(order -> alice.order());
        venue.runMillis(outageMillis);
        venue.quorum = true;
        venue.runMillis(millisLater);

        assertThat(alice.frontEnd().gauge("credits")).isCloseTo(usual, withinPercentage(5));
    }

    @Test
    void thoseWhoKeepTheirWindowsDoNotWaitBehindASecondOfOthersRequests() {
        Crowd crowd = new Crowd(venue, 300);
        crowd.ignoresWindow = rank -> rank % 2 == 1;
        List<LibraryClient> others = IntStream.range(0, 300)
                .filter(crowd.ignoresWindow.negate())
                .mapToObj(crowd.traders::get)
                .toList();
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(18, 500);

        venue.quorum = false;
        crowd.trade(18, 3_000);
        others.forEach(LibraryClient::startWaitsAfresh);
        venue.quorum = true;
        crowd.trade(18, 2_000);

        assertThat(LibraryClient.worstWaitMillis(others)).isLessThan(1_200);
    }
}
