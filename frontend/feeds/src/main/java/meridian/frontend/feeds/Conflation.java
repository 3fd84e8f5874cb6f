package meridian.frontend.feeds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import meridian.frontend.common.Cursor;
import meridian.frontend.feeds.snapshot.BookCopies;
import meridian.frontend.feeds.snapshot.BookCopy;
import meridian.frontend.feeds.snapshot.FeedMessage;
import org.agrona.DirectBuffer;

/** Keeps the price levels of the books that somebody follows conflated, and publishes each at most ten times a second. */
final class Conflation {
    static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** A popular book has thousands of subscribers, and the feeds that leave nothing out must not wait for all their writes. */
    private static final int SUBSCRIBERS_PER_TURN = 32;

    private static final int NO_ACCOUNT = 0;

    private final BookCopies copies;
    private final ConflatedBook[] books = new ConflatedBook[Feeds.MAX_INSTRUMENT_ID + 1];
    private final FeedMessage feed = new FeedMessage();

    /** Books that have changed, and have not been published for an interval. */
    private final Queue<ConflatedBook> due = new ArrayDeque<>();

    /** Books that have been published within the interval, oldest first. */
    private final Queue<ConflatedBook> resting = new ArrayDeque<>();

    private final Queue<Subscription> untold = new ArrayDeque<>();
    private long untoldSinceVenueNanos;
    private long venueNanos;
    private int reloading;

    Conflation(BookCopies copies) {
        this.copies = copies;
    }

    /** Starts to keep the book, if need be. It is kept until it is released as often as it was taken. */
    ConflatedBook take(int instrumentId, int owner) {
        if (books[instrumentId] == null) {
            ConflatedBook book = new ConflatedBook(instrumentId);
            books[instrumentId] = book;
            book.copying = copies.copy(instrumentId, false, copy -> load(book, copy));
        }
        books[instrumentId].users++;
        books[instrumentId].copying.join(owner);
        return books[instrumentId];
    }

    void release(ConflatedBook book, int owner) {
        book.copying.leave(owner);
        if (--book.users == 0) {
            forget(book);
        }
    }

    /** Whoever takes the book next has it copied again. */
    void forget(ConflatedBook book) {
        if (books[book.instrumentId] == book) {
            books[book.instrumentId] = null;
        }
    }

    void onFeed(int instrumentId, DirectBuffer message, int offset) {
        ConflatedBook book = books[instrumentId];
        if (book != null && book.isLoaded()) {
            book.apply(feed.wrap(message, offset));
            noteChange(book);
        }
    }

    /** Call it between records. */
    int poll(long nowNanos, long nowVenueNanos, int turns) {
        venueNanos = nowVenueNanos;
        int most = turns * SUBSCRIBERS_PER_TURN;
        while (!resting.isEmpty() && nowNanos - resting.element().publishedAtNanos >= INTERVAL_NANOS) {
            ConflatedBook book = resting.remove();
            book.queued = false;
            noteChange(book);
        }
        while (untold.size() < most && !due.isEmpty()) {
            ConflatedBook book = due.remove();
            book.publish(nowNanos);
            untoldSinceVenueNanos = book.dueAtVenueNanos;
            untold.addAll(book.subscriptions);
            resting.add(book);
        }
        int told = Math.min(untold.size(), most);
        for (int left = told; left > 0; left--) {
            untold.remove().onNews();
        }
        return told;
    }

    /** About the venue time of the oldest change that still waits to be put before its subscribers. */
    long oldestUntoldNanos() {
        if (reloading > 0) {
            return Cursor.UNKNOWN_AGE;
        }
        if (untold.isEmpty() && due.isEmpty()) {
            return Cursor.NOTHING_UNSENT;
        }
        return (untold.isEmpty() ? due.element().dueAtVenueNanos : untoldSinceVenueNanos) - INTERVAL_NANOS;
    }

    /** Some of the feed has been missed, so every book is copied again. */
    void onSkip() {
        for (ConflatedBook book : books) {
            if (book != null && book.isLoaded()) {
                book.unload();
                reloading++;
                copies.copy(book.instrumentId, false, copy -> {
                            reloading--;
                            load(book, copy);
                        })
                        .join(NO_ACCOUNT);
            }
        }
    }

    private void load(ConflatedBook book, BookCopy copy) {
        book.load(copy);
        noteChange(book);
    }

    void clear() {
        reloading = 0;
        Arrays.fill(books, null);
    }

    private void noteChange(ConflatedBook book) {
        if (!book.queued && book.number() > book.publishedNumber()) {
            book.queued = true;
            book.dueAtVenueNanos = venueNanos;
            due.add(book);
        }
    }
}
