package meridian.core.state;

import java.util.stream.Stream;
import meridian.core.store.Directory;
import meridian.protocol.sbe.Side;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Brings into the cache what a few coming requests will need, and changes nothing.
 *
 * <p>A request follows chains of five or so lookups, each waiting for memory before the next can start. Java has no
 * prefetch instruction, but a processor overlaps loads that stand close together and do not depend on each other. So this
 * takes one step for all the requests at a time: it lists the places from what is already cached, and then touches them
 * in a tight loop. It trusts nothing that it reads and checks nothing, since a wrong guess costs only time.
 */
public final class Prefetch {
    /** A cancel or replace has a reference, and a new order or replace has a price. */
    private static final class Request {
        int session;
        long orderRef;
        long price;
        int instrument;
        boolean sells;
    }

    private final State state;
    private final Request[] requests;
    private int count;

    private final IntArrayList sessions = new IntArrayList();
    private final IntArrayList accounts = new IntArrayList();
    private final LongArrayList references = new LongArrayList();
    private final IntArrayList amending = new IntArrayList();
    private final IntArrayList orders = new IntArrayList();
    private final IntArrayList neighbours = new IntArrayList();
    private final LongArrayList rungs = new LongArrayList();
    private final IntArrayList levels = new IntArrayList();
    private final IntArrayList ownedEntries = new IntArrayList();
    private final IntArrayList balanceEntries = new IntArrayList();
    private final IntArrayList positionEntries = new IntArrayList();

    public Prefetch(State state, int capacity) {
        this.state = state;
        this.requests = Stream.generate(Request::new).limit(capacity).toArray(Request[]::new);
    }

    public void expectOrder(int session, int instrument, boolean sells, long price) {
        Request request = expect(session, 0, price);
        request.instrument = instrument & Instruments.MAX_ID;
        request.sells = sells;
    }

    public void expectCancel(int session, long orderRef) {
        expectReplace(session, orderRef, 0);
    }

    public void expectReplace(int session, long orderRef, long price) {
        amending.addInt(count);
        references.addLong(OpenOrders.key(session, orderRef));
        expect(session, orderRef, price).instrument = 0;
    }

    public void run() {
        if (count > 1) {
            state.sessions.touch(sessions);
            state.openOrders.byReference.touch(references);
            touchAccountsAndOrders();
            touchAroundOrders();
            touchEntries();
            touchHoldingsAndLevels();
        }
        count = 0;
        sessions.clear();
        amending.clear();
        references.clear();
    }

    private Request expect(int session, long orderRef, long price) {
        Request request = requests[count++];
        request.session = session;
        request.orderRef = orderRef;
        request.price = price;
        sessions.addInt(session);
        return request;
    }

    private void touchAccountsAndOrders() {
        state.openOrders.byReference.peekRows(references, orders);
        state.orders.touch(orders);
        accounts.clear();
        references.clear();
        for (int index = 0; index < count; index++) {
            int session = requests[index].session;
            boolean readable = state.sessions.isAllocated(session);
            accounts.addInt(readable ? state.sessions.account(session) : 0);
            if (readable && requests[index].orderRef == 0) {
                references.addLong(OpenOrders.key(session, state.sessions.nextClientOrderId(session)));
            }
        }
        state.accounts.touch(accounts);
        state.openOrders.byReference.touch(references);
    }

    private void touchAroundOrders() {
        Orders table = state.orders;
        neighbours.clear();
        levels.clear();
        for (int index = 0; index < orders.size(); index++) {
            int order = orders.getInt(index);
            if (table.isAllocated(order)) {
                Request request = requests[amending.getInt(index)];
                request.instrument = table.instrument(order);
                request.sells = table.side(order) == Side.Sell;
                levels.addInt(table.level(order));
                neighbours.addInt(table.previous(Orders.QUEUE, order));
                neighbours.addInt(table.next(Orders.QUEUE, order));
                neighbours.addInt(table.previous(Orders.OWNED, order));
                neighbours.addInt(table.next(Orders.OWNED, order));
            }
        }
        table.touchStarts(neighbours);
        state.levels.touch(levels);
    }

    private void touchEntries() {
        ownedEntries.clear();
        balanceEntries.clear();
        positionEntries.clear();
        rungs.clear();
        for (int index = 0; index < count; index++) {
            Instrument instrument = state.instruments.peek(requests[index].instrument);
            if (instrument != null && instrument.tickSize() != 0) {
                listEntries(requests[index], accounts.getInt(index), instrument);
            }
        }
        state.levels.byRung.touch(rungs);
        state.openOrders.firstOwned.touch(ownedEntries);
        state.balances.touchEntries(balanceEntries);
        state.positions.touchEntries(positionEntries);
    }

    private void listEntries(Request request, int account, Instrument instrument) {
        int entry = Directory.entry(account, instrument.id());
        int asset = request.sells && !instrument.isPerpetual() ? instrument.baseAsset() : instrument.quoteAsset();
        ownedEntries.addInt(entry);
        balanceEntries.addInt(Directory.entry(account, asset & Assets.MAX_ID));
        if (instrument.isPerpetual()) {
            positionEntries.addInt(entry);
        }
        if (request.price != 0) {
            rungs.addLong(Ladder.rung(instrument, request.sells ? Side.Sell : Side.Buy, request.price));
        }
    }

    private void touchHoldingsAndLevels() {
        state.levels.byRung.peekRows(rungs, levels);
        state.levels.touch(levels);
        state.balances.touchRecords(balanceEntries);
        state.positions.touchRecords(positionEntries);
        state.openOrders.firstOwned.peekRows(ownedEntries, neighbours);
        for (int index = 0; index < levels.size(); index++) {
            if (state.levels.isAllocated(levels.getInt(index))) {
                neighbours.addInt(state.levels.last(levels.getInt(index)));
            }
        }
        state.orders.touchStarts(neighbours);
    }
}
