package meridian.core.trading;

import static meridian.core.store.Invariant.invariant;

import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Balances;
import meridian.core.state.Drift;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Position;
import meridian.core.state.Positions;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.store.Numbers;
import meridian.protocol.sbe.Side;

/**
 * Cross margin over all of an account's perpetuals.
 *
 * <p>The exact figures visit every position, which is too slow for each order of an account that quotes 200 books. So
 * each account also carries an estimate of its <i>requirement</i>, which is initial margin less unrealised profit. Orders
 * and fills adjust it in constant time, and {@link Drift} bounds what moving marks can have done to it since it was last
 * exact. Only when the cash is within that doubt of the estimate are the positions visited, which makes it exact again.
 * So the estimate never shows in an output.
 */
public final class Margin {
    private final Account asked;
    private final Position visited;
    private final Balances balances;
    private final Positions positions;
    private final Instruments instruments;
    private final Drift drift;
    private final Totals totals = new Totals();

    /** An account's exact figures. Valid until the next call to {@link Margin}. */
    public static final class Totals {
        private long cash;
        private long unrealised;
        private long initial;
        private long maintenance;
        private long gross;
        private int positions;

        public long equity() {
            return Math.addExact(cash, unrealised);
        }

        public long initial() {
            return initial;
        }

        public long maintenance() {
            return maintenance;
        }

        public long gross() {
            return gross;
        }

        public long free() {
            return Math.min(cash, Math.subtractExact(equity(), initial));
        }
    }

    public Margin(State state) {
        this.asked = new Account(state.accounts);
        this.visited = new Position(state.positions);
        this.balances = state.balances;
        this.positions = state.positions;
        this.instruments = state.instruments;
        this.drift = state.drift;
    }

    public Totals exact(int account) {
        Numbers ids = positions.ids(account);
        totals.cash = cash(account);
        totals.unrealised = 0;
        totals.initial = 0;
        totals.maintenance = 0;
        totals.gross = 0;
        totals.positions = ids.size;
        for (int index = 0; index < ids.size; index++) {
            int id = ids.values[index];
            Instrument perpetual = instruments.listed(id);
            Position position = visited.find(account, id);
            long value = perpetual.notional(perpetual.referencePrice(), Math.abs(position.size()));
            totals.unrealised = Math.addExact(totals.unrealised, position.unrealised(perpetual));
            totals.initial += initial(perpetual, position.exposure(0, 0));
            totals.maintenance += Instrument.ceilBps(value, perpetual.maintenanceMarginBps());
            totals.gross += value;
        }
        return totals;
    }

    public boolean isBelowMaintenance(Account account) {
        return !surelyCovers(account, cash(account.id())) && renew(account).equity() < totals.maintenance();
    }

    /** Whether at least this much of the asset is free. */
    public boolean hasFree(int account, int asset, long amount) {
        return hasFree(asked.moveTo(account), asset, balances.unheld(account, asset), amount);
    }

    boolean hasFree(Account account, int asset, long unheld, long amount) {
        return amount <= unheld && (asset != Assets.MARGIN_ASSET || covers(account, unheld - amount));
    }

    /** Whether the account can afford an order that takes its exposure from one figure to another, and a loss at once. */
    boolean affords(Account account, Instrument perpetual, long exposureBefore, long exposureAfter, long loss) {
        // An order that adds no exposure needs only equity, so the margin for this position at least may be left out.
        long moreExposure = exposureAfter > exposureBefore ? exposureAfter - exposureBefore : -exposureBefore;
        long cash = Math.subtractExact(cash(account.id()), loss);
        if (surelyCovers(account, Math.subtractExact(cash, roughInitial(perpetual, moreExposure) + 1))) {
            return true;
        }
        return moreExposure > 0
                ? covers(account, cash - initial(perpetual, exposureAfter) + initial(perpetual, exposureBefore))
                : renew(account).equity() >= loss;
    }

    void addOpen(Ticket ticket, Side side, long change, boolean reduceOnly) {
        Position position = ticket.position;
        long exposureBefore = position.exposure(0, 0);
        position.addOpen(side, change, reduceOnly);
        long moreMargin = roughInitial(ticket.instrument(), position.exposure(0, 0) - exposureBefore);
        ticket.account.addRequirement(moreMargin, Math.abs(moreMargin), 1);
    }

    void move(Ticket ticket, long size, long cost) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        long traded = perpetual.notional(perpetual.referencePrice(), Math.abs(size - position.size()));
        long exposureBefore = position.exposure(0, 0);
        long unrealisedBefore = position.unrealised(perpetual);
        position.move(size, cost, perpetual.fundingIndex());
        long moreMargin = roughInitial(perpetual, position.exposure(0, 0) - exposureBefore);
        long moreUnrealised = Math.subtractExact(position.unrealised(perpetual), unrealisedBefore);
        ticket.account.addRequirement(Math.subtractExact(moreMargin, moreUnrealised), Math.abs(moreMargin) + traded, 1);
    }

    private long cash(int account) {
        return balances.unheld(account, Assets.MARGIN_ASSET);
    }

    /** Whether this much cash meets the account's exact requirement. */
    private boolean covers(Account account, long cash) {
        if (Math.abs(surplus(account, cash)) <= account.doubt(drift)) {
            renew(account);
        }
        return surplus(account, cash) >= 0;
    }

    private boolean surelyCovers(Account account, long cash) {
        return surplus(account, cash) > account.doubt(drift);
    }

    private static long surplus(Account account, long cash) {
        return Math.subtractExact(cash, account.requirement());
    }

    private Totals renew(Account account) {
        exact(account.id());
        long requirement = Math.subtractExact(totals.initial, totals.unrealised);
        invariant(Math.abs(surplus(account, requirement)) <= account.doubt(drift), "an estimate is within its doubt");
        account.clearRequirement(drift);
        account.addRequirement(requirement, totals.initial + totals.gross, totals.positions);
        return totals;
    }

    /** For an exposure of either sign. It is out by less than an atom. */
    private static long roughInitial(Instrument perpetual, long exposure) {
        return Instrument.fee(perpetual.notional(perpetual.referencePrice(), exposure), perpetual.initialMarginBps());
    }

    private static long initial(Instrument perpetual, long exposure) {
        return Instrument.ceilBps(
                perpetual.notional(perpetual.referencePrice(), exposure), perpetual.initialMarginBps());
    }
}
