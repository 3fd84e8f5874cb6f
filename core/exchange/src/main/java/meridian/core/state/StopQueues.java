package meridian.core.state;

import java.util.BitSet;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * How far the prices have gone into each book's four queues of {@link Stops}. A queue's triggered orders are those that its extreme has
 * reached, so triggering any number of them changes one figure. Queues are numbered through all books, in the order of releasing.
 */
public final class StopQueues extends DenseTable {
    static final int PER_BOOK = 4;
    private static final int RISING = 1;
    private static final int BY_LAST_TRADE = 2;

    private static final Layout LAYOUT = new Layout("stopQueues", 16);
    /** The first order's trigger, or 0. */
    private static final Column[] NEAREST = IntStream.range(0, PER_BOOK)
            .mapToObj(place -> LAYOUT.derived("nearest" + place, Layout.AMOUNT_BITS))
            .toArray(Column[]::new);
    /** Is 0 unless the queue has a triggered order. */
    private static final Column[] EXTREME = LAYOUT.numbers("extreme", PER_BOOK);

    private final BitSet withWaiting = new BitSet(Instruments.MAX_ID + 1);
    private final BitSet withTriggered = new BitSet(Instruments.MAX_ID + 1);
    private final LooseEnds looseEnds;
    private int newlyTriggered;

    StopQueues(Store store, LooseEnds looseEnds) {
        super(store, LAYOUT);
        this.looseEnds = looseEnds;
    }

    public static int queue(int book, Side side, TriggerKind kind, TriggerSource source) {
        boolean rises = (side == Side.Buy) == (kind != TriggerKind.TakeProfit);
        return PER_BOOK * book + (source == TriggerSource.LastTrade ? BY_LAST_TRADE : 0) + (rises ? RISING : 0);
    }

    /** A price or a trigger of 0 stands for none. */
    public static boolean reaches(int queue, long price, long trigger) {
        return price != 0 && trigger != 0 && (rises(queue) ? price >= trigger : price <= trigger);
    }

    static boolean rises(int queue) {
        return (queue & RISING) != 0;
    }

    /** For each change of a book's prices or status. */
    public void lookAt(Instrument book) {
        if (withWaiting.get(book.id())) {
            moveExtremes(book);
        }
    }

    long extreme(Instrument book, int queue) {
        long kept = withTriggered.get(book.id()) ? figure(EXTREME, queue) : 0;
        return kept != 0 ? kept : source(book, queue);
    }

    /** For a queue that has an order with this trigger. */
    public boolean hasTriggered(int queue, long trigger) {
        return reaches(queue, figure(EXTREME, queue), trigger);
    }

    boolean hasTriggered(int queue) {
        return withTriggered.get(queue / PER_BOOK) && figure(EXTREME, queue) != 0;
    }

    /** The lowest ID, from this one on, of a book that has a triggered order, or 0. */
    public int nextWithTriggered(int fromBook) {
        return Math.max(0, withTriggered.nextSetBit(fromBook));
    }

    /** Likewise for any waiting order. */
    public int nextWithWaiting(int fromBook) {
        return Math.max(0, withWaiting.nextSetBit(fromBook));
    }

    /** The book's first queue with a triggered order, or if there is none, its first with any. */
    public int firstQueue(int book) {
        Column[] figures = withTriggered.get(book) ? EXTREME : NEAREST;
        int place = 0;
        while (!is(checkUnlessTrusting(book), figures[place])) {
            place++;
        }
        return PER_BOOK * book + place;
    }

    /** The first book since the last call that had no triggered order and then got one, or 0. A record that notes {@link LooseEnds} must end with a call. */
    public int takeNewlyTriggered() {
        int book = newlyTriggered;
        newlyTriggered = 0;
        return book;
    }

    long nearest(int queue) {
        return figure(NEAREST, queue);
    }

    void onJoined(int queue, long trigger) {
        int book = withWaiting.get(queue / PER_BOOK) ? queue / PER_BOOK : insert(queue / PER_BOOK);
        if (nearest(queue) == 0 || reaches(queue, nearest(queue), trigger)) {
            set(book, NEAREST[queue % PER_BOOK], trigger);
            derive(book);
        }
    }

    /** @param trigger of the order that is now the first, or 0 */
    void onNearestLeft(int queue, long trigger) {
        int book = queue / PER_BOOK;
        set(book, NEAREST[queue % PER_BOOK], trigger);
        if (!hasTriggered(queue, trigger)) {
            set(book, EXTREME[queue % PER_BOOK], 0);
        }
        derive(book);
    }

    @Override
    protected void derive(int book) {
        withWaiting.set(book, isAny(book, NEAREST));
        withTriggered.set(book, isAny(book, EXTREME));
    }

    private void moveExtremes(Instrument book) {
        int id = book.id();
        for (int queue = PER_BOOK * id; queue < PER_BOOK * (id + 1); queue++) {
            long extreme = figure(EXTREME, queue);
            long price = book.isOpen() ? source(book, queue) : 0;
            if (!book.isOpen() || reaches(queue, price, extreme != 0 ? extreme : figure(NEAREST, queue))) {
                if (price != 0 && newlyTriggered == 0 && !withTriggered.get(id)) {
                    newlyTriggered = id;
                    looseEnds.note();
                }
                set(id, EXTREME[queue % PER_BOOK], price);
                derive(id);
            }
        }
    }

    private long figure(Column[] figures, int queue) {
        return get(checkUnlessTrusting(queue / PER_BOOK), figures[queue % PER_BOOK]);
    }

    private boolean isAny(int book, Column[] figures) {
        long any = 0;
        for (Column figure : figures) {
            any |= get(book, figure);
        }
        return any != 0;
    }

    static long source(Instrument book, int queue) {
        return (queue & BY_LAST_TRADE) != 0 ? book.lastTrade() : book.referencePrice();
    }
}
