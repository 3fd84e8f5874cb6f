package meridian.core.trading;

import meridian.core.state.Instrument;
import meridian.core.state.Position;

/** A pool's exact figures, over the positions that have been counted in. */
public final class Totals {
    private long cash;
    private long unrealised;
    private long losses;
    private long initial;
    /** The part of that which only a chosen leverage asks for. */
    private long chosen;

    private long maintenance;
    private long gross;
    private int positions;

    Totals() {}

    void clear() {
        cash = unrealised = losses = initial = chosen = maintenance = gross = positions = 0;
    }

    /** @param cash the balance less holds */
    void setCash(long cash) {
        this.cash = cash;
    }

    void count(Instrument perpetual, Position position, long exposure, int chosenBps) {
        count(perpetual, position, exposure, chosenBps, 1);
    }

    /** Counts a position in (1) or out (-1) for a liquidation, so with no orders and at the listed rates. */
    void countAlone(Instrument perpetual, Position position, int sign) {
        if (position.size() != 0) {
            count(perpetual, position, Math.abs(position.size()), 0, sign);
        }
    }

    private void count(Instrument perpetual, Position position, long exposure, int chosenBps, int sign) {
        long profit = position.unrealised(perpetual);
        unrealised += sign * profit;
        losses += sign * Math.max(0, -profit);
        long required = MarginRates.initial(perpetual, exposure, chosenBps);
        initial += sign * required;
        chosen += chosenBps == 0 ? 0 : sign * (required - MarginRates.initial(perpetual, exposure, 0));
        maintenance += sign * MarginRates.maintenance(perpetual, exposure);
        gross += sign * perpetual.up(perpetual.referencePrice(), Math.abs(position.size()));
        positions += sign;
    }

    /** Adds to both margins. */
    void require(long amount) {
        initial += amount;
        maintenance += amount;
    }

    void copy(Totals other) {
        cash = other.cash;
        unrealised = other.unrealised;
        losses = other.losses;
        initial = other.initial;
        chosen = other.chosen;
        maintenance = other.maintenance;
        gross = other.gross;
        positions = other.positions;
    }

    public long equity() {
        return Math.addExact(cash, unrealised);
    }

    public long initial() {
        return initial;
    }

    public long maintenance() {
        return maintenance;
    }

    public long aboveMaintenance() {
        return equity() - maintenance;
    }

    long aboveInitial() {
        return Math.subtractExact(equity(), initial);
    }

    /** The same at the listed rates. Only the opening of orders and withdrawals go by a chosen leverage. */
    long aboveListed() {
        return aboveInitial() + chosen;
    }

    public long gross() {
        return gross;
    }

    public long free() {
        return Math.min(cash, aboveInitial());
    }

    /** Whether waiting any longer would put the fund at risk. Funding rounds up on each position. */
    boolean isUrgent() {
        return equity() < 0 || 2 * equity() < maintenance + positions;
    }

    long unrealised() {
        return unrealised;
    }

    /** Of the positions that have lost. */
    long losses() {
        return losses;
    }

    int positions() {
        return positions;
    }
}
