package meridian.core.admin;

import java.util.stream.IntStream;
import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.StartAuctionDecoder;

/** Begins the auctions that operators ask for. */
public final class AuctionStarts {
    static final long SHORTEST_MILLIS = 1_000;
    private static final long LONGEST_MILLIS = 86_400_000;

    private final State state;
    private final Feed feed;

    AuctionStarts(State state, Feed feed) {
        this.state = state;
        this.feed = feed;
    }

    public RejectReason onStartAuction(StartAuctionDecoder request) {
        if (state.venue.isAccessUnconfirmed()) {
            return RejectReason.AccessUnconfirmed;
        }
        int[] named = BookSets.named(request::books);
        RejectReason refusal = checkLength(request.millis());
        for (int next = 0; next < named.length && refusal == null; next++) {
            refusal = check(state.instruments.find(named[next]));
        }
        if (refusal != null) {
            return refusal;
        }
        for (int id : named.length > 0 ? named : closedBooks()) {
            Instrument book = state.instruments.listed(id);
            state.auctions.begin(book, request.millis());
            feed.updated(book);
        }
        return null;
    }

    /** A halt can leave a book crossed, which version 3 could not take back. */
    RejectReason checkLength(long millis) {
        if (state.version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        return Markets.within(millis, SHORTEST_MILLIS, LONGEST_MILLIS) ? null : RejectReason.InvalidField;
    }

    private static RejectReason check(Instrument book) {
        if (book == null) {
            return RejectReason.UnknownInstrument;
        }
        return book.status() == InstrumentStatus.Delisted || book.status() == InstrumentStatus.Uncrossing
                ? RejectReason.InstrumentNotOpen
                : null;
    }

    private int[] closedBooks() {
        return IntStream.rangeClosed(1, state.instruments.highestRow())
                .filter(id -> state.instruments.next(InstrumentStatus.Halted, id) == id
                        || state.instruments.next(InstrumentStatus.CancelOnly, id) == id)
                .toArray();
    }
}
