package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Protections;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.store.Numbers;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetProtectionDecoder;

/** Pulls an account's quotes once too much of them has been filled within a window. */
public final class QuoteProtection {
    private static final int MAX_WINDOW_MILLIS = 60_000;
    private static final int WORK_AFTER_A_TRIP = 1_000;

    private final State state;
    private final Protections protections;
    private final VoidCancels voidCancels;
    private final Responses responses;
    private final Session session;

    /** The sessions whose quotes have reached a limit in the present order's meetings. */
    private final Numbers reached = new Numbers(Matching.mostMeetings(false));

    private boolean trippedInRecord;

    QuoteProtection(State state, VoidCancels voidCancels, Responses responses) {
        this.state = state;
        this.protections = state.protections;
        this.voidCancels = voidCancels;
        this.responses = responses;
        this.session = new Session(state.sessions);
    }

    public RejectReason onSetProtection(Account account, SetProtectionDecoder request) {
        if (state.version.isRollingBack()) {
            return RejectReason.FeatureNotActive;
        }
        int window = request.windowMillis();
        long maxNotional = request.maxNotional();
        boolean inRange = window >= 0
                && window <= MAX_WINDOW_MILLIS
                && request.maxFills() >= 0
                && maxNotional >= 0
                && maxNotional <= Protections.MAX_NOTIONAL;
        if (!inRange || (window == 0) != (request.maxFills() == 0 && maxNotional == 0)) {
            return RejectReason.InvalidField;
        }
        if (maxNotional != 0 && !state.assets.exists(request.assetId())) {
            return RejectReason.UnknownAsset;
        }
        if (protections.hasTripped(account.id()) && hasQuotes(account)) {
            return RejectReason.CancelUnfinished;
        }
        int rows = window == 0 ? 0 : account.id();
        if (!state.safeguardRows.protections.fits(rows)) {
            return RejectReason.VenueFull;
        }
        state.safeguardRows.protections.raiseTo(rows);
        protections.setTerms(
                account.id(), window, request.maxFills(), maxNotional == 0 ? 0 : request.assetId(), maxNotional);
        return null;
    }

    void onExecution(Ticket quote, long notional) {
        if (protections.count(
                quote.order.account(), quote.instrument().quoteAsset(), notional, state.venue.nowNanos())) {
            reached.add(quote.order.session());
        }
    }

    /** It waits until now, so that what a book shows is firm, and the walk of a fill-or-kill is exact. */
    void afterMeetings() {
        while (reached.size > 0) {
            int account = session.moveTo(reached.values[--reached.size]).account();
            protections.trip(account);
            responses.protectionTripped(session, protections.fills(account), protections.notional(account));
            trippedInRecord = true;
            state.looseEnds.note();
        }
    }

    public void afterRecord() {
        if (trippedInRecord) {
            trippedInRecord = false;
            voidCancels.pull(WORK_AFTER_A_TRIP);
        }
    }

    private boolean hasQuotes(Account account) {
        int id = account.firstSession();
        while (id != 0 && session.moveTo(id).quotes() == 0) {
            id = state.logins.nextOfAccount(id);
        }
        return id != 0;
    }
}
