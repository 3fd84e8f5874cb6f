package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtLeast;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetLeverageDecoder;
import meridian.protocol.sbe.SetPositionLimitDecoder;

/** Choices of leverage and margin mode, and the money that moves between an account's pools (docs/rules/leverage.md). */
final class Leverages {
    private static final long MOST_CHOICES = 8_000_000;

    private final Venue venue;
    /** The isolated pools that the present record may have stirred. */
    private final Set<Pool> touched = new LinkedHashSet<>();

    private long choices;

    Leverages(Venue venue) {
        this.venue = venue;
    }

    void set(Account account, SetLeverageDecoder request) {
        venue.requireFinal(6);
        Instrument book = request.instrumentId() == 0 ? null : venue.instrument(request.instrumentId());
        MarginMode mode = request.marginMode();
        int leverage = request.leverage();
        require(Numbers.isKnown(mode) && (book == null ? leverage == 0 : book.perpetual), RejectReason.InvalidField);
        if (leverage != 0) {
            requireAtMost(leverage, Numbers.MILLION / book.initialMarginBps, RejectReason.InvalidLeverage);
            requireAtLeast(leverage, 100, RejectReason.InvalidLeverage);
        }
        List<Position> named =
                book == null ? List.copyOf(account.perpetuals.byInstrument.values()) : List.of(account.position(book));
        for (Position position : named) {
            boolean changes = mode != MarginMode.Unchanged && position.isIsolated() != (mode == MarginMode.Isolated);
            boolean isEmpty = position.exposure() == 0 && position.instrument.waiting.countOf(account) == 0;
            require(!changes || isEmpty, RejectReason.PositionOpen);
        }
        Position position = book == null ? null : account.position(book);
        checkMemory(account, position);
        if (leverage != 0 && position.pool().hasOwnMargin()) {
            changeOwnMargin(position, leverage);
        } else if (leverage != 0) {
            changeLeverage(position, leverage);
        }
        makeChoice(account, position);
        if (mode != MarginMode.Unchanged) {
            account.usuallyIsolates = book == null ? mode == MarginMode.Isolated : account.usuallyIsolates;
            named.forEach(each -> each.isolates = mode == MarginMode.Isolated);
            venue.count(book == null ? Case.USUAL_MARGIN_MODE_SET : Case.MARGIN_MODE_SET);
        }
        if (position != null) {
            stir(position.pool());
        }
    }

    void setLimit(SetPositionLimitDecoder request) {
        venue.requireFinal(6);
        Account account = venue.account(request.accountId());
        Instrument book = venue.instrument(request.instrumentId());
        require(
                book.perpetual && Numbers.between(request.maxQuantity(), -1, Terms.MAX_PRICE_OR_QUANTITY),
                RejectReason.InvalidField);
        Position position = account.position(book);
        checkMemory(account, position);
        makeChoice(account, position);
        position.limit = request.maxQuantity();
    }

    /** @param position null for the usual mode alone */
    void checkMemory(Account account, Position position) {
        int more = newChoices(account, position);
        require(more == 0 || choices + more <= MOST_CHOICES, RejectReason.VenueFull);
        venue.memory.checkExtra(counts -> counts.choices += more);
    }

    /** For an order that has just begun to count in its pool. */
    void onReserved(Position position, boolean closing) {
        Pool pool = position.pool();
        if (position.isIsolated() && !closing) {
            venue.countIf(!position.chosen, Case.ISOLATED_BY_USUAL_MODE);
            makeChoice(pool.account, position);
            long topUp = pool.hasOwnMargin()
                    ? pool.own.reserveWhatIsWanted()
                    : Math.max(0, position.instrument.slack() - pool.spare());
            venue.countIf(topUp > 0, Case.POOL_TOPPED_UP);
            move(pool, topUp);
        }
        stir(pool);
    }

    void stir(Pool pool) {
        if (pool.isolated != null) {
            pool.stirred = true;
            touched.add(pool);
        }
    }

    /** An order that is only set aside for a check lowers it, and then raises it again. */
    void onLowered(Pool pool, long quantity) {
        pool.lowered += quantity;
        touched.add(pool);
    }

