package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Numbers;
import meridian.core.store.WantedLines;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.Side;

/**
 * Brings into the cache what a few coming requests will need, and changes nothing.
 *
 * <p>A request follows chains of five or so lookups, each waiting for memory before the next can start. Java has no
 * prefetch instruction, but a processor overlaps loads that stand close together and do not depend on each other. So this
 * takes one <i>step</i> along all the chains at a time: it lists the {@link WantedLines} from what is already cached, and then touches them
 * in tight loops. The end of a chain is postponed, to fill the many narrow steps that a sweep takes. It trusts nothing that it reads and checks nothing, since a wrong guess costs only time.
 */
public final class Prefetch {
    /** The most records that may be expected at once. */
    public static final int RECORDS = 64;

    /** Each entry of a mass quote counts as one. */
    private static final int REQUESTS = 6 * RECORDS;

    /** The most resting orders that are fetched, for each request on average. */
    private static final int ORDERS = 3;

    private static final int ORDERS_OF_A_PROPOSAL = 15;
    private static final int MOST_ORDERS = 1_000;
    private static final int FIRST_STEPS = 8;

    /** How far a chain of tags is followed beyond its first row. */
    private static final int LATER_TAGS = 2;

    private final Instruments instruments;
    private final Accounts accounts;
    private final Orders orders;
    private final Sessions sessions;
    private final Levels levels;
    private final SweepQuotas sweepQuotas;
    private final WantedLines wanted;
    private final OwnersPrefetch owners;
    private final OwnersPrefetch rings;
    private final HoldingsPrefetch holdings;
    private final AccountsPrefetch valued;
    private final SweepPrefetch sweeps;
    private final LiquidationsPrefetch liquidations;
    private final LevelsPrefetch resting;
    private final LevelsPrefetch moving;
    private final TagsPrefetch tags;
    private final EndingsPrefetch endings;
    private final NoncesPrefetch nonces;
    private final QuotesPrefetch quotes;
    private final Tags tagRows;

    // For each request, in the order of its place among the owners. A cancel and a market order have the price 0.
    private final long[] prices = new long[REQUESTS];
    private final long[] quantities = new long[REQUESTS];
    private final int[] sells = new int[REQUESTS];

    // The places of new orders, and of cancels and replaces.
    private final Numbers placing = new Numbers(REQUESTS);
    private final Numbers changing = new Numbers(REQUESTS);

    /** Of the new orders. */
    private final Numbers books = new Numbers(REQUESTS);

    // The rows of the orders that a request names, and of those that will be met or cancelled unasked.
    private final Numbers named = new Numbers(REQUESTS);
    private final Numbers met = new Numbers(MOST_ORDERS);

    /** Those of them that use their second line. */
    private final Numbers wide = new Numbers(REQUESTS + MOST_ORDERS);

    private final Numbers picked = new Numbers(REQUESTS);
    private int mostMet;

    Prefetch(State state) {
        instruments = state.instruments;
        accounts = state.accounts;
        orders = state.orders;
        sessions = state.sessions;
        levels = state.levels;
        sweepQuotas = state.sweepQuotas;
        wanted = state.store.wanted;
        owners = new OwnersPrefetch(state, MOST_ORDERS);
        rings = new OwnersPrefetch(state, REQUESTS + MOST_ORDERS);
        holdings = new HoldingsPrefetch(state, REQUESTS + MOST_ORDERS);
        valued = new AccountsPrefetch(state, 2 * RECORDS);
        sweeps = new SweepPrefetch(state, REQUESTS, MOST_ORDERS);
        liquidations = new LiquidationsPrefetch(state, holdings, valued, sweeps, RECORDS);
        resting = new LevelsPrefetch(state, REQUESTS);
        moving = new LevelsPrefetch(state, REQUESTS);
        tags = new TagsPrefetch(state, RECORDS);
        endings = new EndingsPrefetch(state, REQUESTS + MOST_ORDERS);
        nonces = new NoncesPrefetch(state, RECORDS);
        quotes = new QuotesPrefetch(state, RECORDS);
        tagRows = state.tags;
    }

