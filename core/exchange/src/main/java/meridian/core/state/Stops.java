package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.RowHeaps;
import meridian.core.store.SortedRows;
import meridian.core.store.Store;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * The triggers of the orders that wait for a price, in the order of releasing. Such an order has an ordinary row, which is on no level.
 * So whatever finds, counts or cancels open orders does that for these too.
 */
public final class Stops extends OrderAttribute {
    private static final Layout LAYOUT = Layout.chained("stop", 8);
    /** For a trailing stop it is the distance. */
    private static final Column TRIGGER = LAYOUT.unsigned("triggerPrice", Layout.AMOUNT_BITS);

    private static final Column KIND = LAYOUT.unsigned("triggerKind", Layout.ENUM_BITS);
    private static final Column SOURCE = LAYOUT.unsigned("triggerSource", Layout.FLAG_BITS);
    /** Its {@link StopQueues queue}, and then how far the price must go. */
    private static final Column RANK = LAYOUT.derived("rank", Long.SIZE);

    private static final Column EARLIER = LAYOUT.derived("earlier", Layout.ROW_BITS);
    private static final Column LATER = LAYOUT.derived("later", Layout.ROW_BITS);
    private static final Column ORDER_ROW = LAYOUT.derived("orderRow", Layout.ROW_BITS);

    private static final Column HEAP_CHILD = LAYOUT.derived("heapChild", Layout.ROW_BITS);
    private static final Column HEAP_NEXT = LAYOUT.derived("heapNext", Layout.ROW_BITS);
    private static final Column HEAP_PREVIOUS = LAYOUT.derived("heapPrevious", Layout.ROW_BITS);
    /** Above any price. A stop that is not armed has it for its place, in the queue that rises by the mark. */
    private static final long OUT_OF_REACH = TRIGGER.ones();

    private final RowHeaps runs = new RowHeaps(this, TRIGGER, HEAP_CHILD, HEAP_NEXT, HEAP_PREVIOUS);
    private final SortedRows sorted = new SortedRows(this, RANK, EARLIER, LATER);
    private final StopQueues queues;
    private final StopCounts counts;

    private final Peaks peaks;
    private final AttachedOrders attached;

    private int trailing;

    Stops(Store store, OrderAttributes all, StopQueues queues, AttachedOrders attached) {
        super(store, all, LAYOUT, ORDER_ROW);
        this.queues = queues;
        this.attached = attached;
        this.peaks = store.add(new Peaks(store));
        this.counts = store.add(new StopCounts(store));
    }

