package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.SortedRows;
import meridian.core.store.Store;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * The triggers of the orders that wait for a price, in the order of releasing. Such an order has an ordinary row, which is on no level.
 * So whatever finds, counts or cancels open orders does that for these too.
 */
public final class Stops extends OrderAttribute {
    private static final Layout LAYOUT = Layout.chained("stop", 8);
    private static final Column TRIGGER = LAYOUT.unsigned("triggerPrice", Layout.AMOUNT_BITS);
    private static final Column KIND = LAYOUT.unsigned("triggerKind", Layout.ENUM_BITS);
    private static final Column SOURCE = LAYOUT.unsigned("triggerSource", Layout.FLAG_BITS);
    /** Its {@link StopQueues queue}, and then how far the price must go. */
    private static final Column RANK = LAYOUT.derived("rank", Long.SIZE);

    private static final Column EARLIER = LAYOUT.derived("earlier", Layout.ROW_BITS);
    private static final Column LATER = LAYOUT.derived("later", Layout.ROW_BITS);
    private static final Column ORDER_ROW = LAYOUT.derived("orderRow", Layout.ROW_BITS);

    private final SortedRows sorted = new SortedRows(this, RANK, EARLIER, LATER);
    private final StopQueues queues;
    private final StopCounts counts;

    Stops(Store store, OrderAttributes all, StopQueues queues) {
        super(store, all, LAYOUT, ORDER_ROW);
        this.queues = queues;
        this.counts = store.add(new StopCounts(store));
    }

    /** Makes a new order wait with that quantity, and gives it a row. */
    public void add(Order order, long quantity, TriggerKind kind, TriggerSource source, long trigger) {
        int row = attach(order);
        set(row, KIND, kind.value());
        set(row, SOURCE, source.value());
        set(row, TRIGGER, trigger);
        order.takeRow();
        save(order, quantity);
    }

    /** For an order that has not triggered, and has its new price. */
    public void replace(Order order, long quantity, long trigger) {
        int row = of(order);
        leaveQueue(row, order);
        set(row, TRIGGER, trigger);
        onPlaced(row, order);
        save(order, quantity);
    }

    /** The order keeps its row, and is an incoming one from now on. */
    public void endWait(Order order) {
        leaveQueue(of(order), order);
        detach(order);
        order.setShown(0);
    }

    public long trigger(Order order) {
        return get(of(order), TRIGGER);
    }

    public TriggerKind kind(Order order) {
        return TriggerKind.get((short) get(of(order), KIND));
    }

    public TriggerSource source(Order order) {
        return TriggerSource.get((short) get(of(order), SOURCE));
    }

    public int queue(Order order) {
        return queueOf(of(order));
    }

    public int countOf(int account, int instrument) {
        return counts.of(account, instrument);
    }

    /** The row of the first order of a queue that has one. */
    public int firstOrder(int queue) {
        return orderRow(first(queue));
    }

    @Override
    protected void onFinished(Order order) {
        endWait(order);
    }

    @Override
    protected void onPlaced(int row, Order order) {
        super.onPlaced(row, order);
        int queue = StopQueues.queue(order.instrument(), order.side(), kind(order), source(order));
        long trigger = get(row, TRIGGER);
        set(row, RANK, firstRank(queue) + (StopQueues.rises(queue) ? trigger : TRIGGER.ones() - trigger));
        sorted.add(row);
        counts.add(order.account(), order.instrument(), 1);
        queues.onJoined(queue, trigger);
    }

    private void leaveQueue(int row, Order order) {
        sorted.remove(row);
        counts.add(order.account(), order.instrument(), -1);
        int queue = queueOf(row);
        if (get(row, TRIGGER) == queues.nearest(queue)) {
            int first = first(queue);
            queues.onNearestLeft(queue, first == NONE ? 0 : get(first, TRIGGER));
        }
    }

    private int first(int queue) {
        int row = sorted.firstFrom(firstRank(queue));
        return row != NONE && queueOf(row) == queue ? row : NONE;
    }

    private int queueOf(int row) {
        return (int) (get(row, RANK) >>> Layout.AMOUNT_BITS);
    }

    private static long firstRank(int queue) {
        return (long) queue << Layout.AMOUNT_BITS;
    }

    /** Only an iceberg's row tells what is shown from what is open. */
    private static void save(Order order, long quantity) {
        order.setOpen(quantity);
        order.setShown(quantity);
        order.save();
    }
}