    public void expectOrder(int session, long orderRef, int instrument, Side side, long price, long quantity) {
        int place = owners.expect(session, orderRef);
        placing.add(place);
        books.add(instrument);
        sells[place] = Sides.sells(side);
        quantities[place] = quantity;
        prices[place] = price;
    }

    /** For a request that is expected, and will take the tag at that offset if there is one. */
    public void expectTag(int session, byte[] request, int offset) {
        if (request[offset] != 0) {
            tags.expectNew(session, request, offset);
        }
    }

    /** For a replace, or with the price 0 for a cancel. */
    public void expectChange(int session, long orderRef, long price) {
        int place = owners.expect(session, orderRef);
        changing.add(place);
        prices[place] = price;
    }

    /** The same for one that names its order by the tag at that offset. */
    public void expectChange(int session, byte[] request, int offset, long price) {
        tags.expectName(session, request, offset, owners.size());
        expectChange(session, 0, price);
    }

    /** Returns whether there is room to expect each of its entries as an order. */
    public boolean expectMassQuote(int session, int instrument) {
        sessions.want(session);
        quotes.expect(session, instrument);
        return owners.size() + Quotes.MAX_ENTRIES + RECORDS <= REQUESTS;
    }

    public void expectNonce(int session, long nonce) {
        nonces.expect(session, nonce);
    }

    /** For a request in FIX. */
    public void expectEngine(int session) {
        endings.wantEngine(session);
    }

    public void expectLiquidation(int account, long liquidationCount, int instrument, int firstCounterparty) {
        liquidations.expect(account, liquidationCount, instrument, firstCounterparty);
    }

    /** For one of that proposal's names. */
    public void expectJoining(int account, int instrument) {
        liquidations.expectJoining(account, instrument);
    }

    /** For a request that needs no more, such as one that has been shed. */
    public void expectSession(int session) {
        sessions.want(session);
    }

    /** For the requests that are expected. */
    public void run() {
        instruments.touchWhole(books);
        nonces.findOldest();
        wanted.fetch();
        if (owners.size() > 1 || liquidations.size() > 0) {
            mostMet = Math.min(MOST_ORDERS, ORDERS * owners.size() + ORDERS_OF_A_PROPOSAL * liquidations.size());
            owners.findAccounts();
            liquidations.findAccounts();
            nonces.step();
            tags.findPlaces();
            listPlaced();
            wanted.fetch();
            if (tags.nameOrders()) {
                findOrdersByTag();
            }
            owners.findBuckets(placing);
            holdings.findMargins();
            valued.findSessions();
            wanted.postpone();
            owners.findBuckets(changing);
            holdings.findBuckets();
            valued.findBuckets();
            listJoinedRings();
            step();
            holdings.findRows();
            wanted.postpone();
            listNamed();
            valued.findPositions();
            step();
            listAroundNamed();
            wanted.postpone();
            touchBooksOfNamed();
            listReplaced();
            liquidations.findSweeps();
            owners.clear();
            finishSweeps();
            fetchAroundOrders();
        }
        owners.clear();
        tags.clear();
        quotes.clear();
        nonces.clear();
        placing.clear();
        changing.clear();
        books.clear();
    }

    /** After 8 steps, 16, 32 and so on. A walk that then reads twice as many ahead cannot waste much more than it uses. */
    public static boolean isDueAfter(int steps) {
        return steps >= FIRST_STEPS && Integer.bitCount(steps) == 1;
    }

    /** For a walk down one side of a book that no request announces. It fetches no more than so many orders. */
    public void beforeSweep(BookSide side, long limit, long quantity, int most) {
        mostMet = Math.min(most, MOST_ORDERS);
        sweeps.expect(side, limit, quantity);
        finishSweeps();
        fetchAroundOrders();
    }

