package meridian.reference.model;

import static meridian.reference.model.Numbers.BPS;
import static meridian.reference.model.Numbers.big;
import static meridian.reference.model.Numbers.bps;
import static meridian.reference.model.Numbers.least;
import static meridian.reference.model.Numbers.towardZero;

import java.math.RoundingMode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;
import meridian.reference.model.Settlement.Execution;

/** Section 8. */
final class Liquidation {
    private static final long COUNT_MODULUS = 1L << 32;
    private static final int MAX_STALLS = 7;
    private static final int MAX_LARGEST_HOLDERS = 1_000;
    private static final int MAX_ROLL_CALL_WORK = 10_000;

    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    private final Matching matching;
    private final Settlement settlement;
    private final Set<Account> queue = new LinkedHashSet<>();
    private int lastCalledId;
    private long roundBeganNanos;

    private record Named(List<Integer> names, IntUnaryOperator places, long line) {}

    Liquidation(Venue venue, Outputs outputs, Cancelling cancelling, Matching matching, Settlement settlement) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
        this.matching = matching;
        this.settlement = settlement;
    }

    void onProposal(LiquidateDecoder proposal) {
        if (venue.disks.areFull()) {
            return;
        }
        List<Integer> names = IntStream.range(0, LiquidateDecoder.counterpartiesLength())
                .mapToObj(proposal::counterparties)
                .toList();
        Account account = venue.accounts.get(proposal.accountId());
        if (proposal.accountId() == -1) {
            callRoll(1_000);
        } else if (account != null
                && proposal.liquidationCount() == account.liquidations % COUNT_MODULUS
                && !account.isHealthy()) {
            liquidate(
                    account,
                    proposal.instrumentId(),
                    new Named(names, index -> Lines.place(proposal, index), proposal.line()));
        }
        venue.lines.afterProposal(venue, proposal);
    }

    void onRiskAlive(long seenTime) {
        if (seenTime > venue.riskSeenNanos) {
            venue.riskSeenNanos = Math.min(seenTime, venue.nowNanos);
        }
    }

    void onGapBetweenRecords(long nanos) {
        if (venue.riskSeenNanos != 0 && nanos > Numbers.SECOND) {
            venue.riskSeenNanos += nanos;
        }
    }

    void onTick() {
        if (!venue.disks.areFull()) {
            long executions = venue.lastExecutionId;
            callRoll(20_000);
            venue.countIf(venue.lastExecutionId > executions, Case.EXECUTION_WITHOUT_RISK_REPLICA);
        }
    }

    private List<Account> nextInRound(int most) {
        if (lastCalledId == 0 && venue.nowNanos - roundBeganNanos < Numbers.SECOND / 4) {
            return List.of();
        }
        roundBeganNanos = lastCalledId == 0 ? venue.nowNanos : roundBeganNanos;
        List<Account> named = IntStream.iterate(
                        venue.accountIds.nextSetBit(lastCalledId + 1),
                        id -> id > 0,
                        id -> venue.accountIds.nextSetBit(id + 1))
                .limit(most)
                .mapToObj(venue.accounts::get)
                .toList();
        int last = named.isEmpty() ? 0 : named.get(named.size() - 1).id;
        lastCalledId = last == venue.highestAccountId ? 0 : last;
        return named;
    }

    private void callRoll(int mostNames) {
        if (venue.nowNanos - venue.riskSeenNanos <= Numbers.SECOND) {
            return;
        }
        for (Account account : nextInRound(mostNames)) {
            if (account.equity() < account.maintenance() / 4) {
                queue.add(account);
            }
        }
        for (RollCall call = new RollCall(); !queue.isEmpty() && !call.isOver(); call.turns++) {
            Account account = queue.iterator().next();
            call.giveTurn(account);
            queue.remove(account);
            if (call.isOver()) {
                queue.add(account);
            }
        }
    }

    private final class RollCall {
        private final long firstExecutionId = venue.lastExecutionId;
        private final int ordersBefore = venue.openOrders;
        private int liquidations;
        private int turns;

        boolean isOver() {
            long executions = venue.lastExecutionId - firstExecutionId;
            return ordersBefore - venue.openOrders + 10 * (executions + liquidations + turns) >= MAX_ROLL_CALL_WORK;
        }

        void giveTurn(Account account) {
            for (Position position : account.perpetuals.byInstrument.values()) {
                if (!isOver()
                        && canClose(account, position.instrument)
                        && account.equity() < account.maintenance() / 2) {
                    venue.count(Case.LIQUIDATION_BY_ROLL_CALL);
                    liquidate(account, (short) position.instrument.id, new Named(List.of(-1), index -> 0, 0));
                    liquidations++;
                }
            }
        }
    }

    private void liquidate(Account account, short instrumentId, Named named) {
        account.liquidations++;
        Instrument instrument = venue.instruments.get(instrumentId);
        boolean cannotWait =
                account.openOrders > Cancelling.MAX_PER_RECORD && canClose(account, instrument) && isBelowHalf(account);
        boolean noneRemains = !cannotWait && cancelOrders(account);
        cannotWait = cannotWait
                || (!noneRemains
                        && cancelling.hasOnlyFrozenOrders(account)
                        && canClose(account, instrument)
                        && isBelowHalf(account));
        venue.countIf(!noneRemains, Case.LIQUIDATION_LEAVES_ORDERS);
        venue.countIf(account.isHealthy(), Case.LIQUIDATION_ONLY_CANCELS);

        long closed = 0;
        long penalty = 0;
        if (cannotWait || noneRemains && !account.isHealthy() && canClose(account, instrument)) {
            Order order = close(account, instrument, named);
            closed = order.filled;
            if (venue.version >= 5 && closed > 0 && order.open > 0) {
                outputs.remainderOfLiquidation(order);
            }
            venue.countIf(closed > 0 && instrument.suspect != 0, Case.LIQUIDATION_WHILE_SUSPECT);
            penalty = penalty(order);
            venue.credit(account, Numbers.MARGIN_ASSET, -penalty);
            venue.insuranceFund += penalty;
            outputs.positionChanged(order, ChangeCause.Liquidation);
            outputs.balanceChanged(account, Numbers.MARGIN_ASSET, ChangeCause.LiquidationPenalty, -penalty, 0);
            venue.countIf(closed > 0 && order.open > 0 && account.isHealthy(), Case.LIQUIDATION_IN_PART);
            venue.countIf(penalty > 0, Case.LIQUIDATION_PENALTY);
            if (cannotWait && closed > 0) {
                cancelling.trimBeside(order, CancelReason.Liquidation);
            }
        }
        if (cannotWait && (closed == 0 || account.liquidations % 8 == 0)) {
            cancelOrders(account);
        }
        long payment = settlement.coverShortfall(account);
        venue.countIf(payment > 0, Case.SHORTFALL_IN_LIQUIDATION);
        outputs.liquidated(account, instrumentId, closed, penalty, payment);
        if (account.isHealthy()) {
            venue.countIf(account.stalls > 0, Case.STALLS_FORGOTTEN);
            account.stalls = 0;
        }
    }

    /** Returns whether none remains. */
    private boolean cancelOrders(Account account) {
        return cancelling.cancelMany(account, Cancelling.ALL_INSTRUMENTS, CancelReason.Liquidation);
    }

    private static boolean isBelowHalf(Account account) {
        return 2 * account.equity() < account.maintenanceOfPositions() + account.positions();
    }

    private boolean canClose(Account account, Instrument instrument) {
        long size = instrument == null ? 0 : account.position(instrument).size;
        if (size == 0 || instrument.status != InstrumentStatus.Open || !instrument.indexIsLive(venue.nowNanos)) {
            return false;
        }
        boolean favoured = instrument.suspect != 0
                && (size > 0 ? instrument.suspect > instrument.index : instrument.suspect < instrument.index);
        venue.countIf(favoured, Case.LIQUIDATION_WAITS_FOR_SUSPECT);
        return !favoured;
    }

    /** Steps 2 to 4. Returns the order, whose price is the limit. */
    private Order close(Account account, Instrument instrument, Named named) {
        Position position = account.position(instrument);
        long room = room(account, position);
        long limit = instrument.clampPrice(instrument.mark() - Long.signum(position.size) * room);
        Order order = Order.closing(venue.imposedOrderId(true), account, instrument, limit, Math.abs(position.size));
        matching.match(order, price -> wanted(order, price));

        boolean stalled = order.open > 0 && order.crossed() != null && wanted(order, instrument.mark()) > 0;
        if (stalled) {
            account.stalls = Math.min(MAX_STALLS, account.stalls + 1);
        }
        if (order.open > 0 && isBelowHalf(account)) {
            if (stalled && account.stalls < MAX_STALLS) {
                venue.count(Case.STALL_DELAYS_DELEVERAGING);
                return order;
            }
            venue.countIf(stalled, Case.LAST_STALL_ALLOWS_DELEVERAGING);
            if (room < 0) {
                long before = room;
                room = room(account, position);
                venue.countIf(room != before, Case.ROOM_CHANGED_BY_BOOK);
            }
            List<Integer> names = named.names();
            int turns = 1_000;
            for (int index = 0; index < names.size(); index++) {
                Account counterparty = venue.accounts.get(names.get(index));
                if (counterparty != null) {
                    turns -= deleverageLine(order, named.line(), named.places().applyAsInt(index), turns, room);
                }
                long wanted = order.open == 0 ? 0 : wanted(order, instrument.mark());
                if (wanted > 0 && counterparty != null) {
                    long opposite = counterparty.position(instrument).opposite(Numbers.opposite(order.side));
                    if (opposite > 0) {
                        deleverage(counterparty, order, Math.min(opposite, wanted), room);
                    }
                }
            }
            if (names.get(names.size() - 1) <= 0) {
                deleverageLine(order, named.line(), Integer.MAX_VALUE, turns, room);
            }
            if (names.contains(-1)) {
                deleverageLargestHolders(order, room);
            }
        }
        return order;
    }

    /** Returns its turns, and the orders that they have cancelled. */
    private int deleverageLine(Order order, long line, int belowPlace, int most, long room) {
        Side side = Numbers.opposite(order.side);
        int ordersBefore = venue.openOrders;
        for (int turns = 0; ; turns++) {
            int work = turns + ordersBefore - venue.openOrders;
            long wanted = order.open == 0 ? 0 : wanted(order, order.instrument.mark());
            Account first = venue.lines.first(line, belowPlace);
            if (wanted == 0 || first == null || work >= most) {
                return work;
            }
            Position position = first.position(order.instrument);
            if (position.opposite(side) > 0) {
                venue.count(Case.DELEVERAGED_FROM_LINE);
                deleverage(first, order, Math.min(position.opposite(side), wanted), room);
            }
            if (position.opposite(side) == 0) {
                venue.lines.removeFirst(line);
            }
        }
    }

    private void deleverageLargestHolders(Order order, long room) {
        Instrument instrument = order.instrument;
        Side side = Numbers.opposite(order.side);
        int ordersBefore = venue.openOrders;
        for (int taken = 0; taken + ordersBefore - venue.openOrders < MAX_LARGEST_HOLDERS; taken++) {
            long wanted = order.open == 0 ? 0 : wanted(order, instrument.mark());
            if (wanted == 0) {
                return;
            }
            Account largest = instrument.largestHolders.reducedBy(side);
            venue.count(Case.LARGEST_HOLDER_DELEVERAGED);
            deleverage(largest, order, Math.min(largest.position(instrument).opposite(side), wanted), room);
        }
    }

    private long room(Account account, Position position) {
        Instrument instrument = position.instrument;
        long equity = account.equity();
        if (equity < 0) {
            equity = Math.min(0, equity + account.collateral.holds);
        }
        long withFund = equity + Math.max(0, venue.insuranceFund);
        if (equity >= 0) {
            long spare = Math.max(0, equity - instrument.slack());
            return slippage(
                    account, instrument, spare, Math.min(instrument.bandBps, 2 * instrument.maintenanceMarginBps / 5));
        }
        venue.countIf(venue.insuranceFund < 0, Case.BANKRUPT_WITH_NEGATIVE_FUND);
        if (withFund >= 0) {
            venue.count(Case.BANKRUPT_WITH_AMPLE_FUND);
            return slippage(
                    account,
                    instrument,
                    Math.min(-equity, withFund),
                    Math.min(instrument.bandBps, instrument.maintenanceMarginBps / 5));
        }
        venue.countIf(venue.insuranceFund > 0, Case.BANKRUPT_WITH_SMALL_FUND);
        long losses = account.perpetuals.sum(Liquidation::loss);
        long share = losses == 0 ? 0 : towardZero(Math.min(losses, -withFund), loss(position), losses);
        return -instrument.multiplier.priceOf(share, Math.abs(position.size), RoundingMode.FLOOR, instrument.maxPrice);
    }

    /** How far from the mark the position's share of these atoms reaches. */
    private static long slippage(Account account, Instrument instrument, long atoms, long atMostBps) {
        long rate = big(atoms)
                .multiply(big(instrument.maintenanceMarginBps))
                .divide(big(account.maintenanceOfPositions()))
                .min(big(atMostBps))
                .longValueExact();
        return bps(instrument.mark(), rate);
    }

    private static long loss(Position position) {
        return Math.max(0, -position.unrealised());
    }

    /** The order must still be open. */
    private long wanted(Order order, long price) {
        Account account = order.account;
        Instrument instrument = order.instrument;
        long size = Math.abs(order.position.size);
        long mark = instrument.mark();
        long missing = (3 * account.maintenanceOfPositions() + account.initialOfPositions()) / 4
                + bps(order.filledValue, instrument.liquidationFeeBps)
                - account.equity();
        if (missing <= 0) {
            return 0;
        }
        if (account.equity() < 0) {
            return size;
        }
        long given = Numbers.ceil(BPS * (order.buys() ? price - mark : mark - price), mark);
        long relief = (3 * instrument.maintenanceRate(size) + instrument.initialRate(size)) / 4
                - given
                - instrument.liquidationFeeBps;
        long freed = relief <= 0 ? 0 : bps(instrument.down(mark, size), Math.min(BPS, relief));
        long enough = freed <= missing
                ? size
                : Numbers.ceil(Numbers.ceil(size, missing, freed), instrument.lot) * instrument.lot;
        long aboveNextTier = size - instrument.tier(size) * instrument.tierQuantity;
        venue.countIf(aboveNextTier < enough, Case.LIQUIDATION_STOPS_AT_TIER);
        return Math.min(enough, aboveNextTier);
    }

    private void deleverage(Account counterparty, Order order, long quantity, long room) {
        Instrument instrument = order.instrument;
        Position position = counterparty.position(instrument);
        Multiplier multiplier = instrument.multiplier;
        long profit = Math.max(0, position.unrealised());
        long spare = Math.max(0, counterparty.equity() - counterparty.maintenance());
        long asked = Math.max(0, -room);
        long move = Math.min(
                multiplier.priceOf(profit, Math.abs(position.size), RoundingMode.DOWN, asked),
                multiplier.priceOf(spare, quantity, RoundingMode.DOWN, asked));
        venue.count(move == 0 ? Case.DELEVERAGED_AT_MARK : Case.DELEVERAGED_BEYOND_MARK);
        long price = instrument.clampPrice(instrument.mark() + (order.buys() ? -move : move));

        Order other = Order.closing(venue.imposedOrderId(false), counterparty, instrument, price, quantity);
        Execution execution = settlement.execution(price, quantity, other.notionalAsMaker(quantity));
        outputs.unshownTrade(other, execution);
        settlement.fillWhole(other, Liquidity.Deleveraging, execution);
        settlement.fill(order, Liquidity.Deleveraging, execution, 0);
        cancelling.trimBeside(other, CancelReason.Deleveraging);
    }

    private static long penalty(Order order) {
        Instrument instrument = order.instrument;
        long notional = order.filledValue;
        long gained = order.buys()
                ? instrument.down(order.price, order.filled) - notional
                : notional - instrument.up(order.price, order.filled);
        return Math.max(0, least(bps(notional, instrument.liquidationFeeBps), order.account.equity(), gained));
    }
}
