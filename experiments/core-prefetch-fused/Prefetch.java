package meridian.core.state;

import meridian.core.store.Numbers;

/**
 * Brings into the cache what a few coming requests will need, and changes nothing.
 *
 * <p>A request follows chains of five or so lookups, each waiting for memory before the next can start. Java has no
 * prefetch instruction, but a processor overlaps loads that stand close together and do not depend on each other. So this
 * takes one step for all the requests at a time, in loops with few branches. It trusts nothing that it reads and checks
 * nothing, since a wrong guess costs only time.
 */
public final class Prefetch {
    /** How many of the orders that a taker will meet are fetched for it. */
    private static final int MAKERS = 3;

    private final State state;
    private final OwnersPrefetch owners;
    private final ArrivalsPrefetch arrivals;
    private final DeparturesPrefetch departures;

    // For each request.
    private final int[] instruments;
    private final int[] sells;
    private final long[] prices;

    // Which requests are new orders, and which name an order.
    private final Numbers placing;
    private final Numbers naming;

    private final Numbers orders;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    public Prefetch(State state, int requests) {
        this.state = state;
        owners = new OwnersPrefetch(state, MAKERS * requests);
        arrivals = new ArrivalsPrefetch(state, requests, (1 + MAKERS) * requests);
        departures = new DeparturesPrefetch(state);
        instruments = new int[requests];
        sells = new int[requests];
        prices = new long[requests];
        placing = new Numbers(requests);
        naming = new Numbers(requests);
        orders = new Numbers(MAKERS * requests);
    }

    /** A market order has the price 0. */
    public void expectOrder(int session, long orderRef, int instrument, boolean selling, long price) {
        int request = owners.expect(session, orderRef);
        placing.add(request);
        instruments[request] = instrument;
        sells[request] = selling ? 1 : 0;
        prices[request] = price;
    }

    /** A cancel has the price 0, and a replace its new one. */
    public void expectChange(int session, long orderRef, long price) {
        int request = owners.expect(session, orderRef);
        naming.add(request);
        prices[request] = price;
    }

    public void run() {
        if (placing.size + naming.size > 1) {
            owners.run();
            fetchNamed();
            fetchArrivals();
            fetchMakers();
        }
        owners.clear();
        placing.clear();
        naming.clear();
    }

    private void fetchNamed() {
        for (int index = 0; index < naming.size; index++) {
            orders.values[index] = owners.order(naming.values[index]);
        }
        orders.size = naming.size;
        departures.run(orders);
    }

    private void fetchArrivals() {
        long sum = 0;
        for (int index = 0; index < placing.size; index++) {
            sum += state.instruments.touchWhole(instruments[placing.values[index]]);
        }
        touched = sum;
        // A replaced order arrives anew.
        for (int index = 0; index < naming.size; index++) {
            int request = naming.values[index];
            instruments[request] = (int) state.orders.peek(orders.values[index], Order.INSTRUMENT);
            sells[request] = (int) state.orders.peek(orders.values[index], Order.SELLS);
            placing.addIf(prices[request] == 0 ? 0 : 1, request);
        }
        for (int index = 0; index < placing.size; index++) {
            int request = placing.values[index];
            arrivals.expect(owners.account(request), instruments[request], sells[request], prices[request]);
        }
        orders.clear();
        arrivals.run(orders);
    }

    /** Starts from the first order that each taker will meet. */
    private void fetchMakers() {
        for (int ahead = 0, end = MAKERS * orders.size; orders.size < end; ahead++) {
            orders.add((int) state.orders.peek(orders.values[ahead], Order.QUEUE.next()));
        }
        departures.run(orders);
        owners.clear();
        for (int index = 0; index < orders.size; index++) {
            int order = orders.values[index];
            owners.expect((int) state.orders.peek(order, Order.SESSION), state.orders.peek(order, Order.ORDER_REF));
            arrivals.expectFill(
                    (int) state.orders.peek(order, Order.ACCOUNT), (int) state.orders.peek(order, Order.INSTRUMENT));
        }
        owners.run();
        arrivals.fetchFills();
    }
}
