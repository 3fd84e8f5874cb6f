package meridian.reference.model;

import static meridian.reference.model.Numbers.BPS;
import static meridian.reference.model.Numbers.ceil;

import java.util.function.LongUnaryOperator;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** How an isolated pool's money is divided between its position and its orders (docs/rules/leverage.md, "Own margin from version 7"). */
final class OwnMargin {
    /** The rules' {@code own}. */
    long amount;

    long reserve;

    private final Pool pool;

    /** Of the plain orders, at their reserved marks. */
    private long buysWorth;

    private long sellsWorth;

    /** The position before a fill, and whether the fill's side opened then. */
    record BeforeFill(long own, long size, long cost, long opposite, boolean sideOpened) {}

    OwnMargin(Pool pool) {
        this.pool = pool;
    }

    long money() {
        return pool.margin - pool.holds;
    }

    long cash() {
        return Math.min(amount, money() - reserve);
    }

    /** For a plain order, under any version. */
    void count(Order order, int sign) {
        long worth = sign * order.instrument.up(order.reservedMark, order.open);
        if (order.buys()) {
            buysWorth += worth;
        } else {
            sellsWorth += worth;
        }
    }

    long wanted() {
        return wanted(need());
    }

    /** With one more order, which does not count yet. */
    long wantedWith(Order order, long reservedMark) {
        long worth = order.instrument.up(reservedMark, order.open);
        return wanted(Math.max(need(order.side, order.open, worth), need(Numbers.opposite(order.side), 0, 0)));
    }

    long allowed() {
        return money() - amount + pool.account.available();
    }

    /** Sets the reserve, and returns what the pool must then take from the cross pool. */
    long reserveWhatIsWanted() {
        reserve = wanted();
        return Math.max(0, amount + reserve - money());
    }

    /** Returns what the pool gives back. */
    long shrink() {
        if (pool.isolated.size == 0) {
            amount = 0;
        }
        if (pool.isolated.exposure() == 0) {
            reserve = 0;
            return pool.margin;
        }
        reserve = Math.min(wanted(), Math.max(reserve, money() - amount));
        return Math.max(0, money() - amount - reserve);
    }

    long fullMargin(LongUnaryOperator rateOfSize) {
        Position position = pool.isolated;
        long size = Math.abs(position.size);
        if (size == 0) {
            return 0;
        }
        long rate = rateOfSize.applyAsLong(size);
        long atEntry = ceil(Math.abs(position.cost), rate, BPS);
        return Math.max(atEntry, position.instrument.margin(size, rate) - position.unrealised())
                + position.instrument.slack();
    }

    void onActivation() {
        Position position = pool.isolated;
        long need = need();
        if (need == 0) {
            amount = pool.margin;
        } else {
            pool.account.venue.count(Case.OWN_MARGIN_AT_ACTIVATION);
            amount = position.size == 0
                    ? 0
                    : Math.max(money() - need, Math.min(money(), fullMargin(position::initialRate)));
        }
        reserve = Math.max(0, money() - amount);
    }

    long unreserved() {
        return Math.max(0, Math.max(maintenance(Side.Buy), maintenance(Side.Sell)) - reserve);
    }

    BeforeFill beforeFill(Side side) {
        Position position = pool.isolated;
        long opposite = position.opposite(side);
        return new BeforeFill(
                amount, Math.abs(position.size), position.cost, opposite, position.plain(side) > opposite);
    }

    void afterFill(
            BeforeFill before,
            Order order,
            Liquidity liquidity,
            Settlement.Execution execution,
            Settlement.Money money) {
        long quantity = execution.quantity();
        long closed = Math.min(quantity, before.opposite);
        long kept = before.own - money.funding();
        long left = kept + money.proceeds() - money.fee();
        long part = closed == before.size
                ? 0
                : kept - Numbers.towardZero(kept - order.instrument.slack(), closed, before.size);
        if (order.liquidates) {
            amount = left;
            return;
        }
        if (liquidity == Liquidity.Bust) {
            amount = closed == quantity && !order.wasAided ? Math.min(left, Math.max(part, forInitial())) : left;
        } else {
            boolean opens = order.session != null && !order.reduceOnly && before.sideOpened;
            amount = closed == 0 ? kept : Math.min(part, Math.max(left, money() - (opens ? need() : reserve)));
            if (closed < quantity) {
                enter(before, order, execution, quantity - closed);
            }
        }
    }

    private void enter(BeforeFill before, Order order, Settlement.Execution execution, long opened) {
        Position position = pool.isolated;
        Instrument book = position.instrument;
        long rate = position.initialRate(Math.abs(position.size));
        boolean adds = before.opposite == 0 && before.size > 0;
        long extra = adds ? ceil(Math.abs(before.cost), rate - position.initialRate(before.size), BPS) : book.slack();
        long worse = Math.max(0, (order.buys() ? 1 : -1) * (execution.price() - order.reservedMark));
        long entered = amount
                + extra
                + ceil(Numbers.towardZero(execution.notional(), opened, execution.quantity()), rate, BPS);
        long reserved = amount + extra + ceil(book.up(order.reservedMark, opened), rate, BPS) + book.up(worse, opened);
        amount = Math.min(pool.margin, Math.max(entered, Math.min(forInitial(), Math.max(reserved, money() - need()))));
        reserve = Math.max(0, Math.min(reserve, money() - amount));
    }

    /** The own margin with which the position alone meets its initial margin. */
    private long forInitial() {
        Position position = pool.isolated;
        return position.initialMargin(Math.abs(position.size)) - position.unrealised();
    }

    private long wanted(long need) {
        return need == 0 ? 0 : need + Math.max(0, forInitial() - amount);
    }

    private long maintenance(Side side) {
        Position position = pool.isolated;
        long opening = position.plain(side) - position.opposite(side);
        if (opening <= 0) {
            return 0;
        }
        long held = Math.abs(position.size) - position.opposite(side);
        long value = ceil(side == Side.Buy ? buysWorth : sellsWorth, opening, position.plain(side));
        return ceil(value, position.instrument.maintenanceRate(held + opening), BPS);
    }

    private long need() {
        return Math.max(need(Side.Buy, 0, 0), need(Side.Sell, 0, 0));
    }

    private long need(Side side, long morePlain, long moreWorth) {
        Position position = pool.isolated;
        Instrument book = position.instrument;
        long plain = position.plain(side) + morePlain;
        long opening = plain - position.opposite(side);
        if (opening <= 0) {
            return 0;
        }
        long held = Math.abs(position.size) - position.opposite(side);
        long worth = (side == Side.Buy ? buysWorth : sellsWorth) + moreWorth;
        long rate = position.initialRate(held + opening);
        long value = ceil(Math.max(worth, book.up(book.mark(), plain)), opening, plain);
        long uplift = held == 0
                ? 0
                : ceil(
                        Math.max(Math.abs(position.cost), book.up(book.mark(), held)),
                        rate - position.initialRate(held),
                        BPS);
        return ceil(value, rate, BPS) + uplift + 2 * book.slack();
    }
}
