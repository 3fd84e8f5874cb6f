package meridian.core.trading;

import meridian.core.state.Instrument;

/** One kind of work on a book that no request asks for, and of which there can be too much for one record. */
interface FollowUp {
    /** The lowest ID, from this one on, of a book on which an item is due, or 0. It changes nothing, and is cheap while none is. */
    int nextDue(int fromBook);

    /** It is asked before each item on a busy book, so a kind whose {@link #nextDue} searches should answer directly. */
    default boolean isDue(Instrument book) {
        return nextDue(book.id()) == book.id();
    }

    /** Does one item that is due, and returns the work that it counts as, which is at least 1. */
    int doNext(Instrument book);
}
