package meridian.reference.model;

import java.util.function.ToLongFunction;

/** Some of an account's money in the margin asset, and the positions and orders that it stands behind (docs/rules/leverage.md). */
final class Pool {
    final Account account;
    /** Null for the cross pool. */
    final Position isolated;

    long liquidations;
    int stalls;

    // The rest is only for an isolated pool.
    long margin;
    long holds;
    final OwnMargin own = new OwnMargin(this);
    boolean stirred;
    /** By how much its open quantity has fallen in this record. */
    long lowered;

    Pool(Account account, Position isolated) {
        this.account = account;
        this.isolated = isolated;
    }

    boolean hasOwnMargin() {
        return isolated != null && account.venue.version >= 7;
    }

    /** What its margins count of one of its positions. */
    long exposure(Position position) {
        return hasOwnMargin() ? Math.abs(position.size) : position.exposure();
    }

    /** Its initial margin, as if no leverage had been chosen. */
    long listed() {
        return account.hasChosen
                ? sum(position -> position.listedInitialMargin(exposure(position))) + unreserved()
                : initial();
    }

    private long unreserved() {
        return hasOwnMargin() ? own.unreserved() : 0;
    }

    /** What a liquidation adds back to a negative equity. */
    long heldForOrders() {
        return hasOwnMargin() ? own.amount - own.cash() : holds();
    }

    long balance() {
        return isolated == null ? account.collateral.balance - account.collateral.isolated : margin;
    }

    long holds() {
        return isolated == null ? account.collateral.holds : holds;
    }

    long equity() {
        return isolated == null
                ? account.equity()
                : (hasOwnMargin() ? own.cash() : margin - holds) + isolated.unrealised();
    }

    long initial() {
        return isolated == null ? account.initial() : isolated.initialMargin(exposure(isolated)) + unreserved();
    }

    long maintenance() {
        return isolated == null ? account.maintenance() : isolated.maintenanceMargin(exposure(isolated)) + unreserved();
    }

    long free() {
        return Math.min(balance() - holds(), equity() - initial());
    }

    boolean isHealthy() {
        return equity() >= maintenance();
    }

    long spare() {
        Instrument book = isolated.instrument;
        long size = Math.abs(isolated.size);
        long rate = isolated.initialRate(size);
        long entry = Numbers.ceil(Math.abs(isolated.cost), rate, Numbers.BPS) - book.margin(size, rate);
        return margin - holds - initial() - Math.max(-isolated.unrealised(), entry);
    }

    /** What stands for {@code equity - initial} for an order that is not closing. */
    long forOpening(Order order) {
        return isolated == null ? equity() - initial() : spare() + (order.reduceOnly ? 0 : account.available());
    }

    /** At the listed rates. */
    long initialOfPositions() {
        return sum(position -> position.listedInitialMargin(Math.abs(position.size)));
    }

    long maintenanceOfPositions() {
        return sum(position -> position.maintenanceMargin(Math.abs(position.size)));
    }

    /** How many it has that are not flat. */
    long positions() {
        return sum(position -> position.size == 0 ? 0 : 1);
    }

    /** 0 if it has none. */
    long shortfall() {
        long least = hasOwnMargin() ? Math.min(own.amount, margin) : balance();
        return least < 0 && positions() == 0 ? -least : 0;
    }

    long sum(ToLongFunction<Position> figure) {
        return isolated != null
                ? figure.applyAsLong(isolated)
                : account.perpetuals.sum(position -> position.isIsolated() ? 0 : figure.applyAsLong(position));
    }
}
