package meridian.reference.model;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.Side;

/** An account's position in a perpetual, and the quantities of its open orders there (section 7). */
final class Position {
    final List<Order> attached = new ArrayList<>(0);
    Instrument instrument;

    long size;
    long cost;
    long buys;
    long sells;
    /** The parts of {@link #buys} and {@link #sells} that are reduce-only. */
    long reducingBuys;

    long reducingSells;
    int reduceOnlyOrders;
    boolean countedAsHolding;
    boolean awaitsSorting;

    /** Its part of the sums that its account's {@link Positions} keep. */
    long countedUnrealised;

    long countedInitialMargin;
    long countedMaintenanceMargin;
    long countedNotionalThousands;
    /** Whether its account has a choice for this book, which then has the next two. */
    boolean chosen;

    boolean isolates;
    int leverage;

    /** An operator's, or -1. */
    long limit = -1;

    private Positions owner;
    private Pool ownPool;

    private long paid;

    Position in(Instrument newInstrument, Positions newOwner) {
        owner = newOwner;
        instrument = newInstrument;
        return this;
    }

    long owed() {
        long sincePaid = instrument.fundingIndex - paid;
        return sincePaid == 0 ? 0 : instrument.fundingMultiplier.up(sincePaid, size);
    }

    long unrealised() {
        return size == 0 ? 0 : instrument.down(instrument.mark(), size) - cost - owed();
    }

    /** The position that the orders on this side could build, were nothing opposite closed first. */
    long reach(Side side) {
        return side == Side.Buy ? buys + Math.max(size, 0) : sells + Math.max(-size, 0);
    }

    long exposure() {
        return Math.max(reach(Side.Buy), reach(Side.Sell));
    }

    int accountId() {
        return owner.account.id;
    }

    boolean isIsolated() {
        return owner != null && (chosen ? isolates : owner.account.usuallyIsolates);
    }

    /** Only for a perpetual. */
    Pool pool() {
        if (isIsolated() && ownPool == null) {
            ownPool = new Pool(owner.account, this);
        }
        return isIsolated() ? ownPool : owner.account.cross;
    }

    void setLeverage(int hundredths) {
        leverage = hundredths;
        owner.onChange(this);
    }

    long initialRate(long exposure) {
        return Math.max(instrument.initialRate(exposure), leverage == 0 ? 0 : Numbers.ceil(Numbers.MILLION, leverage));
    }

    /** At least what its exposure is worth. Only {@link HealthWatch} needs it. */
    long notionalThousands() {
        long exposure = exposure();
        return exposure == 0 ? 0 : 1 + instrument.up(instrument.mark(), exposure) / 1_000;
    }

    long initialMargin() {
        return initialMargin(exposure());
    }

    long initialMargin(long exposure) {
        return exposure == 0 ? 0 : instrument.margin(exposure, initialRate(exposure)) + instrument.slack();
    }

    long listedInitialMargin(long exposure) {
        return exposure == 0 ? 0 : instrument.margin(exposure, instrument.initialRate(exposure)) + instrument.slack();
    }

    long maintenanceMargin() {
        return maintenanceMargin(exposure());
    }

    long maintenanceMargin(long exposure) {
        return exposure == 0
                ? 0
                : instrument.margin(exposure, instrument.maintenanceRate(exposure)) + instrument.slack();
    }

    /** How much of the position an order on this side opposes. */
    long opposite(Side side) {
        return Math.max(0, side == Side.Buy ? -size : size);
    }

    long open(Side side) {
        return side == Side.Buy ? buys : sells;
    }

    long reducing(Side side) {
        return side == Side.Buy ? reducingBuys : reducingSells;
    }

    long plain(Side side) {
        return open(side) - reducing(side);
    }

    /** Whether one more order, of any quantity at all, would be a closing one. */
    boolean isClosedBy(Side side, long quantity) {
        return quantity > 0 && quantity <= opposite(side) - plain(side);
    }

    Side closingSide() {
        return size > 0 ? Side.Sell : Side.Buy;
    }

    /** Returns what is to be taken from the balance. */
    long payFunding() {
        long owed = owed();
        paid = instrument.fundingIndex;
        owner.onChange(this);
        return owed;
    }

    /** Returns what the balance gains, before funding and fees. */
    long settle(Side side, long quantity, long notional) {
        long sign = side == Side.Buy ? 1 : -1;
        long closed = Math.min(quantity, opposite(side));
        long released = closed == 0 ? 0 : Numbers.towardZero(cost, closed, Math.abs(size));
        long opened = Numbers.towardZero(notional, quantity - closed, quantity);
        cost += sign * opened - released;

        instrument.openInterest -= Math.max(0, size);
        size += sign * quantity;
        instrument.openInterest += Math.max(0, size);
        owner.onChange(this);
        return -sign * (notional - opened) - released;
    }
}
