package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/**
 * An order in hand: a resting one, or the incoming one while it is being matched. The key is the order ID.
 *
 * <p>Unlike other cursors, it holds a copy of all but its links. A change reaches the row and the state hash only when it is
 * {@link #save saved}, and an order that never rests never has a row. Most orders use only the first of the row's two cache lines.
 */
public final class Order extends Cursor {
    /** The columns that thread an order into one doubly linked list. */
    record Links(Column previous, Column next) {
        static Links inWord(int word, String list) {
            return inWord(word, list, Layout.ROW_BITS);
        }

        static Links inWord(int word, String list, int bits) {
            return new Links(
                    LAYOUT.inWord(word).derived(list + "Previous", bits),
                    LAYOUT.inWord(word).derived(list + "Next", bits));
        }
    }

    static final int WIDTH = 16;
    private static final int LINE = 8;

    /** Of a session's requests: enough for a million a second over five centuries. */
    private static final int COUNT_BITS = 54;

    /** Of a book's messages: enough for a million a second over 70 years. */
    private static final int FEED_NUMBER_BITS = 51;

    private static final int LOW_LEVEL_BITS = 24;

    /** Enough for twice the highest capacity. */
    private static final int ORDER_ROW_BITS = 24;

    private static final int HOLDING_BITS = 23;
    private static final int LOW_HOLDING_BITS = 15;

    static final Layout LAYOUT = new Layout("order", WIDTH);
    static final Column ORDER_REF = LAYOUT.inWord(2).unsigned("orderRef", COUNT_BITS);
    static final Column PRICE = LAYOUT.inWord(3).unsigned("price", Layout.AMOUNT_BITS);
    static final Column OPEN = LAYOUT.inWord(4).unsigned("openQuantity", Layout.AMOUNT_BITS);
    static final Column SHOWN = LAYOUT.inWord(8).atMost("shownQuantity", OPEN);
    static final Column DISPLAY = LAYOUT.inWord(9).unsigned("displayQuantity", Layout.AMOUNT_BITS);
    static final Column FILLED = LAYOUT.inWord(10).unsigned("filledQuantity", Layout.AMOUNT_BITS);
    private static final Column RESERVED_MARK = LAYOUT.inWord(5).unsigned("reservedMark", Layout.AMOUNT_BITS);
    private static final Column FILLED_VALUE = LAYOUT.inWord(11).number("filledValue");
    private static final Column JOINED = LAYOUT.inWord(6).unsigned("joinedAtFeedNumber", FEED_NUMBER_BITS);
    static final Column SESSION = LAYOUT.inWord(3).unsigned("sessionId", Layout.ID_BITS);
    static final Column ACCOUNT = LAYOUT.inWord(4).unsigned("accountId", Layout.ID_BITS);
    static final Column INSTRUMENT = LAYOUT.inWord(2).unsigned("instrumentId", Layout.SHORT_ID_BITS);
    static final Column SELLS = LAYOUT.inWord(3).unsigned("sells", Layout.FLAG_BITS);
    private static final Column REDUCE_ONLY = LAYOUT.inWord(4).unsigned("reduceOnly", Layout.FLAG_BITS);
    private static final Column TIME_IN_FORCE = LAYOUT.inWord(3).unsigned("timeInForce", Layout.ENUM_BITS);
    private static final Column SELF_TRADE_RULE = LAYOUT.inWord(4).unsigned("selfTradeRule", Layout.ENUM_BITS);
    private static final Column LOW_LEVEL = LAYOUT.inWord(5).derived("lowLevel", LOW_LEVEL_BITS);
    private static final Column HIGH_LEVEL =
            LAYOUT.inWord(6).derived("highLevel", Levels.PAGE_BITS + Levels.PAIR_BITS - LOW_LEVEL_BITS);
    private static final Column HIGH_HOLDING = LAYOUT.inWord(6).derived("highHolding", HOLDING_BITS - LOW_HOLDING_BITS);
    static final Links QUEUE = Links.inWord(7, "queue", ORDER_ROW_BITS);
    /** It is 0 until version 4 is final, so a rollback need not visit every order to see that. */
    public static final Column FEE_RISE = LAYOUT.inWord(15).signed("feeRiseBps", Instruments.FEE_RISE_BITS);

