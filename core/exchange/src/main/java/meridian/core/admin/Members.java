package meridian.core.admin;

import static meridian.core.admin.Markets.within;
import static meridian.protocol.Unchanged.choose;

import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.Footprint;
import meridian.core.state.Listeners;
import meridian.core.state.Logins;
import meridian.core.state.RejectedRecords;
import meridian.core.state.RequestEnds;
import meridian.core.state.Session;
import meridian.core.state.Sessions;
import meridian.core.state.State;
import meridian.core.state.StreamEnds;
import meridian.core.state.Timelines;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.trading.AccountUpdates;
import meridian.core.trading.MassCancels;
import meridian.core.wire.Input;
import meridian.core.wire.Responses;
import meridian.protocol.Credential;
import meridian.protocol.PasswordMark;
import meridian.protocol.StreamHistory;
import meridian.protocol.sbe.AmendAccountDecoder;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Accounts and their sessions. Each request returns null if it was carried out. */
public final class Members {
    private static final int FIRST_OPERATOR = 1;
    private static final int MAX_OPEN_ORDERS = 1_000_000;
    private static final int MAX_ICEBERGS = 20_000;
    private static final int MAX_FIRM_BPS = 9_000;

    final AccountBlocks blocks;

    private final Version version;
    private final Venue venue;
    private final Accounts accounts;
    private final Sessions sessions;
    private final Logins logins;
    private final Timelines timelines;
    private final RejectedRecords rejected;
    private final StreamEnds responseEnds;
    private final RequestEnds requestEnds;
    private final Footprint footprint;
    private final Account account;
    private final Session session;
    private final ClearingFirms firms;
    private final MassCancels cancels;
    private final Listeners listeners;
    private final AccountUpdates updates;
    private final Responses responses;
    private final byte[] credential = new byte[Credential.LENGTH];

    public Members(State state, ClearingFirms firms, MassCancels cancels, AccountUpdates updates, Responses responses) {
        this.version = state.version;
        this.venue = state.venue;
        this.accounts = state.accounts;
        this.sessions = state.sessions;
        this.logins = state.logins;
        this.timelines = state.timelines;
        this.rejected = state.rejectedRecords;
        this.responseEnds = state.responseEnds;
        this.requestEnds = state.requestEnds;
        this.footprint = state.footprint;
        this.account = new Account(accounts);
        this.session = new Session(sessions);
        this.firms = firms;
        this.cancels = cancels;
        this.blocks = new AccountBlocks(state, cancels);
        this.listeners = state.listeners;
        this.updates = updates;
        this.responses = responses;
    }

    public RejectReason onOpenAccount(OpenAccountDecoder request) {
        if (!within(request.accountId(), 1, Accounts.MAX_ID)
                || !allowsAccount(request.maxOpenOrders(), request.maxIcebergs())) {
            return RejectReason.InvalidField;
        }
        if (accounts.exists(request.accountId())) {
            return RejectReason.AlreadyExists;
        }
        if (request.clearingSessionId() != 0 && !sessions.isClearing(request.clearingSessionId())) {
            return RejectReason.UnknownSession;
        }
        if (!footprint.fitsAccount(request.accountId())) {
            return RejectReason.VenueFull;
        }
        account.open(
                request.accountId(),
                firms.firmOf(request.clearingSessionId()),
                request.maxOpenOrders(),
                request.maxIcebergs());
        return null;
    }