    /** Makes a new order wait with that quantity, and gives it a row. A trailing one needs {@link #beginTrail} first. */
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
        if (!trails(row)) {
            leaveQueue(row, order);
            set(row, TRIGGER, trigger);
            onPlaced(row, order);
        }
        save(order, quantity);
    }

    /** For a stop that has just been armed. */
    public void arm(Order order) {
        int row = of(order);
        dequeue(row);
        enqueue(row, queue(order), get(row, TRIGGER));
    }

    /** The peak with which a new trailing stop would begin. */
    public long firstPeak(Instrument book, int queue) {
        long extreme = queues.extreme(book, queue);
        int newest = peaks.newest(queue);
        return newest != NONE && isAsGood(queue, extreme, peaks.price(newest)) ? peaks.price(newest) : extreme;
    }

    public void beginTrail(Order order, int queue, long peak) {
        int newest = peaks.newest(queue);
        if (newest == NONE || peaks.price(newest) != peak) {
            peaks.begin(queue, order.id(), peak);
        }
    }

    /** For each new mark, before the queues are looked at. */
    public void followMark(Instrument perpetual) {
        if (trailing > 0) {
            followMark(perpetual, Side.Sell);
            followMark(perpetual, Side.Buy);
        }
    }

    public int trailing() {
        return trailing;
    }

    public static long triggerBehind(int queue, long peak, long distance) {
        return StopQueues.rises(queue) ? peak + distance : peak - distance;
    }

    /** The price at which it would now trigger. */
    public long presentTrigger(Order order) {
        int row = of(order);
        return trails(row)
                ? triggerBehind(queue(order), peaks.price(peaks.runOf(queue(order), order.id())), get(row, TRIGGER))
                : get(row, TRIGGER);
    }

    public boolean hasTriggered(Order order) {
        return attached.isArmed(order) && queues.hasTriggered(queue(order), presentTrigger(order));
    }

    /** The order keeps its row, and is an incoming one from now on. */
    public void endWait(Order order) {
        leaveQueue(of(order), order);
        detach(order);
        order.setShown(0);
    }

    /** As it was given. */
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
        return StopQueues.queue(order.instrument(), order.side(), kind(order), source(order));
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
        counts.add(order.account(), order.instrument(), 1);
        if (trails(row)) {
            trailing++;
            int run = peaks.runOf(queue(order), order.id());
            setNearest(run, queue(order), runs.meld(peaks.nearest(run), row));
        } else if (attached.isArmed(order)) {
            enqueue(row, queue(order), get(row, TRIGGER));
        } else {
            enqueue(
                    row,
                    StopQueues.queue(order.instrument(), Side.Buy, TriggerKind.Stop, TriggerSource.Mark),
                    OUT_OF_REACH);
        }
    }

    private void leaveQueue(int row, Order order) {
        counts.add(order.account(), order.instrument(), -1);
        if (trails(row)) {
            trailing--;
            int run = peaks.runOf(queue(order), order.id());
            setNearest(run, queue(order), runs.remove(peaks.nearest(run), row));
            if (peaks.nearest(run) == NONE) {
                peaks.end(run);
            }
        } else {
            dequeue(row);
        }
    }

    /** The new one joins the queue before the old one leaves it, or the queue would forget how far the price had gone. */
    private void setNearest(int run, int queue, int row) {
        int old = peaks.nearest(run);
        peaks.setNearest(run, row);
        if (row != old && row != NONE) {
            enqueue(row, queue, triggerBehind(queue, peaks.price(run), get(row, TRIGGER)));
        }
        if (row != old && old != NONE) {
            dequeue(old);
        }
    }

    private void followMark(Instrument perpetual, Side side) {
        int queue = StopQueues.queue(perpetual.id(), side, TriggerKind.Stop, TriggerSource.Mark);
        long mark = perpetual.referencePrice();
        int run = peaks.newest(queue);
        if (run == NONE
                || isAsGood(queue, peaks.price(run), mark)
                || queues.hasTriggered(queue, queues.nearest(queue))) {
            return;
        }
        int heap = takeOut(run);
        for (int older; (older = peaks.before(run)) != NONE && isAsGood(queue, mark, peaks.price(older)); run = older) {
            peaks.end(run);
            heap = runs.meld(heap, takeOut(older));
        }
        peaks.setPrice(run, mark);
        setNearest(run, queue, heap);
    }

    private int takeOut(int run) {
        int heap = peaks.nearest(run);
        peaks.setNearest(run, NONE);
        dequeue(heap);
        return heap;
    }

    /** Whether that price is at least as far from the queue's stops as the other. */
    private static boolean isAsGood(int queue, long price, long other) {
        return StopQueues.reaches(queue, other, price);
    }

    private boolean trails(int row) {
        return get(row, KIND) == TriggerKind.Trailing.value();
    }

    private void enqueue(int row, int queue, long trigger) {
        set(row, RANK, firstRank(queue) + (StopQueues.rises(queue) ? trigger : TRIGGER.ones() - trigger));
        sorted.add(row);
        queues.onJoined(queue, trigger);
    }

    private void dequeue(int row) {
        sorted.remove(row);
        int queue = queueOf(row);
        if (queuedAt(row) == queues.nearest(queue)) {
            int first = first(queue);
            queues.onNearestLeft(queue, first == NONE ? 0 : queuedAt(first));
        }
    }

    private long queuedAt(int row) {
        long rank = get(row, RANK) & TRIGGER.ones();
        return StopQueues.rises(queueOf(row)) ? rank : TRIGGER.ones() - rank;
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
