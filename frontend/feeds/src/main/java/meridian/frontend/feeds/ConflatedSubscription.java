package meridian.frontend.feeds;

/** A subscription to a book's best levels. It has no backlog: when its turn comes it is sent the newest. */
final class ConflatedSubscription extends Subscription {
    private final Conflation conflation;
    private final ConflatedBook book;
    private long lowestWanted;

    ConflatedSubscription(Subscriber subscriber, Conflation conflation, ConflatedBook book, long lowestWanted) {
        super(subscriber, book.instrumentId);
        this.conflation = conflation;
        this.book = book;
        this.lowestWanted = Math.max(1, lowestWanted);
        book.subscriptions.add(this);
    }

    @Override
    boolean send(long nowNanos) {
        if (!book.isSound()) {
            conflation.forget(book);
            subscriber.dropForDamage();
            return false;
        }
        if (book.publishedNumber() < lowestWanted) {
            return false;
        }
        lowestWanted = book.publishedNumber() + 1;
        subscriber.send(book.published());
        return true;
    }

    @Override
    long oldestUnsentNanos() {
        return queuedAtVenueNanos - Conflation.INTERVAL_NANOS;
    }

    @Override
    void onEnd() {
        book.subscriptions.remove(this);
        conflation.release(book, subscriber.account());
    }
}
