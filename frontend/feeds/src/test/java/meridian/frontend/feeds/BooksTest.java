package meridian.frontend.feeds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.SharedStream;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.Packets;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BooksTest {
    private static final int BACKLOG_MILLIS = 8_000;
    private static final int VISIT_MILLIS = 50;

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 100})
    void whatASubscriberWaitsForIsKeptHoweverFastTheThreadCatchesUp(int timesRealTime) {
        Books books = new Books(1 << 20, 0);
        SharedStream orders = books.get(1).join(BookView.Orders, null);
        Cursor subscriber = new Cursor(null, orders, 1);
        UnsafeBuffer message = new UnsafeBuffer(new byte[100]);
        var fields = new BookOrderAddedEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());

        for (int millis = 1; millis * timesRealTime <= BACKLOG_MILLIS; millis++) {
            long venueNanos = MILLISECONDS.toNanos((long) millis * timesRealTime);
            fields.time(venueNanos);
            books.get(1).onFeed(millis, message, 0, message.capacity());
            books.review(MILLISECONDS.toNanos(millis), venueNanos);
            if (millis % VISIT_MILLIS == 1) {
                subscriber.oldestUnsentNanos(Packets.PREFIX_BYTES);
            }
        }

        assertThat(orders.holds(1)).isTrue();
    }
}
