package meridian.core.trading;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.Expiries;
import meridian.core.state.OpenOrders;
import meridian.core.state.Selection;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Responses;

/** Takes {@link VoidOrders} off the books, a bounded number in each record. */
public final class VoidCancels {
    /** Each kind has its own, so that a flood of expiries cannot keep a tripped account's quotes on show. */
    private static final int WORK_OF_A_KIND_PER_TICK = 5_000;

    private static final int WORK_OF_AN_OWNER = 10;

    private final State state;
    private final OpenOrders openOrders;
    private final VoidOrders voids;
    private final Cancels cancels;
    private final Account account;
    private final Session session;
    private final Selection selection;
    private final Ticket ticket;
    private int budget;

    VoidCancels(State state, Cancels cancels) {
        this.state = state;
        this.openOrders = state.openOrders;
        this.voids = new VoidOrders(state);
        this.cancels = cancels;
        this.account = new Account(state.accounts);
        this.session = new Session(state.sessions);
        this.selection = new Selection(state);
        this.ticket = new Ticket(state);
    }

    void onTick() {
        pull(WORK_OF_A_KIND_PER_TICK);
        endTimers();
        expire();
        if (openOrders.quotes() > 0 && state.version.isRollingBack()) {
            endQuoting();
        }
    }

    /** Cancels the quotes of the accounts whose protection has tripped. */
    void pull(int work) {
        budget = work;
        for (int id = state.protections.nextToPull(0); id != 0 && budget > 0; id = state.protections.nextToPull(id)) {
            if (state.protections.hasTripped(id) && !pullAll(id)) {
                return;
            }
            state.protections.onPulled(id);
        }
    }

    /** Returns whether none is left. An account that had none is no work, since a copy that was just loaded lists more such. */
    private boolean pullAll(int accountId) {
        int before = budget;
        for (int id = account.moveTo(accountId).firstSession(); id != 0; id = state.logins.nextOfAccount(id)) {
            if (!cancelAllOf(id, true)) {
                return false;
            }
        }
        budget -= budget < before ? WORK_OF_AN_OWNER : 0;
        return true;
    }

    private void endTimers() {
        budget = WORK_OF_A_KIND_PER_TICK;
        for (int id; budget > 0 && (id = state.timers.firstRunOut()) != 0 && cancelAllOf(id, false); ) {
            state.timers.turnOff(id);
            budget -= WORK_OF_AN_OWNER;
        }
    }

    private void expire() {
        budget = WORK_OF_A_KIND_PER_TICK;
        for (int row, done = 0; budget > 0 && (row = state.expiries.firstExpiredOrder()) != NONE; done++) {
            if (done % Expiries.READ_AHEAD == 0) {
                state.expiries.readAhead();
            }
            ticket.pickUp(row);
            if (ticket.instrument().isFrozen()) {
                return;
            }
            cancelInHand();
        }
    }

    private void endQuoting() {
        budget = WORK_OF_A_KIND_PER_TICK;
        for (int id = 1; id <= state.sessions.highestRow() && budget > 0 && openOrders.quotes() > 0; id++) {
            if (session.find(id) && session.quotes() > 0 && cancelAllOf(id, true)) {
                budget -= WORK_OF_AN_OWNER;
            }
        }
    }

    /** Returns whether none is left. */
    private boolean cancelAllOf(int sessionId, boolean onlyQuotes) {
        account.moveTo(session.moveTo(sessionId).account());
        int book = 0;
        boolean passedFrozenBook = false;
        while (onlyQuotes ? session.quotes() > 0 : session.openOrders() > 0) {
            if (budget <= 0) {
                return false;
            }
            book = openOrders.nextBook(account, sessionId, book);
            if (book == 0) {
                invariant(passedFrozenBook, "an index loses no entry");
                return false;
            }
            if (state.instruments.isFrozen(book)) {
                passedFrozenBook = true;
                continue;
            }
            selection.of(order -> true);
            if (onlyQuotes) {
                openOrders.selectQuotes(account, sessionId, book, budget, selection);
            } else {
                openOrders.selectOfSession(account, sessionId, book, state.venue.sequence(), budget, selection);
            }
            for (int left = selection.close(); left > 0; left--) {
                ticket.pickUp(selection.takeOldest());
                cancelInHand();
            }
        }
        return true;
    }

    private void cancelInHand() {
        cancels.cancel(ticket, Responses.UNSOLICITED, voids.whyEnded(ticket.order));
        budget--;
    }
}
