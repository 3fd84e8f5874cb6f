package meridian.core.trading;

import static meridian.core.state.MarginChoices.CROSS;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import meridian.core.state.Account;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.RollCallQueue;
import meridian.core.state.Sides;
import meridian.core.state.SparedAccounts;
import meridian.core.state.State;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.Side;

/** Restores an account's margin: by cancelling its orders, then by closing part of one position, on the book if it can. */
public final class Liquidations {
    /** In place of a counterparty's name, it has the core go on with those who hold most. */
    public static final int LARGEST_HOLDERS = -1;
    /** Likewise, it says that the account has waited long enough for the backstop to take over. */
    public static final int BACKSTOP = -2;
    /** How many largest holders one record takes. Their orders that it cancels count too. */
    public static final int MOST_LARGEST_HOLDERS = 1_000;
    /** In place of an account, it has the core go on with its own search for distress, unless risk is prompt. */
    public static final int ROLL_CALL = SparedAccounts.ROLL_CALLS;

    /** In cancelled orders, of which any liquidation may have as many. */
    private static final int MOST_WORK_OF_ROLL_CALL = MassCancels.ORDERS_PER_RECORD;
    /** What an execution, a liquidation or a turn counts for. */
    private static final int WORK_OF_STEP = 10;

    private static final int ACCOUNTS_PER_TICK = 20_000;
    private static final int ACCOUNTS_PER_ROLL_CALL = 1_000;

    /** Or an accomplice could keep an account's orders open for ever, by filling a lot before each record. */
    private static final int RECORDS_PER_CANCEL = 8;

    private final IntConsumer queueIfInDistress = this::queueIfInDistress;
    private final Consumer<Totals> queueIfPoolInDistress = this::queueIfPoolInDistress;
    private final State state;
    private final Margin margin;
    private final MarginChoices choices;
    private final Cancels cancels;
    private final MassCancels massCancels;
    private final Matching matching;
    private final Takeovers takeovers;
    private final Deleveraging deleveraging;
    private final Shortfalls shortfalls;
    private final AccountUpdates updates;
    private final Account account;
    private final Position position;
    private final Closeout closeout;
    /** Of the account in hand. */
    private int pool;
    /** Of the roll call in hand. */
    private long mostWork;

    private boolean isClearing;

    Liquidations(
            State state,
            Margin margin,
            Cancels cancels,
            MassCancels massCancels,
            Matching matching,
            Takeovers takeovers,
            Deleveraging deleveraging,
            Shortfalls shortfalls,
            AccountUpdates updates,
            Responses responses) {
        this.state = state;
        this.margin = margin;
        this.choices = state.choices;
        this.cancels = cancels;
        this.massCancels = massCancels;
        this.matching = matching;
        this.takeovers = takeovers;
        this.deleveraging = deleveraging;
        this.shortfalls = shortfalls;
        this.updates = updates;
        this.account = new Account(state.accounts);
        this.position = new Position(state.positions);
        this.closeout = new Closeout(state, responses);
    }

    public void onLiquidate(LiquidateDecoder proposal) {
        if (state.storage.diskLevel() == DiskLevel.Full) {
            return; // Nobody can trade, and the books are being emptied.
        }
        if (proposal.accountId() == ROLL_CALL) {
            callRoll(ACCOUNTS_PER_ROLL_CALL);
        } else if (account.find(proposal.accountId())) {
            findPool(proposal.instrumentId());
            if (choices.liquidationCount(account, pool) == proposal.liquidationCount()
                    && !margin.isHealthy(account, pool)
                    && !state.spared.include(account.id())) {
                liquidate(proposal.instrumentId(), proposal);
            }
        }
        deleveraging.keepInLine(proposal);
    }

    /** For a proposal or a roll call that an operator has rejected. */
    public void onRejected(int accountId) {
        if (state.version.active() >= 7 && (accountId == ROLL_CALL || account.find(accountId))) {
            state.spared.add(accountId);
        }
    }

    private void findPool(int instrumentId) {
        Instrument book = account.choosesMargin() ? state.instruments.find(instrumentId) : null;
        pool = book != null && book.isPerpetual() ? choices.poolOf(account, instrumentId) : CROSS;
    }

