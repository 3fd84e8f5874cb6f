package meridian.core.trading;

import static meridian.core.state.MarginChoices.CROSS;
import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.Balances;
import meridian.core.state.Drift;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.Positions;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.store.Numbers;

/**
 * The margin of an account's cross pool, which has all of its perpetuals that it does not isolate. A method that takes a ticket
 * or a pool answers for that pool, whichever it is.
 *
 * <p>The exact figures visit every position, which is too slow for each order of an account that quotes 200 books. So
 * each account also carries an estimate of its <i>requirement</i>, which is initial margin less unrealised profit. Orders
 * and fills adjust it in constant time, and {@link Drift} bounds what moving marks can have done to it since it was last
 * exact. Only when the cash is within that doubt of the estimate are the positions visited, which makes it exact again.
 * So the estimate never shows in an output.
 */
public final class Margin {
    public final IsolatedMargin isolated;

    private final MarginChoices choices;
    private final State state;
    private final Account asked;
    private final Position visited;
    private final Balances balances;
    private final Positions positions;
    private final Instruments instruments;
    private final Drift drift;
    private final Totals totals = new Totals();
    private final Renewals renewals;

    public Margin(State state) {
        this.state = state;
        this.choices = state.choices;
        this.isolated = new IsolatedMargin(state);
        this.asked = new Account(state.accounts);
        this.visited = new Position(state.positions);
        this.balances = state.balances;
        this.positions = state.positions;
        this.instruments = state.instruments;
        this.drift = state.drift;
        this.renewals = new Renewals(state);
    }

    /** Valid until the next call to this class. */
    public Totals exact(int account) {
        Numbers rows = positions.rowsToValue(account);
        state.visits += rows.size;
        totals.clear();
        totals.setCash(cash(account));
        boolean chooses = choices.hasAny(account);
        for (int index = 0; index < rows.size; index++) {
            visited.moveTo(rows.values[index]);
            int row = chooses ? choices.rowOf(account, visited.id()) : NONE;
            if (row == NONE || !choices.isIsolated(row)) {
                int chosenBps = row == NONE ? 0 : choices.chosenBps(row);
                totals.count(instruments.listed(visited.id()), visited, visited.exposure(), chosenBps);
            }
        }
        return totals;
    }

    /** Likewise, for a pool that has had an order. */
    public Totals exact(int account, int pool) {
        return pool == CROSS ? exact(account) : isolated.exact(pool);
    }

    /** With no margin for open orders, whose holds still count. Valid until the next call to this class. */
    Totals ofPositionsAlone(Account owner, int pool) {
        if (pool != CROSS) {
            return isolated.ofPositionAlone(pool);
        }
        int account = owner.id();
        Numbers rows = positions.rowsToValue(account);
        state.visits += rows.size;
        totals.clear();
        totals.setCash(cash(account));
        for (int index = 0; index < rows.size; index++) {
            visited.moveTo(rows.values[index]);
            if (choices.poolOf(owner, visited.id()) == CROSS) {
                totals.countAlone(instruments.listed(visited.id()), visited, 1);
            }
        }
        return totals;
    }

    public boolean isHealthy(Account account) {
        return meetsMaintenance(account, 0);
    }

    boolean isHealthy(Account account, int pool) {
        return pool == CROSS
                ? isHealthy(account)
                : pool == NONE || isolated.exact(pool).aboveMaintenance() >= 0;
    }

    /** Whether it would be, with this much less equity. */
    boolean meetsMaintenance(Ticket ticket, long cost) {
        return ticket.isIsolated() ? aboveMaintenance(ticket) >= cost : meetsMaintenance(ticket.account, cost);
    }

    private boolean meetsMaintenance(Account account, long cost) {
        return surelyCovers(account, cash(account.id()) - cost) || aboveMaintenance(account) >= cost;
    }

    /** Equity less maintenance margin, exactly. */
    long aboveMaintenance(Ticket ticket) {
        return ticket.isIsolated() ? isolated.exact(ticket).aboveMaintenance() : aboveMaintenance(ticket.account);
    }

    private long aboveMaintenance(Account account) {
        if (!renewals.knowsRelief(account)) {
            renew(account);
        }
        return surplus(account, cash(account.id())) + renewals.relief(account);
    }

    /** For an order on a perpetual. */
    boolean meetsInitial(Ticket ticket, long cost) {
        return ticket.isIsolated() ? aboveInitial(ticket) >= cost : covers(ticket.account, ticket.held.unheld() - cost);
    }

    boolean meetsInitial(Account account, long cost) {
        return covers(account, cash(account.id()) - cost);
    }

    /** By the estimate alone, so it may say yes wrongly. */
    boolean mayMeetInitial(Account account, long cost) {
        return surplus(account, cash(account.id()) - cost) >= -account.doubt(drift);
    }

    /** Whether an order that is not closing may cost this much. It is cheaper than {@link #forOpening}. */
    boolean mayOpen(Ticket ticket, long cost, boolean reduceOnly) {
        if (!ticket.isIsolated()) {
            return meetsInitial(ticket, cost);
        }
        if (reduceOnly && isolated.keepsOrdersApart()) {
            return false;
        }
        long topUp = cost - isolated.spare(ticket);
        return topUp <= 0 || (!reduceOnly && hasFree(ticket.account, Assets.MARGIN_ASSET, ticket.held.unheld(), topUp));
    }

    /** The most that such an order may cost. A reduce-only one gets nothing from the cross pool, which would then pay an isolated loss. */
    long forOpening(Ticket ticket, boolean reduceOnly) {
        if (!ticket.isIsolated()) {
            return aboveInitial(ticket.account);
        }
        if (reduceOnly) {
            return isolated.keepsOrdersApart() ? 0 : isolated.spare(ticket);
        }
        return isolated.spare(ticket) + available(ticket.account);
    }