    /** Until it is set, the second line holds only zeros. */
    static final Column USES_SECOND_LINE = LAYOUT.inWord(7).derived("usesSecondLine", Layout.FLAG_BITS);

    private static final Column LOW_HOLDING = LAYOUT.inWord(7).derived("lowHolding", LOW_HOLDING_BITS);
    /** A bit for each {@link OrderAttribute} that it has. */
    static final Column ATTRIBUTES = LAYOUT.inWord(15).derived("attributes", OrderAttributes.MOST);

    static final Links OF_SESSION = Links.inWord(12, "session");
    static final Links ICEBERGS = Links.inWord(13, "iceberg");

    /** Among reduce-only orders, or among quotes. No order is both. */
    static final Links OF_ITS_KIND = Links.inWord(14, "kind");

    static final Column TAG = LAYOUT.inWord(15).derived("tag", Layout.ROW_BITS);

    private static final TimeInForce[] TIMES_IN_FORCE = IntStream.range(0, 1 << Layout.ENUM_BITS)
            .mapToObj(value -> TimeInForce.get((short) value))
            .toArray(TimeInForce[]::new);

    private final Orders table;
    private boolean hasRow;

    /** What the row weighs in the state hash. */
    private long savedWeight;

    private long id;
    private long orderRef;
    private long price;
    private long open;
    private long shown;
    private long display;
    private long filled;
    private long filledValue;
    private long reservedMark;
    private long joined;
    private int session;
    private int account;
    private int instrument;
    private int sells;
    private int reduceOnly;
    private int timeInForce;
    private int selfTradeRule;
    private int feeRise;
    private int level;
    private int holding;
    private int attributes;
    private int tag;

    public Order(Orders table) {
        super(table, WIDTH);
        this.table = table;
    }

    /** For reading only. */
    public Order moveTo(int row) {
        moveTo(row, WIDTH, 0);
        hasRow = true;
        id = key();
        orderRef = get(ORDER_REF);
        instrument = getInt(INSTRUMENT);
        price = get(PRICE);
        session = getInt(SESSION);
        sells = getInt(SELLS);
        timeInForce = getInt(TIME_IN_FORCE);
        open = shown = get(OPEN);
        account = getInt(ACCOUNT);
        reduceOnly = getInt(REDUCE_ONLY);
        selfTradeRule = getInt(SELF_TRADE_RULE);
        reservedMark = get(RESERVED_MARK);
        joined = get(JOINED);
        holding = (getInt(HIGH_HOLDING) << LOW_HOLDING_BITS) | getInt(LOW_HOLDING);
        level = (getInt(HIGH_LEVEL) << LOW_LEVEL_BITS) | getInt(LOW_LEVEL);
        if (is(USES_SECOND_LINE)) {
            readSecondLine();
        } else {
            check(LINE);
            display = filled = filledValue = 0;
            feeRise = attributes = tag = 0;
        }
        return this;
    }

    private void readSecondLine() {
        check(WIDTH);
        shown = open - get(SHOWN);
        display = get(DISPLAY);
        filled = get(FILLED);
        filledValue = get(FILLED_VALUE);
        attributes = getInt(ATTRIBUTES);
        tag = getInt(TAG);
        feeRise = getInt(FEE_RISE);
    }

    /** For an order that may be changed or removed. */
    Order pickUp(int row) {
        savedWeight = moveTo(row).weight();
        return this;
    }

    /** An order with nothing open yet. The venue's own orders, such as liquidations, stay like this: they have no session. */
    void create(long orderId, int account, int instrument, int sells, long price) {
        this.id = orderId;
        this.account = account;
        this.instrument = instrument;
        this.sells = sells;
        this.price = price;
        hasRow = false;
        savedWeight = orderRef = open = shown = display = filled = filledValue = reservedMark = joined = 0;
        session = reduceOnly = timeInForce = selfTradeRule = feeRise = level = holding = attributes = tag = 0;
    }

