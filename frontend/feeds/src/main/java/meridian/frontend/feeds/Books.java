package meridian.frontend.feeds;

import meridian.delivery.Asker;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.FeedNumbers;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What one thread knows of every feed, from one stretch of output without a gap. It asks once how far each feed has got, since
 * otherwise it could not tell a quiet book from one whose messages it has missed.
 */
final class Books implements Asker {
    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);

    private final Book[] books = new Book[Feeds.MAX_INSTRUMENT_ID + 1];
    private boolean asked;

    Book get(int instrumentId) {
        if (books[instrumentId] == null) {
            books[instrumentId] = new Book(instrumentId);
        }
        return books[instrumentId];
    }

    void poll(ReplicaPair replicas) {
        if (!asked && replicas.hasStarted()) {
            asked = true;
            replicas.ask(FeedNumbers.TOPIC, NO_BODY, this);
        }
    }

    /** An answer comes after all the output that it reflects, and whatever follows it comes here too. */
    @Override
    public void onAnswer(DirectBuffer answer, int offset, int length) {
        long[] numbers = FeedNumbers.decode(answer, offset, length);
        for (int id = 1; id < books.length; id++) {
            get(id).hasReached(numbers[id]);
        }
    }
}
