package meridian.reference.model;

import java.util.Comparator;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

final class Order {
    /** A quote's ID is its record's number, and this much for each step of its entry's number. */
    static final long ID_PER_ENTRY = 100_000_000_000_000_000L;

    static final Comparator<Order> BY_ID =
            Comparator.comparingLong(Order::record).thenComparingLong(order -> order.id);

    enum Stage {
        WAITING,
        /** It waits no longer, and is being checked. */
        RELEASED,
        ACTIVE
    }

    final long id;

    /** The record that released it, or 0 if none has. */
    long releasedAt;

    final Account account;
    final Instrument instrument;
    final Position position;
    final Side side;

    /** Null for the venue's own orders, which close a position and reserve nothing. */
    Session session;

    long ref;
    TimeInForce timeInForce = TimeInForce.ImmediateOrCancel;
    SelfTradeRule selfTradeRule = SelfTradeRule.CancelResting;
    boolean reduceOnly;
    boolean atMarket;
    Stage stage = Stage.ACTIVE;
    /** Null unless it is, or was, a stop. */
    WaitingOrders.TriggerQueue queue;

    long trigger;
    /** 0 unless it trails. */
    long distance;

    boolean isStopLoss;

    /** A stop that closes the whole position, whatever its size. */
    boolean whole;

    /** A stop that has run out of meetings, and waits for another turn. */
    boolean unfinished;

    /** The venue's order for the account that is being liquidated. */
    boolean liquidates;

    /** A bust's order whose pool has had a top-up or a payment. */
    boolean wasAided;
    /** Null unless it is an attached stop, or a parent. */
    Attachments.Stage attachment;

    /** Whether it brings its session's unclaimed stops to the position. */
    boolean claimsForPosition;

    Order parent;
    Order partner;
    String tag;
    boolean wasRenamed;
    boolean wasRenamedBeforeSix;
    /** Its last tag has been forgotten from a page. */
    boolean isForgotten;
    /** 0 for never. */
    long expiresAt;
    /** How much of its life venue time may have missed. */
    long missedNanos;

    long heldFeeBps;
    /** What was open when it was cancelled. */
    long cancelled;

    long display;
    long price;
    long reservedMark;
    long open;
    long filled;
    /** The sum of the notionals. */
    long filledValue;
    /** What the book shows; 0 unless the order rests. */
    long shown;
    /** The record in which it last joined the back of a level. */
    long joinedIn;

    BookSide.Level level;
    Order ahead;
    Order behind;

    Order(long id, Account account, Instrument instrument, Side side, long price, long quantity) {
        this.id = id;
        this.account = account;
        this.instrument = instrument;
        this.position = account.position(instrument);
        this.side = side;
        this.price = price;
        this.open = quantity;
    }

    /** The venue's own order, to close some of a position. */
    static Order closing(long id, Account account, Instrument instrument, long price, long quantity) {
        return new Order(id, account, instrument, account.position(instrument).closingSide(), price, quantity);
    }

    /** The number of the record that created it. */
    long record() {
        return isQuote() ? id % ID_PER_ENTRY : id;
    }

    long expiryNanos() {
        return expiresAt - missedNanos;
    }

    boolean isQuote() {
        return Numbers.between(id / ID_PER_ENTRY, 1, 20);
    }

    boolean waits() {
        return stage == Stage.WAITING;
    }

    boolean isStopLossReleasedAfter(long sequence) {
        return isStopLoss && releasedAt > sequence;
    }

    void judgeWhetherWhole() {
        whole = waits() && reduceOnly && open > instrument.maxQuantity - instrument.lot;
    }

    /** The less aggressive of two prices. */
    long milder(long one, long other) {
        return buys() ? Math.min(one, other) : Math.max(one, other);
    }

    /** From version 7, what is left of so much when it gives way to its account's position limit, once the account has traded that much more on this side. */
    long leftWithinLimit(long quantity, long traded) {
        long allowed = position.limit - (buys() ? position.size : -position.size) - traded;
        long excess = quantity - Math.max(0, allowed);
        return isBoundByLimit() && excess > 0 ? leftOf(quantity, excess) : quantity;
    }

    /** Whether an auction's count treats it as void. */
    boolean couldPassLimit() {
        return isBoundByLimit() && (buys() ? position.size : -position.size) + position.plain(side) > position.limit;
    }

    private boolean isBoundByLimit() {
        return position.limit >= 0 && !reduceOnly && account.venue.version >= 7;
    }

    /** For a stop. */
    boolean isArmed() {
        return attachment != Attachments.Stage.UNCLAIMED && attachment != Attachments.Stage.DORMANT;
    }

    /** As it was given. */
    long statedTrigger() {
        return distance != 0 ? distance : trigger;
    }

    boolean isPlainAndActive() {
        return stage == Stage.ACTIVE && !reduceOnly;
    }

    /** What stays open when it gives way by this much. */
    long leftAfter(long amount) {
        return leftOf(open, amount);
    }

