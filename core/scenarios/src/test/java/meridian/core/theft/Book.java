package meridian.core.theft;

import meridian.core.fixture.Sender;

/** A book's prices, as its feed last gave them. */
final class Book {
    final Listing listing;
    long index;
    /** For spot, the middle of the band. */
    long mark;

    long fundingIndex;
    /** When the feed saw the last price that the venue took, which only the search knows for sure. */
    long observedNanos = Sender.START_NANOS;
    /** Whether the feed's last word is another price than the index. */
    boolean doubted;

    Book(Listing listing) {
        this.listing = listing;
        this.index = listing.units().price();
        this.mark = index;
    }

    boolean isTrusted(long nowNanos) {
        return !doubted && nowNanos - observedNanos <= Listing.INDEX_TIMEOUT_MILLIS * 1_000_000L;
    }

    int id() {
        return listing.id();
    }

    @Override
    public String toString() {
        return "book " + id();
    }
}
