package meridian.core.state;

import static meridian.core.state.Arithmetic.NANOS_PER_MILLI;
import static meridian.core.store.Invariant.invariant;

import java.util.function.IntConsumer;
import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.RowOrder;
import meridian.core.store.SummedSlabs;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.TimeInForce;

/**
 * The tags of open orders. A tag's key is the number of the record that took it. When its order ends, it goes to the {@link TagMemory}.
 *
 * <p>Until cluster version 6 is final, it keeps its row instead, with what became of its order: first in a queue, and then among its
 * session's last few. So do all the tags of an order that was renamed before then.
 */
public final class Tags extends PooledTable {
    private static final long QUEUED_NANOS = 300_000_000_000L;
    private static final long QUEUED_NANOS_IN_VERSION_4 = 120_000_000_000L;

    private static final int FORGOTTEN_PER_TICK = 10_000;

    /** As many requests as a FIX connection can have without an answer. */
    private static final int MOST_KEPT_OF_A_SESSION = 4_096;

    static final int WIDTH = 16;
    private static final Layout LAYOUT = Layout.chained("orderTag", WIDTH);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column SESSION = LAYOUT.unsigned("sessionId", Layout.ID_BITS);
    private static final Column INSTRUMENT = LAYOUT.unsigned("instrumentId", Layout.SHORT_ID_BITS);
    private static final Column SELLS = LAYOUT.unsigned("sells", Layout.FLAG_BITS);
    private static final Column REDUCE_ONLY = LAYOUT.unsigned("reduceOnly", Layout.FLAG_BITS);
    private static final Column TYPE = LAYOUT.unsigned("orderType", Layout.ENUM_BITS);
    private static final Column TIME_IN_FORCE = LAYOUT.unsigned("timeInForce", Layout.ENUM_BITS);
    private static final Column[] TEXT = LAYOUT.numbers("text", Tag.WORDS);
    // The compiler takes no element of an array for a constant.
    private static final Column TEXT_0 = TEXT[0];
    private static final Column TEXT_1 = TEXT[1];
    private static final Column TEXT_2 = TEXT[2];
    private static final Column TEXT_3 = TEXT[3];

    private static final Column ORDER_ID = LAYOUT.number("orderId");
    private static final Column ORDER_REF = LAYOUT.number("orderRef");

    // These are 0 while the order is open. The first is 0 again once the tag has left the queue.
    private static final Column DUE = LAYOUT.number("dueAtRunningNanos");
    private static final Column PLACE = LAYOUT.number("placeInQueue");
    private static final Column PRICE = LAYOUT.unsigned("price", Layout.AMOUNT_BITS);
    private static final Column CANCELLED = LAYOUT.unsigned("cancelledQuantity", Layout.AMOUNT_BITS);
    private static final Column FILLED = LAYOUT.unsigned("filledQuantity", Layout.AMOUNT_BITS);
    private static final Column FILLED_VALUE = LAYOUT.number("filledValue");

    private static final Column RENAMED_UNDER_SIX = LAYOUT.unsigned("renamedUnderSix", Layout.FLAG_BITS);

    /** The queue from its front, and then the tags of open orders. */
    private static final RowOrder QUEUE_FIRST =
            (tags, row) -> tags.get(row, PLACE) != 0 ? tags.get(row, PLACE) : (1L << 62) + tags.key(row);

    private final State state;
    final Chains byText = new Chains(this);
    private final SummedSlabs nextByRow;
    private final SummedSlabs countByAccount;
    private final LatestTags latest;
    private final KeptTags kept;
    private final Tag packed = new Tag();
    private final TagOutcome ended = new TagOutcome();
    private int oldest = NONE;
    private int newest = NONE;
    private int count;
    /** So that places go on rising when the queue has been empty, since they order a snapshot. */
    private long lastKeptPlace;

    Tags(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        this.latest = state.store.add(new LatestTags(state.store));
        this.nextByRow = new SummedSlabs(state.store);
        this.kept = state.store.add(new KeptTags(state.store, nextByRow));
        this.countByAccount = new SummedSlabs(state.store);
    }

    /** On the whole venue. Neither count has the tags that have left the queue. */
    public int count() {
        return count;
    }

