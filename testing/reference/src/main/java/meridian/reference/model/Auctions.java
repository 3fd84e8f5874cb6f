package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.StartAuctionDecoder;

/** Section 16: a book collects orders, and those that cross then execute at one price. */
final class Auctions {
    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    private final Matching matching;
    private final Settlement settlement;

    static final class Auction {
        private long endNanos;
        private long nextCountNanos;
        /** The latest, or null. */
        AuctionCount count;

        private long executedSinceCount;
    }

    Auctions(Venue venue, Outputs outputs, Cancelling cancelling, Matching matching, Settlement settlement) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
        this.matching = matching;
        this.settlement = settlement;
    }

    void start(StartAuctionDecoder request) {
        Holds.requireConfirmedAccess(venue);
        checkDuration(request.millis());
        byte[] bits = new byte[StartAuctionDecoder.booksLength()];
        request.getBooks(bits, 0, bits.length);
        List<Instrument> books =
                BitSet.valueOf(bits).stream().mapToObj(venue::changeable).toList();
        if (books.isEmpty()) {
            books = venue.instruments.values().stream()
                    .filter(book ->
                            book.status == InstrumentStatus.Halted || book.status == InstrumentStatus.CancelOnly)
                    .toList();
        }
        books.forEach(book -> begin(book, request.millis()));
    }

    void checkDuration(long millis) {
        venue.requireFinal(4);
        require(between(millis, 1_000, 86_400_000), RejectReason.InvalidField);
    }

    void begin(Instrument book, long millis) {
        book.auction = new Auction();
        book.auction.endNanos = venue.nowNanos + millis * Numbers.MILLION;
        setStatus(book, InstrumentStatus.Auction);
    }

    /** Every change of a book's status goes through here. */
    void setStatus(Instrument book, InstrumentStatus status) {
        book.status = status;
        book.awaitsClocks = false;
        book.auction =
                status == InstrumentStatus.Auction || status == InstrumentStatus.Uncrossing ? book.auction : null;
        venue.lookAtSources(book);
        outputs.instrumentUpdate(book);
    }

    void onGapBetweenRecords(long nanos) {
        if (nanos > Numbers.SECOND) {
            collecting().forEach(book -> book.auction.endNanos += nanos);
        }
    }

    void onTick() {
        for (Instrument book : collecting()) {
            Auction auction = book.auction;
            if (venue.nowNanos >= auction.endNanos && canEnd(book)) {
                setStatus(book, InstrumentStatus.Uncrossing);
                beginCount(book);
            } else if (venue.nowNanos >= auction.endNanos) {
                venue.count(Case.AUCTION_PUT_OFF);
                auction.endNanos = venue.nowNanos + 5 * Numbers.SECOND;
            }
            if (!isCounting(book) && venue.nowNanos >= auction.nextCountNanos) {
                beginCount(book);
            }
        }
        for (Instrument book : venue.instruments.values()) {
            if (book.status == InstrumentStatus.Uncrossing && !book.isFrozen() && !isCounting(book)) {
                venue.count(Case.AUCTION_OPENS_AFTER_CANCELS);
                setStatus(book, InstrumentStatus.Open);
            }
        }
    }

    /** An item returns its work. Null if none is due. */
    IntSupplier nextItem(Instrument book) {
        if (isCounting(book)) {
            return () -> count(book);
        }
        boolean due = book.isFrozen() || (book.status == InstrumentStatus.Uncrossing && !cancelling.hasJobs());
        return due ? () -> uncross(book) : null;
    }

    private List<Instrument> collecting() {
        return venue.instruments.values().stream()
                .filter(book -> book.status == InstrumentStatus.Auction)
                .toList();
    }

    private boolean canEnd(Instrument book) {
        return venue.disks.areAmple()
                && !venue.clocksInDoubt
                && (!book.perpetual
                        || (book.indexIsTrusted(venue.nowNanos)
                                && book.feeds.haveQuorum(venue.nowNanos)
                                && venue.riskIsCurrent()));
    }

    private static boolean isCounting(Instrument book) {
        return book.auction.count != null && !book.auction.count.finished;
    }

    private void beginCount(Instrument book) {
        book.auction.count = new AuctionCount(venue, book);
        book.auction.executedSinceCount = 0;
    }

    private int count(Instrument book) {
        Auction auction = book.auction;
        int work = auction.count.doItem(cancelling);
        if (auction.count.finished) {
            auction.nextCountNanos = venue.nowNanos + Numbers.SECOND / 2;
            outputs.auctionUpdate(book, auction.count, auction.endNanos);
        }
        return work;
    }

    private int uncross(Instrument book) {
        long price = book.auction.count.price;
        if (!book.isCrossed()) {
            setStatus(book, InstrumentStatus.Open);
            venue.countIf(book.waiting.nextTriggered() != null, Case.AUCTION_TRIGGERS_STOPS);
        } else if (price != 0
                && book.bids.best().crosses(price)
                && book.asks.best().crosses(price)) {
            meet(book.bids.best(), book.asks.best(), price);
        } else if (venue.version >= 5 && book.auction.executedSinceCount > 0) {
            venue.count(Case.AUCTION_KEEPS_ITS_PRICE);
            cancelling.cancel(
                    book.bids.best().crosses(price) ? book.bids.best() : book.asks.best(), CancelReason.Unfilled);
        } else {
            venue.count(Case.AUCTION_COUNTED_AGAIN);
            beginCount(book);
        }
        return 10;
    }

    private void meet(Order bid, Order ask, long price) {
        long quantity = Math.min(bid.open, ask.open);
        Order taker = bid.joinedIn > ask.joinedIn ? bid : ask;
        venue.countIf(bid.voidReason(venue) != null || ask.voidReason(venue) != null, Case.VOID_IN_UNCROSSING);
        if (bid.account == ask.account) {
            lose(bid, quantity);
            lose(ask, quantity);
        } else if (wouldPassOpenInterest(bid, ask, quantity)) {
            venue.count(Case.AUCTION_AT_OPEN_INTEREST);
            cancelling.cancel(taker, CancelReason.Unfilled);
        } else {
            execute(taker == bid ? ask : bid, taker, price, quantity);
        }
    }

    private void lose(Order order, long quantity) {
        if (order.open == quantity) {
            cancelling.cancel(order, CancelReason.SelfTrade);
            return;
        }
        venue.count(Case.AUCTION_SELF_TRADE_REDUCES);
        cancelling.showAtMost(order, order.open - quantity);
        order.lowerTo(order.open - quantity);
        outputs.replaced(order, true, false);
    }

    private static boolean wouldPassOpenInterest(Order bid, Order ask, long quantity) {
        Instrument book = bid.instrument;
        long rise = Math.max(0, quantity - bid.position.opposite(Side.Buy))
                - Math.min(quantity, ask.position.opposite(Side.Sell));
        return book.perpetual && rise > 0 && book.openInterest + rise > book.maxOpenInterest;
    }

    private void execute(Order maker, Order taker, long price, long quantity) {
        Instrument book = maker.instrument;
        long before = book.perpetual ? book.auction.executedSinceCount % book.multiplier.denominator() : 0;
        long notional = book.down(price, before + quantity) - book.down(price, before);
        venue.count(
                notional == book.down(price, quantity) ? Case.AUCTION_EXECUTION : Case.AUCTION_EXECUTION_ROUNDED_UP);
        book.auction.executedSinceCount += quantity;
        book.onExecution(price);
        Settlement.Execution execution = settlement.execution(price, quantity, notional);
        outputs.unshownTrade(maker, execution);
        cancelling.showAtMost(maker, maker.open - quantity);
        cancelling.showAtMost(taker, taker.open - quantity);
        matching.settle(maker, taker, execution);
    }
}
