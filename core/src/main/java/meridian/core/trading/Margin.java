package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Balances;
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
 * each account also carries a <i>worst case</i>: initial margin less unrealised profit, with every mark at the harmful
 * end of a corridor around its anchor. Orders and fills adjust it in constant time, and cash that covers it surely covers
 * the exact figure. It can only ever say yes early, so it never shows in an output. When a mark, together with its
 * funding, leaves the corridor, a new <i>era</i> starts, and each account works its worst case out again when next asked.
 */
public final class Margin {
    private final Account asked;
    private final Position visited;
    private final Balances balances;
    private final Positions positions;
    private final Instruments instruments;
    private final Totals totals = new Totals();
    private long era = 1;

    /** An account's exact figures. Valid until the next call to {@link Margin}. */
    public static final class Totals {
        private long cash;
        private long unrealised;
        private long initial;
        private long maintenance;
        private long gross;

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
    }

    public Totals exact(int account) {
        Numbers ids = positions.ids(account);
        totals.cash = cash(account);
        totals.unrealised = 0;
        totals.initial = 0;
        totals.maintenance = 0;
        totals.gross = 0;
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
        return !surelyCovers(account, cash(account.id())) && exact(account.id()).equity() < totals.maintenance();
    }

    /** Whether at least this much of the asset is free. */
    public boolean hasFree(int account, int asset, long amount) {
        return hasFree(asked.moveTo(account), asset, balances.unheld(account, asset), amount);
    }

    boolean hasFree(Account account, int asset, long unheld, long amount) {
        return amount <= unheld
                && (asset != Assets.MARGIN_ASSET
                        || surelyCovers(account, unheld - amount)
                        || exact(account.id()).free() >= amount);
    }

    /** Whether the account can afford an order that takes its exposure from one figure to another, and a loss at once. */
    boolean affords(Account account, Instrument perpetual, long exposureBefore, long exposureAfter, long loss) {
        // An order that adds no exposure needs only equity, so the margin for this position at least may be left out.
        long moreExposure = exposureAfter > exposureBefore ? exposureAfter - exposureBefore : -exposureBefore;
        long moreMargin = moreExposure * perpetual.worstUnitMargin();
        if (surelyCovers(account, Math.subtractExact(cash(account.id()), loss + moreMargin))) {
            return true;
        }
        long equity = Math.subtractExact(exact(account.id()).equity(), loss);
        return exposureAfter > exposureBefore
                ? equity >= totals.initial() - initial(perpetual, exposureBefore) + initial(perpetual, exposureAfter)
                : equity >= 0;
    }

    void addOpen(Ticket ticket, Side side, long change, boolean reduceOnly) {
        Position position = ticket.position;
        long exposureBefore = position.exposure(0, 0);
        position.addOpen(side, change, reduceOnly);
        ticket.account.addWorstCase(
                (position.exposure(0, 0) - exposureBefore) * ticket.instrument().worstUnitMargin());
    }

    void move(Ticket ticket, long size, long cost) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        long before = worstCase(perpetual, position);
        position.move(size, cost, perpetual.fundingIndex());
        ticket.account.addWorstCase(Math.subtractExact(worstCase(perpetual, position), before));
    }

    void onNewMark(Instrument perpetual) {
        long anchor = perpetual.anchorPrice();
        long drift = perpetual.notional(Math.abs(perpetual.referencePrice() - anchor), 1)
                + Math.abs(perpetual.fundingIndex() - perpetual.anchorFundingIndex());
        if (drift > perpetual.notional(perpetual.corridor(), 1)) {
            era++;
            // Markets move together: were only this one anchored anew, each of the others would soon end an era too.
            for (int id = 1; id <= instruments.highestRow(); id++) {
                if (instruments.exists(id)) {
                    instruments.listed(id).anchor();
                }
            }
        }
    }

    private long cash(int account) {
        return balances.unheld(account, Assets.MARGIN_ASSET);
    }

    private boolean surelyCovers(Account account, long cash) {
        if (account.worstCaseEra() != era) {
            renewWorstCase(account);
        }
        return cash >= account.worstCase();
    }

    private void renewWorstCase(Account account) {
        Numbers ids = positions.ids(account.id());
        long sum = 0;
        for (int index = 0; index < ids.size; index++) {
            int id = ids.values[index];
            sum = Math.addExact(sum, worstCase(instruments.listed(id), visited.find(account.id(), id)));
        }
        account.setWorstCase(sum, era);
    }

    private long worstCase(Instrument perpetual, Position position) {
        long anchor = perpetual.anchorPrice();
        long worstMark = anchor - Long.signum(position.size()) * perpetual.corridor();
        return Math.subtractExact(
                position.exposure(0, 0) * perpetual.worstUnitMargin(),
                position.unrealisedAt(perpetual, worstMark, perpetual.anchorFundingIndex()));
    }

    private static long initial(Instrument perpetual, long exposure) {
        return Instrument.ceilBps(
                perpetual.notional(perpetual.referencePrice(), exposure), perpetual.initialMarginBps());
    }
}