    public int countOf(int account) {
        return countByAccount.getInt(account);
    }

    /** Returns whether the account has the tag. */
    public boolean lookUp(int account, Tag tag, TagOutcome into) {
        int row = byText.first(tag.hash(account));
        for (int steps = 0; row != NONE && !matches(byText.checked(row, steps), account, tag); steps++) {
            row = byText.next(row);
        }
        if (row == NONE) {
            return state.version.finalised() >= 6 && state.tagMemory.lookUp(account, tag, into);
        }
        read(latest(row), into);
        return true;
    }

    /** For reading ahead. */
    void wantCount(int account) {
        countByAccount.wantWord(account >>> 1);
    }

    /** Likewise, for any number at all. */
    void wantWhole(int row) {
        want(row);
        wantSecondLineIf(1, row);
    }

    /** Likewise: what finds its order in the {@link OrderIndex}. */
    long peekOrderKey(int row) {
        return OrderIndex.orderKey((int) peek(row, SESSION), peek(row, ORDER_REF));
    }

    /** Likewise. Returns the account. */
    int peekText(int row, Tag into) {
        into.setWords(peek(row, TEXT_0), peek(row, TEXT_1), peek(row, TEXT_2), peek(row, TEXT_3));
        return (int) peek(row, ACCOUNT);
    }

    /** Whether there is a place for the new tag of an open order. */
    public boolean mayRename(Order order) {
        return staysWhenEnded(check(order.tag()))
                ? state.footprint.fitsQueuedTag(countOf(order.account()))
                : state.tagMemory.hasPlace(order.account(), order.isReduceOnly());
    }

    /** At most once in a record, for an order without a tag. One that is on the book must then be saved. */
    public void give(Order order, OrderType type, Tag tag) {
        give(order, type, tag, false);
    }

    private void give(Order order, OrderType type, Tag tag, boolean renamedUnderSix) {
        int row = insert(state.venue.sequence());
        hashIn(
                row,
                fill(row, RENAMED_UNDER_SIX, renamedUnderSix ? 1 : 0)
                        + fill(row, ACCOUNT, order.account())
                        + fill(row, SESSION, order.session())
                        + fill(row, INSTRUMENT, order.instrument())
                        + fill(row, SELLS, order.sells())
                        + fill(row, REDUCE_ONLY, order.isReduceOnly() ? 1 : 0)
                        + fill(row, TYPE, type.value())
                        + fill(row, TIME_IN_FORCE, order.timeInForce().value())
                        + fill(row, ORDER_ID, order.id())
                        + fill(row, ORDER_REF, order.orderRef())
                        + fill(row, TEXT_0, tag.words[0])
                        + fill(row, TEXT_1, tag.words[1])
                        + fill(row, TEXT_2, tag.words[2])
                        + fill(row, TEXT_3, tag.words[3]));
        index(row, tag);
        order.setTag(row);
    }

    /** For an order with a tag that is being cancelled, and still has its open quantity. */
    public void onCancel(Order order) {
        set(checkUnlessTrusting(order.tag()), CANCELLED, order.open());
    }

    /** Takes its tag off an order that has ended. */
    public void end(Order order) {
        int row = takeOff(order);
        if (staysWhenEnded(row)) {
            enqueueEnded(row, order);
            return;
        }
        read(row, ended);
        ended.price = order.price();
        ended.filled = order.filled();
        ended.filledValue = order.filledValue();
        state.tagMemory.addEnded(order.account(), packedText(row), ended, is(row, RENAMED_UNDER_SIX));
        free(row);
    }

    /** For an order that is being replaced, and will then be saved unless it waits. The old tag ends, and still leads to the order. */
    public void rename(Order order, Tag tag) {
        int row = takeOff(order);
        OrderType type = OrderType.get((short) get(row, TYPE));
        boolean stays = staysWhenEnded(row);
        if (stays) {
            enqueueEnded(row, order);
        } else {
            state.tagMemory.addRenamed(order, packedText(row));
            free(row);
        }
        give(order, type, tag, !stays);
        if (order.isWaiting()) {
            order.save();
        }
        state.footprint.countTags();
    }

