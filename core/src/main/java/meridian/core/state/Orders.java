package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Resting orders, and the incoming one while it is being matched. The key is the order ID. */
public final class Orders extends PooledTable {
    /** The columns that thread an order into one doubly linked list. */
    record Links(Column previous, Column next) {
        static Links named(String list) {
            return new Links(
                    LAYOUT.derived(list + "Previous", Layout.ROW_BITS), LAYOUT.derived(list + "Next", Layout.ROW_BITS));
        }
    }

    private static final int WIDTH = 16;
    private static final Layout LAYOUT = Layout.chained("order", WIDTH);

    // The busy links come first, so that relinking a neighbour finds them on the cache line of its seal.
    static final Links QUEUE = Links.named("queue");
    static final Links OWNED = Links.named("owned");
    static final Links ICEBERGS = Links.named("iceberg");

    private static final Column ORDER_REF = LAYOUT.number("orderRef");
    private static final Column PRICE = LAYOUT.unsigned("price", Layout.AMOUNT_BITS);
    private static final Column OPEN = LAYOUT.unsigned("openQuantity", Layout.AMOUNT_BITS);
    private static final Column SHOWN = LAYOUT.unsigned("shownQuantity", Layout.AMOUNT_BITS);
    private static final Column DISPLAY = LAYOUT.unsigned("displayQuantity", Layout.AMOUNT_BITS);
    private static final Column FILLED = LAYOUT.unsigned("filledQuantity", Layout.AMOUNT_BITS);
    private static final Column FILLED_VALUE = LAYOUT.number("filledValue");
    private static final Column JOINED = LAYOUT.number("joinedAtFeedNumber");
    private static final Column SESSION = LAYOUT.unsigned("sessionId", Layout.ID_BITS);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column INSTRUMENT = LAYOUT.unsigned("instrumentId", Layout.SHORT_ID_BITS);
    private static final Column SELLS = LAYOUT.unsigned("sells", Layout.FLAG_BITS);
    private static final Column REDUCE_ONLY = LAYOUT.unsigned("reduceOnly", Layout.FLAG_BITS);
    private static final Column TIME_IN_FORCE = LAYOUT.unsigned("timeInForce", Layout.ENUM_BITS);
    private static final Column SELF_TRADE_RULE = LAYOUT.unsigned("selfTradeRule", Layout.ENUM_BITS);
    private static final Column ENROLLED = LAYOUT.derived("enrolled", Layout.FLAG_BITS);
    private static final Column LEVEL = LAYOUT.derived("level", Layout.ROW_BITS);

    private final State state;

