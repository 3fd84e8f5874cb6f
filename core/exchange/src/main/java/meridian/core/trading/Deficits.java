package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;
import static meridian.core.state.MarginChoices.CROSS;

import java.util.function.Consumer;
import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.Arithmetic;
import meridian.core.state.Drift;
import meridian.core.state.Instrument;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.store.Numbers;
import meridian.core.store.Places;
import meridian.core.store.SummedSlabs;

/**
 * What bankrupt accounts lack, as far as they have been examined. A jump in a mark bankrupts accounts without touching them, so each is
 * put where that will be noticed: among the {@link SafeAccounts} if it is rich, among the {@link WatchedAccounts} while it trades, and otherwise
 * into the {@link Stakes}.
 */
final class Deficits {
    static final int GROUP = Long.SIZE;

    /** How far the marks must be able to drift for an account to count as safe. */
    static final long SAFE_PARTS = Drift.PARTS / 2;

    /** With less, a watched account would be due again too soon. */
    private static final long LEAST_REACH = Drift.PARTS / 128;

    /** So those that a fall is liquidating have stakes when a gap comes. */
    private static final long LEAST_REACH_IF_QUIET = Drift.PARTS / 32;

    private static final int MOST_POSITIONS_IF_QUIET = 4;

    final SafeAccounts safe;
    final Stakes stakes;
    final WatchedAccounts watched;

    private final Consumer<Totals> watchPool = this::watchPool;
    private final State state;
    private final Margin margin;
    private final Account account;
    private final Position position;
    private final Places places;
    private final Numbers arrived = new Numbers(GROUP);
    private final Numbers unsafe = new Numbers(GROUP);
    private final Numbers valued = new Numbers(GROUP);

    /** Those that no stake answers for. */
    private final SummedSlabs knownByPlace;

    private long known;
    private boolean haveChanged;

    // Of the account that is being placed.
    private int place;
    private long deficit;

    Deficits(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.account = new Account(state.accounts);
        this.position = new Position(state.positions);
        this.places = state.accounts.places;
        this.safe = new SafeAccounts(state);
        this.stakes = new Stakes(state);
        this.watched = new WatchedAccounts(state);
        this.knownByPlace = new SummedSlabs(state.store);
        places.follow(knownByPlace::reserve);
    }

    long most() {
        return known + stakes.mostDeficits();
    }

    long least() {
        return known + stakes.leastDeficits();
    }

    /** Accounts pass each step in groups, so that their cache misses overlap. Before one is added again, the caller must {@link #finish}. */
    void add(int id) {
        state.visits++;
        arrived.add(id);
        if (arrived.size == GROUP) {
            sortOutTheSafe();
        }
    }

    /** For accounts that may soon change again, so the estimate of their profit is preferred to a visit to their positions. */
    void examineChanged(int mostLeft, long mostVisits) {
        haveChanged = true;
        while (state.changed.size() > mostLeft && state.visits < mostVisits) {
            add(state.changed.take());
        }
        finish();
        haveChanged = false;
    }

    void finish() {
        sortOutTheSafe();
        placeByEstimates();
        placeExactly();
    }

    private void sortOutTheSafe() {
        for (int index = 0; index < arrived.size; index++) {
            safe.want(arrived.values[index]);
        }
        state.prefetch.beforeEstimating(arrived);
        for (int index = 0; index < arrived.size; index++) {
            state.changed.onExamined(account.moveTo(arrived.values[index]));
            if (!safe.contains(account.id()) || !keepSafe()) {
                unsafe.add(account.id());
                if (unsafe.size == GROUP) {
                    placeByEstimates();
                }
            }
        }
        arrived.clear();
    }

    private void placeByEstimates() {
        readAheadForPlacing();
        for (int index = 0; index < unsafe.size; index++) {
            placeByEstimate(unsafe.values[index]);
            if (valued.size == GROUP) {
                placeExactly();
            }
        }
        unsafe.clear();
    }

    private void placeExactly() {
        state.prefetch.beforeValuing(valued);
        for (int index = 0; index < valued.size; index++) {
            placeExactly(valued.values[index]);
        }
        valued.clear();
    }

    private void readAheadForPlacing() {
        for (int index = 0; index < unsafe.size; index++) {
            places.want(unsafe.values[index]);
            watched.want(unsafe.values[index]);
            state.accounts.renewals.wantWord(Accounts.RENEWAL_WORDS * unsafe.values[index]);
        }
        state.store.wanted.fetch();
        for (int index = 0; index < unsafe.size; index++) {
            int likely = places.wantOf(unsafe.values[index]);
            knownByPlace.wantWord(likely);
            watched.wantPlace(likely);
            stakes.lists.wantFirst(likely);
        }
        state.store.wanted.fetch();
        for (int index = 0; index < unsafe.size; index++) {
            stakes.lists.wantSlot(places.of(unsafe.values[index]));
        }
        state.store.wanted.fetch();
    }

