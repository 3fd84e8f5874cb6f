package meridian.core.admin;

import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;

/** Keeps the books from trading while a new timeline leaves it in doubt which orders are good, or who may place them. */
public final class Holds {
    /** Once it is final, a loss of records or a doubt about the clocks holds the books. */
    public static final int VERSION = 6;

    private final State state;
    private final Markets markets;
    private final Feed feed;

    Holds(State state, Markets markets, Feed feed) {
        this.state = state;
        this.markets = markets;
        this.feed = feed;
    }

    /** Orders that traders have cancelled may be back, so nothing trades until an operator says so. */
    public void closeBooks() {
        state.instruments.forEach(id -> {
            Instrument book = state.instruments.listed(id);
            if (book.isOpen() || book.isInAuction() || book.awaitsClocks()) {
                markets.setStatus(book, InstrumentStatus.CancelOnly);
            }
        });
    }

    /** Keys that were revoked and passwords that were changed may be back too, and nothing here can tell which. */
    public void onRecordsLost() {
        state.venue.setAccessUnconfirmed(true);
        closeBooks();
    }

    public RejectReason onConfirmAccess() {
        state.venue.setAccessUnconfirmed(false);
        return null;
    }

    /** Any expiry or timer may have passed in the outage. While nothing trades, no order has to be cancelled on a guess. */
    public void onClocksInDoubt() {
        state.venue.setClocksInDoubt(true);
        state.instruments.forEach(id -> {
            Instrument book = state.instruments.listed(id);
            if (book.isOpen()) {
                markets.setStatus(book, InstrumentStatus.CancelOnly);
                book.awaitClocks();
            } else if (book.status() == InstrumentStatus.Uncrossing) {
                state.auctions.begin(book, AuctionStarts.SHORTEST_MILLIS);
                feed.updated(book);
            }
        });
    }

    public void onClocksAgree() {
        state.venue.setClocksInDoubt(false);
        state.instruments.forEach(id -> {
            Instrument book = state.instruments.listed(id);
            if (book.awaitsClocks()) {
                markets.setStatus(book, InstrumentStatus.Open);
            }
        });
    }
}