    Orders(State state) {
        super(state.store, LAYOUT);
        this.state = state;
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    /** An order with nothing open yet. The venue's own orders, such as liquidations, stay like this: they have no session. */
    public int create(long orderId, int account, Instrument instrument, Side side, long price) {
        int order = take(orderId);
        set(order, ACCOUNT, account);
        set(order, INSTRUMENT, instrument.id());
        set(order, SELLS, side == Side.Sell);
        set(order, PRICE, price);
        return order;
    }

    public void setOrigin(int order, int session, long orderRef, NewOrderDecoder request) {
        set(order, SESSION, session);
        set(order, ORDER_REF, orderRef);
        set(order, TIME_IN_FORCE, request.timeInForceRaw());
        set(order, SELF_TRADE_RULE, request.selfTradeRuleRaw());
        set(order, REDUCE_ONLY, request.reduceOnlyRaw());
        set(order, DISPLAY, request.displayQuantity());
    }

    public void remove(int order) {
        invariant(open(order) == 0 && shown(order) == 0 && !isResting(order), "a finished order has nothing open");
        if (isEnrolled(order)) {
            state.openOrders.remove(order);
        }
        recycle(order, weighFinished(order));
    }

    /** Column by column, since a loop over them takes several times as long. A snapshot would notice one left out. */
    private long weighFinished(int order) {
        return weigh(order, ORDER_REF)
                + weigh(order, PRICE)
                + weigh(order, DISPLAY)
                + weigh(order, FILLED)
                + weigh(order, FILLED_VALUE)
                + weigh(order, JOINED)
                + weigh(order, SESSION)
                + weigh(order, ACCOUNT)
                + weigh(order, INSTRUMENT)
                + weigh(order, SELLS)
                + weigh(order, REDUCE_ONLY)
                + weigh(order, TIME_IN_FORCE)
                + weigh(order, SELF_TRADE_RULE);
    }

    public long id(int order) {
        return key(order);
    }

    public long orderRef(int order) {
        return get(order, ORDER_REF);
    }

    public int session(int order) {
        return getInt(order, SESSION);
    }

    public int account(int order) {
        return getInt(order, ACCOUNT);
    }

    public int instrument(int order) {
        return getInt(order, INSTRUMENT);
    }

    public Side side(int order) {
        return is(order, SELLS) ? Side.Sell : Side.Buy;
    }

    public TimeInForce timeInForce(int order) {
        return TimeInForce.get((short) get(order, TIME_IN_FORCE));
    }

    public SelfTradeRule selfTradeRule(int order) {
        return SelfTradeRule.get((short) get(order, SELF_TRADE_RULE));
    }

    public boolean isReduceOnly(int order) {
        return is(order, REDUCE_ONLY);
    }

    public long display(int order) {
        return get(order, DISPLAY);
    }

    public long price(int order) {
        return get(order, PRICE);
    }

    public void setPrice(int order, long price) {
        set(order, PRICE, price);
    }

    public long open(int order) {
        return get(order, OPEN);
    }

    public void setOpen(int order, long quantity) {
        set(order, OPEN, quantity);
    }

    public long filled(int order) {
        return get(order, FILLED);
    }

    public long filledValue(int order) {
        return get(order, FILLED_VALUE);
    }

    public void addFill(int order, long price, long quantity) {
        add(order, FILLED, quantity);
        add(order, FILLED_VALUE, price * quantity);
    }

    public long shown(int order) {
        return get(order, SHOWN);
    }

    void setShown(int order, long quantity) {
        set(order, SHOWN, quantity);
    }

    /** The number of the feed message that added the order to its level. It puts queue order into the state hash. */
    long joined(int order) {
        return get(order, JOINED);
    }

    void setJoined(int order, long feedNumber) {
        set(order, JOINED, feedNumber);
    }

    public boolean isResting(int order) {
        return is(order, LEVEL);
    }

    int level(int order) {
        return getInt(order, LEVEL);
    }

    void setLevel(int order, int level) {
        set(order, LEVEL, level);
    }

    /** Whether {@link OpenOrders} knows of it. An order that never rests is spared that. */
    public boolean isEnrolled(int order) {
        return is(order, ENROLLED);
    }

    void setEnrolled(int order) {
        set(order, ENROLLED, true);
    }

    int previous(Links list, int order) {
        return getInt(order, list.previous());
    }

    int next(Links list, int order) {
        return getInt(order, list.next());
    }

    /** Makes two orders neighbours. Either may be {@link #NONE}, which makes the other an end of the list. */
    void link(Links list, int ahead, int behind) {
        if (ahead != NONE) {
            set(ahead, list.next(), behind);
        }
        if (behind != NONE) {
            set(behind, list.previous(), ahead);
        }
    }

    @Override
    protected int insert(long key) {
        return take(key);
    }

    @Override
    protected void derive(int order) {
        invariant(state.accounts.exists(account(order)), "an order has an account");
        state.books.enqueue(state.instruments.listed(instrument(order)), order);
        state.openOrders.add(order);
    }

    @Override
    public void forEach(IntConsumer visitor) {
        state.instruments.forEach(id -> {
            state.books.forEachOrder(state.instruments.listed(id), Side.Buy, visitor);
            state.books.forEachOrder(state.instruments.listed(id), Side.Sell, visitor);
        });
    }
}
