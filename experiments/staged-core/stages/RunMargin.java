package meridian.core.stages;

import meridian.core.state.Account;
import meridian.core.state.State;
import meridian.core.store.CannotStage;
import meridian.core.store.Numbers;
import meridian.core.trading.Margin;

/**
 * Margin for a lane that may not look at positions, since a dry run or the books have moved those on. No mark moves within a
 * run, so an estimate that was made exact before it stays exact. A dry run finds out which need that. Any other that turns
 * out to be in doubt ends the attempt.
 */
final class RunMargin extends Margin {
    private static final long CHANGED = Long.MAX_VALUE;

    /** For each account whose estimate is exact: the least cash for maintenance, until its positions change. */
    private final RunMap exact = new RunMap();

    private final Account account;
    private final Numbers wanted = new Numbers(2 * Run.CAPACITY);
    private boolean guessing;
    private int refusals;

    RunMargin(State view) {
        super(view);
        this.account = new Account(view.accounts);
    }

    void beginGuessing() {
        exact.clear();
        wanted.clear();
        guessing = true;
        refusals = 0;
    }

    /** Follows a dry run that has been taken back. Returns whether it had any account in doubt. */
    boolean removeDoubts() {
        for (int index = 0; index < wanted.size; index++) {
            if (!isExact(wanted.values[index])) {
                exact.put(wanted.values[index], super.leastCashForMaintenance(account.moveTo(wanted.values[index])));
            }
        }
        wanted.clear();
        return !exact.isEmpty();
    }

    boolean isExact(int accountId) {
        return exact.has(accountId);
    }

    void beginSettling() {
        guessing = false;
    }

    /** The questions that have been answered with no since this was last called, as bits of a {@link Guess}. */
    int takeRefusals() {
        int taken = refusals;
        refusals = 0;
        return taken;
    }

    @Override
    protected boolean hasFree(Account asked, int asset, long unheld, long amount) {
        return note(super.hasFree(asked, asset, unheld, amount), Guess.FREE);
    }

    @Override
    protected boolean meetsInitial(Account asked, long cash) {
        return note(super.meetsInitial(asked, cash), Guess.INITIAL);
    }

    @Override
    protected boolean meetsMaintenance(Account asked, long cash) {
        return note(super.meetsMaintenance(asked, cash), Guess.MAINTENANCE);
    }

    @Override
    protected void addRequirement(Account changed, long amount, long swing) {
        super.addRequirement(changed, amount, swing);
        if (!guessing && isExact(changed.id())) {
            exact.put(changed.id(), CHANGED);
        }
    }

    /** A guess allows for more, since fills may yet bring the account nearer to its limit. */
    @Override
    protected boolean isInDoubt(long distanceFromLimit, long doubt) {
        return (guessing ? distanceFromLimit / 2 : distanceFromLimit) <= doubt;
    }

    @Override
    protected void makeEstimateExact(Account asked) {
        if (!isExact(asked.id())) {
            onUnknown(asked);
        }
    }

    @Override
    protected long leastCashForMaintenance(Account asked) {
        long least = exact.get(asked.id());
        if (least == RunMap.ABSENT || least == CHANGED) {
            onUnknown(asked);
        }
        return least;
    }

    private boolean note(boolean answer, int question) {
        refusals |= answer ? 0 : question;
        return answer;
    }

    private void onUnknown(Account asked) {
        if (!guessing) {

            throw CannotStage.NEEDS_POSITIONS;
        }
        wanted.add(asked.id());
    }
}
