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
    long open;
    long filled;
    long filledValue;
    /** What the book shows; 0 unless the order rests. */
    long shown;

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

    boolean buys() {
        return side == Side.Buy;
    }

    boolean mayRest() {
        return timeInForce == TimeInForce.GoodTillCancel || timeInForce == TimeInForce.PostOnly;
    }

    boolean crosses(long restingPrice) {
        return buys() ? price >= restingPrice : price <= restingPrice;
    }

    int heldAssetId() {
        return buys() ? instrument.quote.id : instrument.base.id;
    }

    long hold() {
        long notional = instrument.notional(price, open);
        return buys() ? notional + Numbers.fee(notional, instrument.takerFeeBps) : instrument.baseAtoms(open);
    }

    /** Changes the terms of an order whose claim on its account is counted. */
    void amend(long newPrice, long newOpen) {
        release();
        price = newPrice;
        open = newOpen;
        reserve();
    }

    void reserve() {
        count(1);
    }

    void release() {
        count(-1);
    }

    private void count(int sign) {
        if (session == null) {
            return;
        }
        if (!instrument.perpetual) {
            account.funds(heldAssetId()).holds += sign * hold();
        } else if (buys()) {
            position.buys += sign * open;
            position.reduceOnlyBuys += reduceOnly ? sign * open : 0;
        } else {
            position.sells += sign * open;
            position.reduceOnlySells += reduceOnly ? sign * open : 0;
        }
    }
}