    /** For what a fill, a penalty or the fund's payment changes. */
    void credit(Pool pool, long amount) {
        venue.credit(pool.account, Numbers.MARGIN_ASSET, amount);
        if (pool.isolated != null) {
            move(pool, amount);
            pool.own.amount += amount;
            stir(pool);
        }
    }

    void afterRecord() {
        for (Pool pool : touched) {
            if (pool.stirred || pool.lowered != 0) {
                giveBack(pool);
            }
            pool.stirred = false;
            pool.lowered = 0;
        }
        touched.clear();
    }

    /** From version 7, for the places within a record where a stirred pool gives back. */
    void giveBackEarly(Pool pool) {
        if (pool.hasOwnMargin()) {
            giveBack(pool);
        }
    }

    private void giveBack(Pool pool) {
        if (pool.hasOwnMargin()) {
            move(pool, -pool.own.shrink());
        } else if (pool.isolated.exposure() == 0) {
            move(pool, -pool.margin);
        } else if (pool.spare() > 0) {
            boolean trusted = pool.isolated.instrument.indexIsTrusted(venue.nowNanos);
            venue.count(trusted ? Case.POOL_GIVES_BACK_SPARE : Case.POOL_KEEPS_SPARE_WITHOUT_PRICE);
            move(pool, trusted ? -pool.spare() : 0);
        }
    }

    private void changeOwnMargin(Position position, int leverage) {
        Pool pool = position.pool();
        int leverageBefore = position.leverage;
        long ownBefore = pool.own.amount;
        long reserveBefore = pool.own.reserve;
        long initialBefore = position.initialMargin();
        position.setLeverage(leverage);
        long full = pool.own.fullMargin(position::initialRate);
        try {
            if (position.initialMargin() > initialBefore) {
                require(!pool.account.isUnpriced(venue), RejectReason.StaleIndex);
                pool.own.amount = Math.max(ownBefore, full);
                long topUp = pool.own.reserveWhatIsWanted();
                requireAtMost(topUp, pool.account.available(), RejectReason.InsufficientMargin);
                move(pool, topUp);
            } else if (full < ownBefore) {
                require(position.instrument.indexIsTrusted(venue.nowNanos), RejectReason.StaleIndex);
                pool.own.amount = full;
            }
        } catch (Rejection rejection) {
            position.setLeverage(leverageBefore);
            pool.own.amount = ownBefore;
            pool.own.reserve = reserveBefore;
            throw rejection;
        }
        venue.countIf(pool.own.amount != ownBefore, Case.OWN_MARGIN_SET_BY_LEVERAGE);
    }

    private void changeLeverage(Position position, int leverage) {
        Pool pool = position.pool();
        int before = position.leverage;
        long initialBefore = pool.initial();
        long aboveInitial = pool.equity() - initialBefore;
        position.setLeverage(leverage);
        long more = pool.initial() - initialBefore;
        long topUp = position.isIsolated() ? Math.max(0, -pool.spare()) : 0;
        position.setLeverage(before);
        if (more > 0) {
            require(!pool.account.isUnpriced(venue), RejectReason.StaleIndex);
            if (position.isIsolated()) {
                requireAtMost(topUp, pool.account.available(), RejectReason.InsufficientMargin);
                move(pool, topUp);
            } else {
                requireAtMost(more, aboveInitial, RejectReason.InsufficientMargin);
            }
            venue.count(position.isIsolated() ? Case.ISOLATED_LEVERAGE_LOWERED : Case.CROSS_LEVERAGE_LOWERED);
        }
        position.setLeverage(leverage);
    }

    void makeChoice(Account account, Position position) {
        int more = newChoices(account, position);
        choices += more;
        venue.memory.apply(counts -> counts.choices += more);
        account.hasChosen = true;
        if (position != null) {
            position.isolates = position.isIsolated();
            position.chosen = true;
        }
    }

    private static int newChoices(Account account, Position position) {
        return (account.hasChosen ? 0 : 1) + (position == null || position.chosen ? 0 : 1);
    }

    void move(Pool pool, long amount) {
        venue.negativeBalances += Math.min(0, pool.margin + amount) - Math.min(0, pool.margin);
        pool.margin += amount;
        pool.account.collateral.isolated += amount;
        venue.countIf(pool.margin < 0 && pool.isolated.size != 0, Case.ISOLATED_MARGIN_BELOW_ZERO);
    }
}
