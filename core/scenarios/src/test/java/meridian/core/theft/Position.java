package meridian.core.theft;

/** A position in a perpetual, kept from the account's fills. */
final class Position {
    final Book book;
    long size;
    long cost;
    /** How often it has been closed, or has changed sides. */
    int ended;

    private long paid;

    Position(Book book) {
        this.book = book;
    }

    long unrealised() {
        return size == 0 ? 0 : book.listing.down(book.mark, size) - cost - owed();
    }

    /** Returns the change in the balance. */
    long settle(Fill fill) {
        long owed = owed();
        long closed = fill.sign() * size < 0 ? Math.min(fill.quantity(), Math.abs(size)) : 0;
        long released = closed == 0 ? 0 : Exact.towardZero(cost, closed, Math.abs(size));
        long opened = Exact.floor(fill.notional(), fill.quantity() - closed, fill.quantity());
        paid = book.fundingIndex;
        ended += closed > 0 && closed == Math.abs(size) ? 1 : 0;
        size += fill.sign() * fill.quantity();
        cost += fill.sign() * opened - released;
        return -fill.sign() * (fill.notional() - opened) - released - owed;
    }

    long owed() {
        return book.listing.upMillionths(book.fundingIndex - paid, size);
    }
}
