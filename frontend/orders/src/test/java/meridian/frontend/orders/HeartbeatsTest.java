package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.soup.Notice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatsTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @CsvSource({"0, 1000", "1750, 1750", "999999999999999999, 5000"})
    void anIdleClientHearsAsOftenAsItAsksWithinLimits(long askedMillis, long silenceMillis) {
        BareClient client = asking(askedMillis);
        venue.runMillis(12_000);

        assertThat(NANOSECONDS.toMillis(client.longestSilenceNanos)).isBetween(silenceMillis, silenceMillis + 60);
    }

    @Test
    void oneThatIsOwedAnAnswerStillHearsEvery300Millis() {
        BareClient client = asking(5_000);
        venue.quorum = false;
        client.orders(1, 1);
        venue.runMillis(3_000);

        assertThat(NANOSECONDS.toMillis(client.longestSilenceNanos)).isBetween(200L, 300L);
    }

    @Test
    void theLibraryStaysPutThroughAnIdleMinuteAndShortStalls() {
        LibraryClient client = new LibraryClient(venue, ALICE);
        for (int stall = 0; stall < 20; stall++) {
            venue.runMillis(2_000 + 90 * stall);
            client.frontEnd().frozen = true;
            venue.runMillis(600);
            client.frontEnd().frozen = false;
        }

        assertThat(client.uplink.dials).isOne();
    }

    private BareClient asking(long millis) {
        BareClient client = BareClient.loggedIn(venue, 1, ALICE, 0);
        client.send(new Notice(Notice.Code.HEARTBEAT, millis, "ms").encode());
        return client;
    }
}
