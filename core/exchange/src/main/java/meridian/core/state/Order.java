package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** A resting order, or the incoming one while it is being matched. The key is the order ID. */
public final class Order extends Cursor {
    /** The columns that thread an order into one doubly linked list. */
    record Links(Column previous, Column next) {
        static Links named(String list) {
            return new Links(
                    LAYOUT.derived(list + "Previous", Layout.ROW_BITS), LAYOUT.derived(list + "Next", Layout.ROW_BITS));
        }
    }

    private static final int WIDTH = 16;
    static final Layout LAYOUT = new Layout("order", WIDTH);

    // What relinking a neighbour or reading ahead needs comes first, on the cache line of the seal.
    static final Links QUEUE = Links.named("queue");
    static final Links OF_SESSION = Links.named("session");
    static final Column LEVEL = LAYOUT.derived("level", Layout.ROW_BITS);
    static final Column HOLDING = LAYOUT.derived("holding", Layout.ROW_BITS);

    static final Column ORDER_REF = LAYOUT.number("orderRef");
    static final Column PRICE = LAYOUT.unsigned("price", Layout.AMOUNT_BITS);
    private static final Column OPEN = LAYOUT.unsigned("openQuantity", Layout.AMOUNT_BITS);
    static final Column SHOWN = LAYOUT.unsigned("shownQuantity", Layout.AMOUNT_BITS);
    private static final Column DISPLAY = LAYOUT.unsigned("displayQuantity", Layout.AMOUNT_BITS);
    private static final Column FILLED = LAYOUT.unsigned("filledQuantity", Layout.AMOUNT_BITS);
    private static final Column RESERVED_MARK = LAYOUT.unsigned("reservedMark", Layout.AMOUNT_BITS);
    private static final Column FILLED_VALUE = LAYOUT.number("filledValue");
    private static final Column JOINED = LAYOUT.number("joinedAtFeedNumber");
    static final Column SESSION = LAYOUT.unsigned("sessionId", Layout.ID_BITS);
    static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    static final Column INSTRUMENT = LAYOUT.unsigned("instrumentId", Layout.SHORT_ID_BITS);
    static final Column SELLS = LAYOUT.unsigned("sells", Layout.FLAG_BITS);
    private static final Column REDUCE_ONLY = LAYOUT.unsigned("reduceOnly", Layout.FLAG_BITS);
    private static final Column TIME_IN_FORCE = LAYOUT.unsigned("timeInForce", Layout.ENUM_BITS);
    private static final Column SELF_TRADE_RULE = LAYOUT.unsigned("selfTradeRule", Layout.ENUM_BITS);

    private static final Column ENROLLED = LAYOUT.derived("enrolled", Layout.FLAG_BITS);
    static final Links ICEBERGS = Links.named("iceberg");
    static final Links REDUCING = Links.named("reduceOnly");

    private static final TimeInForce[] TIMES_IN_FORCE = IntStream.range(0, 1 << Layout.ENUM_BITS)
            .mapToObj(value -> TimeInForce.get((short) value))
            .toArray(TimeInForce[]::new);

    private final Orders table;

    public Order(Orders table) {
        super(table, WIDTH);
        this.table = table;
    }

    public Order moveTo(int row) {
        moveTo(row, WIDTH);
        return this;
    }

    /** An order with nothing open yet. The venue's own orders, such as liquidations, stay like this: they have no session. */
    void create(long orderId, int account, int instrument, Side side, long price, int holding) {
        moveToNew(table, orderId, WIDTH);
        hashIn(fill(ACCOUNT, account)
                + fill(INSTRUMENT, instrument)
                + fill(SELLS, side == Side.Sell ? 1 : 0)
                + fill(PRICE, price)
                + fill(HOLDING, holding));
    }

    /** Follows {@link #create}, once. */
    public void setOrigin(int session, long orderRef, TimeInForce timeInForce, SelfTradeRule selfTradeRule) {
        hashIn(fill(SESSION, session)
                + fill(ORDER_REF, orderRef)
                + fill(TIME_IN_FORCE, timeInForce.value())
                + fill(SELF_TRADE_RULE, selfTradeRule.value()));
    }