    /** The same for a walk that only reads the orders. Returns how many it has fetched. */
    public int beforeWalk(BookSide side, long limit, long quantity, int most) {
        mostMet = Math.min(most, MOST_ORDERS);
        sweeps.expect(side, limit, quantity);
        finishSweeps();
        int fetched = met.size;
        met.clear();
        return fetched;
    }

    /** For up to 64 accounts: what an estimate of margin reads. */
    public void beforeEstimating(Numbers ids) {
        for (int index = 0; index < ids.size; index++) {
            accounts.want(ids.values[index]);
            holdings.expectMargin(ids.values[index]);
        }
        wanted.fetch();
        holdings.findMargins();
        wanted.fetch();
    }

    /** Likewise, what the exact figures read. */
    public void beforeValuing(Numbers ids) {
        for (int index = 0; index < ids.size; index++) {
            valued.want(ids.values[index]);
            valued.expect(ids.values[index]);
        }
        wanted.fetch();
        valued.findBuckets();
        wanted.fetch();
        valued.findPositions();
        wanted.fetch();
    }

    public void beforeDeleveraging(Account counterparty) {
        valued.touch(counterparty);
    }

    void beforeCancelling(Numbers rows) {
        orders.touch(rows);
        for (int index = 0; index < rows.size; index++) {
            named.add(rows.values[index]);
            listOwner(rows.values[index]);
        }
        listAroundNamed();
        fetchAroundOrders();
    }

    /** The chains that need nothing of the others go on beside them. */
    private void step() {
        sweeps.step(met, mostMet);
        resting.step();
        moving.step();
        tags.step();
        quotes.step();
        nonces.step();
        wanted.fetchUrgent();
    }

    private void findOrdersByTag() {
        tags.findRows();
        step();
        for (int row = 0; row < LATER_TAGS && tags.findLaterRows(); row++) {
            step();
        }
        tags.findOrders(owners);
    }

    private void finishSweeps() {
        wanted.fetchUrgent();
        while (sweeps.isGoing() || quotes.isGoing()) {
            step();
        }
        sweeps.clear();
    }

    private void listPlaced() {
        for (int index = 0; index < placing.size; index++) {
            int place = placing.values[index];
            BookSide side = instruments.peekSide(books.values[index], sells[place]);
            if (side != null) {
                int number = HoldingsPrefetch.side(books.values[index], sells[place]);
                holdings.expectHeld(owners.account(place), side);
                if (listArrival(side, prices[place], quantities[place], resting)) {
                    holdings.expectFill(owners.account(place), number);
                    sweepQuotas.want(owners.account(place));
                    if (tags.taken() > 0) {
                        endings.expectTaker(owners.session(place));
                    }
                }
            }
        }
        for (int place = 0; place < owners.size(); place++) {
            holdings.expectMargin(owners.account(place));
        }
    }

    private void listJoinedRings() {
        for (int index = 0; index < placing.size; index++) {
            int place = placing.values[index];
            if (Account.peekHasRings(accounts, owners.account(place))) {
                rings.expectKey(owners.account(place), OrderIndex.ringKey(owners.session(place), books.values[index]));
            }
        }
    }

    private void listNamed() {
        for (int index = 0; index < changing.size; index++) {
            named.add(owners.order(changing.values[index]));
            orders.want(named.values[index]);
        }
    }

    private void touchBooksOfNamed() {
        picked.clear();
        for (int index = 0; index < named.size; index++) {
            picked.add((int) orders.peek(named.values[index], Order.INSTRUMENT));
        }
        instruments.touchWhole(picked);
    }

    private void listReplaced() {
        picked.clear();
        for (int index = 0; index < changing.size; index++) {
            picked.addIf((int) (-prices[changing.values[index]] >>> (Long.SIZE - 1)), index);
        }
        for (int next = 0; next < picked.size; next++) {
            int order = named.values[picked.values[next]];
            BookSide side = sideOf(order);
            if (side != null) {
                listArrival(side, prices[changing.values[picked.values[next]]], orders.peek(order, Order.OPEN), moving);
            }
        }
    }

