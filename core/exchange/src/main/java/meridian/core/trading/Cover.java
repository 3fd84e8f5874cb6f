package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;

import java.util.function.Consumer;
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
 * <p>A jump in a mark bankrupts accounts without touching them. So each has a <i>limit</i>, which is how far the {@link Drift} can
 * lead before its deficit may differ from when it was last examined. It is examined again when that is passed, or it has changed.
 * Each tick sees to some of those, so that a withdrawal finds few left. None of this shows in an output.
 */
public final class Cover {
    private static final long SHORTEST_ESTIMATED_PARTS = Drift.PARTS / 64;
    private static final long FORESIGHT_PARTS = Drift.PARTS / 200;
    /** Accounts and positions together. */
    private static final int VISITS_PER_TICK = 8_000;
    /** The most by which rounding can change what one position is worth. */
    private static final int ROUNDING_ATOMS = 4;

    private static final long NEVER = 0;

    private final Consumer<Totals> examinePool = this::examinePool;
    private final State state;
    private final Margin margin;
    private final Account account;
    private final Places places;
    private final SummedSlabs limitsByPlace;
    /** For the 64 IDs of each word of an {@link AccountSet}. */
    private final SummedSlabs lowestLimits;

    private final SummedSlabs deficitsByPlace;
    private long deficits;
    private long moves;
    private int nextWord;

    // Of the account that is being examined.
    private long nextLimit;
    private long deficit;

    Cover(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.account = new Account(state.accounts);
        this.places = state.accounts.places;
        this.limitsByPlace = new SummedSlabs(state.store);
        this.lowestLimits = new SummedSlabs(state.store);
        this.deficitsByPlace = new SummedSlabs(state.store);
    }

    public long amount() {
        long lead = moves == state.drift.moves() ? NEVER : state.drift.ofMarksAlone(state.drift.lead());
        moves = state.drift.moves();
        for (int word = 0; word < words(); word++) {
            examineDue(word, lead);
        }
        return reserves(state) - deficits;
    }

    /** Without the fees. */
    public long ofFundAlone() {
        return amount() - reserves(state) + state.venue.insuranceFund();
    }

    void onTick() {
        long lead = state.drift.ofMarksAlone(state.drift.lead()) + FORESIGHT_PARTS;
        long mostVisits = state.visits + VISITS_PER_TICK;
        for (int left = words(); left > 0 && state.visits < mostVisits; left--) {
            examineDue(nextWord, lead);
            nextWord = (nextWord + 1) % words();
        }
    }

    /** For a state that has just been loaded, which has neither limits nor estimates of margin. */
    public void examineAll() {
        for (int place = 1; place <= places.count(); place++) {
            margin.renew(account.moveTo(places.accountAt(place)));
            state.changed.add(account);
        }
        amount();
    }

    /** The same figure from a visit to every account, for audits. */
    public static long fromScratch(State state, Margin margin) {
        Account account = new Account(state.accounts);
        Places places = state.accounts.places;
        long[] cover = {reserves(state)};
        for (int place = 1; place <= places.count(); place++) {
            state.visits++;
            cover[0] -= margin.deficit(account.moveTo(places.accountAt(place)));
            margin.isolated.forEach(account.id(), pool -> cover[0] += Math.min(0, pool.equity()));
        }
        return cover[0];
    }

    private static long reserves(State state) {
        long fees = state.assets.exists(MARGIN_ASSET) ? state.assets.fees(MARGIN_ASSET) : 0;
        return state.venue.checked().insuranceFund() + fees;
    }

    private int words() {
        return state.accounts.highestRow() / Long.SIZE + 1;
    }

    private void examineDue(int word, long lead) {
        long lowest = lowestLimits.getLong(word);
        long due = state.changed.word(word);
        if (lowest != NEVER && lowest < lead) {
            lowest = NEVER;
            for (int id = word * Long.SIZE; id < (word + 1) * Long.SIZE; id++) {
                long limit = limitsByPlace.getLong(places.of(id));
                boolean passed = limit != NEVER && limit < lead;
                due |= passed ? 1L << id : 0;
                lowest = passed ? lowest : sooner(lowest, limit);
            }
        }
        if (due != 0 || lowest != lowestLimits.getLong(word)) {
            readAhead(word * Long.SIZE, due);
            for (; due != 0; due &= due - 1) {
                lowest = sooner(lowest, examine(word * Long.SIZE + Long.numberOfTrailingZeros(due)));
            }
            lowestLimits.setLong(word, lowest);
        }
    }

    private void readAhead(int firstId, long due) {
        state.prefetch.beforeEstimating(firstId, due);
        long doubtful = 0;
        for (long left = due; left != 0; left &= left - 1) {
            account.moveTo(firstId + Long.numberOfTrailingZeros(left));
            boolean isClear = account.isFlat() || margin.surelyOutlasts(account, SHORTEST_ESTIMATED_PARTS);
            doubtful |= isClear ? 0 : Long.lowestOneBit(left);
        }
        state.prefetch.beforeValuing(firstId, doubtful);
    }

    private static long sooner(long limit, long other) {
        return limit == NEVER || other == NEVER ? limit + other : Math.min(limit, other);
    }

    /** Returns its new limit. */
    private long examine(int id) {
        state.visits++;
        state.changed.remove(account.moveTo(id));
        nextLimit = NEVER;
        deficit = 0;
        if (account.isFlat()) {
            deficit = Math.max(0, -state.balances.unheld(id, MARGIN_ASSET));
        } else {
            long parts = estimatedReach();
            if (parts == 0) {
                Totals exact = margin.renew(account);
                parts = reach(exact);
                deficit = Math.max(0, -exact.equity());
            }
            nextLimit = limitAfter(parts);
        }
        if (account.choosesMargin()) {
            margin.isolated.forEach(id, examinePool);
        }
        int place = places.of(id);
        limitsByPlace.setLong(place, nextLimit);
        deficits += deficit - deficitsByPlace.getLong(place);
        deficitsByPlace.setLong(place, deficit);
        return nextLimit;
    }

    private void examinePool(Totals isolated) {
        deficit += Math.max(0, -isolated.equity());
        nextLimit = sooner(nextLimit, limitAfter(reach(isolated)));
    }

    private long limitAfter(long parts) {
        return state.drift.ofMarksAlone(state.drift.lap()) + parts;
    }

    /** Is 0 if the estimate of its margin promises too little. It visits no position. */
    private long estimatedReach() {
        for (long parts = Drift.LIMIT; parts >= SHORTEST_ESTIMATED_PARTS; parts /= 2) {
            if (margin.surelyOutlasts(account, parts)) {
                return parts;
            }
        }
        return 0;
    }

    /** How far the marks can drift without bankrupting it. */
    private static long reach(Totals exact) {
        long spare = exact.equity() - (long) ROUNDING_ATOMS * exact.positions();
        return spare <= 0
                ? 0
                : spare >= exact.gross()
                        ? Drift.LIMIT
                        : Math.min(Drift.LIMIT, Arithmetic.floor(spare, Drift.PARTS, exact.gross()));
    }
}
