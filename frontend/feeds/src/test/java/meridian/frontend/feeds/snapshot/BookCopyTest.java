package meridian.frontend.feeds.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.delivery.topics.BookRange;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.InstrumentAmendedEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.SnapshotStartEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BookCopyTest {
    @Test
    void aCopyThatHasStoppedWithinALevelBeginsAgainAfterAnAmendment() {
        BookCopy copy = new BookCopy(1, true);
        BookRange beginning = copy.nextRange();
        copy.add(new BookRange.Contents(state(2), 110, 1, new long[] {7, 100, 1}));
        UnsafeBuffer amended =
                new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + InstrumentAmendedEncoder.BLOCK_LENGTH]);
        new InstrumentAmendedEncoder()
                .wrapAndApplyHeader(amended, 0, new MessageHeaderEncoder())
                .number(3);

        copy.onFeed(amended, 0, amended.capacity());
        BookRange.Contents wholeLevel = new BookRange.Contents(state(3), 0, 0, new long[] {7, 100, 1, 8, 100, 1});
        copy.add(wholeLevel);

        assertThat(copy.nextRange()).isEqualTo(beginning);
        copy.add(wholeLevel);
        assertThat(copy.add(new BookRange.Contents(state(3), 0, 0, new long[0])))
                .isTrue();
        List<Long> orderIds = new ArrayList<>();
        copy.forEach((side, orderId, price, quantity) -> orderIds.add(orderId));
        assertThat(orderIds).containsExactly(7L, 8L);
    }

    private static UnsafeBuffer state(long number) {
        UnsafeBuffer state = new UnsafeBuffer(new byte[BookRange.Contents.STATE_BYTES]);
        new SnapshotStartEncoder().wrap(state, 0).number(number);
        return state;
    }
}