    /** From when version 6 is final, this allows for the tags that have been forgotten from their rows. */
    public void raiseCommonHorizon() {
        state.tagLimits.raiseCommonHorizon((state.venue.nowNanos() - QUEUED_NANOS_IN_VERSION_4) / NANOS_PER_MILLI);
    }

    public void onTick() {
        if (state.version.finalised() >= 6) {
            state.tagMemory.onTick();
        }
        long nowNanos = state.storage.runningNanos(state.venue.nowNanos());
        for (int left = FORGOTTEN_PER_TICK; left > 0 && oldest != NONE && get(check(oldest), DUE) < nowNanos; left--) {
            if (state.version.finalised() >= 5) {
                makeRoomToKeep(session(oldest));
                keep(dequeue());
            } else {
                forget(dequeue());
            }
        }
    }

    /** For a checked row. */
    void read(int row, TagOutcome into) {
        into.rejection = null;
        into.textRow = row;
        into.orderId = orderId(row);
        into.session = session(row);
        into.orderRef = orderRef(row);
        into.isOpen = isOpen(row);
        into.instrument = getInt(row, INSTRUMENT);
        into.sells = getInt(row, SELLS);
        into.type = OrderType.get((short) get(row, TYPE));
        into.timeInForce = TimeInForce.get((short) get(row, TIME_IN_FORCE));
        into.reduceOnly = is(row, REDUCE_ONLY);
        into.price = get(row, PRICE);
        into.cancelled = get(row, CANCELLED);
        into.filled = get(row, FILLED);
        into.filledValue = get(row, FILLED_VALUE);
    }

    /** Fills in the tag's bytes, which are all 0 for {@code NONE}. */
    public void read(int row, Tag tag) {
        if (row == NONE) {
            tag.setWords(0, 0, 0, 0);
        } else {
            readPacked(row, tag);
        }
        tag.unpack();
    }

    /** Fills in only the tag's words. */
    public void readPacked(int row, Tag tag) {
        peekText(checkUnlessTrusting(row), tag);
    }

    /** Is empty for {@code NONE}. */
    public String text(int row) {
        StringBuilder text = new StringBuilder();
        for (int word = 0; word < Tag.WORDS && row != NONE; word++) {
            Tag.unpack(get(check(row), TEXT[word]), text);
        }
        return text.toString();
    }

    @Override
    protected int insert(long key) {
        return take(key);
    }

    /** The orders have been restored by now, and a snapshot has the queue in order. */
    @Override
    public void finishRestoring() {
        Account account = new Account(state.accounts);
        Order order = new Order(state.orders);
        for (int row = 1; row <= highestRow(); row++) {
            index(row, packedText(row));
            if (isOpen(row)) {
                boolean found = account.find(getInt(row, ACCOUNT))
                        && state.openOrders.find(account, session(row), orderRef(row), order);
                invariant(found, "a tag that is not queued has an open order");
                state.orders.setLink(order.row(), Order.TAG, row);
            } else if (is(row, DUE)) {
                enqueue(row);
            } else {
                addToCounts(getInt(row, ACCOUNT), -1);
                keep(row);
            }
        }
    }

    @Override
    protected RowOrder rowOrder() {
        return QUEUE_FIRST;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        forEachInRowOrder(visitor);
    }

    private long orderId(int row) {
        return get(row, ORDER_ID);
    }

    private int session(int row) {
        return getInt(row, SESSION);
    }

    private long orderRef(int row) {
        return get(row, ORDER_REF);
    }

    private boolean isOpen(int row) {
        return !is(row, PLACE);
    }

    /** The last tag that this one's order has had. */
    private int latest(int row) {
        return checkUnlessTrusting(latest.getOrDefault(orderId(row), row));
    }

    private boolean followsAnotherRow(int row) {
        return key(row) != orderId(row) && !is(row, RENAMED_UNDER_SIX);
    }

    private boolean staysWhenEnded(int row) {
        return state.version.finalised() < 6 || followsAnotherRow(row);
    }

    private int takeOff(Order order) {
        int row = checkUnlessTrusting(order.tag());
        invariant(orderId(row) == order.id(), "an order leads to its own tag");
        order.setTag(NONE);
        return row;
    }