    public RejectReason onOpenSession(OpenSessionDecoder request) {
        int sessionId = request.sessionId();
        boolean hasTermsOfAKey = request.readOnly() != Flag.No || request.keyNonce() != 0;
        if (hasTermsOfAKey && version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        boolean valid = within(sessionId, 1, Sessions.MAX_ID)
                && Input.isValid(request.readOnly(), Flag.SBE_UNKNOWN)
                && (!hasTermsOfAKey || request.kind() == SessionKind.Trader)
                && Input.isValid(request.kind(), SessionKind.SBE_UNKNOWN)
                && Input.isValid(request.ordersOnly(), Flag.SBE_UNKNOWN)
                && allowsSession(
                        request.cancelOnDisconnect(), request.ordersPerSecond(), request.burst(), request.firmBps());
        if (!valid) {
            return RejectReason.InvalidField;
        }
        if (sessions.exists(sessionId)) {
            return RejectReason.AlreadyExists;
        }
        boolean trader = request.kind() == SessionKind.Trader;
        int accountId = trader ? request.accountId() : 0;
        if (trader && !account.find(accountId)) {
            return RejectReason.UnknownAccount;
        }
        boolean ordersOnly = request.ordersOnly() == Flag.Yes;
        if (ordersOnly && (!trader || account.firstSession() == 0)) {
            return RejectReason.InvalidField;
        }
        if (trader && !ordersOnly && listeners.isFull(account)) {
            return RejectReason.TooManySessions;
        }
        if (!footprint.fitsSession(sessionId)) {
            return RejectReason.VenueFull;
        }
        if (trader && account.firstSession() == 0) {
            account.setFirstSession(sessionId);
        }
        session.open(
                sessionId,
                request.kind(),
                accountId,
                request.cancelOnDisconnect() == Flag.Yes,
                request.ordersPerSecond(),
                request.burst());
        session.setFirmBps(request.firmBps());
        session.setOrdersOnly(ordersOnly);
        session.setReadOnly(request.readOnly() == Flag.Yes);
        request.getCredential(credential, 0, credential.length);
        logins.setCredential(sessionId, credential);
        logins.setKeyNonce(sessionId, request.keyNonce());
        logins.setFirstSent(sessionId, timelines.current() == 0 ? 0 : StreamHistory.NOTHING_SENT);
        if (trader) {
            logins.addToAccount(account.firstSession(), sessionId);
        }
        firms.onSessionOpened(sessionId);
        if (session.listens()) {
            listeners.link(accountId);
            updates.statement(account, session, true);
        }
        return null;
    }

    public RejectReason onAmendAccount(AmendAccountDecoder request) {
        if (version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        if (!account.find(request.accountId())) {
            return RejectReason.UnknownAccount;
        }
        if (!allowsAccount(request.maxOpenOrders(), request.maxIcebergs())) {
            return RejectReason.InvalidField;
        }
        account.setLimits(
                choose(request.unchanged(), 0, account.maxOpenOrders(), request.maxOpenOrders()),
                choose(request.unchanged(), 1, account.maxIcebergs(), request.maxIcebergs()));
        return null;
    }

    public RejectReason onAmendSession(AmendSessionDecoder request) {
        if (version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        if (!session.find(request.sessionId())) {
            return RejectReason.UnknownSession;
        }
        if (!allowsSession(
                request.cancelOnDisconnect(), request.ordersPerSecond(), request.burst(), request.firmBps())) {
            return RejectReason.InvalidField;
        }
        short unchanged = request.unchanged();
        session.setLimits(
                choose(unchanged, 0, session.cancelsOnDisconnect(), request.cancelOnDisconnect() == Flag.Yes),
                choose(unchanged, 1, session.ordersPerSecond(), request.ordersPerSecond()),
                choose(unchanged, 2, session.burst(), request.burst()));
        session.setFirmBps(choose(unchanged, 3, session.firmBps(), (int) request.firmBps()));
        session.restoreAllowance(venue.nowNanos());
        return null;
    }

    private static boolean allowsAccount(int maxOpenOrders, int maxIcebergs) {
        return within(maxOpenOrders, 1, MAX_OPEN_ORDERS) && within(maxIcebergs, 0, MAX_ICEBERGS);
    }

    private static boolean allowsSession(Flag cancelOnDisconnect, int ordersPerSecond, int burst, int firmBps) {
        return Input.isValid(cancelOnDisconnect, Flag.SBE_UNKNOWN)
                && within(ordersPerSecond, 0, Sessions.MAX_ORDERS_PER_SECOND)
                && burst >= 1
                && within(firmBps, 0, MAX_FIRM_BPS);
    }

    void openFirstOperator(GenesisDecoder genesis) {
        session.open(FIRST_OPERATOR, SessionKind.Operator, 0, false, 0, 1);
        genesis.getCredential(credential, 0, credential.length);
        logins.setCredential(FIRST_OPERATOR, credential);
    }

    /** It sends the outcome itself, so that an operator who changes her own password hears it before she is logged out. */
    public RejectReason onChangeCredential(Session sender, long clientOrderId, ChangeCredentialDecoder request) {
        if (!session.find(request.sessionId())) {
            return RejectReason.UnknownSession;
        }
        request.getCredential(credential, 0, credential.length);
        logins.setCredential(session.id(), credential);
        session.setLocked(true);
        responses.done(sender, clientOrderId);
        onLogout(session.id());
        return null;
    }

    /** So does this. */
    public RejectReason onDisableSession(Session sender, long clientOrderId, DisableSessionDecoder request) {
        if (!session.find(request.sessionId())) {
            return RejectReason.UnknownSession;
        }
        if (!Input.isValid(request.disabled(), Flag.SBE_UNKNOWN) || session.id() == sender.id()) {
            return RejectReason.InvalidField;
        }
        boolean mayListen = !session.isOrdersOnly() && account.find(session.account());
        boolean listensAgain = mayListen && session.isDisabled() && request.disabled() == Flag.No;
        if (listensAgain && listeners.isFull(account)) {
            return RejectReason.TooManySessions;
        }
        session.setDisabled(request.disabled() == Flag.Yes);
        if (mayListen) {
            listeners.link(account.id());
        }
        if (listensAgain) {
            updates.statement(account, session, false);
        }
        logins.noteAccessChange();
        responses.done(sender, clientOrderId);
        if (session.isDisabled()) {
            // What its old connection sent must not execute, however soon it is enabled again.
            session.setLocked(true);
            cancels.ofSession(session, CancelReason.SessionDisabled);
            logOut();
        }
        return null;
    }

    public RejectReason onBlockAccount(BlockAccountDecoder request) {
        return blocks.onBlockAccount(request);
    }

    public boolean hasPassword(int sessionId, long mark) {
        return session.find(sessionId) && PasswordMark.of(logins.credential(sessionId)) == mark;
    }

    /** @param timelineId the one in which the front end judged whether that first response may be asked for */
    public void onLogin(
            int sessionId, LoginDecoder login, boolean passwordStands, long timelineId, long firstResponse) {
        if (session.find(sessionId)) {
            onLogout(sessionId);
            boolean afterCut = version.finalised() >= 6 && logins.wasCut(sessionId);
            logins.logIn(sessionId, login.gatewayId(), login.gatewayIncarnation());
            responses.loggedIn(session, logins.epoch(sessionId), login.token(), afterCut);
            session.setOutdated(timelineId != 0 && timelineId != timelines.currentId());
            if (!session.isOutdated()) {
                long first = firstResponse > 0 ? firstResponse : Long.MAX_VALUE;
                logins.setFirstSent(
                        sessionId,
                        Math.min(logins.firstSent(sessionId), Math.min(first, session.lastResponseNumber())));
            }
            session.setLocked(session.isDisabled() || !passwordStands);
            // The login has been numbered, so its epoch counts even if it raced with the operator.
            if (session.isLocked()) {
                onLogout(sessionId);
            }
        }
    }

    public void onTimelineStarted() {
        boolean followsALoss = timelines.followsALoss(timelines.current());
        sessions.forEach(id -> {
            session.moveTo(id).setOutdated(logins.isLoggedIn(logins.check(id)));
            if (version.finalised() >= 4 && session.kind() == SessionKind.Trader && !rejected.includePresent(venue)) {
                requestEnds.record(session, timelines.current() - 1);
            }
            if (followsALoss) {
                logins.doubtFrom(id, session.lastResponseNumber() + 1);
            }
            if (logins.firstSent(id) != StreamHistory.NOTHING_SENT) {
                responseEnds.record(id, session.lastResponseNumber());
                logins.setFirstSent(id, StreamHistory.NOTHING_SENT);
            } else if (followsALoss && version.active() >= 5 && session.lastResponseNumber() > 0) {
                responseEnds.recordInCase(id, session.lastResponseNumber()); // Its login may be among what was lost.
            }
        });
    }

    /** The client itself has ended the connection, and all that it sent is in the sequence. */
    public void onHangUp(int sessionId) {
        if (version.finalised() >= 6 && session.find(sessionId) && logins.isLoggedIn(logins.check(sessionId))) {
            logins.noteHangUp(sessionId);
        }
    }

    public void onLogout(int sessionId) {
        if (session.find(sessionId) && logins.isLoggedIn(logins.check(sessionId))) {
            if (session.cancelsOnDisconnect() && !rejected.includePresent(venue)) {
                cancels.ofSession(session, CancelReason.Disconnected);
            }
            logOut();
        }
    }

    private void logOut() {
        if (logins.isLoggedIn(logins.check(session.id()))) {
            logins.logOut(session.id());
            responses.loggedOut(session, logins.epoch(session.id()));
        }
    }
}
