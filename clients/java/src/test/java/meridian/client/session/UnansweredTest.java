package meridian.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import meridian.protocol.Envelope;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class UnansweredTest {
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final RequestPool pool = new RequestPool();
    private final Unanswered unanswered = new Unanswered();

    private long nextId = 1;

    @Test
    void eachOutcomeAdmitsOneRequestFromTheBacklog() {
        for (int round = 0; round < 2; round++) {
            long first = nextId;
            for (int made = 0; made < Unanswered.WINDOW + 2; made++) {
                assertThat(make()).isEqualTo(made < Unanswered.WINDOW);
            }
            assertThat(unanswered.backlog()).isEqualTo(2);
            assertThat(window()).isEqualTo(ids(first, Unanswered.WINDOW));

            assertThat(answer().clientOrderId).isEqualTo(first + Unanswered.WINDOW);
            assertThat(answer().clientOrderId).isEqualTo(first + Unanswered.WINDOW + 1);
            assertThat(window()).isEqualTo(ids(first + 2, Unanswered.WINDOW));
            while (unanswered.size() > 0) {
                assertThat(answer()).isNull();
            }
            assertThat(window()).isEmpty();
        }
    }

    @Test
    void aRequestsMemoryIsUsedAgainUnlessTheNextIsTooLongForIt() {
        make();
        Request first = unanswered.oldest();
        answer();

        Request longest = pool.copyOf(message, 0, message.capacity());
        assertThat(longest.packetBytes).isEqualTo(1 + message.capacity());
        pool.giveBack(longest);

        make();
        assertThat(unanswered.oldest()).isSameAs(first).isNotSameAs(longest);
    }

    private boolean make() {
        Request request = pool.copyOf(message, 0, Envelope.MIN_REQUEST_BYTES);
        request.stamp(nextId++, 0, new VenueTime());
        return unanswered.add(request);
    }

    private Request answer() {
        Request oldest = unanswered.oldest();
        Request admitted = unanswered.removeOldest();
        pool.giveBack(oldest);
        return admitted;
    }

    private List<Long> window() {
        List<Long> ids = new ArrayList<>();
        unanswered.forEachInWindow(request -> ids.add(Envelope.requestId(request.packet, 1)));
        return ids;
    }

    private static List<Long> ids(long first, int count) {
        return LongStream.range(first, first + count).boxed().toList();
    }
}
