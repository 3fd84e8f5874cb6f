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
import java.util.function.LongBinaryOperator;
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
    /** Of the liquidation in hand. */
    private Pool pool;

    private long conceded;
    private boolean tight;
    private boolean clearing;
    /** Of a takeover, or -1 if there can be none. */
    private long discount;
    /** Whether its counterparties have had all that the fund could not pay, so that the fund must not go below 0. */
    private boolean othersCouldPay;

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
        } else if (account != null && account.isSpared()) {
            venue.count(Case.LIQUIDATION_SPARED);
        } else if (account != null && isDue(account.poolOf(venue.instruments.get(proposal.instrumentId())), proposal)) {
            liquidate(
                    account,
                    proposal.instrumentId(),
                    new Named(names, index -> Lines.place(proposal, index), proposal.line()));
        }
        venue.lines.afterProposal(venue, proposal);
    }

    /** For a proposal that the witnesses have rejected, and with -1 for such a tick. */
    void onRejected(int accountId) {
        long untilNanos = venue.nowNanos + 600 * Numbers.SECOND;
        if (accountId == -1) {
            venue.count(Case.ROLL_CALLS_STOPPED);
            venue.rollCallsStoppedUntilNanos = untilNanos;
        } else if (venue.accounts.containsKey(accountId)) {
            venue.accounts.get(accountId).sparedUntilNanos = untilNanos;
        }
    }

    /** One tick's part of clearing a Delisted perpetual. Returns whether it is cleared. */
    boolean clear(Instrument book) {
        RollCall work = new RollCall();
        for (int examined = 0; examined < 20_000 && book.clearedThroughId < venue.highestAccountId; examined++) {
            Account account = venue.accounts.get(book.clearedThroughId + 1);
            while (account != null
                    && account.position(book).size != 0
                    && account.poolOf(book).equity() < 0
                    && !account.isSpared()) {
                if (work.isOver()) {
                    return false;
                }
                venue.count(Case.LIQUIDATION_BY_CLEARING);
                long executions = venue.lastExecutionId;
                int orders = venue.openOrders;
                clearing = true;
                work.liquidateOn(account, book);
                clearing = false;
                if (venue.lastExecutionId == executions && venue.openOrders == orders) {
                    break;
                }
            }
            book.clearedThroughId++;
        }
        return book.clearedThroughId >= venue.highestAccountId;
    }

    private static boolean isDue(Pool named, LiquidateDecoder proposal) {
        return proposal.liquidationCount() == named.liquidations % COUNT_MODULUS && !named.isHealthy();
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
        venue.earmarks.onTick();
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
        venue.countIf(lastCalledId != 0, Case.ROLL_CALL_IN_MIDDLE_OF_ROUND);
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
        if (venue.nowNanos - venue.riskSeenNanos <= Numbers.SECOND
                || venue.nowNanos < venue.rollCallsStoppedUntilNanos) {
            return;
        }
        for (Account account : nextInRound(mostNames)) {
            if (account.pools().stream().anyMatch(each -> each.equity() < each.maintenance() / 4)) {
                queue.add(account);
            }
        }
        for (RollCall call = new RollCall(); !queue.isEmpty() && !call.isOver(); call.turns++) {
            Account account = queue.iterator().next();
            call.giveTurn(account);
            queue.remove(account);
            if (call.isOver()) {
                venue.count(Case.ROLL_CALL_OUT_OF_WORK);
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
                        && !account.isSpared()
                        && canClose(account, position.instrument)
                        && position.pool().equity() < position.pool().maintenance() / 2) {
                    venue.count(Case.LIQUIDATION_BY_ROLL_CALL);
                    liquidateOn(account, position.instrument);
                }
            }
        }

        void liquidateOn(Account account, Instrument book) {
            liquidate(account, (short) book.id, new Named(List.of(-1), index -> 0, 0));
            liquidations++;
        }
    }

    private void liquidate(Account account, short instrumentId, Named named) {
        Instrument instrument = venue.instruments.get(instrumentId);
        pool = account.poolOf(instrument);
        pool.liquidations++;
        venue.leverages.stir(pool);
        venue.countIf(pool.isolated != null, Case.ISOLATED_POOL_LIQUIDATED);
        boolean cannotWait =
                account.openOrders > Cancelling.MAX_PER_RECORD && canClose(account, instrument) && isBelowHalf();
        boolean noneRemains = !cannotWait && cancelOrders();
        cannotWait = cannotWait
                || (!noneRemains
                        && cancelling.hasOnlyFrozenOrders(pool)
                        && canClose(account, instrument)
                        && isBelowHalf());
        venue.countIf(cannotWait && cancelling.hasOnlyFrozenOrders(pool), Case.LIQUIDATION_BESIDE_FROZEN_ORDERS);
        venue.countIf(!noneRemains, Case.LIQUIDATION_LEAVES_ORDERS);
        venue.countIf(pool.isHealthy(), Case.LIQUIDATION_ONLY_CANCELS);

        long closed = 0;
        long penalty = 0;
        othersCouldPay = false;
        if (cannotWait || noneRemains && !pool.isHealthy() && canClose(account, instrument)) {
            Order order = close(account, instrument, named);
            closed = order.filled;
            if (venue.version >= 5 && closed > 0 && order.open > 0) {
                outputs.remainderOfLiquidation(order);
            }
            venue.countIf(closed > 0 && instrument.suspect != 0, Case.LIQUIDATION_WHILE_SUSPECT);
            penalty = penalty(order);
            venue.leverages.credit(pool, -penalty);
            venue.insuranceFund += penalty;
            outputs.positionChanged(order, ChangeCause.Liquidation);
            outputs.balanceChanged(account, Numbers.MARGIN_ASSET, ChangeCause.LiquidationPenalty, -penalty, 0);
            venue.countIf(closed > 0 && order.open > 0 && pool.isHealthy(), Case.LIQUIDATION_IN_PART);
            venue.countIf(penalty > 0, Case.LIQUIDATION_PENALTY);
            if (cannotWait && closed > 0) {
                cancelling.trimBeside(order, CancelReason.Liquidation);
            }
        }
        if (cannotWait && (closed == 0 || pool.liquidations % 8 == 0)) {
            cancelOrders();
        }
        long payment = settlement.coverShortfall(pool);
        venue.earmarks.workOut(pool);
        venue.countIf(payment > 0, Case.SHORTFALL_IN_LIQUIDATION);
        if (venue.version >= 6 && othersCouldPay) {
            if (venue.insuranceFund < 0) {
                throw new AssertionError("rounding has overdrawn the fund at record " + venue.sequence);
            }
            venue.countIf(conceded > 0, Case.FUND_SPARED_BY_CONCESSIONS);
        }
        outputs.liquidated(account, instrumentId, closed, penalty, payment);
        if (pool.isHealthy()) {
            venue.countIf(pool.stalls > 0, Case.STALLS_FORGOTTEN);
            pool.stalls = 0;
        }
    }

    /** Returns whether none remains. */
    private boolean cancelOrders() {
        boolean noneRemains = cancelling.liquidate(pool);
        venue.countIf(
                noneRemains && pool.isolated == null && pool.account.openOrders > 0,
                Case.CROSS_LIQUIDATION_SPARES_ORDERS);
        return noneRemains;
    }

    private boolean isBelowHalf() {
        return 2 * pool.equity() < pool.maintenanceOfPositions() + pool.positions();
    }

    private boolean canClose(Account account, Instrument instrument) {
        long size = instrument == null ? 0 : account.position(instrument).size;
        if (clearing) {
            return size != 0;
        }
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
        long room = room(position);
        conceded = 0;
        othersCouldPay = venue.insuranceFund >= 0 && pool.positions() == 1 && hasLostWhatIsMissing(position);
        long limit = instrument.clampPrice(instrument.mark() - Long.signum(position.size) * room);
        Order order = Order.closing(venue.imposedOrderId(true), account, instrument, limit, Math.abs(position.size));
        order.liquidates = true;
        long fundBefore = venue.insuranceFund;
        othersCouldPay &= Math.abs(limit - instrument.mark()) == Math.abs(room);
        boolean tightAtFirst = tight;
        matching.match(order, price -> tightAtFirst ? 0 : wanted(order, price));
        // A maker's own shortfall is no rounding, and neither is a loss that the book has already made final.
        othersCouldPay &= venue.insuranceFund == fundBefore && (order.open == 0 || hasLostWhatIsMissing(position));

        boolean stalled =
                !tightAtFirst && order.open > 0 && order.crossed() != null && wanted(order, instrument.mark()) > 0;
        if (stalled) {
            pool.stalls = Math.min(MAX_STALLS, pool.stalls + 1);
        }
        if (order.open > 0
                && discount >= 0
                && wanted(order, instrument.mark()) > 0
                && (!stalled || pool.stalls == MAX_STALLS)
                && (isBelowHalf() || named.names().contains(-2))) {
            takeOver(order);
        }
        if (order.open > 0 && isBelowHalf()) {
            if (stalled && pool.stalls < MAX_STALLS) {
                venue.count(Case.STALL_DELAYS_DELEVERAGING);
                return order;
            }
            venue.countIf(stalled, Case.LAST_STALL_ALLOWS_DELEVERAGING);
            if (room < 0) {
                long before = room;
                room = room(position);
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

    private void takeOver(Order order) {
        Instrument book = order.instrument;
        long price = book.clampPrice(book.mark() + (order.buys() ? discount : -discount));
        for (Account taker : venue.backstop.takers(book)) {
            long wanted = order.open == 0 ? 0 : wanted(order, price, (maintenance, initial) -> initial);
            long quantity = wanted == 0 ? 0 : venue.backstop.turn(taker, order, price, wanted);
            if (quantity > 0) {
                venue.countIf(!isBelowHalf(), Case.TAKEOVER_AFTER_A_WAIT);
                venue.countIf(pool.equity() < 0, Case.TAKEOVER_OF_A_BANKRUPT);
                Order other = new Order(
                        venue.imposedOrderId(false), taker, book, Numbers.opposite(order.side), price, quantity);
                execute(other, order, other.buys(), Liquidity.Takeover);
                cancelling.trimBeside(other, CancelReason.ReduceOnly);
            }
        }
    }

    /** Off the book, for the whole of the other's order. */
    private void execute(Order other, Order order, boolean roundsDown, Liquidity liquidity) {
        Instrument book = order.instrument;
        long notional = roundsDown ? book.down(other.price, other.open) : book.up(other.price, other.open);
        Execution execution = settlement.execution(other.price, other.open, notional);
        outputs.unshownTrade(other, execution);
        settlement.fillWhole(other, liquidity, execution);
        settlement.fill(order, liquidity, execution, 0);
    }

    private boolean hasLostWhatIsMissing(Position position) {
        long missing = -(pool.equity() + fund());
        return pool.heldForOrders() == 0 && loss(position) >= missing;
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
                venue.countIf(wanted > 0 && first != null, Case.LINE_OUT_OF_TURNS);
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
        venue.count(Case.LARGEST_HOLDERS_OUT_OF_TURNS);
    }

    private long fund() {
        return venue.version >= 7 && venue.backstop.isTheFunds(pool.account)
                ? 0
                : Math.max(0, venue.insuranceFund - venue.earmarks.ofAllBut(pool));
    }

    private long room(Position position) {
        Instrument instrument = position.instrument;
        long equity = pool.equity();
        if (equity < 0) {
            equity = Math.min(0, equity + pool.heldForOrders());
        }
        long withFund = equity + fund();
        tight = venue.version >= 6 && Numbers.between(withFund, 0, instrument.slack() - 1);
        discount = -1;
        if (venue.version >= 6) {
            return roomFromVersionSix(position, equity, withFund);
        }
        if (equity >= 0) {
            long spare = Math.max(0, equity - instrument.slack());
            return slippage(instrument, spare, Math.min(instrument.bandBps, 2 * instrument.maintenanceMarginBps / 5));
        }
        venue.countIf(venue.insuranceFund < 0, Case.BANKRUPT_WITH_NEGATIVE_FUND);
        if (withFund >= 0) {
            venue.count(Case.BANKRUPT_WITH_AMPLE_FUND);
            return slippage(
                    instrument,
                    Math.min(-equity, withFund),
                    Math.min(instrument.bandBps, instrument.maintenanceMarginBps / 5));
        }
        venue.countIf(venue.insuranceFund > 0, Case.BANKRUPT_WITH_SMALL_FUND);
        long losses = pool.sum(Liquidation::loss);
        long share = losses == 0 ? 0 : towardZero(Math.min(losses, -withFund), loss(position), losses);
        return -instrument.multiplier.priceOf(share, Math.abs(position.size), RoundingMode.FLOOR, instrument.maxPrice);
    }

    private long roomFromVersionSix(Position position, long equity, long withFund) {
        Instrument book = position.instrument;
        long size = Math.abs(position.size);
        long spare = withFund - book.slack();
        if (spare >= 0 && equity >= 0) {
            long mostBps = Math.min(book.bandBps, 2 * book.maintenanceMarginBps / 5);
            long room = slippage(book, Math.max(0, equity - book.slack()), book.maintenanceRate(size), mostBps);
            discount = Math.min(room, bps(book.mark(), book.maintenanceMarginBps / 5));
            return room;
        }
        if (spare >= 0) {
            discount = 0;
            return slippage(book, Math.min(-equity, spare), Math.min(book.bandBps, book.maintenanceMarginBps / 5));
        }
        if (tight || loss(position) == 0) {
            return 0;
        }
        long losses = pool.sum(Liquidation::loss);
        long share = Numbers.ceil(Math.min(losses, -withFund), loss(position), losses) + book.slack();
        return -book.multiplier.priceOf(share, size, RoundingMode.CEILING, book.maxPrice);
    }

    private long slippage(Instrument instrument, long atoms, long atMostBps) {
        return slippage(instrument, atoms, instrument.maintenanceMarginBps, atMostBps);
    }

    /** How far from the mark the position's share of these atoms reaches. */
    private long slippage(Instrument instrument, long atoms, long rateBps, long atMostBps) {
        long rate = big(atoms)
                .multiply(big(rateBps))
                .divide(big(pool.maintenanceOfPositions()))
                .min(big(atMostBps))
                .longValueExact();
        return bps(instrument.mark(), rate);
    }

    static long loss(Position position) {
        return Math.max(0, -position.unrealised());
    }

    /** The order must still be open. */
    private long wanted(Order order, long price) {
        return wanted(order, price, (maintenance, initial) -> (3 * maintenance + initial) / 4);
    }

    private long wanted(Order order, long price, LongBinaryOperator aim) {
        Instrument instrument = order.instrument;
        long size = Math.abs(order.position.size);
        long mark = instrument.mark();
        long missing = aim.applyAsLong(pool.maintenanceOfPositions(), pool.initialOfPositions())
                + bps(order.filledValue, instrument.liquidationFeeBps)
                - pool.equity();
        if (missing <= 0) {
            return 0;
        }
        if (pool.equity() < 0 || tight) {
            return size;
        }
        long given = Numbers.ceil(BPS * (order.buys() ? price - mark : mark - price), mark);
        long relief = aim.applyAsLong(instrument.maintenanceRate(size), instrument.initialRate(size))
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
        long spare = Math.max(0, position.pool().equity() - position.pool().maintenance());
        venue.countIf(position.isIsolated(), Case.ISOLATED_POOL_DELEVERAGED);
        long asked = Math.max(0, -room);
        long move = Math.min(
                multiplier.priceOf(profit, Math.abs(position.size), RoundingMode.DOWN, asked),
                multiplier.priceOf(spare, quantity, RoundingMode.DOWN, asked));
        venue.count(move == 0 ? Case.DELEVERAGED_AT_MARK : Case.DELEVERAGED_BEYOND_MARK);
        long price = instrument.clampPrice(instrument.mark() + (order.buys() ? -move : move));

        conceded += instrument.up(Math.abs(price - instrument.mark()), quantity);
        othersCouldPay &= Math.abs(price - instrument.mark()) == asked;
        long fundBefore = venue.insuranceFund;

        Order other = Order.closing(venue.imposedOrderId(false), counterparty, instrument, price, quantity);
        boolean forAccount = tight && quantity == Math.abs(position.size);
        venue.countIf(tight, Case.DELEVERAGED_WHEN_TIGHT);
        execute(other, order, forAccount == order.buys(), Liquidity.Deleveraging);
        othersCouldPay &= venue.insuranceFund == fundBefore;
        cancelling.trimBeside(other, CancelReason.Deleveraging);
    }

    private long penalty(Order order) {
        Instrument instrument = order.instrument;
        long notional = order.filledValue;
        long limit = order.price;
        long gained = order.buys()
                ? instrument.down(limit, order.filled) - notional
                : notional - instrument.up(limit, order.filled);
        long equity = pool.equity();
        long penalty = Math.max(0, least(bps(notional, instrument.liquidationFeeBps), equity, gained));
        long leftOver = venue.version >= 6 ? Math.min(conceded, equity) : 0;
        venue.countIf(leftOver > penalty, Case.CONCESSION_LEFT_OVER);
        return Math.max(penalty, leftOver);
    }
}