    private long leftOf(long quantity, long amount) {
        boolean goesWhole = amount >= quantity
                || isQuote()
                || (!reduceOnly && instrument.down(price, quantity - amount) < instrument.minNotional);
        return goesWhole ? 0 : quantity - amount;
    }

    boolean buys() {
        return side == Side.Buy;
    }

    boolean mayRest() {
        return timeInForce == TimeInForce.GoodTillCancel || timeInForce == TimeInForce.PostOnly;
    }

    boolean crosses(long restingPrice) {
        return buys() ? price >= restingPrice : price <= restingPrice;
    }

    /** The best opposite order, or null if this one does not cross it. */
    Order crossed() {
        Order best = instrument.side(Numbers.opposite(side)).best();
        return best != null && crosses(best.price) ? best : null;
    }

    /** For a trader's order, once its session and time in force are set, and before it counts against its account. */
    void setReservation(Venue venue) {
        heldFeeBps = instrument.takerFeeBps;
        reservedMark = buys() ? Math.min(price, instrument.mark()) : Math.max(price, instrument.mark());
        if (instrument.perpetual) {
            long room = mayRest() ? Numbers.bps(reservedMark, session.firmBps) : 0;
            long firm = buys() ? reservedMark - room : reservedMark + room;
            reservedMark = instrument.clampPrice(firm);
            venue.countIf(room > 0, Case.FIRM_ORDER);
            venue.countIf(firm < reservedMark, Case.FIRM_BUY_CLAMPED);
            venue.countIf(firm > reservedMark, Case.FIRM_SELL_CLAMPED);
        }
    }

    /** Section 15. Null unless this open order is void. */
    CancelReason voidReason(Venue venue) {
        if (venue.rollingBack && (isQuote() || expiresAt != 0 || session.timerNanos != 0)) {
            return CancelReason.RulesChanged;
        }
        if (expiresAt != 0 && venue.nowNanos > expiryNanos()) {
            return venue.nowNanos > expiresAt ? CancelReason.Expired : CancelReason.VenueRestarted;
        }
        if (session.timerHasRunOut(venue)) {
            return CancelReason.TimerExpired;
        }
        if (isQuote() && account.protectionHasTripped()) {
            return CancelReason.Protection;
        }
        return stage == Stage.ACTIVE && hasLapsed() ? CancelReason.MarkMoved : null;
    }

    private boolean hasLapsed() {
        long mark = instrument.mark();
        long against = buys() ? reservedMark - mark : mark - reservedMark;
        return instrument.perpetual && against > Numbers.bps(mark, instrument.maintenanceMarginBps / 2);
    }

    /** Of an execution at this order's price, with this order as the maker. */
    long notionalAsMaker(long quantity) {
        return buys() ? instrument.down(price, quantity) : instrument.up(price, quantity);
    }

    int heldAssetId() {
        return instrument.perpetual || buys() ? instrument.quote.id : instrument.base.id;
    }

    long hold() {
        if (!instrument.perpetual && !buys()) {
            return instrument.baseAtoms(open);
        }
        long notional = instrument.up(price, open);
        long fee = Numbers.bps(notional, heldFeeBps);
        return fee + (instrument.perpetual ? instrument.up(Math.abs(price - reservedMark), open) : notional);
    }

    /** Changes the terms of an order whose claim on its account is counted. It takes the other's reserved mark and held rate. */
    void amend(long newPrice, long newOpen, Order reserving) {
        release();
        price = newPrice;
        open = newOpen;
        reservedMark = reserving.reservedMark;
        heldFeeBps = reserving.heldFeeBps;
        if (reserving == this) {
            reserve();
        } else {
            reserveAfterCheck();
        }
    }

    void lowerTo(long newOpen) {
        amend(price, newOpen, this);
    }

    void reserve() {
        count(1);
    }

    /** For an order that has just passed risk, or that waits. */
    void reserveAfterCheck() {
        boolean closing = position.isClosedBy(side, open);
        reserve();
        if (stage == Stage.ACTIVE && position.isIsolated()) {
            account.leverages.onReserved(position, closing || reduceOnly);
        }
    }

    Pool pool() {
        return account.poolOf(instrument);
    }

    void release() {
        count(-1);
    }

    /** Of a spot order. */
    int gainedAssetId() {
        return buys() ? instrument.base.id : instrument.quote.id;
    }

    private void count(int sign) {
        if (session == null || open == 0 || stage != Stage.ACTIVE) {
            return;
        }
        if (position.isIsolated()) {
            pool().holds += sign * hold();
            if (!reduceOnly) {
                pool().own.count(this, sign);
            }
            account.leverages.onLowered(pool(), -sign * open);
        } else {
            account.change(heldAssetId(), 0, sign * hold());
        }
        if (!instrument.perpetual) {
            return;
        }
        position.reduceOnlyOrders += reduceOnly ? sign : 0;
        if (buys()) {
            position.buys += sign * open;
            position.reducingBuys += reduceOnly ? sign * open : 0;
        } else {
            position.sells += sign * open;
            position.reducingSells += reduceOnly ? sign * open : 0;
        }
        account.perpetuals.onChange(position);
    }
}
