package meridian.frontend.feeds;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.FeedNumbers;
import meridian.frontend.common.SharedStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What one thread knows of every feed. At first, and after each gap in its output, it asks how far each feed has got, since
 * otherwise it could not tell a quiet book from one whose messages it has missed.
 */
final class Books {
    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);
    private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final SharedStream.Reserve reserve;
    private final Book[] books = new Book[Feeds.MAX_INSTRUMENT_ID + 1];
    private boolean asked;
    private int gaps;
    private long reviewedNanos;

    Books(long reserveBytes, long nowNanos) {
        reviewedNanos = nowNanos;
        reserve = new SharedStream.Reserve(reserveBytes);
    }

    Book get(int instrumentId) {
        if (books[instrumentId] == null) {
            books[instrumentId] = new Book(instrumentId, reserve);
        }
        return books[instrumentId];
    }

    /** It goes by the thread's clock, since that is by which subscribers say what they wait for. Venue time races while a thread catches up. */
    void review(long nowNanos, long venueNanos) {
        if (nowNanos - reviewedNanos >= REVIEW_INTERVAL_NANOS) {
            reviewedNanos = nowNanos;
            for (Book book : books) {
                if (book != null) {
                    book.review(venueNanos);
                }
            }
        }
    }

    void poll(ReplicaPair replicas) {
        if (!asked && replicas.hasStarted()) {
            asked = true;
            int gapsBefore = gaps;
            replicas.ask(FeedNumbers.TOPIC, NO_BODY, (answer, offset, length) -> {
                if (gaps == gapsBefore) {
                    onNumbers(FeedNumbers.decode(answer, offset, length));
                }
            });
        }
    }

    void onSkip() {
        gaps++;
        asked = false;
        Arrays.stream(books).filter(Objects::nonNull).forEach(Book::onSkip);
    }

    /** An answer comes after all the output that it reflects, and whatever follows it comes here too. */
    private void onNumbers(long[] numbers) {
        for (int id = 1; id < books.length; id++) {
            get(id).hasReached(numbers[id]);
        }
    }
}
