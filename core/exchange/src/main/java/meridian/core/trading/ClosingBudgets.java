package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Version;

/** What an order that only closes may cost. A chosen leverage plays no part in that from version 7. docs/solvency.md has the argument. */
final class ClosingBudgets {
    static final long NOTHING = -1;

    private final Version version;
    private final Margin margin;

    ClosingBudgets(State state, Margin margin) {
        this.version = state.version;
        this.margin = margin;
    }

    /** Equity less the initial margin that a close is judged by. */
    long aboveInitial(Ticket close) {
        boolean ignoresAChoice = version.active() >= 7 && close.account.choosesMargin();
        return ignoresAChoice ? totals(close).aboveListed() : margin.aboveInitial(close);
    }

    /** Whether the pool would still meet its initial margin if it paid that much and closed nothing. */
    boolean isAmple(Ticket close, long cost) {
        return !margin.isUnpriced(close.account.id())
                && (margin.meetsInitial(close, cost)
                        || (version.active() >= 7 && close.account.choosesMargin() && aboveInitial(close) >= cost));
    }

    boolean affords(Ticket close, long quantity, long hold, boolean mayRest) {
        if (isAmple(close, hold + close.instrument().slack())) {
            return true;
        }
        boolean staysHealthy = margin.meetsMaintenance(close, mayRest ? hold : 0);
        if (staysHealthy && hold <= least(close.instrument(), quantity)) {
            return true;
        }
        boolean mayAskForMore =
                version.active() >= 7 ? staysHealthy || !mayRest : staysHealthy && !mayRest && version.active() == 6;
        return mayAskForMore && hold <= of(close, quantity);
    }

    /** Is {@link #NOTHING} if the pool is too near bankruptcy to pay for the rounding. */
    long of(Ticket close, long quantity) {
        long exposure = close.isIsolated() ? margin.isolated.exposure(close.position) : close.position.exposure();
        if (version.active() >= 7) {
            return of(close, quantity, totals(close), exposure);
        }
        Instrument perpetual = close.instrument();
        return isAmple(close, 0)
                ? keepingInitial(perpetual, quantity, exposure, margin.aboveInitial(close))
                : least(perpetual, quantity);
    }

    /** As it would be if the cross pool had no orders. */
    long withoutOrders(Ticket close, long quantity) {
        return of(close, quantity, alone(close), Math.abs(close.position.size()));
    }

    Totals alone(Ticket close) {
        Totals alone = margin.ofPositionsAlone(close.account, close.pool());
        alone.setCash(close.cash() + close.holds());
        return alone;
    }

    private long of(Ticket close, long quantity, Totals pool, long exposure) {
        Instrument perpetual = close.instrument();
        long spendable = pool.equity() - perpetual.slack();
        if (spendable < 0) {
            return NOTHING;
        }
        long freed = MarginRates.at(MarginRates.maintenanceBps(perpetual, exposure), perpetual, quantity);
        long share = Arithmetic.truncate(spendable, freed, pool.maintenance());
        long least = least(perpetual, quantity);
        boolean isUnpriced = margin.isUnpriced(close.account.id());
        if (pool.aboveMaintenance() < 0) {
            return isUnpriced ? Math.min(least, share) : share;
        }
        if (isUnpriced) {
            return least;
        }
        long keepsInitial = keepingInitial(perpetual, quantity, exposure, Math.max(0, pool.aboveListed()));
        return pool.aboveListed() < 0 ? Math.min(keepsInitial, Math.max(least, share)) : keepsInitial;
    }

    private static long keepingInitial(Instrument perpetual, long quantity, long exposure, long aboveInitial) {
        long freed = MarginRates.at(MarginRates.initialBps(perpetual, exposure, 0), perpetual, quantity);
        return Math.max(least(perpetual, quantity), aboveInitial + freed - perpetual.slack());
    }

    /** The maintenance margin that it frees, which any healthy account may spend. */
    private static long least(Instrument perpetual, long quantity) {
        return MarginRates.at(perpetual.maintenanceMarginBps(), perpetual, quantity);
    }

    private Totals totals(Ticket close) {
        return close.isIsolated() ? margin.isolated.exact(close) : margin.exact(close.account.id());
    }
}
