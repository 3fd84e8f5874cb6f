package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.VenueTimelines;
import meridian.client.query.VenueTimelines.RequestsEnd;
import meridian.client.query.VenueTimelines.Timeline;
import meridian.history.read.OrderState;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;

/** Session 7 has placed its order n in timeline n. The venue began to keep ends with the second timeline, and has forgotten that of the third. */
class IdsTest {
    private final Ids whole = withEndsOf(4, 3, 2);
    private final Ids forgetful = withEndsOf(4, 2);

    @Test
    void anOrdersRecordGivesItTheNameThatItAlwaysHad() {
        for (long orderRef = 1; orderRef <= 5; orderRef++) {
            assertThat(knowing(orderRef).order(7, orderRef)).isEqualTo(whole.order(7, orderRef));
        }
    }

    @Test
    void bothItsNamesFindItButThatOfALostOrderDoesNot() {
        assertThat(knowing(3).orderNamed("7-3-0000000003").orderRef()).isEqualTo(3);
        assertThat(knowing(3).orderNamed("7-3-0000000004").orderRef()).isEqualTo(3);
        assertThatThrownBy(() -> knowing(4).orderNamed("7-4-0000000003")).hasMessageContaining("history was lost");
    }

    @Test
    void theAnswerToADuplicateGivesItThatNameToo() {
        var duplicate = new Response.Rejected(new Response.Header(1, 500, 1, 9), RejectReason.DuplicateTag, 300, 7, 3);

        assertThat(Rejections.of(duplicate, RejectionText.IN_UNITS, forgetful)
                        .result
                        .getString("orderId"))
                .isEqualTo(whole.order(7, 3));
    }

    private Ids knowing(long orderRef) {
        return new Ids(forgetful.timelines(), Map.of(new OrderState.Id(7, orderRef), 100 * orderRef));
    }

    private static Ids withEndsOf(Integer... timelines) {
        List<Timeline> all = LongStream.rangeClosed(1, 5)
                .mapToObj(number -> new Timeline(number, 100 * number - 99, 0, false))
                .toList();
        return new Ids(new VenueTimelines(
                all,
                Map.of(
                        7,
                        Stream.of(timelines)
                                .map(number -> new RequestsEnd(7, number, number))
                                .toList())));
    }
}
