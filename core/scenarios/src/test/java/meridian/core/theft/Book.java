package meridian.core.theft;

/** A book's prices, as its feed last gave them. */
final class Book {
    final Listing listing;
    long index;
    /** For spot, the middle of the band. */
    long mark;

    long fundingIndex;

    Book(Listing listing) {
        this.listing = listing;
        this.index = listing.units().price();
        this.mark = index;
    }

    int id() {
        return listing.id();
    }

    @Override
    public String toString() {
        return "book " + id();
    }
}
