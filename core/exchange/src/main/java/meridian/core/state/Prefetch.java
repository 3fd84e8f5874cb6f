package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Numbers;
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
    /** The most that may be expected at once. */
    private static final int REQUESTS = 256;

    /** The most open orders that are fetched, for each request on average. */
    private static final int ORDERS = 3;

    private static final int FIRST_STEPS = 8;

    private final Instruments instruments;
    private final Accounts accounts;
    private final Orders orders;
    private final Levels levels;
    private final OwnersPrefetch owners;
    private final OwnersPrefetch rings;
    private final HoldingsPrefetch holdings;
    private final SweepPrefetch sweeps;
    private final LevelsPrefetch resting;
    private final int capacity;

    // For each request, in the order of its place among the owners. A cancel and a market order have the price 0.
    private final long[] prices;
    private final long[] quantities;
    private final int[] sells;

    // The places of new orders, and of cancels and replaces.
    private final Numbers placing;
    private final Numbers changing;

    /** The rows of the orders that are named by a request, and then of those that will be met or cancelled unasked. */
    private final Numbers changed;

    private final Numbers books;
    private final Numbers neighbours;
    private final Numbers secondLines;
    private final Numbers touchedLevels;
    private final Numbers pages;

    Prefetch(State state) {

        capacity = ORDERS * REQUESTS;
        instruments = state.instruments;
        accounts = state.accounts;
        orders = state.orders;
        levels = state.levels;
        owners = new OwnersPrefetch(state, capacity);
        rings = new OwnersPrefetch(state, REQUESTS + capacity);
        holdings = new HoldingsPrefetch(state, REQUESTS + capacity);
        sweeps = new SweepPrefetch(state, REQUESTS, capacity);
        prices = new long[REQUESTS];
        quantities = new long[REQUESTS];
        sells = new int[REQUESTS];
        placing = new Numbers(REQUESTS);
        changing = new Numbers(REQUESTS);
        changed = new Numbers(capacity);
        books = new Numbers(capacity);
        neighbours = new Numbers(2 * capacity + REQUESTS);
        secondLines = new Numbers(capacity);
        touchedLevels = new Numbers(REQUESTS + capacity);
        pages = new Numbers(REQUESTS + capacity);
        resting = new LevelsPrefetch(state, REQUESTS);
    }

    public void expectOrder(int session, long orderRef, int instrument, Side side, long price, long quantity) {
        int place = owners.expect(session, orderRef);
        placing.add(place);
        books.add(instrument);
        sells[place] = Sides.sells(side);
        quantities[place] = quantity;
        prices[place] = price;
    }

    public void expectCancel(int session, long orderRef) {
        expectReplace(session, orderRef, 0);
    }

    public void expectReplace(int session, long orderRef, long price) {
        int place = owners.expect(session, orderRef);
        changing.add(place);
        prices[place] = price;
    }

    /** For the requests that are expected. */
    public void run() {
        if (placing.size + changing.size > 1) {
            instruments.touchWhole(books);
            owners.run();
            for (int index = 0; index < changing.size; index++) {
                changed.add(owners.order(changing.values[index]));
            }
            orders.touch(changed, 0);
            listPlaced();
            listReplaced();
            owners.clear();
            fetchAroundChanged(ORDERS * (placing.size + changing.size));
        }
        owners.clear();
        placing.clear();
        changing.clear();
        books.clear();
    }

    /** After 8 steps, 16, 32 and so on. A walk that then reads twice as many ahead cannot waste much more than it uses. */
    public static boolean isDueAfter(int steps) {
        return steps >= FIRST_STEPS && Integer.bitCount(steps) == 1;
    }

    /** For a walk down one side of a book that no request announces. It fetches no more than so many orders. */
    public void beforeSweep(BookSide resting, long limit, long quantity, int most) {
        sweeps.expect(resting, limit, quantity);
        fetchAroundChanged(most);
    }

    /** The same for a walk that only reads the orders. */
    public void beforeWalk(BookSide resting, long limit, int most) {
        sweeps.expect(resting, limit, Long.MAX_VALUE);
        sweeps.run(changed, Math.min(most, capacity));
        changed.clear();
    }

    void beforeCancelling(Numbers rows) {
        for (int index = 0; index < rows.size; index++) {
            changed.add(rows.values[index]);
        }
        fetchAroundChanged(0);
    }

    private void listPlaced() {
        for (int index = 0; index < placing.size; index++) {
            int place = placing.values[index];
            BookSide side = instruments.peekSide(books.values[index], sells[place]);
            if (side != null) {
                holdings.expect(owners.account(place), side, listArrival(side, prices[place], quantities[place]));
                if (Account.peekHasRings(accounts, owners.account(place))) {
                    rings.expectRing(owners.session(place), side.instrument.id());
                }
            }
        }
    }

    private void listReplaced() {
        neighbours.clear();
        for (int index = 0; index < changing.size; index++) {
            neighbours.addIf((int) (-prices[changing.values[index]] >>> (Long.SIZE - 1)), index);
        }
        for (int next = 0; next < neighbours.size; next++) {
            int order = changed.values[neighbours.values[next]];
            long price = prices[changing.values[neighbours.values[next]]];
            BookSide side = sideOf(order);
            if (side != null) {
                listArrival(side, price, orders.peek(order, Order.OPEN));
            }
        }
    }

    private BookSide sideOf(int order) {
        return instruments.peekSide((int) orders.peek(order, Order.INSTRUMENT), (int) orders.peek(order, Order.SELLS));
    }

    /** Returns 1 if it will trade, and 0 if it will rest. */
    private int listArrival(BookSide side, long price, long quantity) {
        if (side.crosses(price) || price == 0 && side.opposite().bestPrice() != 0) {
            sweeps.expect(side.opposite(), price, quantity);
            return 1;
        }
        resting.expect(side.rung(price));
        return 0;
    }

    /** Steps that do not depend on each other stand together, so that their waits overlap. */
    private void fetchAroundChanged(int most) {
        int joinedRings = rings.size();
        sweeps.run(changed, Math.min(most, capacity));
        listAroundChanged();
        owners.fetchAccounts();
        owners.fetchSessions();
        orders.touch(neighbours, 0);
        orders.touch(secondLines, 1);
        levels.touch(pages, 0);
        levels.touchWords(touchedLevels, Level.WORDS, 0);
        owners.fetchBuckets();
        holdings.fetchBuckets();
        touchRings(joinedRings);
        holdings.fetchRows();
        orders.touchFree(resting.size() * 5 / 4 - changed.size);
        resting.run();
        changed.clear();
        owners.clear();
    }

    private void listAroundChanged() {
        neighbours.clear();
        secondLines.clear();
        pages.clear();
        touchedLevels.clear();
        for (int index = 0; index < changed.size; index++) {
            int order = changed.values[index];
            int account = (int) orders.peek(order, Order.ACCOUNT);
            int unnamed = index < changing.size ? 0 : 1;
            BookSide side = sideOf(order);
            if (side != null) {
                holdings.expect(account, side, unnamed);
            }
            if (unnamed == 1) {
                owners.expect((int) orders.peek(order, Order.SESSION), account, orders.peek(order, Order.ORDER_REF));
            }
            int level = Order.peekLevel(orders, order);
            touchedLevels.add(level);
            pages.add(Levels.page(level));
            neighbours.add((int) orders.peek(order, Order.QUEUE.previous()));
            neighbours.add((int) orders.peek(order, Order.QUEUE.next()));
            secondLines.addIf((int) orders.peek(order, Order.USES_SECOND_LINE), order);
        }
    }

    private void touchRings(int joined) {
        neighbours.clear();
        for (int index = 0; index < secondLines.size; index++) {
            int order = secondLines.values[index];
            if (orders.peek(order, Order.OF_SESSION.next()) != NONE) {
                neighbours.add((int) orders.peek(order, Order.OF_SESSION.previous()));
                neighbours.add((int) orders.peek(order, Order.OF_SESSION.next()));
                rings.expectRing((int) orders.peek(order, Order.SESSION), (int) orders.peek(order, Order.INSTRUMENT));
            }
        }
        rings.run();
        for (int index = 0; index < joined; index++) {
            neighbours.add(rings.order(index));
        }
        orders.touch(neighbours, 0);
        orders.touch(neighbours, 1);
        rings.clear();
    }
}
