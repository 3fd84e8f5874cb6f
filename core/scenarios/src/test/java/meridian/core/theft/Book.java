package meridian.core.theft;

import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentStatus;

/** A book's prices, as its feed last gave them. */
final class Book {
    Listing listing;
    InstrumentStatus status = InstrumentStatus.Open;
    /** What has executed since the last count of its auction. */
    long auctionVolume;

    int amendments;

    long index;
    /** For spot, the middle of the band. */
    long mark;

    long fundingIndex;
    /** When the feed saw the last price that the venue took, which only the search knows for sure. */
    long observedNanos = Sender.START_NANOS;
    /** Whether the feed's last word is another price than the index. */
    boolean doubted;
    /** The price that is on its way to the venue, or null. */
    Observation sent;

    record Observation(long price, long nanos) {}

    Book(Listing listing) {
        this.listing = listing;
        this.index = listing.units().price();
        this.mark = index;
    }

    boolean isTrusted(long nowNanos) {
        return !doubted && nowNanos - observedNanos <= Listing.INDEX_TIMEOUT_MILLIS * 1_000_000L;
    }

    /** Of the execution that its feed has just shown. */
    long notional(long price, long quantity, boolean makerBuys) {
        if (status != InstrumentStatus.Uncrossing) {
            return makerBuys ? listing.down(price, quantity) : listing.up(price, quantity);
        }
        return listing.perpetual()
                ? listing.down(price, auctionVolume) - listing.down(price, auctionVolume - quantity)
                : listing.down(price, quantity);
    }

    int id() {
        return listing.id();
    }

    @Override
    public String toString() {
        return "book " + id();
    }
}