    /** Returns whether it will trade. */
    private boolean listArrival(BookSide side, long price, long quantity, LevelsPrefetch levels) {
        if (side.crosses(price) || price == 0 && side.opposite().bestPrice() != 0) {
            sweeps.expect(side.opposite(), price, quantity);
            return true;
        }
        levels.expect(side, price);
        return false;
    }

    private void listAroundNamed() {
        for (int index = 0; index < named.size; index++) {
            int order = named.values[index];
            listAround(order);
            levels.wantLevel(Order.peekLevel(orders, order));
            orders.want((int) orders.peek(order, Order.QUEUE.previous()));
        }
    }

    private void fetchAroundOrders() {
        int wideNamed = wide.size;
        for (int index = 0; index < met.size; index++) {
            listAround(met.values[index]);
            holdings.expectFill(listOwner(met.values[index]), sideNumber(met.values[index]));
        }
        resting.step();
        moving.step();
        wanted.fetch();
        int joinedRings = rings.size();
        listLeftRings();
        for (int index = 0; index < wide.size; index++) {
            endings.expect(wide.values[index], index >= wideNamed);
        }
        owners.findBuckets();
        rings.findBuckets();
        holdings.findBuckets();
        holdings.findMargins();
        step();
        for (int place = 0; place < joinedRings; place++) {
            wantWhole(rings.order(place));
        }
        holdings.findRows();
        int newRows = placing.size * 5 / 4 - named.size - met.size;
        orders.wantFree(newRows, joinedRings + tags.taken() == 0 ? 1 : Order.WIDTH);
        tagRows.wantFree(Math.min(newRows, tags.taken()), Tags.WIDTH);
        endings.finish();

        named.clear();
        met.clear();
        wide.clear();
        owners.clear();
        rings.clear();
        resting.clear();
        moving.clear();
    }

    private void listAround(int order) {
        holdings.wantHeld(sideNumber(order), Order.peekHolding(orders, order));
        orders.want((int) orders.peek(order, Order.QUEUE.next()));
        int usesSecondLine = (int) orders.peek(order, Order.USES_SECOND_LINE);
        orders.wantSecondLineIf(usesSecondLine, order);
        wide.addIf(usesSecondLine, order);
    }

    /** Returns the account. */
    private int listOwner(int order) {
        int session = (int) orders.peek(order, Order.SESSION);
        int account = (int) orders.peek(order, Order.ACCOUNT);
        sessions.want(session);
        accounts.want(account);
        holdings.expectMargin(account);

        owners.expectKey(account, OrderIndex.orderKey(session, orders.peek(order, Order.ORDER_REF)));
        return account;
    }

    private void listLeftRings() {
        for (int index = 0; index < wide.size; index++) {
            int order = wide.values[index];
            if (orders.peek(order, Order.OF_SESSION.next()) != NONE) {
                wantWhole((int) orders.peek(order, Order.OF_SESSION.previous()));
                wantWhole((int) orders.peek(order, Order.OF_SESSION.next()));
                long key = OrderIndex.ringKey(
                        (int) orders.peek(order, Order.SESSION), (int) orders.peek(order, Order.INSTRUMENT));
                rings.expectKey((int) orders.peek(order, Order.ACCOUNT), key);
            }
        }
    }

    private void wantWhole(int order) {
        orders.want(order);
        orders.wantSecondLineIf(1, order);
    }

    private int sideNumber(int order) {
        return HoldingsPrefetch.side((int) orders.peek(order, Order.INSTRUMENT), (int) orders.peek(order, Order.SELLS));
    }

    private BookSide sideOf(int order) {
        return instruments.peekSide((int) orders.peek(order, Order.INSTRUMENT), (int) orders.peek(order, Order.SELLS));
    }
}