    private void callRoll(int accounts) {
        if (!state.riskWatch.isPrompt() && !state.spared.include(ROLL_CALL)) {
            state.riskWatch.callRoll(state.accounts, accounts, queueIfInDistress);
            giveTurns();
        }
    }

    /** It waits for a quarter of maintenance, so that a replica that is not behind can come first, with its ranking. */
    private void queueIfInDistress(int id) {
        pool = CROSS;
        if (account.find(id)) {
            if (isBelowMaintenanceOver(4)) {
                state.rollCallQueue.add(id);
            } else if (account.choosesMargin()) {
                margin.isolated.forEach(id, queueIfPoolInDistress);
            }
        }
    }

    private void queueIfPoolInDistress(Totals isolated) {
        if (isolated.equity() < isolated.maintenance() / 4) {
            state.rollCallQueue.add(account.id());
        }
    }

    private void giveTurns() {
        RollCallQueue queue = state.rollCallQueue;
        mostWork = work() + MOST_WORK_OF_ROLL_CALL;
        for (; !queue.isEmpty() && work() < mostWork; mostWork -= WORK_OF_STEP) {
            account.moveTo(queue.removeFirst());
            if (!state.spared.include(account.id())) {
                liquidateEachPosition();
            }
            if (work() >= mostWork) {
                queue.add(account.id());
            }
        }
    }

    private void liquidateEachPosition() {
        boolean crossIsSafe = false;
        int id = state.positions.nextId(account.id(), 0);
        for (; id != 0 && work() < mostWork; id = state.positions.nextId(account.id(), id)) {
            findPool(id);
            if ((pool == CROSS && crossIsSafe) || !canClose(state.instruments.listed(id))) {
                continue;
            }
            if (isBelowMaintenanceOver(2)) {
                liquidate((short) id, null);
                mostWork -= WORK_OF_STEP;
            } else if (account.choosesMargin()) {
                crossIsSafe |= pool == CROSS;
            } else {
                return;
            }
        }
    }

    /** It rises with each execution, and with each order that goes. */
    private long work() {
        return WORK_OF_STEP * state.venue.executions() - state.openOrders.count();
    }

    private boolean isBelowMaintenanceOver(int divisor) {
        if (margin.isHealthy(account, pool)) {
            return false;
        }
        Totals exact = margin.exact(account.id(), pool);
        return exact.equity() < exact.maintenance() / divisor;
    }

    private void liquidate(short instrumentId, LiquidateDecoder proposal) {
        choices.countLiquidation(account, pool);
        Instrument perpetual = state.instruments.find(instrumentId);
        long closed = 0;
        long penalty = 0;
        boolean cannotWait = account.openOrders() > MassCancels.ORDERS_PER_RECORD && cannotWaitForOrders(perpetual);
        boolean noneRemains = !cannotWait && cancelOrders();
        cannotWait = cannotWait || (massCancels.waitsForAuction() && cannotWaitForOrders(perpetual));
        if (cannotWait || noneRemains && !margin.isHealthy(account, pool) && canClose(perpetual)) {
            closeout.begin(account.id(), perpetual, margin.ofPositionsAlone(account, pool));
            Side side = closeout.ticket.order.side();
            close(perpetual, proposal);
            closed = closeout.ticket.order.filled();
            penalty = closeout.penalty();
            state.losses.note(account.id(), pool, closeout.conceded() - penalty);
            closeout.end();
            if (closed > 0) {
                updates.positionChanged(account, perpetual.id(), ChangeCause.Liquidation, Sides.signed(side, closed));
            }
            if (penalty > 0) {
                shortfalls.moveToFund(account, pool, penalty, ChangeCause.LiquidationPenalty);
            }
            if (cannotWait && closed > 0) {
                position.find(account.id(), perpetual.id());
                cancels.trimming.afterImposedFill(account, position, perpetual.side(side), CancelReason.Liquidation);
            }
            if (cannotWait && (closed == 0 || choices.liquidationCount(account, pool) % RECORDS_PER_CANCEL == 0)) {
                cancelOrders();
            }
        }
        long paid = shortfalls.pay(account, pool);
        if (pool == CROSS && state.version.active() >= 7) {
            shortfalls.earmark(account);
        }
        if (margin.isHealthy(account, pool)) {
            choices.forgetStalls(account, pool);
        }
        updates.liquidated(account, instrumentId, closed, penalty, paid);
    }

