package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Chains;
import meridian.core.store.Numbers;

/**
 * Brings into the cache what a few coming requests will need, and changes nothing.
 *
 * <p>A request follows chains of five or so lookups, each waiting for memory before the next can start. Java has no
 * prefetch instruction, but a processor overlaps loads that stand close together and do not depend on each other. So this
 * takes one step for all the requests at a time: it lists the places from what is already cached, and then touches them
 * in a tight loop. It trusts nothing that it reads and checks nothing, since a wrong guess costs only time.
 */
public final class Prefetch {
    /** The most open orders that are fetched, for each request on average. */
    private static final int ORDERS = 3;

    private final Instruments instruments;
    private final Accounts accounts;
    private final Orders orders;
    private final Levels levels;
    private final OwnersPrefetch owners;
    private final OwnersPrefetch rings;
    private final HoldingsPrefetch holdings;
    private final SweepPrefetch sweeps;
    private final int capacity;

    // For each request, in the order of its place among the owners. A cancel and a market order have the price 0.
    private final long[] prices;
    private final long[] quantities;
    private final int[] sells;

    // The places of new orders, and of cancels and replaces.
    private final Numbers placing;
    private final Numbers changing;

    private final Numbers books;
    /** The rows of the orders that are named by a request, and then of those that a taker will meet. */
    private final Numbers changed;

    private final Numbers restingLevels;

    private final Numbers leftLevels;
    private final Numbers neighbours;

    public Prefetch(State state, int requests) {
        capacity = ORDERS * requests;
        instruments = state.instruments;
        accounts = state.accounts;
        orders = state.orders;
        levels = state.levels;
        owners = new OwnersPrefetch(state, capacity);
        rings = new OwnersPrefetch(state, requests + capacity);
        holdings = new HoldingsPrefetch(state, requests + capacity);
        sweeps = new SweepPrefetch(state, requests);
        prices = new long[requests];
        quantities = new long[requests];
        sells = new int[requests];
        placing = new Numbers(requests);
        changing = new Numbers(requests);
        books = new Numbers(capacity);
        changed = new Numbers(capacity);
        restingLevels = new Numbers(requests);

        leftLevels = new Numbers(capacity);
        neighbours = new Numbers(4 * capacity);
    }

    public void expectOrder(int session, long orderRef, int instrument, boolean selling, long price, long quantity) {
        int place = owners.expect(session, orderRef);
        placing.add(place);
        books.add(instrument);
        sells[place] = selling ? 1 : 0;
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

    public void run() {
        if (placing.size + changing.size > 1) {
            instruments.touchWhole(books);
            owners.run();
            listPlaced();
            int joinedRings = rings.size();
            listNamed();
            sweeps.run(changed, capacity);
            touchAroundChanged();
            listChanges();
            owners.run();
            rings.run();
            touchQueueEnds(joinedRings);
            holdings.run();
        }
        owners.clear();
        rings.clear();
        placing.clear();
        changing.clear();
        books.clear();
    }

    private void listPlaced() {
        for (int index = 0; index < placing.size; index++) {
            int place = placing.values[index];
            Instrument instrument = instruments.peek(books.values[index]);
            if (instrument != null) {
                holdings.expectOrder(owners.account(place), instrument, sells[place]);
                listArrival(owners.account(place), instrument, sells[place], prices[place], quantities[place]);
                if (Account.peekHasRings(accounts, owners.account(place))) {
                    rings.expectRing(owners.session(place), instrument.id());
                }
            }
        }
    }

    private void listArrival(int account, Instrument instrument, int sells, long price, long quantity) {
        long best = instrument.bestPriceFacing(sells);
        if (best != 0 && (price == 0 || (price - best) * (1 - 2 * sells) >= 0)) {
            holdings.expectTrade(account, instrument);
            long last = price == 0 ? Long.MAX_VALUE : Ladder.rung(instrument, 1 - sells, price);
            sweeps.expect(Ladder.rung(instrument, 1 - sells, best), last, quantity);
        } else {
            restingLevels.add(Chains.hash(Ladder.rung(instrument, sells, price)));
        }
    }

    private void listNamed() {
        changed.clear();
        for (int index = 0; index < changing.size; index++) {
            changed.add(owners.order(changing.values[index]));
        }
        owners.clear();
    }

    private void touchAroundChanged() {
        orders.touch(changed, 0);
        orders.touch(changed, 1);
        books.clear();
        for (int index = 0; index < changed.size; index++) {
            int order = changed.values[index];
            books.add((int) orders.peek(order, Order.INSTRUMENT));
            leftLevels.add((int) orders.peek(order, Order.LEVEL));
            neighbours.add((int) orders.peek(order, Order.QUEUE.previous()));
            neighbours.add((int) orders.peek(order, Order.QUEUE.next()));
            neighbours.add((int) orders.peek(order, Order.OF_SESSION.previous()));
            neighbours.add((int) orders.peek(order, Order.OF_SESSION.next()));
        }
        instruments.touchWhole(books);
        orders.touch(neighbours, 0);
        levels.touch(leftLevels, 0);
        neighbours.clear();
        leftLevels.clear();
    }

    private void listChanges() {
        for (int index = 0; index < changed.size; index++) {
            int order = changed.values[index];
            Instrument instrument = instruments.peek(books.values[index]);
            if (instrument == null) {
                continue;
            }
            int account = (int) orders.peek(order, Order.ACCOUNT);
            holdings.expectRelease(account, instrument, (int) orders.peek(order, Order.HOLDING));
            if (orders.peek(order, Order.OF_SESSION.next()) != NONE) {
                rings.expectRing((int) orders.peek(order, Order.SESSION), instrument.id());
            }
            if (index >= changing.size) {
                owners.expect((int) orders.peek(order, Order.SESSION), orders.peek(order, Order.ORDER_REF));
                holdings.expectTrade(account, instrument);
            } else if (prices[changing.values[index]] != 0) {
                int sells = (int) orders.peek(order, Order.SELLS);
                restingLevels.add(Chains.hash(Ladder.rung(instrument, sells, prices[changing.values[index]])));
            }
        }
    }

    private void touchQueueEnds(int joinedRings) {
        levels.chains().touchRows(restingLevels);
        for (int index = 0; index < restingLevels.size; index++) {
            neighbours.add((int) levels.peek(restingLevels.values[index], Level.LAST));
        }
        for (int index = 0; index < joinedRings; index++) {
            neighbours.add(rings.order(index));
        }
        orders.touch(neighbours, 0);
        neighbours.clear();
        restingLevels.clear();
    }
}