    /** Few orders have any. */
    public void setConditions(boolean reduceOnly, long display) {
        if (reduceOnly || display != 0) {
            set(REDUCE_ONLY, reduceOnly);
            set(DISPLAY, display);
        }
    }

    /** Weighs column by column, since a loop takes several times as long. A snapshot would notice one left out. */
    void remove() {
        invariant(open() == 0 && shown() == 0 && !isResting(), "a finished order has nothing open");
        long weight = weigh(ORDER_REF)
                + weigh(PRICE)
                + weigh(DISPLAY)
                + weigh(RESERVED_MARK)
                + weigh(FILLED)
                + weigh(FILLED_VALUE)
                + weigh(JOINED)
                + weigh(SESSION)
                + weigh(ACCOUNT)
                + weigh(INSTRUMENT)
                + weigh(SELLS)
                + weigh(REDUCE_ONLY)
                + weigh(TIME_IN_FORCE)
                + weigh(SELF_TRADE_RULE);
        recycle(table, weight, WIDTH);
    }

    public long id() {
        return key();
    }

    public long orderRef() {
        return get(ORDER_REF);
    }

    public int session() {
        return getInt(SESSION);
    }

    public int account() {
        return getInt(ACCOUNT);
    }

    public int instrument() {
        return getInt(INSTRUMENT);
    }

    public Side side() {
        return Sides.of(getInt(SELLS));
    }

    public TimeInForce timeInForce() {
        return TIMES_IN_FORCE[getInt(TIME_IN_FORCE)];
    }

    public SelfTradeRule selfTradeRule() {
        return SelfTradeRule.get((short) get(SELF_TRADE_RULE));
    }

    public boolean isReduceOnly() {
        return is(REDUCE_ONLY);
    }

    public long display() {
        return get(DISPLAY);
    }

    public long price() {
        return get(PRICE);
    }

    public void setPrice(long price) {
        set(PRICE, price);
    }

    /** For a perpetual: the worst mark against which the order's loss is held. */
    public long reservedMark() {
        return get(RESERVED_MARK);
    }

    public void setReservedMark(long mark) {
        set(RESERVED_MARK, mark);
    }

    /** Whether the venue made it, to close a position. */
    public boolean isImposed() {
        return session() == 0;
    }

    public long open() {
        return get(OPEN);
    }

    public void setOpen(long quantity) {
        set(OPEN, quantity);
    }

    public long filled() {
        return get(FILLED);
    }

    public long filledValue() {
        return get(FILLED_VALUE);
    }

    public void addFill(long quantity, long notional) {
        add(FILLED, quantity);
        add(FILLED_VALUE, notional);
    }

    public long shown() {
        return get(SHOWN);
    }

    void setShown(long quantity) {
        set(SHOWN, quantity);
    }

    /** The number of the feed message that added the order to its level. It puts queue order into the state hash. */
    public long joined() {
        return get(JOINED);
    }

    void setJoined(long feedNumber) {
        set(JOINED, feedNumber);
    }

    public boolean isResting() {
        return is(LEVEL);
    }

    int level() {
        return getInt(LEVEL);
    }

    /** The row of the order in front of it at its price, or {@code NONE}. */
    int ahead() {
        return getInt(QUEUE.previous());
    }

    public int behind() {
        return getInt(QUEUE.next());
    }

    /** It is the last at that level now. Its neighbour and the level are the caller's to tell. */
    void joinLevel(int level, int ahead) {
        set(LEVEL, level);
        set(QUEUE.previous(), ahead);
        set(QUEUE.next(), NONE);
    }

    void leaveLevel() {
        set(LEVEL, NONE);
    }

    /** The row of the position that it counts in, or of the balance that it holds some of. */
    int holding() {
        return getInt(HOLDING);
    }

    void setHolding(int row) {
        set(HOLDING, row);
    }

    /** Whether {@link OpenOrders} knows of it. An order that never rests is spared that. */
    public boolean isEnrolled() {
        return is(ENROLLED);
    }

    void setEnrolled() {
        set(ENROLLED, true);
    }
}
