package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Numbers;
import meridian.protocol.Quotes;

/** The part of a {@link Prefetch} that goes round the rings of the quotes which mass quotes will replace, by a quote for each step. */
final class QuotesPrefetch {
    private static final int STEPS_TO_A_RING = 2;

    private final State state;
    private final Orders orders;
    private final OwnersPrefetch rings;
    private final Numbers sessions;
    private final int[] books;

    // For each ring that has more: the quote that has been reached, and the one at which it began.
    private final Numbers reached;
    private final int[] newest;
    private int steps;

    QuotesPrefetch(State state, int capacity) {
        this.state = state;
        orders = state.orders;
        rings = new OwnersPrefetch(state, capacity);
        sessions = new Numbers(capacity);
        books = new int[capacity];
        reached = new Numbers(capacity);
        newest = new int[capacity + 1];
    }

    /** The session and its account must have been fetched by the first step. */
    void expect(int session, int book) {
        books[sessions.size] = book;
        sessions.add(session);
    }

    boolean isGoing() {
        return sessions.size > 0 && (steps < STEPS_TO_A_RING || (reached.size > 0 && steps <= Quotes.MAX_ENTRIES));
    }

    /** Goes on from what has just been fetched. */
    void step() {
        if (!isGoing()) {
            return;
        }
        switch (++steps) {
            case 1 -> findBuckets();
            case STEPS_TO_A_RING -> findNewest();
            default -> findNext();
        }
    }

    void clear() {
        sessions.clear();
        rings.clear();
        reached.clear();
        steps = 0;
    }

    private void findBuckets() {
        for (int index = 0; index < sessions.size; index++) {
            int session = sessions.values[index];
            int account = (int) state.sessions.peek(session, Session.ACCOUNT);
            rings.expectKey(account, OrderIndex.quoteRingKey(session, books[index]));
        }
        rings.findBuckets();
    }

    private void findNewest() {
        for (int index = 0; index < sessions.size; index++) {
            reach(rings.order(index), rings.order(index));
        }
    }

    private void findNext() {
        int count = reached.size;
        reached.clear();
        for (int index = 0; index < count; index++) {
            int next = (int) orders.peek(reached.values[index], Order.OF_ITS_KIND.next());
            if (next != newest[index]) {
                reach(next, newest[index]);
            }
        }
    }

    private void reach(int quote, int first) {
        if (quote != NONE) {
            newest[reached.size] = first;
            reached.add(quote);
            orders.want(quote);
            orders.wantSecondLineIf(1, quote);
        }
    }
}
