package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Chains;
import meridian.protocol.sbe.Side;

/**
 * Brings into the cache what a few coming requests will need, and changes nothing.
 *
 * <p>A request follows chains of five or so lookups, each waiting for memory before the next can start. Java has no
 * prefetch instruction, but a processor overlaps loads that stand close together and do not depend on each other. So this
 * takes one step for all the requests at a time: it lists the places from what is already cached, and then touches them
 * in a tight loop. It trusts nothing that it reads and checks nothing, since a wrong guess costs only time.
 */
public final class Prefetch {
    private static final int FIRST_LINE = 0;
    private static final int SECOND_LINE = 8;
    private static final int LINKS = 4;
    /** How many of the orders that a taker will meet are fetched for it. */
    private static final int MAKERS = 2;
    /** In place of a new price, for an order that a taker will meet. */
    private static final long TRADES = -1;

    private final State state;
    private final Chains byReference;
    private final Chains byRung;
    private final HoldingsPrefetch holdings;

    // New orders.
    private final int[] placingSessions;
    private final int[] instruments;
    private final int[] sells;
    private final long[] placingPrices;
    private int placing;

    // The orders that cancels, replaces and takers will change. Only a replace has a new price.
    private final int[] endingSessions;
    private final int[] references;
    private final long[] newPrices;
    private final int[] orders;
    private int ending;

    // Where orders will come to rest.
    private final long[] rungs;
    private final int[] rungHashes;
    private int resting;

    // The masks of prices that will be newly occupied or vacated.
    private final int[] masks;
    private int changing;

    private final int[] levels;
    private final int[] rows;

    public Prefetch(State state, int requests) {
        int capacity = (1 + MAKERS) * requests;
        this.state = state;
        byReference = state.openOrders.byReference;
        byRung = state.levels.chains();
        holdings = new HoldingsPrefetch(state, capacity);
        placingSessions = new int[requests];
        instruments = new int[requests];
        sells = new int[requests];
        placingPrices = new long[requests];
        endingSessions = new int[capacity];
        references = new int[capacity];
        newPrices = new long[capacity];
        orders = new int[capacity];
        rungs = new long[requests];
        rungHashes = new int[requests];
        masks = new int[capacity + requests];
        levels = new int[capacity];
        rows = new int[LINKS * capacity];
    }

    /** A market order has the price 0. */
    public void expectOrder(int session, int instrument, boolean selling, long price) {
        placingSessions[placing] = session;
        instruments[placing] = instrument & Instruments.MAX_ID;
        sells[placing] = selling ? 1 : 0;
        placingPrices[placing++] = price;
    }

    public void expectCancel(int session, long orderRef) {
        expectReplace(session, orderRef, 0);
    }

    public void expectReplace(int session, long orderRef, long price) {
        references[ending] = OpenOrders.hash(session, orderRef);
        newPrices[ending++] = price;
    }

    public void run() {
        if (placing + ending > 1) {
            state.sessions.touch(placingSessions, placing, FIRST_LINE);
            state.instruments.touchWhole(instruments, placing);
            touchReferredOrders();
            listPlaced();
            touchAroundOrders();
            byRung.peekHeads(rungHashes, resting, levels);
            state.levels.touch(levels, resting, FIRST_LINE);
            holdings.run();
            touchQueueEnds();
        }
        placing = 0;
        ending = 0;
        resting = 0;
        changing = 0;
    }

    private void touchReferredOrders() {
        byReference.peekHeads(references, ending, orders);
        state.orders.touch(orders, ending, FIRST_LINE);
        for (int index = 0; index < ending; index++) {
            orders[index] = byReference.peekFrom(orders[index], references[index]);
        }
    }

    private void listPlaced() {
        Sessions sessions = state.sessions;
        int count = 0;
        for (int index = 0; index < placing; index++) {
            int session = placingSessions[index];
            Instrument instrument = state.instruments.peek(instruments[index]);
            if (instrument != null && sessions.isAllocated(session)) {
                references[count++] = OpenOrders.hash(session, sessions.nextClientOrderId(session));
                listOrder(sessions.account(session), instrument, sells[index], placingPrices[index]);
            }
        }
        byReference.peekHeads(references, count, rows);
    }

