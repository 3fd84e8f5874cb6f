package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.LiquidateDecoder;

/** Restores an account's margin: by cancelling its orders, then by closing part of one position, on the book if it can. */
public final class Liquidations {
    private final State state;
    private final Margin margin;
    private final MassCancels massCancels;
    private final Matching matching;
    private final Deleveraging deleveraging;
    private final Shortfalls shortfalls;
    private final Responses responses;
    private final Account account;
    private final Session firstSession;
    private final Closeout closeout;

    Liquidations(
            State state,
            Margin margin,
            MassCancels massCancels,
            Matching matching,
            Deleveraging deleveraging,
            Shortfalls shortfalls,
            Responses responses) {
        this.state = state;
        this.margin = margin;
        this.massCancels = massCancels;
        this.matching = matching;
        this.deleveraging = deleveraging;
        this.shortfalls = shortfalls;
        this.responses = responses;
        this.account = new Account(state.accounts);
        this.firstSession = new Session(state.sessions);
        this.closeout = new Closeout(state);
    }

    public void onLiquidate(LiquidateDecoder proposal) {
        if (!account.find(proposal.accountId())
                || account.liquidationCount() != proposal.liquidationCount()
                || margin.isHealthy(account)) {
            return;
        }
        account.countLiquidation();
        Instrument perpetual = state.instruments.find(proposal.instrumentId());
        long closed = 0;
        long penalty = 0;
        if (massCancels.forLiquidation(account.id()) && !margin.isHealthy(account) && canClose(perpetual)) {
            closeout.begin(account.id(), perpetual, margin.exact(account.id()));
            close(perpetual, proposal);
            closed = closeout.ticket.order.filled();
            penalty = closeout.penalty();
            closeout.end();
            shortfalls.moveToFund(account.id(), penalty);
        }
        long paid = shortfalls.pay(account);
        if (margin.isHealthy(account)) {
            account.forgetStalls();
        }
        responses.liquidated(
                firstSession.moveTo(account.firstSession()), proposal.instrumentId(), closed, penalty, paid);
    }

    private boolean canClose(Instrument perpetual) {
        return perpetual != null
                && perpetual.allowsLiquidating(
                        state.positions.size(account.id(), perpetual.id()), state.venue.nowNanos());
    }

    private void close(Instrument perpetual, LiquidateDecoder proposal) {
        Order order = closeout.ticket.order;
        matching.sweep(closeout.ticket, closeout.wanted);
        if (closeout.wantedAt(perpetual.referencePrice()) == 0) {
            return;
        }
        // If dust has used up the meetings, the next proposal goes on to the real orders behind it, but not for ever.
        boolean stalled = state.books.crosses(perpetual, order.side(), order.price());
        if ((!stalled || account.countStall()) && closeout.isUrgent()) {
            deleveraging.close(closeout, proposal);
        }
    }
}
