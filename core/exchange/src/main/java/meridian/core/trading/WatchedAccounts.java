package meridian.core.trading;

import meridian.core.state.AccountSet;
import meridian.core.state.Arithmetic;
import meridian.core.state.Drift;
import meridian.core.state.State;
import meridian.core.store.SummedSlabs;

/** Accounts that each have a <i>limit</i>, which is how far the {@link Drift} can lead before their deficit may differ from when they were examined. */
final class WatchedAccounts {
    /** The most by which rounding can change what one position is worth. */
    static final int ROUNDING_ATOMS = 4;

    private static final long NEVER = 0;

    private final Drift drift;
    private final State state;
    private final SummedSlabs limitsByPlace;
    /** For each 64 IDs. It may be too low. */
    private final SummedSlabs lowestLimits;

    private final AccountSet members;
    /** All that have changed since the last {@link #takeIdle}. */
    private final AccountSet recent;

    WatchedAccounts(State state) {
        this.state = state;
        this.drift = state.drift;
        this.limitsByPlace = new SummedSlabs(state.store);
        this.lowestLimits = new SummedSlabs(state.store);
        this.members = new AccountSet(state.store);
        this.recent = new AccountSet(state.store);
        state.accounts.places.follow(limitsByPlace::reserve);
    }

    void want(int account) {
        lowestLimits.wantWord(account / Long.SIZE);
        members.wantWord(account / Long.SIZE);
        recent.wantWord(account / Long.SIZE);
    }

    void wantPlace(int place) {
        limitsByPlace.wantWord(place);
    }

    /** Watches it up to this lead, unless it has an earlier limit. */
    void add(int account, int place, long lead) {
        long limit = drift.ofMarksAlone(lead);
        limitsByPlace.setLong(place, sooner(limitsByPlace.getLong(place), limit));
        lowestLimits.setLong(account / Long.SIZE, sooner(lowestLimits.getLong(account / Long.SIZE), limit));
        members.add(account);
    }

    /** For any account. Returns whether it had changed lately. */
    boolean noteChange(int account) {
        boolean again = recent.contains(account);
        recent.add(account);
        return again;
    }

    void remove(int account, int place) {
        if (limitsByPlace.getLong(place) != NEVER) {
            limitsByPlace.setLong(place, NEVER);
            members.remove(account);
        }
    }

    /** Returns a bit for each member among the word's 64 IDs that has not changed since the last call. */
    long takeIdle(int word) {
        long added = recent.getLong(word);
        if (added != 0) {
            recent.setLong(word, 0);
        }
        return members.getLong(word) & ~added;
    }

    /** Likewise for each whose limit that lead passes. Each must then be removed. */
    long takeDue(int word, long lead) {
        long lowest = lowestLimits.getLong(word);
        if (lowest == NEVER || lowest >= drift.ofMarksAlone(lead)) {
            return 0;
        }
        long due = 0;
        lowest = NEVER;
        for (int id = word * Long.SIZE; id < (word + 1) * Long.SIZE; id++) {
            long limit = limitsByPlace.getLong(state.accounts.places.of(id));
            boolean passed = limit != NEVER && limit < drift.ofMarksAlone(lead);
            due |= passed ? 1L << id : 0;
            lowest = passed ? lowest : sooner(lowest, limit);
        }
        lowestLimits.setLong(word, lowest);
        return due;
    }

    private static long sooner(long limit, long other) {
        return limit == NEVER || other == NEVER ? limit + other : Math.min(limit, other);
    }

    /** How far the marks can drift without bankrupting a pool. */
    static long reach(Totals exact) {
        long spare = exact.equity() - (long) ROUNDING_ATOMS * exact.positions();
        return spare <= 0
                ? 0
                : spare >= exact.gross()
                        ? Drift.LIMIT
                        : Math.min(Drift.LIMIT, Arithmetic.floor(spare, Drift.PARTS, exact.gross()));
    }
}
