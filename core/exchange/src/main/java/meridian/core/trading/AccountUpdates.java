package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Listeners;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.wire.ClearingReports;
import meridian.core.wire.Output;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.ChangeCause;
import org.agrona.collections.IntArrayList;

/** Tells an account, and its clearing firm, what has happened to it other than by its own orders. */
public final class AccountUpdates {
    static final long NO_REFERENCE = 0;

    private final State state;
    private final Listeners listeners;
    private final Responses responses;
    private final ClearingReports clearing;
    private final Session session;
    private final IntArrayList assets = new IntArrayList();
    private final IntArrayList perpetuals = new IntArrayList();

    AccountUpdates(State state, Output output) {
        this.state = state;
        this.listeners = state.listeners;
        this.responses = output.responses();
        this.clearing = output.clearing();
        this.session = new Session(state.sessions);
    }

    /** Apart from a fill, this is the only way in which a balance changes. */
    public void credit(Account account, int asset, long amount, ChangeCause cause, long reference) {
        long balance = state.balances.credit(account, asset, amount);
        int main = listeners.mainSession(account);
        for (int id = main; id != 0; id = session.nextListener()) {
            responses.balanceChanged(session.moveTo(id), id != main, asset, cause, amount, balance, reference);
        }
        if (account.clearingSession() != 0) {
            clearing.balanceChanged(account, asset, cause, amount, balance, reference);
        }
    }

    /** For the sessions that have not had the venue's fills, of which one liquidation may make thousands. */
    void positionChanged(Account account, int perpetual, ChangeCause cause, long change) {
        long size = state.positions.size(account.id(), perpetual);
        session.moveTo(listeners.mainSession(account));
        while (session.nextListener() != 0) {
            responses.positionChanged(session.moveTo(session.nextListener()), perpetual, cause, change, size);
        }
    }

    void liquidated(Account account, int instrument, long quantity, long penalty, long insurancePaid) {
        int main = listeners.mainSession(account);
        for (int id = main; id != 0; id = session.nextListener()) {
            responses.liquidated(session.moveTo(id), id != main, instrument, quantity, penalty, insurancePaid);
        }
    }

    /** For a session that begins to listen. A new one has nothing to forget, and so needs no empty statement. */
    public void statement(Account account, Session listener, boolean isNew) {
        findHoldings(account.id());
        if (isNew && assets.isEmpty() && perpetuals.isEmpty()) {
            return;
        }
        boolean copy = listener.id() != listeners.mainSession(account);
        responses.statementStart(listener, assets.size(), perpetuals.size());
        assets.forEachInt(asset -> responses.balanceChanged(
                listener,
                copy,
                asset,
                ChangeCause.Statement,
                0,
                state.balances.balance(account.id(), asset),
                NO_REFERENCE));
        perpetuals.forEachInt(perpetual -> responses.positionChanged(
                listener, perpetual, ChangeCause.Statement, 0, state.positions.size(account.id(), perpetual)));
    }

    private void findHoldings(int account) {
        assets.clear();
        perpetuals.clear();
        for (int id = state.balances.nextId(account, 0); id != 0; id = state.balances.nextId(account, id)) {
            if (state.balances.balance(account, id) != 0) {
                assets.addInt(id);
            }
        }
        for (int id = state.positions.nextId(account, 0); id != 0; id = state.positions.nextId(account, id)) {
            if (state.positions.size(account, id) != 0) {
                perpetuals.addInt(id);
            }
        }
    }
}
