package meridian.reference.model;

import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

final class Order {
    final long id;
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
    void setReservedMark(Venue venue) {
        reservedMark = buys() ? Math.min(price, instrument.mark()) : Math.max(price, instrument.mark());
        if (instrument.perpetual && mayRest()) {
            long room = Numbers.bps(reservedMark, session.firmBps);
            long firm = buys() ? reservedMark - room : reservedMark + room;
            reservedMark = instrument.clampPrice(firm);
            venue.countIf(room > 0, Case.FIRM_ORDER);
            venue.countIf(firm < reservedMark, Case.FIRM_BUY_CLAMPED);
            venue.countIf(firm > reservedMark, Case.FIRM_SELL_CLAMPED);
        }
    }

    boolean hasLapsed() {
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
        long fee = Numbers.bps(notional, instrument.takerFeeBps);
        return fee + (instrument.perpetual ? instrument.up(Math.abs(price - reservedMark), open) : notional);
    }

    /** Changes the terms of an order whose claim on its account is counted. */
    void amend(long newPrice, long newOpen, long newReservedMark) {
        release();
        price = newPrice;
        open = newOpen;
        reservedMark = newReservedMark;
        reserve();
    }

    void lowerTo(long newOpen) {
        amend(price, newOpen, reservedMark);
    }

    void reserve() {
        count(1);
    }

    void release() {
        count(-1);
    }

    /** Of a spot order. */
    int gainedAssetId() {
        return buys() ? instrument.base.id : instrument.quote.id;
    }

    private void count(int sign) {
        if (session == null || open == 0) {
            return;
        }
        account.change(heldAssetId(), 0, sign * hold());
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
