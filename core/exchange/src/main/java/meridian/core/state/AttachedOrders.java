package meridian.core.state;

import java.util.Arrays;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.SortedRows;
import meridian.protocol.sbe.Attachment;
import org.agrona.collections.IntArrayList;

/** The stops that belong to an order or a position, and those orders. Fills only change their stages, and a review does the rest. */
public final class AttachedOrders extends OrderAttribute {
    /** A parent is dormant until it has opened its position, and then armed. The last three do not outlast a record. */
    public enum Stage {
        UNCLAIMED,
        DORMANT,
        ARMED,
        DUE,
        ENDED,
        /** A parent that has lost one of its stops. */
        EXPOSED
    }

    private static final Stage[] STAGES = Stage.values();
    private static final long OF_SESSION = 1L << Layout.ID_BITS;
    private static final int ACCOUNT_SHIFT = Layout.ID_BITS + 1;

    private static final Layout LAYOUT = Layout.chained("attachedOrder", 8);
    /** A parent has its own ID here. */
    private static final Column PARENT = LAYOUT.number("parentOrderId");
    /** From 1. */
    private static final Column STAGE = LAYOUT.unsigned("stage", Layout.ENUM_BITS);
    /** Its account, and then its book, or its session while it is unclaimed. */
    private static final Column LIST = LAYOUT.derived("list", ACCOUNT_SHIFT + Layout.ID_BITS);

    private static final Column IS_FOR_A_LONG = LAYOUT.derived("isForALong", Layout.FLAG_BITS);
    private static final Column EARLIER = LAYOUT.derived("earlier", Layout.ROW_BITS);
    private static final Column LATER = LAYOUT.derived("later", Layout.ROW_BITS);
    private static final Column ORDER_ROW = LAYOUT.derived("orderRow", Layout.ROW_BITS);

    /** The lists that the next review must go through, in any order and some twice. */
    private final LooseEnds looseEnds;

    private final IntArrayList toReview = new IntArrayList();

    private final SortedRows sorted = new SortedRows(this, LIST, EARLIER, LATER);
    private final Account owner;

    private int unclaimed;

    AttachedOrders(State state) {
        super(state.store, state.orderAttributes, LAYOUT, ORDER_ROW);
        looseEnds = state.looseEnds;
        owner = new Account(state.accounts);
    }

    /** For a stop that does not wait yet. */
    public void addStop(Order stop, Attachment to) {
        int row = attach(stop);
        setStage(row, to == Attachment.Order ? Stage.UNCLAIMED : Stage.ARMED);
        list(row, stop);
    }

    /** It claims all of its session's unclaimed stops. */
    public void addParent(Order parent) {
        for (int stop; (stop = firstUnclaimed(parent.account(), parent.session())) != NONE; ) {
            set(stop, PARENT, parent.id());
            claim(stop, Stage.DORMANT, parent);
        }
        int row = attach(parent);
        set(row, PARENT, parent.id());
        setStage(row, Stage.DORMANT);
        list(row, parent);
    }

    /** For an unclaimed stop, which then belongs to the same position as that one. */
    public void giveToPosition(int row, Order other) {
        claim(row, Stage.ARMED, other);
    }

    private void claim(int row, Stage stage, Order by) {
        unclaimed--;
        sorted.remove(row);
        setStage(row, stage);
        set(row, LIST, listOf(by.account(), by.instrument()));
        sorted.add(row);
    }

    /** For an account that has any of these, once the fill is in its position. */
    public void onFill(Order order, long size) {
        boolean hasChanged = false;
        for (int row = first(order.account(), order.instrument()); row != NONE; row = next(row)) {
            Stage stage = stage(row);
            boolean hasPosition = is(row, IS_FOR_A_LONG) ? size > 0 : size < 0;
            if (stage == Stage.DORMANT && hasPosition && get(row, PARENT) == order.id()) {
                setStage(row, key(row) == order.id() ? Stage.ARMED : Stage.DUE);
            } else if ((stage == Stage.ARMED || stage == Stage.DUE) && !hasPosition) {
                setStage(row, Stage.ENDED);
            }
            hasChanged |= stage(row) != stage;
        }
        if (hasChanged) {
            reviewLater(order);
        }
    }