    /** What the cross pool could give to an isolated one. */
    long available(Account account) {
        return Math.max(0, free(account, Assets.MARGIN_ASSET));
    }

    long aboveInitial(Ticket ticket) {
        return ticket.isIsolated() ? isolated.exact(ticket).aboveInitial() : aboveInitial(ticket.account);
    }

    /** How far its equity is below zero, if at all. */
    long deficit(Account account) {
        return surelyCovers(account, cash(account.id()))
                ? 0
                : Math.max(0, -renew(account).equity());
    }

    /** How far the marks can drift before its cross pool, untouched, may be bankrupt. It visits no position, and may say too little. */
    long estimatedReach(Account account) {
        return account.reach(drift, Math.addExact(cash(account.id()), renewals.profit(account)));
    }

    /** The drift's lead up to which its cross pool, untouched, surely is not bankrupt. It visits no position. */
    long solventUntil(Account account) {
        long cash = cash(account.id());
        return account.isFlat() ? (cash < 0 ? 0 : Long.MAX_VALUE) : account.solventUntil(surplus(account, cash));
    }

    /** Whether it has an exposure on a book whose index is not trusted. */
    public boolean isUnpriced(int account) {
        return state.distrusted.isUnpriced(account);
    }

    /** Whether at least this much of the asset is free. */
    public boolean hasFree(int account, int asset, long amount) {
        return hasFree(asked.moveTo(account), asset, balances.unheld(account, asset), amount);
    }

    boolean hasFree(Account account, int asset, long unheld, long amount) {
        return amount <= unheld && (asset != Assets.MARGIN_ASSET || covers(account, unheld - amount));
    }

    /** Equity less initial margin, exactly. It visits the positions at most once for each move of a mark. */
    long aboveInitial(Account account) {
        if (!renewals.isExact(account)) {
            renew(account);
        }
        return surplus(account, cash(account.id()));
    }

    /** For a rejection, since {@link #hasFree} is cheaper. */
    public long free(Account account, int asset) {
        long unheld = balances.unheld(account.id(), asset);
        return asset == Assets.MARGIN_ASSET ? Math.min(unheld, aboveInitial(account)) : unheld;
    }

    /** What a correction can take. From version 7, a chosen leverage hides nothing from it. */
    long toGiveBack(Account account, int asset) {
        boolean ignoresAChoice = asset == Assets.MARGIN_ASSET && state.version.active() >= 7;
        long free = ignoresAChoice
                ? Math.min(cash(account.id()), exact(account.id()).aboveListed())
                : free(account, asset);
        return Math.max(0, free);
    }

    void addOpen(Ticket ticket, long change) {
        Position position = ticket.position;
        long exposureBefore = position.exposure();
        position.addOpen(ticket.side(), change, ticket.order.isReduceOnly());
        if (ticket.isIsolated()) {
            return;
        }
        long moreMargin =
                MarginRates.moreInitial(ticket.instrument(), exposureBefore, position.exposure(), ticket.chosenBps());
        ticket.account.addRequirement(moreMargin, Math.abs(moreMargin), 1);
    }

    /** Moves some of an order's open quantity into its position, which has just paid the funding that it owed. */
    void fill(Ticket ticket, long quantity, long moreCost, long funding) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        long mark = perpetual.referencePrice();
        long exposureBefore = position.exposure();
        long sizeBefore = position.size();
        long size = sizeBefore + ticket.side().signed(quantity);

        position.move(size - sizeBefore, moreCost, perpetual.fundingIndex());
        if (!ticket.order.isImposed()) {
            position.addOpen(ticket.side(), -quantity, ticket.order.isReduceOnly());
        }
        positions.holders.onMove(ticket.account.id(), perpetual.id(), sizeBefore, size);
        if (ticket.isIsolated()) {
            choices.stirred.add(ticket.pool());
            return;
        }
        ticket.account.countPositions((int) (Arithmetic.maskUnlessZero(sizeBefore) - Arithmetic.maskUnlessZero(size)));

        long moreMargin = MarginRates.moreInitial(perpetual, exposureBefore, position.exposure(), ticket.chosenBps());
        long moreUnrealised = perpetual.down(mark, size) - perpetual.down(mark, sizeBefore) - moreCost + funding;
        ticket.account.addRequirement(
                moreMargin - moreUnrealised, Math.abs(moreMargin) + perpetual.up(mark, quantity), 1);
        renewals.addProfit(ticket.account, moreUnrealised);
    }

    private long cash(int account) {
        return balances.unheld(account, Assets.MARGIN_ASSET);
    }

    /** Whether this much cash meets the account's exact requirement. */
    private boolean covers(Account account, long cash) {
        if (Math.abs(surplus(account, cash)) <= account.doubt(drift) && !renewals.isExact(account)) {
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

    /** Valid until the next call to this class. */
    Totals renew(Account account) {
        exact(account.id());
        long requirement = Math.subtractExact(totals.initial(), totals.unrealised());
        invariant(Math.abs(surplus(account, requirement)) <= account.doubt(drift), "an estimate is within its doubt");
        invariant(
                Math.abs(totals.unrealised() - renewals.profit(account)) <= account.doubt(drift),
                "an estimate of profit is within its doubt");
        account.clearRequirement(drift);
        account.addRequirement(requirement, totals.initial() + totals.gross(), totals.positions());
        renewals.note(account, totals.initial() - totals.maintenance(), totals.unrealised());
        return totals;
    }
}
