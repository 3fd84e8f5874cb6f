package meridian.core.state;

import java.util.BitSet;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.protocol.sbe.InstrumentStatus;

/** The table of {@link Auction}s, whose rows are the books' IDs. */
public final class Auctions extends DenseTable {
    private final State state;
    private final BitSet counting = new BitSet(Instruments.MAX_ID + 1);
    private final Auction auction;

    Auctions(State state) {
        super(state.store, Auction.LAYOUT);
        this.state = state;
        this.auction = new Auction(this, state.orders);
        state.passing.add(this, Auction.HIDDEN);
    }

    public void begin(Instrument book, long millis) {
        clear(insert(book.id()));
        book.setStatus(InstrumentStatus.Auction);
        auction.of(book).setEndNanos(state.venue.nowNanos() + millis * 1_000_000);
    }

    void onNewStatus(Instrument book) {
        if (!book.isInAuction() && exists(book.id())) {
            clear(book.id());
        }
    }

    /** The lowest ID, from this one on, of a book that is counting, or 0. */
    public int nextCounting(int fromBook) {
        return Math.max(0, counting.nextSetBit(fromBook));
    }

    /** Nobody can place or cancel an order during an outage, so that takes none of an auction's time. */
    public void onTimePassed(long nanos) {
        int id = 0;
        while (nanos > Nodes.OUTAGE_NANOS && (id = state.instruments.next(InstrumentStatus.Auction, id + 1)) != 0) {
            auction.of(state.instruments.listed(id)).setEndNanos(auction.endNanos() + nanos);
        }
    }

    /** For an order that is about to leave its place on a book in an auction. */
    void onLeaving(BookSide side, Order order) {
        if (auction.of(side.instrument).next(side) == order.row()) {
            auction.setNext(side.sells(), state.books.behind(order));
        }
    }

    @Override
    protected void derive(int book) {
        counting.set(book, is(book, Auction.COUNTING));
    }

    /** A snapshot names the next orders by their IDs. */
    @Override
    public void finishRestoring() {
        counting.stream().mapToObj(state.instruments::listed).forEach(book -> {
            auction.of(book);
            for (int sells = 0; sells < 2; sells++) {
                state.books.forEachOrder(book, Sides.of(sells), 0, Integer.MAX_VALUE, order -> {
                    if (state.orders.key(order.row()) == auction.nextId(order.sells())) {
                        auction.setNext(order.sells(), order.row());
                    }
                });
            }
        });
    }

    private void clear(int book) {
        for (Column column : columns()) {
            set(check(book), column, 0);
        }
        auction.of(state.instruments.listed(book)).finishCount(0);
    }
}
