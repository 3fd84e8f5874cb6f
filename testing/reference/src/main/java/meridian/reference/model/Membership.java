package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Accounts and their sessions (sections 3 and 9). */
final class Membership {
    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;

    Membership(Venue venue, Outputs outputs, Cancelling cancelling) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
    }

    void logIn(Session session, long token, boolean passwordStands, long timelineId) {
        logOut(session);
        session.outdated = timelineId != 0 && timelineId != venue.timelineId;
        venue.countIf(session.outdated, Case.LOGIN_FROM_ANOTHER_TIMELINE);
        session.epoch++;
        session.loggedIn = true;
        outputs.loggedIn(session, token, venue.finalVersion >= 6 && session.epoch > 1 && !session.hungUp);
        session.hungUp = false;
        if (session.disabled) {
            venue.count(Case.LOGIN_WHILE_DISABLED);
            logOut(session);
        } else if (!passwordStands) {
            session.locked = true;
            logOut(session);
        } else {
            session.locked = false;
        }
    }

    void logOut(Session session) {
        if (session.loggedIn && session.cancelOnDisconnect && !venue.isRejected) {
            cancelling.cancelMany(session, Cancelling.ALL_INSTRUMENTS, CancelReason.Disconnected);
        }
        endLogin(session);
    }

    void openAccount(OpenAccountDecoder request) {
        int id = request.accountId();
        int clearingSessionId = request.clearingSessionId();
        boolean inRange = between(id, 1, Numbers.MAX_LARGE_ID)
                && Account.areInRange(request.maxOpenOrders(), request.maxIcebergs());
        require(inRange, RejectReason.InvalidField);
        require(!venue.accounts.containsKey(id), RejectReason.AlreadyExists);
        require(clearingSessionId == 0 || venue.isClearingSession(clearingSessionId), RejectReason.UnknownSession);
        open(
                id,
                clearingSessionId == 0 ? 0 : venue.session(clearingSessionId).firm.id,
                request.maxOpenOrders(),
                request.maxIcebergs());
    }

    /** Throws unless there is memory for it. */
    Account open(int id, int firmId, int maxOpenOrders, int maxIcebergs) {
        venue.memory.takeId(counts -> {
            counts.accounts++;
            counts.highestAccountId = Math.max(counts.highestAccountId, id);
        });
        Account account = new Account(id, firmId, maxOpenOrders, maxIcebergs, venue);
        venue.accounts.put(id, account);
        venue.everyAccount.add(account);
        venue.accountIds.set(id);
        venue.highestAccountId = Math.max(venue.highestAccountId, id);
        return account;
    }

    void openSession(OpenSessionDecoder request) {
        if (request.readOnly() != Flag.No || request.keyNonce() != 0) {
            venue.requireFinal(4);
            require(
                    Numbers.isKnown(request.readOnly()) && request.kind() == SessionKind.Trader,
                    RejectReason.InvalidField);
        }
        int id = request.sessionId();
        boolean inRange = between(id, 1, Numbers.MAX_LARGE_ID)
                && Numbers.isKnown(request.kind())
                && Numbers.isKnown(request.ordersOnly())
                && Session.areInRange(
                        request.cancelOnDisconnect(), request.ordersPerSecond(), request.burst(), request.firmBps());
        require(inRange, RejectReason.InvalidField);
        require(!venue.sessions.containsKey(id), RejectReason.AlreadyExists);
        Account account = request.kind() == SessionKind.Trader ? venue.account(request.accountId()) : null;
        if (request.ordersOnly() == Flag.Yes) {
            require(account != null && !account.sessions.isEmpty(), RejectReason.InvalidField);
        } else if (account != null) {
            checkRoomToListen(account);
        }

        venue.memory.takeId(counts -> counts.highestSessionId = Math.max(counts.highestSessionId, id));
        boolean cancelOnDisconnect = request.cancelOnDisconnect() == Flag.Yes;
        Session session = new Session(
                id,
                request.kind(),
                account,
                cancelOnDisconnect,
                request.ordersPerSecond(),
                request.burst(),
                request.firmBps());
        session.setCredential(request::credential);
        venue.sessions.put(id, session);
        if (venue.isLaterTimeline) {
            session.limitResuming();
        }
        if (account != null) {
            account.sessions.add(session);
            session.isKey = request.keyNonce() != 0;
            session.readOnly = request.readOnly() == Flag.Yes;
            session.ordersOnly = request.ordersOnly() == Flag.Yes;
            Statement statement = Statement.of(venue, account);
            if (!session.ordersOnly && !statement.isEmpty()) {
                outputs.statement(session, statement);
            }
        }
    }

    void changeCredential(Session sender, ChangeCredentialDecoder request) {
        Session session = venue.session(request.sessionId());
        session.setCredential(request::credential);
        outputs.done(sender);
        logOut(session);
        session.locked = true;
    }

    void disable(Session sender, DisableSessionDecoder request) {
        Session session = venue.session(request.sessionId());
        require(Numbers.isKnown(request.disabled()) && session != sender, RejectReason.InvalidField);
        boolean beginsToListen =
                session.disabled && request.disabled() == Flag.No && session.account != null && !session.ordersOnly;
        if (beginsToListen) {
            checkRoomToListen(session.account);
        }
        outputs.done(sender);
        venue.countIf(session.disabled && request.disabled() == Flag.No, Case.ENABLED_BUT_LOCKED);
        session.disabled = request.disabled() == Flag.Yes;
        if (beginsToListen) {
            outputs.statement(session, Statement.of(venue, session.account));
        }
        if (session.disabled) {
            cancelling.cancelMany(session, Cancelling.ALL_INSTRUMENTS, CancelReason.SessionDisabled);
            endLogin(session);
            session.locked = true;
        }
    }

    void block(BlockAccountDecoder request) {
        Account account = venue.account(request.accountId());
        require(Numbers.isKnown(request.blocked()), RejectReason.InvalidField);
        require(
                venue.version < 5 || request.blocked() == Flag.Yes || account.parent == null || !account.parent.blocked,
                RejectReason.AccountBlocked);
        account.blocked = request.blocked() == Flag.Yes;
        account.blockedWithParent = false;
        if (account.blocked) {
            cancelling.cancelMany(account, Cancelling.ALL_INSTRUMENTS, CancelReason.AccountBlocked);
        }
        for (Account sub : account.subAccounts) {
            if (venue.version >= 5 && account.blocked && !sub.blocked) {
                venue.count(Case.BLOCKED_WITH_PARENT);
                sub.blocked = sub.blockedWithParent = true;
                cancelling.cancelWithParent(sub);
            } else if (!account.blocked && sub.blockedWithParent) {
                sub.blocked = sub.blockedWithParent = false;
            }
        }
    }

    private static void checkRoomToListen(Account account) {
        require(account.listening().size() < 64, RejectReason.TooManySessions);
    }

    private void endLogin(Session session) {
        if (session.loggedIn) {
            session.loggedIn = false;
            outputs.loggedOut(session);
        }
    }
}