    /** Returns whether the estimate of its margin says that it is. */
    private boolean keepSafe() {
        long limit = state.choices.hasIsolated(account) ? 0 : margin.solventUntil(account);
        boolean isSafe = limit - state.drift.lead() >= SAFE_PARTS;
        if (isSafe) {
            safe.add(account.id(), limit);
        }
        return isSafe;
    }

    private void standOn(int id) {
        account.moveTo(id);
        place = places.of(id);
    }

    private void placeByEstimate(int id) {
        standOn(id);
        safe.remove(id);
        stakes.removeAllOf(id, place);
        watched.remove(id, place);
        if (keepSafe() || (account.isFlat() && !state.choices.hasIsolated(account))) {
            setKnown(deficitIfFlat());
            return;
        }
        boolean keepsChanging = haveChanged && (watched.noteChange(id) || !isQuiet());
        if ((keepsChanging || !mayDeal()) && watchByEstimate()) {
            setKnown(0);
        } else {
            valued.add(id);
        }
    }

    /** Returns whether it promises enough. */
    private boolean watchByEstimate() {
        long parts = state.choices.hasIsolated(account) ? 0 : margin.estimatedReach(account);
        if (parts < (isQuiet() ? LEAST_REACH_IF_QUIET : LEAST_REACH)) {
            return false;
        }
        watched.add(account.id(), place, state.drift.lead() + parts);
        return true;
    }

    /** Then it seldom changes, and is quick to deal again when it does. */
    private boolean isQuiet() {
        return account.openOrders() == 0 && account.positions() <= MOST_POSITIONS_IF_QUIET;
    }

    private boolean mayDeal() {
        return stakes.lists.haveRoomFor(account.holdings());
    }

    private long deficitIfFlat() {
        return account.isFlat() ? Math.max(0, -state.balances.unheld(account.id(), MARGIN_ASSET)) : 0;
    }

    private void placeExactly(int id) {
        standOn(id);
        deficit = deficitIfFlat();
        Totals exact = margin.renew(account);
        if (!keepSafe()) {
            if (mayDeal() && (!haveChanged || isQuiet())) {
                dealStakes(exact.equity(), exact.gross());
            } else {
                watch(exact);
            }
        }
        setKnown(deficit);
    }

    private void setKnown(long amount) {
        if (amount != knownByPlace.getLong(place)) {
            known += amount - knownByPlace.getLong(place);
            knownByPlace.setLong(place, amount);
        }
    }

    /** The cross pool's equity goes to its positions by their value, so that a common move uses all the shares up together. */
    private void dealStakes(long equity, long gross) {
        long equityLeft = equity;
        long grossLeft = gross;
        int kind = account.positions() == 1
                ? Stakes.ALONE
                : equityLeft < 0 ? Stakes.OF_BANKRUPT_POOL : Stakes.OF_SOLVENT_POOL;
        Numbers rows = state.positions.rowsOf(account.id());
        for (int index = 0; index < rows.size; index++) {
            position.moveTo(rows.values[index]);
            Instrument perpetual = state.instruments.listed(position.id());
            int pool = state.choices.poolOf(account, perpetual.id());
            if (position.size() == 0) {
                deficit += pool == CROSS ? 0 : Math.max(0, -state.choices.cash(pool));
            } else if (pool == CROSS) {
                long value = perpetual.up(perpetual.referencePrice(), Math.abs(position.size()));
                long share = value == grossLeft ? equityLeft : Arithmetic.truncate(equityLeft, value, grossLeft);
                stakes.add(account.id(), place, perpetual, position, share, kind);
                equityLeft -= share;
                grossLeft -= value;
            } else {
                long own = state.choices.cash(pool) + position.unrealised(perpetual);
                stakes.add(account.id(), place, perpetual, position, own, Stakes.ALONE);
            }
        }
    }

    private void watch(Totals cross) {
        if (!account.isFlat()) {
            watchPool(cross);
        }
        if (state.choices.hasIsolated(account)) {
            margin.isolated.forEach(account.id(), watchPool);
        }
    }

    private void watchPool(Totals pool) {
        deficit += Math.max(0, -pool.equity());
        watched.add(account.id(), place, state.drift.lap() + WatchedAccounts.reach(pool));
    }
}
