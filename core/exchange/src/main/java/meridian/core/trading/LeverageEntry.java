package meridian.core.trading;

import static meridian.core.state.MarginChoices.CROSS;
import static meridian.core.state.MarginChoices.LOWEST_LEVERAGE;
import static meridian.core.state.MarginChoices.USUAL;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.Arithmetic;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.wire.Breach;
import meridian.core.wire.Input;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetLeverageDecoder;

/** Takes a trader's choice of leverage and margin mode, in the order of docs/rules/leverage.md. A check returns null if all is well. */
public final class LeverageEntry {
    private final State state;
    private final MarginChoices choices;
    private final Margin margin;
    private final Breach breach;
    private final Position position;

    LeverageEntry(State state, Margin margin, Breach breach) {
        this.state = state;
        this.choices = state.choices;
        this.margin = margin;
        this.breach = breach;
        this.position = new Position(state.positions);
    }

    public RejectReason onSetLeverage(Account account, SetLeverageDecoder request) {
        if (state.version.finalised() < 6) {
            return RejectReason.FeatureNotActive;
        }
        Instrument book = state.instruments.find(request.instrumentId());
        if (book == null && request.instrumentId() != USUAL) {
            return RejectReason.UnknownInstrument;
        }
        if (!Input.isValid(request.marginMode(), MarginMode.SBE_UNKNOWN)
                || (book == null ? request.leverage() != 0 : !book.isPerpetual())) {
            return RejectReason.InvalidField;
        }
        return book == null
                ? chooseForAll(account.id(), request.marginMode())
                : choose(account, book, request.leverage(), request.marginMode());
    }

    private RejectReason chooseForAll(int account, MarginMode mode) {
        for (int book = 1; book <= state.instruments.highestRow(); book++) {
            Instrument listed = state.instruments.find(book);
            if (listed != null && listed.isPerpetual() && wouldMoveSomething(account, book, mode)) {
                return RejectReason.PositionOpen;
            }
        }
        if (!choices.fits(account, USUAL)) {
            return RejectReason.VenueFull;
        }
        choices.make(account, USUAL);
        for (int book = USUAL; book <= state.instruments.highestRow(); book++) {
            setMode(choices.rowOf(account, book), mode);
        }
        return null;
    }

    private RejectReason choose(Account account, Instrument perpetual, int leverage, MarginMode mode) {
        long highest = Arithmetic.MILLION / perpetual.initialMarginBps();
        if (leverage != 0 && (leverage < LOWEST_LEVERAGE || leverage > highest)) {
            return breach.of(RejectReason.InvalidLeverage, leverage > highest ? highest : LOWEST_LEVERAGE, leverage);
        }
        if (wouldMoveSomething(account.id(), perpetual.id(), mode)) {
            return RejectReason.PositionOpen;
        }
        if (!choices.fits(account.id(), perpetual.id())) {
            return RejectReason.VenueFull;
        }
        RejectReason refusal = leverage == 0 ? null : payFor(account, perpetual, MarginChoices.rateOf(leverage));
        if (refusal == null) {
            int row = choices.make(account.id(), perpetual.id());
            choices.setLeverage(row, leverage == 0 ? choices.leverage(row) : leverage);
            setMode(row, mode);
            if (choices.isIsolated(row)) {
                choices.stirred.add(row);
            }
        }
        return refusal;
    }

    /** The last check, which also changes the account's margin if it passes. */
    private RejectReason payFor(Account account, Instrument perpetual, int chosenBps) {
        int row = choices.rowOf(account.id(), perpetual.id());
        long exposure = position.find(account.id(), perpetual.id()).exposure();
        long more = MarginRates.initial(perpetual, exposure, chosenBps)
                - MarginRates.initial(perpetual, exposure, choices.chosenBps(row));
        if (more > 0 && margin.isUnpriced(account.id())) {
            return RejectReason.StaleIndex;
        }
        if (!choices.isIsolated(row)) {
            if (more > 0 && more > margin.aboveInitial(account)) {
                return breach.of(RejectReason.InsufficientMargin, margin.aboveInitial(account), more);
            }
            account.addRequirement(more, Math.abs(more), 1);
        } else if (margin.isolated.keepsOrdersApart()) {
            return exposure == 0 ? null : changeOwnMargin(account, perpetual, row, chosenBps, more > 0);
        } else if (more > 0) {
            long topUp = Math.max(0, -margin.isolated.spare(row, perpetual, position, chosenBps));
            if (topUp > margin.available(account)) {
                return breach.of(RejectReason.InsufficientMargin, margin.available(account), topUp);
            }
            choices.moveTo(row, topUp);
        }
        state.changed.add(account);
        return null;
    }

    private RejectReason changeOwnMargin(Account account, Instrument perpetual, int row, int chosenBps, boolean rises) {
        OwnMargins pool = margin.isolated.own.of(account.id(), perpetual, row, chosenBps);
        if (rises) {
            long own = Math.max(choices.own(row), pool.fullMargin());
            if (pool.lack(own) > margin.available(account)) {
                return breach.of(RejectReason.InsufficientMargin, margin.available(account), pool.lack(own));
            }
            choices.setOwn(row, own);
            pool.topUp();
        } else if (pool.fullMargin() < choices.own(row)) {
            if (!perpetual.trustsIndex(state.venue.nowNanos())) {
                return RejectReason.StaleIndex;
            }
            choices.setOwn(row, pool.fullMargin());
        }
        return null;
    }

    /** Whether a position or an order would pass into another pool. */
    private boolean wouldMoveSomething(int account, int perpetual, MarginMode mode) {
        return mode == (choices.poolOf(account, perpetual) == CROSS ? MarginMode.Isolated : MarginMode.Cross)
                && (position.find(account, perpetual).exists() || state.stops.countOf(account, perpetual) > 0);
    }

    private void setMode(int row, MarginMode mode) {
        if (row != NONE && mode != MarginMode.Unchanged) {
            choices.setIsolated(row, mode == MarginMode.Isolated);
        }
    }
}
