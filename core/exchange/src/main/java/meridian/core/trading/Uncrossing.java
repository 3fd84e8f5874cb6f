package meridian.core.trading;

import meridian.core.state.Auction;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Feed;
import meridian.core.wire.Output;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/** Executes an auction's orders at the price that its last count found, and then opens the book. */
final class Uncrossing implements FollowUp {
    private final State state;
    private final AuctionCounts counts;
    private final Risk risk;
    private final Settlement settlement;
    private final Matching matching;
    private final Cancels cancels;
    private final Output output;
    private final Auction auction;
    private final Ticket bid;
    private final Ticket ask;

    Uncrossing(
            State state,
            AuctionCounts counts,
            Risk risk,
            Settlement settlement,
            Matching matching,
            Cancels cancels,
            Output output) {
        this.state = state;
        this.counts = counts;
        this.risk = risk;
        this.settlement = settlement;
        this.matching = matching;
        this.cancels = cancels;
        this.output = output;
        this.auction = new Auction(state);
        this.bid = new Ticket(state);
        this.ask = new Ticket(state);
    }

    @Override
    public int nextDue(int fromBook) {
        int id = state.instruments.next(InstrumentStatus.Uncrossing, fromBook);
        while (id != 0 && !isDue(state.instruments.listed(id))) {
            id = state.instruments.next(InstrumentStatus.Uncrossing, id + 1);
        }
        return id;
    }

    /** Cancels that have waited for the auction come before the opening, which is then left to the next tick. */
    @Override
    public boolean isDue(Instrument book) {
        return book.status() == InstrumentStatus.Uncrossing && (book.isCrossed() || state.cancelJobs.isEmpty());
    }

    @Override
    public int doNext(Instrument book) {
        long price = auction.of(book).price();
        BookSide bids = book.side(Side.Buy);
        if (bids.crosses(price) && bids.opposite().crosses(price)) {
            bid.pickUpFirst(bids);
            ask.pickUpFirst(bids.opposite());
            meet();
        } else if (book.isCrossed() && auction.hasExecuted() && state.version.active() >= 5) {
            cancelUnmatched(bids.opposite().crosses(price) ? bids : bids.opposite());
        } else if (book.isCrossed()) {
            counts.begin(book);
        } else {
            book.setStatus(InstrumentStatus.Open);
            output.feed().updated(book);
        }
        return FollowUps.WORK_OF_A_MEETING;
    }

    /** What it was counted against has been cancelled, and it could trade only at a second price. */
    private void cancelUnmatched(BookSide side) {
        cancels.cancel(state.books.first(side), CancelReason.Unfilled);
    }

    /** Both were good when they were counted. They have set the price, so they trade even if they have become void since. */
    private void meet() {
        long quantity = Math.min(bid.order.open(), ask.order.open());
        Ticket maker = bid.order.joined() < ask.order.joined() ? bid : ask;
        Ticket taker = bid.order.joined() < ask.order.joined() ? ask : bid;
        if (bid.order.account() == ask.order.account()) {
            offset(bid, quantity);
            offset(ask, quantity);
        } else if (passesOpenInterestLimit(quantity)) {
            cancels.cancel(taker, Responses.UNSOLICITED, CancelReason.Unfilled);
        } else {
            execute(maker, taker, quantity);
        }
    }

    /** Both have been counted, so to cancel more of one than of the other would let an account move the price for nothing. */
    private void offset(Ticket own, long quantity) {
        if (own.order.open() == quantity) {
            cancels.cancel(own, Responses.UNSOLICITED, CancelReason.SelfTrade);
        } else {
            risk.setOpen(own, own.order.open() - quantity);
            output.responses().replaced(own, Responses.UNSOLICITED, true);
            putBack(own);
        }
    }

    private boolean passesOpenInterestLimit(long quantity) {
        Instrument book = bid.instrument();
        if (!book.isPerpetual()) {
            return false;
        }
        long rise = quantity - bid.position.opposite(bid.side()) - ask.position.opposite(ask.side());
        return rise > 0 && book.openInterest() + rise > book.maxOpenInterest();
    }

    private void execute(Ticket maker, Ticket taker, long quantity) {
        Instrument book = maker.instrument();
        settlement.begin(book, auction.price(), quantity, notional(book, auction.price(), quantity));
        output.feed().traded(maker.side(), Feed.NO_ORDER, 0);
        settlement.settleTrade(maker, taker);
        matching.afterExecution(maker, taker, auction.price());
        putBack(maker);
        putBack(taker);
    }

    /** However often an order executes, a spot buy then pays no more than it holds, and a perpetual's loses less than one atom. */
    private long notional(Instrument book, long price, long quantity) {
        long before = book.perpetualBit() * auction.addExecuted(quantity) % book.valueDivisor();
        return book.down(price, before + quantity) - book.down(price, before);
    }

    private void putBack(Ticket ticket) {
        Order order = ticket.order;
        if (order.open() < order.shown()) {
            cancels.withdraw(ticket, order.shown() - order.open());
        }
        if (order.open() == 0) {
            ticket.finish();
        } else {
            order.save();
        }
    }
}
