package meridian.core.view;

import java.util.ArrayList;
import java.util.List;
import meridian.core.state.Account;
import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.Instrument;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.TouchedAccounts;
import meridian.core.store.Numbers;
import meridian.core.store.Places;
import meridian.protocol.sbe.DiskLevel;

/**
 * Keeps somebody's copy of all margins up to date, at a cost that follows the trading. It first reads every account, and does
 * that again if it is not called for so long that it has missed a change. It belongs to the core's thread.
 */
public final class MarginReader {
    private static final int FINISHED = Integer.MAX_VALUE;

    private final State state;
    private final TouchedAccounts touched;
    private final Account account;
    private final Position position;
    private long nextChange;
    private int nextPlace = 1;

    MarginReader(State state) {
        this.state = state;
        touched = state.touched;
        account = new Account(state.accounts);
        position = new Position(state.positions);
        nextChange = touched.follow();
    }

    public boolean reads(ExchangeView core) {
        return core.isOf(state);
    }

    /** Reads about so many changes, accounts and positions at most. Returns whether the visitor is then up to date. */
    public boolean read(int most, MarginVisitor visitor) {
        if (!touched.keeps(nextChange)) {
            nextChange = touched.count();
            nextPlace = 1;
        }
        int changes = (int) Math.min(most, touched.count() - nextChange);
        readChanges(nextChange + changes, visitor);
        readAccounts(most - changes, visitor);
        return nextChange == touched.count() && nextPlace == FINISHED;
    }

    public List<PerpetualView> perpetuals() {
        List<PerpetualView> perpetuals = new ArrayList<>();
        long nowNanos = state.venue.checked().lastTimeNanos();
        for (int id = 1; id <= state.instruments.highestRow(); id++) {
            Instrument book = state.instruments.find(id);
            if (book != null && book.isPerpetual()) {
                perpetuals.add(new PerpetualView(
                        id,
                        book.markPrice(),
                        book.fundingIndex(),
                        terms(book),
                        side(book, 1, nowNanos),
                        side(book, -1, nowNanos),
                        book.openInterest()));
            }
        }
        return perpetuals;
    }

    private static PerpetualView.Terms terms(Instrument perpetual) {
        return new PerpetualView.Terms(
                perpetual.valueMultiplier(),
                perpetual.valueDivisor(),
                perpetual.slack(),
                perpetual.initialMarginBps(),
                perpetual.maintenanceMarginBps(),
                perpetual.tierQuantity(),
                perpetual.liquidationFeeBps());
    }

    private PerpetualView.Side side(Instrument perpetual, int sign, long nowNanos) {
        long reach = Arithmetic.bps(perpetual.markPrice(), 2L * perpetual.maintenanceMarginBps() / 5);
        return new PerpetualView.Side(
                state.positions.holders.count(perpetual.id(), sign),
                state.storage.diskLevel() != DiskLevel.Full && perpetual.allowsLiquidating(sign, nowNanos),
                state.books.crosses(perpetual, Sides.closing(sign), perpetual.markPrice() - sign * reach));
    }

    private void readChanges(long end, MarginVisitor visitor) {
        int lastAccount = 0;
        int lastPerpetual = 0;
        for (; nextChange < end; nextChange++) {
            int id = touched.account(nextChange);
            int perpetual = touched.perpetual(nextChange);
            if (id != lastAccount) {
                visitAccount(id, false, visitor);
                lastAccount = id;
                lastPerpetual = 0;
            }
            if (perpetual != 0 && perpetual != lastPerpetual) {
                position.find(id, perpetual);
                visitPosition(perpetual, visitor);
                lastPerpetual = perpetual;
            }
        }
    }

    /** One that is opened later has nothing until it is touched. */
    private void readAccounts(int most, MarginVisitor visitor) {
        Places places = state.accounts.places;
        for (int left = most; left > 0 && nextPlace <= places.count(); nextPlace++) {
            int id = places.accountAt(nextPlace);
            visitAccount(id, true, visitor);
            Numbers rows = state.positions.rowsOf(id);
            for (int index = 0; index < rows.size; index++) {
                position.moveTo(rows.values[index]);
                visitPosition(position.id(), visitor);
            }
            left -= 1 + rows.size;
        }
        nextPlace = nextPlace > places.count() ? FINISHED : nextPlace;
    }

    private void visitAccount(int id, boolean whole, MarginVisitor visitor) {
        account.moveTo(id);
        long cash = state.balances.unheld(id, Assets.MARGIN_ASSET);
        visitor.onAccount(id, cash, account.openOrders() > 0, account.liquidationCount(), whole);
    }

    private void visitPosition(int perpetual, MarginVisitor visitor) {
        visitor.onPosition(
                perpetual, position.size(), position.cost(), position.paidFundingIndex(), position.exposure());
    }
}
