package meridian.core.state;

import meridian.core.store.WantedLines;

/** The cache lines that the next step of a {@link Prefetch} fetches. */
final class Wanted {
    private static final int CAPACITY = 1_024;

    final WantedLines sessions;
    final WantedLines accounts;
    final WantedLines orderBuckets;
    final WantedLines holdingBuckets;
    final WantedLines marginRows;
    final WantedLines balances;
    final WantedLines positions;
    final WantedLines orders;
    final WantedLines levels;
    final WantedLines levelHeads;
    final WantedLines ladder;
    final WantedLines ladderHeads;
    private final WantedLines[] all;

    Wanted(State state) {
        sessions = new WantedLines(state.sessions, CAPACITY);
        accounts = new WantedLines(state.accounts, CAPACITY);
        orderBuckets = new WantedLines(state.openOrders.index.buckets, CAPACITY);
        holdingBuckets = new WantedLines(state.holdings.buckets, CAPACITY);
        marginRows = new WantedLines(state.balances.marginRows, CAPACITY);
        balances = new WantedLines(state.balances, CAPACITY);
        positions = new WantedLines(state.positions, CAPACITY);
        orders = new WantedLines(state.orders, 2 * CAPACITY);
        levels = new WantedLines(state.levels, 2 * CAPACITY);
        levelHeads = state.levels.chains().wantedHeads(CAPACITY);
        ladder = new WantedLines(state.levels.ladder, CAPACITY);
        ladderHeads = state.levels.ladder.chains().wantedHeads(CAPACITY);
        all = new WantedLines[] {
            sessions,
            accounts,
            orderBuckets,
            holdingBuckets,
            marginRows,
            balances,
            positions,
            orders,
            levels,
            levelHeads,
            ladder,
            ladderHeads
        };
    }

    /** A level's own line, and the first of its page. */
    void level(int level) {
        levels.row(Levels.page(level));
        levels.word(level * Level.WORDS);
    }

    void fetch() {
        for (WantedLines lines : all) {
            lines.fetch();
        }
    }
}
