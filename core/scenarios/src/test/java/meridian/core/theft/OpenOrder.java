package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.Side;

/** An order, and what it could still cost. That is worked out here, whatever the core has set aside. */
final class OpenOrder {
    static final int DORMANT = -1;

    final Book book;
    final Side side;
    final boolean reduceOnly;
    long ref;
    long price;
    long total;
    boolean stop;
    boolean quote;
    /** For an attached stop: how many positions had ended before the one that it is for, or {@link #DORMANT}. */
    Integer endedBefore;
    /** Those that are attached to it. */
    final List<OpenOrder> stops = new ArrayList<>();

    String tag = "";
    /** 0 for never. */
    long expiresAt;
    /** What a buy by amount may still spend, rounding included. */
    long amountLeft = Long.MAX_VALUE;

    private final int firmBps;
    private long reservedMark;
    private int heldFeeBps;
    private long open;
    private long hold;

    OpenOrder(Account account, Book book, Side side, boolean reduceOnly, boolean mayRest) {
        this.book = book;
        this.side = side;
        this.reduceOnly = reduceOnly;
        firmBps = mayRest ? account.firmBps : 0;
    }

    /** When it is accepted or replaced. */
    void setTerms(long newPrice, long newTotal, long newOpen) {
        if (newPrice != price || newTotal >= total) {
            heldFeeBps = book.listing.rates().takerFeeBps();
            reservedMark = side == Side.Buy ? Math.min(newPrice, book.mark) : Math.max(newPrice, book.mark);
            long room = Exact.bps(reservedMark, firmBps);
            reservedMark += side == Side.Buy ? -room : room;
            reservedMark = Math.max(book.listing.units().tick(), Math.min(book.listing.maxPrice(), reservedMark));
        }
        price = newPrice;
        total = newTotal;
        setOpen(newOpen);
    }

    void setOpen(long quantity) {
        Listing listing = book.listing;
        long notional = listing.up(price, quantity);
        long fee = Exact.bps(notional, heldFeeBps);
        open = quantity;
        if (listing.perpetual()) {
            hold = listing.up(Math.abs(price - reservedMark), quantity) + fee;
        } else {
            hold = side == Side.Buy ? notional + fee : 0;
        }
    }

    /** What it would lose against the mark beyond its hold, because the mark has moved. */
    long unreservedLoss() {
        long moved = side == Side.Buy ? reservedMark - book.mark : book.mark - reservedMark;
        return moved > 0 && book.listing.perpetual() ? book.listing.up(moved, open) : 0;
    }

    int heldFeeBps() {
        return heldFeeBps;
    }

    boolean firm() {
        return firmBps > 0 && book.listing.perpetual();
    }

    long highestPrice() {
        return Math.max(price, reservedMark);
    }

    long open() {
        return open;
    }

    /** In dollars. */
    long hold() {
        return hold;
    }
}
