package meridian.core.trading;

import static meridian.core.state.MarginChoices.USUAL;

import meridian.core.state.Account;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;

/**
 * Takes the isolated pools into cluster version 7 or out of it. Each version values open orders in its own way, so a pool gets what its
 * orders now lack from its cross pool, or the switch would have them cancelled.
 */
public final class PoolSwitch {
    private final State state;
    private final MarginChoices choices;
    private final Margin margin;
    private final Account account;
    private final Position position;

    public PoolSwitch(State state, Margin margin) {
        this.state = state;
        this.choices = state.choices;
        this.margin = margin;
        this.account = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    /** Once the new version is active. */
    public void switchEveryPool() {
        choices.forEach(row -> {
            if (choices.isIsolated(row) && choices.book(row) != USUAL) {
                if (margin.isolated.keepsOrdersApart()) {
                    enter(row);
                } else {
                    leave(row);
                }
                choices.announce(row);
            }
        });
    }

    private void enter(int pool) {
        OwnMargins own = margin.isolated.own.of(pool);
        own.divide();
        long taken = take(pool, own.unreserved());
        choices.setReserve(pool, choices.reserve(pool) + taken);
    }

    private void leave(int pool) {
        Instrument book = state.instruments.listed(choices.book(pool));
        position.find(choices.account(pool), book.id());
        long ofOrders = MarginRates.moreInitial(book, Math.abs(position.size()), position.exposure(), 0);
        Totals totals = margin.isolated.exact(pool);
        take(pool, totals.aboveMaintenance() >= 0 ? 0 : Math.min(ofOrders, -totals.aboveListed()));
    }

    private long take(int pool, long wanted) {
        int id = choices.account(pool);
        long amount = wanted <= 0 || margin.isUnpriced(id) ? 0 : Math.min(wanted, margin.available(account.moveTo(id)));
        choices.moveTo(pool, amount);
        return amount;
    }
}