    /** Follows {@link #create}, once. */
    public void setOrigin(int session, long orderRef, TimeInForce timeInForce, SelfTradeRule selfTradeRule) {
        this.session = session;
        this.orderRef = orderRef;
        this.timeInForce = timeInForce.value();
        this.selfTradeRule = selfTradeRule.value();
    }

    public void setConditions(boolean reduceOnly, long display) {
        this.reduceOnly = reduceOnly ? 1 : 0;
        this.display = display;
    }

    /** Whether it has ever rested or waited. */
    public boolean hasRow() {
        return hasRow;
    }

    void takeRow() {
        moveToNew(table, id, WIDTH);
        hasRow = true;
        if (attributes != 0) {
            setAttributes(attributes);
            table.attributes.onPlaced(this);
        }
    }

    /** Whether it has any {@link OrderAttribute}. Nearly all orders have none. */
    public boolean hasAttributes() {
        return attributes != 0;
    }

    public boolean has(OrderAttribute attribute) {
        return (attributes & attribute.bit) != 0;
    }

    /** Whether it is a stop that has yet to be released. It then holds nothing, and is on no level. */
    public boolean isWaiting() {
        return attributes != 0 && has(table.stops);
    }

    public boolean mayRest() {
        return timeInForce() == TimeInForce.GoodTillCancel || timeInForce() == TimeInForce.PostOnly;
    }

    Orders table() {
        return table;
    }

    int attributes() {
        return attributes;
    }

    /** Unlike the other fields, it reaches the row at once. */
    void setAttributes(int bits) {
        attributes = bits;
        if (hasRow) {
            set(USES_SECOND_LINE, true);
            set(ATTRIBUTES, bits);
        }
    }

    /** Must follow the changes to an order that stays on the book. */
    public void save() {
        long excess = (price | open | reservedMark) >>> Layout.AMOUNT_BITS
                | orderRef >>> COUNT_BITS
                | joined >>> FEED_NUMBER_BITS;
        invariant(excess == 0, "a value fits its column");
        setWords(
                ORDER_REF.word(),
                ORDER_REF.place(orderRef) | INSTRUMENT.place(instrument),
                PRICE.place(price) | SESSION.place(session) | SELLS.place(sells) | TIME_IN_FORCE.place(timeInForce),
                OPEN.place(open)
                        | ACCOUNT.place(account)
                        | REDUCE_ONLY.place(reduceOnly)
                        | SELF_TRADE_RULE.place(selfTradeRule),
                RESERVED_MARK.place(reservedMark) | LOW_LEVEL.place(level & LOW_LEVEL.ones()),
                JOINED.place(joined)
                        | HIGH_LEVEL.place(level >>> LOW_LEVEL_BITS)
                        | HIGH_HOLDING.place(holding >>> LOW_HOLDING_BITS));
        if ((display | filled | tag | feeRise | get(USES_SECOND_LINE)) != 0) {
            saveSecondLine();
        }
        long weight = weight();
        hashIn(weight - savedWeight);
        savedWeight = weight;
    }

    private void saveSecondLine() {
        set(USES_SECOND_LINE, true);
        setWord(SHOWN.word(), SHOWN.pack(open - shown));
        setWord(DISPLAY.word(), DISPLAY.pack(display));
        setWord(FILLED.word(), FILLED.pack(filled));
        setWord(FILLED_VALUE.word(), filledValue);
        setWord(TAG.word(), ATTRIBUTES.place(get(ATTRIBUTES)) | TAG.pack(tag) | FEE_RISE.pack(feeRise));
    }

    /** Column by column, since a loop takes several times as long. A snapshot would notice one left out. */
    private long weight() {
        long usual = orderRef * ORDER_REF.weight()
                + price * PRICE.weight()
                + open * OPEN.weight()
                + shown * SHOWN.weight()
                + reservedMark * RESERVED_MARK.weight()
                + joined * JOINED.weight()
                + session * SESSION.weight()
                + account * ACCOUNT.weight()
                + instrument * INSTRUMENT.weight()
                + sells * SELLS.weight()
                + reduceOnly * REDUCE_ONLY.weight()
                + timeInForce * TIME_IN_FORCE.weight()
                + selfTradeRule * SELF_TRADE_RULE.weight();
        return is(USES_SECOND_LINE)
                ? usual
                        + display * DISPLAY.weight()
                        + filled * FILLED.weight()
                        + filledValue * FILLED_VALUE.weight()
                        + feeRise * FEE_RISE.weight()
                : usual;
    }

