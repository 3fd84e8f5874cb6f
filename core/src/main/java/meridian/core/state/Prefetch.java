package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Directory;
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

    private final State state;

    // New orders, and the new halves of replaces.
    private final int[] placingSessions;
    private final int[] placingBooks;
    private final long[] placingPrices;
    private int placing;

    // Cancels and replaces. Only a replace has a price.
    private final int[] endingSessions;
    private final long[] endingReferences;
    private final long[] endingPrices;
    private int ending;

    private final int[] orders;
    private final int[] accounts;
    private final int[] levels;
    private final int[] neighbours;
    private final long[] keys;
    private final int[] ownedEntries;
    private final int[] balanceEntries;
    private final int[] positionEntries;
    private int holders;
    private int owners;
    private int perpetualHolders;
    private int rungs;

    public Prefetch(State state, int capacity) {
        this.state = state;
        placingSessions = new int[capacity];
        placingBooks = new int[capacity];
        placingPrices = new long[capacity];
        endingSessions = new int[capacity];
        endingReferences = new long[capacity];
        endingPrices = new long[capacity];
        orders = new int[capacity];
        accounts = new int[capacity];
        levels = new int[capacity];
        neighbours = new int[LINKS * capacity];
        keys = new long[capacity];
        ownedEntries = new int[capacity];
        balanceEntries = new int[capacity];
        positionEntries = new int[capacity];
    }

    public void expectOrder(int session, int instrument, boolean sells, long price) {
        placingSessions[placing] = session;
        placingBooks[placing] = (instrument & Instruments.MAX_ID) << 1 | (sells ? 1 : 0);
        placingPrices[placing++] = price;
    }

    public void expectCancel(int session, long orderRef) {
        expectReplace(session, orderRef, 0);
    }

    public void expectReplace(int session, long orderRef, long price) {
        endingSessions[ending] = session;
        endingReferences[ending] = OpenOrders.key(session, orderRef);
        endingPrices[ending++] = price;
    }

    public void run() {
        if (placing + ending > 1) {
            holders = 0;
            perpetualHolders = 0;
            rungs = 0;
            state.openOrders.byReference.touch(endingReferences, ending);
            state.sessions.touch(placingSessions, placing, FIRST_LINE);
            state.sessions.touch(endingSessions, ending, FIRST_LINE);
            touchOrders();
            listPlaced();
            touchAroundOrders();
            touchHoldings();
        }
        placing = 0;
        ending = 0;
    }

    private void touchOrders() {
        for (int index = 0; index < ending; index++) {
            orders[index] = (int) state.openOrders.byReference.get(endingReferences[index]);
        }
        state.orders.touch(orders, ending, FIRST_LINE);
        state.orders.touch(orders, ending, SECOND_LINE);
    }

    private void listPlaced() {
        Sessions sessions = state.sessions;
        int references = 0;
        for (int index = 0; index < placing; index++) {
            int session = placingSessions[index];
            if (sessions.isAllocated(session)) {
                endingReferences[references++] = OpenOrders.key(session, sessions.nextClientOrderId(session));
                list(
                        sessions.account(session),
                        placingBooks[index] >> 1,
                        placingBooks[index] & 1,
                        placingPrices[index]);
            }
        }
        owners = holders;
        state.openOrders.byReference.touch(endingReferences, references);
    }

    private void touchAroundOrders() {
        Orders table = state.orders;
        int found = 0;
        for (int index = 0; index < ending; index++) {
            int order = orders[index];
            if (order != NONE && table.isAllocated(order)) {
                levels[found] = table.level(order);
                neighbours[LINKS * found] = table.previous(Orders.QUEUE, order);
                neighbours[LINKS * found + 1] = table.next(Orders.QUEUE, order);
                neighbours[LINKS * found + 2] = table.previous(Orders.OWNED, order);
                neighbours[LINKS * found++ + 3] = table.next(Orders.OWNED, order);
                list(
                        table.account(order),
                        table.instrument(order),
                        table.side(order) == Side.Sell ? 1 : 0,
                        endingPrices[index]);
            }
        }
        table.touch(neighbours, LINKS * found, FIRST_LINE);
        state.levels.touch(levels, found, FIRST_LINE);
    }

    private void list(int account, int instrumentId, int sells, long price) {
        Instrument instrument = state.instruments.peek(instrumentId);
        if (instrument == null || instrument.tickSize() == 0) {
            return;
        }
        int entry = Directory.entry(account, instrumentId);
        int asset = sells != 0 && !instrument.isPerpetual() ? instrument.baseAsset() : instrument.quoteAsset();
        accounts[holders] = account;
        ownedEntries[holders] = entry;
        balanceEntries[holders++] = Directory.entry(account, asset & Assets.MAX_ID);
        positionEntries[perpetualHolders] = entry;
        perpetualHolders += instrument.isPerpetual() ? 1 : 0;
        keys[rungs] = Ladder.rung(instrument, sells != 0 ? Side.Sell : Side.Buy, price);
        rungs += price != 0 ? 1 : 0;
    }

    private void touchHoldings() {
        state.levels.byRung.touch(keys, rungs);
        state.accounts.touch(accounts, holders, FIRST_LINE);
        state.openOrders.firstOwned.touchSets(ownedEntries, holders);
        state.positions.directory().touchSets(positionEntries, perpetualHolders);
        state.openOrders.firstOwned.peek(ownedEntries, holders, ownedEntries);
        state.positions.directory().peek(positionEntries, perpetualHolders, positionEntries);
        state.balances.directory().peek(balanceEntries, holders, balanceEntries);
        for (int index = 0; index < rungs; index++) {
            levels[index] = (int) state.levels.byRung.get(keys[index]);
        }
        state.levels.touch(levels, rungs, FIRST_LINE);
        state.orders.touch(ownedEntries, owners, FIRST_LINE);
        state.positions.touch(positionEntries, perpetualHolders, FIRST_LINE);
        state.balances.touch(balanceEntries, holders, FIRST_LINE);
        for (int index = 0; index < rungs; index++) {
            neighbours[index] = state.levels.isAllocated(levels[index]) ? state.levels.last(levels[index]) : NONE;
        }
        state.orders.touch(neighbours, rungs, FIRST_LINE);
    }
}
