package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.BitSet;
import meridian.core.store.Numbers;
import meridian.protocol.Quotes;

/** Finds some of the orders of an account that has no more than {@link #MOST}, by reading its whole index. */
final class FewOrders {
    /** It bounds the work of one search, and of giving an account rings. */
    static final int MOST = 32_768;

    private static final int END = -1;

    private final Orders orders;
    private final OrderIndex index;
    private final SearchDebts debts;
    private final Numbers rows = new Numbers(MOST);
    private final OldestFirst heap = new OldestFirst();

    // A round through a session's books takes one search. Its orders are chained by book, and some may have ended
    // since.
    private final BitSet books = new BitSet(Instruments.MAX_ID + 1);
    private final int[] firstOfBook = new int[Instruments.MAX_ID + 1];
    private final int[] nextOfBook = new int[MOST];
    private final Numbers ofRound = new Numbers(MOST);
    private int sessionOfRound;

    FewOrders(Orders orders, OrderIndex index, SearchDebts debts) {
        this.orders = orders;
        this.index = index;
        this.debts = debts;
    }

    /** A new order would be missing from the round, or could have the row of one that is in it. */
    void onNewOrder() {
        sessionOfRound = 0;
    }

    /** The list is valid until the next call, as the others are. It is in no order that may reach an output. */
    Numbers of(Account account) {
        return list(account, OrderIndex.ALL_BOOKS, rows);
    }

    /** Likewise a session's orders on one book whose IDs are below a number. */
    Numbers of(Account account, int session, int instrument, long belowId) {
        if (session == sessionOfRound) {
            rows.clear();
            for (int place = books.get(instrument) ? firstOfBook[instrument] : END;
                    place != END;
                    place = nextOfBook[place]) {
                rows.add(ofRound.values[place]);
            }
        } else {
            list(account, instrument, rows);
        }
        int all = rows.size;
        debts.chargeVisits(account, all);
        rows.clear();
        for (int next = 0; next < all; next++) {
            int row = orders.checkUnlessTrusting(rows.values[next]);
            if (orders.get(row, Order.SESSION) == session && orders.rankOfId(row) < Quotes.rank(belowId)) {
                rows.add(row);
            }
        }
        return rows;
    }

    /** The lowest ID above this one of a book on which the session had an order when this was asked with 0, or else 0. */
    int nextBook(Account account, int session, int instrument) {
        if (instrument == 0) {
            beginRound(account, session);
        }
        return Math.max(0, books.nextSetBit(instrument + 1));
    }

    Numbers oldestFirst(Numbers found) {
        for (int next = 0; next < found.size; next++) {
            heap.push(orders.rankOfId(found.values[next]), found.values[next]);
        }
        for (int next = 0; next < found.size; next++) {
            found.values[next] = heap.pop();
        }
        return found;
    }

    private void beginRound(Account account, int session) {
        books.clear();
        list(account, OrderIndex.ALL_BOOKS, ofRound);
        invariant(ofRound.size == account.openOrders(), "an index loses no entry");
        debts.chargeVisits(account, ofRound.size);
        for (int place = 0; place < ofRound.size; place++) {
            int row = orders.checkUnlessTrusting(ofRound.values[place]);
            if (orders.get(row, Order.SESSION) == session) {
                int book = (int) orders.get(row, Order.INSTRUMENT);
                nextOfBook[place] = books.get(book) ? firstOfBook[book] : END;
                firstOfBook[book] = place;
                books.set(book);
            }
        }
        sessionOfRound = session;
    }

    private Numbers list(Account account, int book, Numbers into) {
        debts.chargeSearch(account);
        index.listOrders(account, book, into);
        orders.touch(into);
        return into;
    }
}