    void remove() {
        invariant(open == 0 && shown == 0 && !isResting(), "a finished order has nothing open");
        if (is(USES_SECOND_LINE)) {
            recycle(table, savedWeight, WIDTH);
        } else {
            recycle(table, savedWeight, LINE);
        }
    }

    public long id() {
        return id;
    }

    public long orderRef() {
        return orderRef;
    }

    public int session() {
        return session;
    }

    public int account() {
        return account;
    }

    public int instrument() {
        return instrument;
    }

    public Side side() {
        return Sides.of(sells);
    }

    int sells() {
        return sells;
    }

    public int sideCode() {
        return Sides.code(sells);
    }

    public TimeInForce timeInForce() {
        return TIMES_IN_FORCE[timeInForce];
    }

    public SelfTradeRule selfTradeRule() {
        return SelfTradeRule.get((short) selfTradeRule);
    }

    public boolean isReduceOnly() {
        return reduceOnly != 0;
    }

    public boolean isQuote() {
        return Quotes.isQuote(orderRef);
    }

    /** Whether the venue made it, to close a position. */
    public boolean isImposed() {
        return session == 0;
    }

    /** Its row in {@link Tags}, or {@code NONE}. */
    public int tag() {
        return tag;
    }

    void setTag(int row) {
        tag = row;
    }

    public long display() {
        return display;
    }

    public long price() {
        return price;
    }

    public void setPrice(long price) {
        this.price = price;
    }

    /** For a perpetual: the worst mark against which the order's loss is held. */
    public long reservedMark() {
        return reservedMark;
    }

    public void setReservedMark(long reservedMark) {
        this.reservedMark = reservedMark;
    }

    /** The taker's fee for which it holds, and so the most that it can pay. */
    public int heldFeeBps(Instrument book) {
        return book.listedTakerFeeBps() + feeRise;
    }

    /** Only while it is on no level. */
    public void holdPresentFee(Instrument book) {
        feeRise = book.takerFeeBps() - book.listedTakerFeeBps();
    }

    public long open() {
        return open;
    }

    public void setOpen(long open) {
        this.open = open;
    }

    public long filled() {
        return filled;
    }

    public long filledValue() {
        return filledValue;
    }

    public void addFill(long quantity, long notional) {
        filled += quantity;
        filledValue = Math.addExact(filledValue, notional);
    }

    public long shown() {
        return shown;
    }

    void setShown(long shown) {
        this.shown = shown;
    }

    /** The number of the feed message that added the order to its level. It puts queue order into the state hash. */
    public long joined() {
        return joined;
    }

    void setJoined(long joined) {
        this.joined = joined;
    }

    public boolean isResting() {
        return level != NONE;
    }

    int level() {
        return level;
    }

    static boolean isOnALevel(Records orders, int row) {
        return (orders.get(row, HIGH_LEVEL) | orders.get(row, LOW_LEVEL)) != 0;
    }

    /** For reading ahead. */
    static int peekLevel(Orders table, int row) {
        return (int) ((table.peek(row, HIGH_LEVEL) << LOW_LEVEL_BITS) | table.peek(row, LOW_LEVEL));
    }

    /** A guess at the row of its position, or of the balance that it holds some of. It is right for a resting order, unless the row is a high one. */
    int holding() {
        return holding;
    }

    void setHolding(int row) {
        holding = row & (1 << HOLDING_BITS) - 1;
    }

    /** For reading ahead. */
    static int peekHolding(Orders table, int row) {
        return (int) ((table.peek(row, HIGH_HOLDING) << LOW_HOLDING_BITS) | table.peek(row, LOW_HOLDING));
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
        this.level = level;
        setWord(
                QUEUE.next().word(),
                QUEUE.previous().place(ahead)
                        | LOW_HOLDING.place(holding & LOW_HOLDING.ones())
                        | USES_SECOND_LINE.place(get(USES_SECOND_LINE)));
        save();
    }

    void leaveLevel() {
        level = NONE;
    }
}
