package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;

import meridian.core.state.Account;
import meridian.core.state.AccountSet;
import meridian.core.state.Arithmetic;
import meridian.core.state.Drift;
import meridian.core.state.State;
import meridian.core.store.Places;
import meridian.core.store.SummedSlabs;

/**
 * The fund and the fees, less what bankrupt accounts will cost them.
 *
 * <p>A jump in a mark bankrupts accounts without touching them, so every account is examined whenever the marks may have
 * drifted by the <i>reach</i>. In between, only those are that have changed, and, if a mark has moved, those that the reach could bankrupt.
 */
public final class Cover {
    private static final long REACH_PARTS = Drift.PARTS / 50;
    /** The most by which rounding can change what one position is worth. */
    private static final int ROUNDING_ATOMS = 4;

    private final State state;
    private final Margin margin;
    private final Account account;
    private final Places places;
    private final AccountSet nearBankruptcy;
    private final SummedSlabs deficitsByPlace;
    private long deficits;
    /** At first too long ago. */
    private long lap;

    private long moves;

    public Cover(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.account = new Account(state.accounts);
        this.places = state.accounts.places;
        this.nearBankruptcy = new AccountSet(state.store);
        this.deficitsByPlace = new SummedSlabs(state.store);
    }

    public long amount() {
        if (state.drift.since(lap) > REACH_PARTS) {
            lap = state.drift.lap();
            for (int place = 1; place <= places.count(); place++) {
                state.changed.add(places.accountAt(place));
            }
        }
        boolean moved = moves != state.drift.moves();
        moves = state.drift.moves();
        for (int word = 0; word <= state.accounts.highestRow() / Long.SIZE; word++) {
            long due = state.changed.getLong(word) | (moved ? nearBankruptcy.getLong(word) : 0);
            for (; due != 0; due &= due - 1) {
                examine(word * Long.SIZE + Long.numberOfTrailingZeros(due));
            }
        }
        return reserves(state) - deficits;
    }

    /** The same figure from a visit to every account, for audits. */
    public static long fromScratch(State state, Margin margin) {
        Account account = new Account(state.accounts);
        Places places = state.accounts.places;
        long cover = reserves(state);
        for (int place = 1; place <= places.count(); place++) {
            state.visits++;
            cover -= margin.deficit(account.moveTo(places.accountAt(place)));
        }
        return cover;
    }

    private static long reserves(State state) {
        long fees = state.assets.exists(MARGIN_ASSET) ? state.assets.fees(MARGIN_ASSET) : 0;
        return state.venue.checked().insuranceFund() + fees;
    }

    private void examine(int id) {
        state.visits++;
        state.changed.remove(id);
        nearBankruptcy.remove(id);
        long deficit = 0;
        if (!margin.surelyOutlasts(account.moveTo(id), REACH_PARTS)) {
            Totals exact = margin.renew(account);
            long atRisk = Arithmetic.ceil(exact.gross(), REACH_PARTS, Drift.PARTS) + ROUNDING_ATOMS * exact.positions();
            if (exact.equity() < atRisk) {
                nearBankruptcy.add(id);
                deficit = Math.max(0, -exact.equity());
            }
        }
        deficits += deficit - deficitsByPlace.getLong(places.of(id));
        deficitsByPlace.setLong(places.of(id), deficit);
    }
}
