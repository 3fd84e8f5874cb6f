package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RequestRoomTest {
    private final RequestRoom room = new RequestRoom();

    /** Each millisecond, ten of 1,500 quiet engines and one busy one have a request. The venue takes 600 ms. */
    @Test
    void aBusyEngineKeepsUpWhileTheVenueIsSlow() {
        RequestRoom.Share busy = room.new Share();
        List<RequestRoom.Share> quiet = new ArrayList<>();
        while (quiet.size() < 1_500) {
            quiet.add(room.new Share());
        }
        record Passed(RequestRoom.Share share, long millis) {}
        Queue<Passed> inVenue = new ArrayDeque<>();

        for (int millis = 0; millis < 3_000; millis++) {
            long nowNanos = MILLISECONDS.toNanos(millis);
            while (!inVenue.isEmpty() && millis - inVenue.element().millis() >= 600) {
                inVenue.element().share().onOutcome();
                inVenue.remove().share().onReported(1);
            }
            List<RequestRoom.Share> senders = new ArrayList<>(quiet.subList(millis % 150 * 10, millis % 150 * 10 + 10));
            senders.add(busy);
            for (RequestRoom.Share sender : senders) {
                sender.review(nowNanos);
                assertThat(sender.allowsAnother()).as("at %d ms", millis).isTrue();
                sender.onPassed(nowNanos);
                inVenue.add(new Passed(sender, millis));
            }
        }
    }

    @Test
    void aFloodWaitsForItsReportsOnceItHasHadItsOutcomes() {
        RequestRoom.Share flood = room.new Share();
        int passed = passAll(flood);
        flood.review(MILLISECONDS.toNanos(500));

        for (int outcomes = 0; outcomes < passed; outcomes++) {
            flood.onOutcome();
        }
        flood.review(MILLISECONDS.toNanos(1_000));

        assertThat(flood.allowsAnother()).isFalse();
        assertThat(room.new Share().allowsAnother()).isTrue();
        flood.onReported(passed);
        assertThat(flood.isEmpty()).isTrue();
        assertThat(passAll(flood)).isEqualTo(passed);
    }

    private static int passAll(RequestRoom.Share share) {
        int passed = 0;
        for (; share.allowsAnother(); passed++) {
            share.onPassed(0);
        }
        return passed;
    }
}