    /** Returns whether none remains that it would cancel. An account that its other orders have put under keeps those that protect it. */
    private boolean cancelOrders() {
        boolean noneRemains = massCancels.forLiquidation(account.id(), pool);
        if (state.version.active() < 7) {
            return noneRemains;
        }
        giveBackTheirMargin();
        if (noneRemains && !margin.isHealthy(account, pool)) {
            noneRemains = massCancels.goOnForLiquidation(account.id(), pool);
            giveBackTheirMargin();
        }
        return noneRemains;
    }

    private void giveBackTheirMargin() {
        if (pool != CROSS) {
            margin.isolated.own.of(pool).giveBack();
        }
    }

    /** Cancelling or uncrossing a million orders takes seconds. Most records that close cancel none, or many positions would take as long. */
    private boolean cannotWaitForOrders(Instrument perpetual) {
        return canClose(perpetual) && margin.ofPositionsAlone(account, pool).isUrgent();
    }

    void onTick() {
        shortfalls.onTick();
        if (state.storage.diskLevel() != DiskLevel.Full) {
            callRoll(ACCOUNTS_PER_TICK);
        }
        state.positions.holders.forgetUnused(state.venue.nowNanos());
    }

    /**
     * Goes on deleveraging the bankrupt holders of a delisted perpetual, and returns whether none is left. Once their counterparties
     * have been paid in full, nobody but the venue can bear what the fund cannot.
     */
    boolean clear(Instrument delisted) {
        int last = Math.min(state.accounts.highestRow(), delisted.clearedAccounts() + ACCOUNTS_PER_TICK);
        mostWork = work() + MOST_WORK_OF_ROLL_CALL;
        isClearing = true;
        int cleared = delisted.clearedAccounts();
        while (cleared < last && clear(delisted, cleared + 1)) {
            cleared++;
        }
        isClearing = false;
        delisted.setClearedAccounts(cleared);
        return cleared >= state.accounts.highestRow();
    }

    /** Returns false if the tick's work ran out first. */
    private boolean clear(Instrument delisted, int id) {
        while (state.positions.size(id, delisted.id()) != 0 && !state.spared.include(id)) {
            account.moveTo(id);
            findPool(delisted.id());
            long workBefore = work();
            if (margin.exact(id, pool).equity() >= 0) {
                break;
            }
            if (workBefore >= mostWork) {
                return false;
            }
            liquidate((short) delisted.id(), null);
            mostWork -= WORK_OF_STEP;
            if (work() == workBefore) {
                break;
            }
        }
        return true;
    }

    private boolean canClose(Instrument perpetual) {
        long size = perpetual == null ? 0 : state.positions.size(account.id(), perpetual.id());
        return size != 0 && (isClearing || perpetual.allowsLiquidating(size, state.venue.nowNanos()));
    }

    private void close(Instrument perpetual, LiquidateDecoder proposal) {
        Order order = closeout.ticket.order;
        boolean usesBook = !closeout.isTight(); // Every execution there is rounded for its maker.
        if (usesBook) {
            matching.sweep(closeout.ticket, closeout.wanted);
        }
        if (closeout.wantedAt(perpetual.referencePrice()) == 0) {
            return;
        }
        // If dust has used up the meetings, the next proposal goes on to the real orders behind it, but not for ever.
        boolean stalled = usesBook && closeout.ticket.side().crosses(order.price());
        if (stalled && !choices.countStall(account, pool)) {
            return;
        }
        takeovers.offer(closeout, proposal);
        if (closeout.wantedAt(perpetual.referencePrice()) > 0 && closeout.isUrgent()) {
            deleveraging.close(closeout, proposal);
        }
    }
}
