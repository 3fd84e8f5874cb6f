package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.RowHeaps;
import meridian.core.store.SortedRows;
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
    /** It closes the whole position, even one that the book did not allow when it was accepted. */
    private static final Column WHOLE = LAYOUT.unsigned("whole", Layout.FLAG_BITS);
    /** It has triggered and left its queue, whose extreme can then begin afresh for stops that are younger than that price. */
    private static final Column FIXED = LAYOUT.unsigned("fixed", Layout.FLAG_BITS);
    /** A fixed one that has been released, and has used up its meetings. */
    private static final Column UNFINISHED = LAYOUT.unsigned("unfinished", Layout.FLAG_BITS);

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

    /** Added to a queue's number in the rank of a fixed stop. */
    private static final int FIXED_QUEUES = StopQueues.PER_BOOK * (Instruments.MAX_ID + 1);

    /** In place of a book, in the counts. */
    private static final int REDUCING_IN_CROSS_POOL = 0;

    private final State state;
    private final RowHeaps runs = new RowHeaps(this, TRIGGER, HEAP_CHILD, HEAP_NEXT, HEAP_PREVIOUS);
    private final SortedRows sorted = new SortedRows(this, RANK, EARLIER, LATER);
    private final StopQueues queues;
    private final StopCounts counts;

    private final Peaks peaks;
    private final AttachedOrders attached;

    private int trailing;
    private int fixed;

    Stops(State state) {
        super(state.store, state.orderAttributes, LAYOUT, ORDER_ROW);
        this.state = state;
        this.queues = state.stopQueues;
        this.attached = state.attached;
        this.peaks = state.store.add(new Peaks(state.store));
        this.counts = state.store.add(new StopCounts(state.store));
        state.passing.add(this, WHOLE);
    }

    /** Makes a new order wait with that quantity, and gives it a row. A trailing one needs {@link #beginTrail} first. */
    public void add(Order order, long quantity, TriggerKind kind, TriggerSource source, long trigger) {
        if (kind != TriggerKind.Trailing && attached.isArmed(order)) {
            beforeJoining(StopQueues.queue(order.instrument(), order.side(), kind, source), trigger);
        }
        set(describe(order, kind, source, trigger), WHOLE, isForWholePosition(order, quantity));
        order.takeRow();
        save(order, quantity);
    }

    /** For a released order, which has its row. It is the next to be released on its book. */
    void addUnfinished(Order order, long quantity, TriggerKind kind, TriggerSource source, long trigger) {
        int row = describe(order, kind == TriggerKind.Trailing ? TriggerKind.Stop : kind, source, trigger);
        set(row, FIXED, true);
        set(row, UNFINISHED, true);
        onPlaced(row, order);
        save(order, quantity);
    }

    private int describe(Order order, TriggerKind kind, TriggerSource source, long trigger) {
        int row = attach(order);
        set(row, KIND, kind.value());
        set(row, SOURCE, source.value());
        set(row, TRIGGER, trigger);
        return row;
    }

    /** For an order that has not triggered, and has its new price. */
    public void replace(Order order, long quantity, long trigger) {
        int row = of(order);
        if (!trails(row)) {
            leaveQueue(row, order);
            if (attached.isArmed(order)) {
                beforeJoining(queue(order), trigger);
            }
            set(row, TRIGGER, trigger);
            onPlaced(row, order);
        }
        if (quantity != order.open()) {
            set(row, WHOLE, isForWholePosition(order, quantity));
        }
        save(order, quantity);
    }

    /** For a stop that has just been armed. */
    public void arm(Order order) {
        int row = of(order);
        dequeue(row);
        beforeJoining(queue(order), get(row, TRIGGER));
        enqueue(row, queue(order), get(row, TRIGGER));
    }

    /** The price that must not reach a new stop of that queue. */
    public long judgingPrice(Instrument book, int queue) {
        return state.version.active() >= 7 ? StopQueues.source(book, queue) : queues.extreme(book, queue);
    }

    public boolean isWhole(Order order) {
        return is(of(order), WHOLE);
    }

    public boolean isUnfinished(Order order) {
        return is(of(order), UNFINISHED);
    }

    /** For the start of version 7. */
    public void findWholeOnes() {
        Order order = new Order(state.orders);
        forEach(row -> set(row, WHOLE, isForWholePosition(order.moveTo(orderRow(row)), order.open())));
    }

    /** Traders say so by giving it the book's largest quantity. */
    private boolean isForWholePosition(Order order, long quantity) {
        Instrument book = state.instruments.listed(order.instrument());
        return order.isReduceOnly() && quantity > book.maxQuantity() - book.lotSize() && state.version.active() >= 7;
    }

    /** The lowest ID, from this one on, of a book that has a fixed order, or 0. */
    public int nextWithFixed(int fromBook) {
        int row = fixed == 0 ? NONE : firstFixedFrom(fromBook);
        return row == NONE ? 0 : bookOfFixed(row);
    }

    /** The row of the book's next order to be released or cancelled. It must have one. */
    public int nextOrder(int book) {
        return orderRow(nextWithFixed(book) == book ? firstFixedFrom(book) : first(queues.firstQueue(book)));
    }

    /** A book that stops trading judges its stops afresh when it opens. */
    void onNewStatus(Instrument book) {
        int row = book.isOpen() || fixed == 0 ? NONE : firstFixedFrom(book.id());
        for (int next; row != NONE && bookOfFixed(row) == book.id(); row = next) {
            next = sorted.after(row);
            if (!is(row, UNFINISHED)) {
                removeFixed(row);
                set(row, FIXED, false);
                enqueue(row, queueOf(row) - FIXED_QUEUES, get(row, TRIGGER));
            }
        }
    }

    /** A price that has come and gone must not trigger a stop that was not there for it. */
    private void beforeJoining(int queue, long trigger) {
        if (state.version.active() >= 7 && queues.hasTriggered(queue) && queues.hasTriggered(queue, trigger)) {
            Instrument book = state.instruments.listed(queue / StopQueues.PER_BOOK);
            if (!StopQueues.reaches(queue, StopQueues.source(book, queue), trigger)) {
                fixTriggered(queue);
            }
        }
    }

    /** Each stop is fixed at most once while its book is open, and that takes a small part of the time of its release. */
    private void fixTriggered(int queue) {
        while (queues.hasTriggered(queue)) {
            int row = first(queue);
            long trigger = queuedAt(row);
            if (trails(row)) {
                leaveRun(row, queue);
                set(row, KIND, TriggerKind.Stop.value());
                set(row, TRIGGER, trigger);
            } else {
                dequeue(row);
            }
            set(row, FIXED, true);
            addFixed(row, queue);
        }
    }

    private void addFixed(int row, int queue) {
        set(row, RANK, rank(FIXED_QUEUES + queue, get(row, TRIGGER)));
        sorted.add(row);
        fixed++;
    }

    private void removeFixed(int row) {
        sorted.remove(row);
        fixed--;
    }

    private int firstFixedFrom(int book) {
        return sorted.firstFrom(firstRank(FIXED_QUEUES + StopQueues.PER_BOOK * book));
    }

    private int bookOfFixed(int row) {
        return (queueOf(row) - FIXED_QUEUES) / StopQueues.PER_BOOK;
    }

    /** The peak with which a new trailing stop would begin. */
    public long firstPeak(Instrument book, int queue) {
        long price = judgingPrice(book, queue);
        int newest = peaks.newest(queue);
        return newest != NONE && isAsGood(queue, price, peaks.price(newest)) ? peaks.price(newest) : price;
    }

    public void beginTrail(Order order, int queue, long peak, long distance) {
        beforeJoining(queue, triggerBehind(queue, peak, distance));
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
        return is(of(order), FIXED)
                || (attached.isArmed(order) && queues.hasTriggered(queue(order), presentTrigger(order)));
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

    /** How many of the account's are reduce-only and on books that it does not isolate. */
    public int reducingInCrossPool(int account) {
        return counts.of(account, REDUCING_IN_CROSS_POOL);
    }

    @Override
    protected void onFinished(Order order) {
        endWait(order);
    }

    @Override
    protected void onPlaced(int row, Order order) {
        super.onPlaced(row, order);
        count(order, 1);
        if (is(row, FIXED)) {
            addFixed(row, queue(order));
        } else if (trails(row)) {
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
        count(order, -1);
        if (is(row, FIXED)) {
            removeFixed(row);
        } else if (trails(row)) {
            leaveRun(row, queue(order));
        } else {
            dequeue(row);
        }
    }

    private void leaveRun(int row, int queue) {
        trailing--;
        int run = peaks.runOf(queue, key(row));
        setNearest(run, queue, runs.remove(peaks.nearest(run), row));
        if (peaks.nearest(run) == NONE) {
            peaks.end(run);
        }
    }

    private void count(Order order, int change) {
        counts.add(order.account(), order.instrument(), change);
        if (order.isReduceOnly() && state.choices.poolOf(order.account(), order.instrument()) == MarginChoices.CROSS) {
            counts.add(order.account(), REDUCING_IN_CROSS_POOL, change);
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
        if (state.version.active() >= 7 && movesAPeak(queue, mark)) {
            fixTriggered(queue);
        }
        if (!movesAPeak(queue, mark) || queues.hasTriggered(queue)) {
            return;
        }
        int run = peaks.newest(queue);
        int heap = takeOut(run);
        for (int older; (older = peaks.before(run)) != NONE && isAsGood(queue, mark, peaks.price(older)); run = older) {
            peaks.end(run);
            heap = runs.meld(heap, takeOut(older));
        }
        peaks.setPrice(run, mark);
        setNearest(run, queue, heap);
    }

    private boolean movesAPeak(int queue, long mark) {
        int run = peaks.newest(queue);
        return run != NONE && !isAsGood(queue, peaks.price(run), mark);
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
        set(row, RANK, rank(queue, trigger));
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

    private static long rank(int queue, long trigger) {
        return firstRank(queue) + (StopQueues.rises(queue) ? trigger : TRIGGER.ones() - trigger);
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