    /** It is valid until the next call. */
    private Tag packedText(int row) {
        peekText(row, packed);
        return packed;
    }

    private void enqueueEnded(int row, Order order) {
        long queuedNanos = state.version.finalised() >= 5 ? QUEUED_NANOS : QUEUED_NANOS_IN_VERSION_4;
        set(row, DUE, state.storage.runningNanos(state.venue.nowNanos()) + queuedNanos);
        set(row, PLACE, (newest == NONE ? lastKeptPlace : get(checkUnlessTrusting(newest), PLACE)) + 1);
        set(row, PRICE, order.price());
        set(row, FILLED, order.filled());
        set(row, FILLED_VALUE, order.filledValue());
        enqueue(row);
    }

    private boolean matches(int row, int account, Tag tag) {
        long difference = get(row, ACCOUNT) ^ account;
        for (int word = 0; word < Tag.WORDS; word++) {
            difference |= getWhole(row, TEXT[word]) ^ tag.words[word];
        }
        return difference == 0;
    }

    private void index(int row, Tag tag) {
        if (followsAnotherRow(row) && key(latest(row)) <= key(row)) {
            latest.put(orderId(row), row);
        }
        byText.add(row, tag.hash(getInt(row, ACCOUNT)));
        addToCounts(getInt(row, ACCOUNT), 1);
    }

    private void enqueue(int row) {
        if (newest == NONE) {
            oldest = row;
        } else {
            nextByRow.setInt(newest, row);
        }
        newest = row;
    }

    private int dequeue() {
        int row = oldest;
        if (row == newest) {
            oldest = newest = NONE;
        } else {
            oldest = nextByRow.getInt(row);
        }
        addToCounts(getInt(row, ACCOUNT), -1);
        return row;
    }

    /** A client that has stalled has sent nothing since, so no time and no other session's orders may push out its last tags. */
    private void makeRoomToKeep(int session) {
        if (kept.countOf(session) == MOST_KEPT_OF_A_SESSION) {
            forget(check(kept.removeOldestOf(session)));
        }
        // Twice, so that their number falls when the room has.
        for (int times = 0; times < 2 && kept.total() >= state.footprint.placesForKeptTags(); times++) {
            forget(check(kept.removeOldestOf(kept.sessionWithMost())));
        }
    }

    private void keep(int row) {
        set(row, DUE, 0);
        kept.append(session(row), row);
        lastKeptPlace = get(row, PLACE);
    }

    private void forget(int row) {
        if (followsAnotherRow(row)) {
            latest.onForgotten(orderId(row), row);
        }
        if (state.version.finalised() >= 6) {
            raiseCommonHorizon();
        }
        remove(row);
    }

    /** For the row of an order that was open until now. */
    private void free(int row) {
        addToCounts(getInt(row, ACCOUNT), -1);
        remove(row);
    }

    private void remove(int row) {
        byText.remove(row);
        discard(row, weighOrder(row) + weighText(row) + weighEnd(row));
    }

    // Column by column, since a loop takes several times as long.

    private long weighOrder(int row) {
        return weigh(row, ACCOUNT)
                + weigh(row, SESSION)
                + weigh(row, INSTRUMENT)
                + weigh(row, SELLS)
                + weigh(row, REDUCE_ONLY)
                + weigh(row, TYPE)
                + weigh(row, TIME_IN_FORCE)
                + weigh(row, ORDER_ID)
                + weigh(row, ORDER_REF);
    }

    private long weighText(int row) {
        return weigh(row, TEXT_0)
                + weigh(row, TEXT_1)
                + weigh(row, TEXT_2)
                + weigh(row, TEXT_3)
                + weigh(row, RENAMED_UNDER_SIX);
    }

    private long weighEnd(int row) {
        return weigh(row, DUE)
                + weigh(row, PLACE)
                + weigh(row, PRICE)
                + weigh(row, CANCELLED)
                + weigh(row, FILLED)
                + weigh(row, FILLED_VALUE);
    }

    private void addToCounts(int account, int change) {
        count += change;
        countByAccount.setInt(account, countOf(account) + change);
    }
}