    private void listOrder(int account, Instrument instrument, int sells, long price) {
        Side side = Sides.of(sells);
        long best = instrument.bestPrice(Sides.opposite(side));
        if (best != 0 && (price == 0 || Sides.reaches(side, price, best))) {
            holdings.expectTrade(account, instrument);
            listMakers(Chains.hash(Ladder.rung(instrument, Sides.opposite(side), best)));
        } else {
            holdings.expectResting(account, instrument, sells);
            listResting(Ladder.rung(instrument, side, price));
        }
    }

    private void listMakers(int rung) {
        int level = byRung.peekFrom(byRung.peekHead(rung), rung);
        int order = state.levels.isAllocated(level) ? state.levels.first(level) : NONE;
        for (int met = 0; met < MAKERS && order != NONE && state.orders.isAllocated(order); met++) {
            orders[ending] = order;
            newPrices[ending++] = TRADES;
            order = met + 1 < MAKERS ? state.orders.next(Orders.QUEUE, order) : NONE;
        }
    }

    private void touchAroundOrders() {
        Orders table = state.orders;
        table.touch(orders, ending, SECOND_LINE);
        for (int index = 0; index < ending; index++) {
            rows[index] = table.isAllocated(orders[index]) ? table.instrument(orders[index]) : 0;
        }
        state.instruments.touchWhole(rows, ending);
        int found = 0;
        for (int index = 0; index < ending; index++) {
            int order = orders[index];
            Instrument instrument = table.isAllocated(order) ? state.instruments.peek(table.instrument(order)) : null;
            if (instrument != null) {
                listAround(order, found++);
                listChange(order, instrument, newPrices[index]);
            }
        }
        table.touch(rows, LINKS * found, FIRST_LINE);
        state.levels.touch(levels, found, FIRST_LINE);
        state.sessions.touch(endingSessions, found, FIRST_LINE);
        int closing = 0;
        for (int index = 0; index < found; index++) {
            levels[closing] = levels[index];
            closing += Integer.signum(rows[LINKS * index] | rows[LINKS * index + 1]) ^ 1;
        }
        for (int index = 0; index < closing; index++) {
            long rung = state.levels.isAllocated(levels[index]) ? state.levels.key(levels[index]) : 0;
            levels[index] = Chains.hash(rung);
            masks[changing++] = Ladder.hashOfMask(rung);
        }
        byRung.peekHeads(levels, closing, levels);
    }

    private void listAround(int order, int index) {
        Orders table = state.orders;
        endingSessions[index] = table.session(order);
        levels[index] = table.level(order);
        rows[LINKS * index] = table.previous(Orders.QUEUE, order);
        rows[LINKS * index + 1] = table.next(Orders.QUEUE, order);
        rows[LINKS * index + 2] = table.previous(Orders.OWNED, order);
        rows[LINKS * index + 3] = table.next(Orders.OWNED, order);
    }

    private void listChange(int order, Instrument instrument, long newPrice) {
        Orders table = state.orders;
        if (newPrice == TRADES) {
            holdings.expectTrade(table.account(order), instrument);
            return;
        }
        holdings.expectRelease(table.account(order), instrument, table.side(order) == Side.Sell ? 1 : 0);
        if (newPrice != 0) {
            listResting(Ladder.rung(instrument, table.side(order), newPrice));
        }
    }

    private void listResting(long rung) {
        rungs[resting] = rung;
        rungHashes[resting++] = Chains.hash(rung);
    }

    private void touchQueueEnds() {
        for (int index = 0; index < resting; index++) {
            int level = byRung.peekFrom(levels[index], rungHashes[index]);
            rows[index] = state.levels.isAllocated(level) ? state.levels.last(level) : NONE;
            masks[changing] = Ladder.hashOfMask(rungs[index]);
            changing += level == NONE ? 1 : 0;
        }
        state.levels.ladder.chains().peekHeads(masks, changing, masks);
        state.orders.touch(rows, resting, FIRST_LINE);
        state.levels.ladder.touch(masks, changing, FIRST_LINE);
    }
}
