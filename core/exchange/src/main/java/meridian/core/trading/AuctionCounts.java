package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Auction;
import meridian.core.state.Auctions;
import meridian.core.state.BookSide;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/**
 * Finds an auction's price by walking down both sides in step, as the executions will. That takes one order at a time, and a few figures
 * of state however large the book is.
 */
final class AuctionCounts implements FollowUp {
    private static final int WORK_OF_AN_ITEM = 1;
    private static final long PAUSE_NANOS = 500_000_000;

    private final Venue venue;
    private final Version version;
    private final Instruments instruments;
    private final Auctions auctions;
    private final Books books;
    private final Cancels cancels;
    private final PositionLimits limits;
    private final Feed feed;
    private final Auction auction;
    private final Order bid;
    private final Order ask;

    AuctionCounts(State state, Cancels cancels, Feed feed) {
        this.venue = state.venue;
        this.version = state.version;
        this.instruments = state.instruments;
        this.auctions = state.auctions;
        this.books = state.books;
        this.cancels = cancels;
        this.limits = new PositionLimits(state);
        this.feed = feed;
        this.auction = new Auction(state);
        this.bid = new Order(state.orders);
        this.ask = new Order(state.orders);
    }

    void begin(Instrument book) {
        auction.of(book).beginCount(books.first(book.side(Side.Buy)), books.first(book.side(Side.Sell)));
    }

    @Override
    public int nextDue(int fromBook) {
        return auctions.nextCounting(fromBook);
    }

    @Override
    public int doNext(Instrument book) {
        auction.of(book);
        BookSide bids = book.side(Side.Buy);
        boolean cancelled = cancelsNext(bids, bid) || cancelsNext(bids.opposite(), ask);
        return cancelled ? WORK_OF_AN_ITEM : advance(bids, bids.opposite());
    }

    /** Takes the side's next order in hand, if it has one, and returns whether that was void. */
    private boolean cancelsNext(BookSide side, Order next) {
        if (auction.next(side) == NONE) {
            return false;
        }
        if (cancels.ifVoid(side, next.moveTo(auction.next(side)))) {
            return true;
        }
        boolean passesLimit = limits.bind(side, next) && limits.couldBePassed(side, next);
        if (passesLimit) {
            cancels.cancel(next.row(), CancelReason.ReduceOnly);
        }
        return passesLimit;
    }

    /** Returns its work. */
    private int advance(BookSide bids, BookSide asks) {
        long bidFront = front(bids, bid, 0);
        long askFront = front(asks, ask, Long.MAX_VALUE);
        boolean priced = auction.price() != 0;
        if (!priced && bidFront >= askFront && auction.total(bids) == auction.total(asks)) {
            // Each counts only because of the other, which might be void by the next record.
            count(bid);
            count(ask);
            return 2 * WORK_OF_AN_ITEM;
        } else if (!priced && bidFront >= askFront) {
            count(auction.total(bids) < auction.total(asks) ? bid : ask);
        } else if (!priced && auction.total(bids) > 0 && auction.total(asks) > 0) {
            long tick = bids.instrument.tickSize();
            long low = Math.max(auction.lastPrice(asks), bidFront);
            long high = Math.min(auction.lastPrice(bids), askFront);
            auction.setPrice(Math.min(high, Math.max(low, bids.instrument.referencePrice() / tick * tick)));
        } else if (priced && reachesPrice(bids, bid)) {
            count(bid);
        } else if (priced && reachesPrice(asks, ask)) {
            count(ask);
        } else {
            long volume = priced ? Math.min(auction.total(bids), auction.total(asks)) : 0;
            long imbalance = priced ? auction.shownSurplus(bids) - auction.shownSurplus(asks) : 0;
            feed.auctionUpdated(bids.instrument, auction, volume, imbalance);
            auction.finishCount(venue.nowNanos() + PAUSE_NANOS);
        }
        return WORK_OF_AN_ITEM;
    }

    /** The best price on a side at which something is still unmatched. */
    private long front(BookSide side, Order next, long ifNothing) {
        if (auction.total(side) > auction.total(side.opposite())) {
            return auction.lastPrice(side);
        }
        return auction.next(side) == NONE ? ifNothing : next.price();
    }

    private boolean reachesPrice(BookSide side, Order next) {
        return auction.next(side) != NONE && side.reaches(next.price(), auction.price());
    }

    /** Only the closing count has icebergs' reserves, since they then trade. */
    private void count(Order next) {
        long shown = version.active() >= 5 ? next.shown() : next.open();
        boolean closes = instruments.listed(next.instrument()).status() == InstrumentStatus.Uncrossing;
        auction.count(next, shown, closes ? next.open() - shown : 0, books.behind(next));
    }
}