    /** For an order that the venue is cancelling. If it is a stop, its parent must not go on without it. */
    public void onTakenAway(Order order) {
        int row = of(order);
        int parent = order.isReduceOnly() && stage(row) != Stage.ENDED ? parentOf(row) : NONE;
        if (parent != NONE && stage(parent) != Stage.ENDED) {
            setStage(parent, Stage.EXPOSED);
            reviewLater(order);
        }
    }

    private void reviewLater(Order order) {
        toReview.addInt(AccountTable.key(order.account(), order.instrument()));
        looseEnds.note();
    }

    public boolean needsReview() {
        return !toReview.isEmpty();
    }

    /** Visits each account and book whose orders may have to be cancelled or armed, in ascending order. */
    public void review(Reviewer reviewer) {
        int[] lists = toReview.toIntArray();
        Arrays.sort(lists);
        for (int list : lists) {
            reviewer.review(AccountTable.account(list), AccountTable.id(list));
        }
        toReview.clear();
    }

    @FunctionalInterface
    public interface Reviewer {
        void review(int account, int book);
    }

    /** The oldest of the account's on that book, leaving out the unclaimed, or {@code NONE}. */
    public int first(int account, int book) {
        return firstOf(listOf(account, book));
    }

    public boolean areAnyUnclaimed() {
        return unclaimed > 0;
    }

    /** The session's oldest, or {@code NONE}. */
    public int firstUnclaimed(int account, int session) {
        return unclaimed > 0 && owner.find(account) && owner.hasAttachedOrders()
                ? firstOf(listOf(account, session) | OF_SESSION)
                : NONE;
    }

    public int next(int row) {
        int next = sorted.after(row);
        return next != NONE && get(next, LIST) == get(row, LIST) ? next : NONE;
    }

    /** It and those that follow it. */
    public int countFrom(int first) {
        int count = 0;
        for (int row = first; row != NONE; row = next(row)) {
            count++;
        }
        return count;
    }

    public Stage stage(int row) {
        return STAGES[getInt(row, STAGE) - 1];
    }

    @SuppressWarnings("EnumOrdinal") // Snapshots hold the stages by their places.
    public void setStage(int row, Stage stage) {
        set(row, STAGE, stage.ordinal() + 1L);
    }

    /** The row of that order's parent, or {@code NONE} if it has none that is open. */
    public int parentOf(int row) {
        return is(row, PARENT) ? find(get(row, PARENT)) : NONE;
    }

    /** A stop that is not attached is armed too, even if it is a parent. */
    public boolean isArmed(Order stop) {
        return !stop.has(this) || !stop.isReduceOnly() || stage(of(stop)).compareTo(Stage.ARMED) >= 0;
    }

    /** Is Position for a stop whose parent has opened one. */
    public Attachment attachment(Order order) {
        return !order.has(this) || !order.isReduceOnly()
                ? Attachment.None
                : isArmed(order) ? Attachment.Position : Attachment.Order;
    }

    /** For an order that has ended, or a stop that is being released. */
    public void remove(Order order) {
        int row = of(order);
        unclaimed -= stage(row) == Stage.UNCLAIMED ? 1 : 0;
        if (stage(row) == Stage.DORMANT && get(row, PARENT) == order.id()) {
            reviewLater(order);
        }
        sorted.remove(row);
        detach(order);
        int other = sorted.firstFrom(listOf(order.account(), 0));
        owner.moveTo(order.account())
                .setHasAttachedOrders(other != NONE && get(other, LIST) >>> ACCOUNT_SHIFT == order.account());
    }

    @Override
    protected void onFinished(Order order) {
        remove(order);
    }

    @Override
    protected void onPlaced(int row, Order order) {
        super.onPlaced(row, order);
        if (!is(row, LIST)) {
            list(row, order);
        }
    }

    private void list(int row, Order order) {
        boolean isUnclaimed = stage(row) == Stage.UNCLAIMED;
        unclaimed += isUnclaimed ? 1 : 0;
        set(row, IS_FOR_A_LONG, (order.sells() == 0) == (get(row, PARENT) == order.id()));
        set(
                row,
                LIST,
                isUnclaimed
                        ? listOf(order.account(), order.session()) | OF_SESSION
                        : listOf(order.account(), order.instrument()));
        sorted.add(row);
        owner.moveTo(order.account()).setHasAttachedOrders(true);
    }

    private int firstOf(long list) {
        int row = sorted.firstFrom(list);
        return row != NONE && get(row, LIST) == list ? row : NONE;
    }

    private static long listOf(int account, int id) {
        return ((long) account << ACCOUNT_SHIFT) | id;
    }
}
