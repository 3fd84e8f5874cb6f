package meridian.core.trading;

import meridian.core.state.Auction;
import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.InstrumentStatus;

/** Keeps auctions' indicative prices fresh, and ends each auction when its time has come. */
public final class AuctionClock {
    private static final long EXTENSION_NANOS = 5_000_000_000L;

    private final State state;
    private final AuctionCounts counts;
    private final Feed feed;
    private final Auction auction;

    AuctionClock(State state, AuctionCounts counts, Feed feed) {
        this.state = state;
        this.counts = counts;
        this.feed = feed;
        this.auction = new Auction(state);
    }

    void onTick() {
        int id = 0;
        while ((id = state.instruments.next(InstrumentStatus.Auction, id + 1)) != 0) {
            lookAt(state.instruments.listed(id), state.venue.nowNanos());
        }
        while ((id = state.instruments.next(InstrumentStatus.Uncrossing, id + 1)) != 0) {
            Instrument book = state.instruments.listed(id);
            if (!book.isCrossed() && !counts.isDue(book)) {
                book.setStatus(InstrumentStatus.Open);
                feed.updated(book);
            }
        }
    }

    private void lookAt(Instrument book, long nowNanos) {
        if (nowNanos >= auction.of(book).endNanos()) {
            if (isOpenToAll(book, nowNanos)) {
                book.setStatus(InstrumentStatus.Uncrossing);
                feed.updated(book);
                counts.begin(book);
                return;
            }
            auction.setEndNanos(nowNanos + EXTENSION_NANOS);
        }
        if (auction.isCountDue(nowNanos)) {
            counts.begin(book);
        }
    }

    /** A price is no fair one if it is found while orders that would open a position are refused. */
    private boolean isOpenToAll(Instrument book, long nowNanos) {
        return state.storage.disksAreAmple()
                && !state.venue.areClocksInDoubt()
                && (!book.isPerpetual()
                        || (book.trustsIndex(nowNanos) && book.hasQuorum(nowNanos) && state.riskWatch.isCurrent()));
    }
}
