package meridian.core.state;

import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches what it takes to report on orders with tags, and to remember the tags when they end. */
final class EndingsPrefetch {
    private final State state;
    private final Orders orders;
    private final Tags tags;
    private final TagPages pages;
    private final ChainsPrefetch chains;
    private final Tag tag = new Tag();
    private final Numbers rows;

    /** For each entry that will be written, its series and then its page. */
    private final Numbers entries;

    EndingsPrefetch(State state, int capacity) {
        this.state = state;
        orders = state.orders;
        tags = state.tags;
        pages = state.tagMemory.pages;
        chains = new ChainsPrefetch(tags.byText, capacity);
        rows = new Numbers(capacity);
        entries = new Numbers(capacity);
    }

    /** For a new order that will trade at once. */
    void expectTaker(int session) {
        entries.add(pages.wantSeries(session, TagPages.Kind.TRADED));
    }

    /** For an order whose row and session have been fetched. */
    void expect(int order, boolean willTrade) {
        int row = (int) orders.peek(order, Order.TAG);
        if (row == Tags.NONE) {
            return;
        }
        rows.add(row);
        tags.wantWhole(row);
        tags.wantCount((int) orders.peek(order, Order.ACCOUNT));
        int session = (int) orders.peek(order, Order.SESSION);
        boolean trades = willTrade || orders.peek(order, Order.FILLED) != 0;
        entries.add(pages.wantSeries(session, trades ? TagPages.Kind.TRADED : TagPages.Kind.UNTRADED));
        if (state.sessions.peek(session, Session.SPEAKS_FIX) != 0) {
            wantEngine(session);
        }
    }

    /** What numbers a session's reports in FIX. */
    void wantEngine(int session) {
        state.clearingSessions.want(session);
        state.logins.want(session);
    }

    /** Takes the two steps that are left once all that is expected has been fetched. Each fetches what others have wanted too. */
    void finish() {
        if (entries.size > 0) {
            findPlaces();
            state.store.wanted.fetch();
            chains.step();
            for (int index = 0; index < entries.size; index++) {
                pages.wantNextEntry(entries.values[index]);
            }
            pages.wantNewPages(entries.size);
            chains.clear();
            rows.clear();
            entries.clear();
        }
        state.store.wanted.fetch();
    }

    private void findPlaces() {
        for (int index = 0; index < rows.size; index++) {
            chains.expect(tags.byText.peekHash(rows.values[index]));
            state.tagMemory.want(tags.peekText(rows.values[index], tag), tag);
        }
        for (int index = 0; index < entries.size; index++) {
            entries.values[index] = pages.wantOpenPage(entries.values[index]);
        }
    }
}
