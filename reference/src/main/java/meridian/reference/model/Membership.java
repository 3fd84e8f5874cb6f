package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.WithdrawDecoder;

/** Accounts, their money and their sessions (sections 3 and 9). */
final class Membership {
    private static final long MAX_SUPPLY = 1_000_000_000_000_000_000L;

    private final Venue venue;
    private final Outputs outputs;
    private final Matching matching;

    Membership(Venue venue, Outputs outputs, Matching matching) {
        this.venue = venue;
        this.outputs = outputs;
        this.matching = matching;
    }

    void logIn(Session session, LoginDecoder login) {
        logOut(session);
        session.epoch++;
        session.loggedIn = true;
        outputs.loggedIn(session, login.token());
    }

    void logOut(Session session) {
        if (!session.loggedIn) {
            return;
        }
        if (session.cancelOnDisconnect) {
            matching.cancelAll(session.ordersByRef.values(), CancelReason.Disconnected);
        }
        session.loggedIn = false;
        outputs.loggedOut(session);
    }

    void openAccount(OpenAccountDecoder request) {
        int id = request.accountId();
        int clearingSessionId = request.clearingSessionId();
        require(
                between(id, 1, Numbers.MAX_LARGE_ID) && between(request.maxOpenOrders(), 1, 1_000_000),
                RejectReason.InvalidField);
        require(!venue.accounts.containsKey(id), RejectReason.AlreadyExists);
        require(clearingSessionId == 0 || venue.isClearingSession(clearingSessionId), RejectReason.UnknownSession);
        venue.accounts.put(id, new Account(id, clearingSessionId, request.maxOpenOrders()));
        venue.highestAccountId = Math.max(venue.highestAccountId, id);
    }

    void openSession(OpenSessionDecoder request) {
        int id = request.sessionId();
        boolean inRange = between(id, 1, Numbers.MAX_LARGE_ID)
                && Numbers.isKnown(request.kind())
                && Numbers.isKnown(request.cancelOnDisconnect())
                && between(request.ordersPerSecond(), 0, Numbers.SECOND)
                && request.burst() >= 1;
        require(inRange, RejectReason.InvalidField);
        require(!venue.sessions.containsKey(id), RejectReason.AlreadyExists);
        Account account = request.kind() == SessionKind.Trader ? venue.account(request.accountId()) : null;

        boolean cancelOnDisconnect = request.cancelOnDisconnect() == Flag.Yes;
        Session session = new Session(
                id, request.kind(), account, cancelOnDisconnect, request.ordersPerSecond(), request.burst());
        venue.sessions.put(id, session);
        if (account != null) {
            account.sessions.add(session);
        }
    }

    /** No output depends on a credential, so the model keeps none. */
    void changeCredential(ChangeCredentialDecoder request) {
        require(venue.sessions.containsKey(request.sessionId()), RejectReason.UnknownSession);
    }

    void deposit(DepositDecoder request) {
        Account account = venue.account(request.accountId());
        addSupply(venue.asset(request.assetId()), request.amount());
        account.funds(request.assetId()).balance += request.amount();
    }

    void fundInsurance(FundInsuranceDecoder request) {
        addSupply(venue.asset(Numbers.MARGIN_ASSET), request.amount());
        venue.insuranceFund += request.amount();
    }

    void withdraw(WithdrawDecoder request) {
        Account account = request.accountId() == 0 ? null : venue.account(request.accountId());
        Asset asset = venue.asset(request.assetId());
        long amount = request.amount();
        require(amount > 0, RejectReason.InvalidField);
        require(amount <= (account == null ? asset.fees : account.free(asset.id)), RejectReason.InsufficientFunds);
        asset.supply -= amount;
        if (account == null) {
            asset.fees -= amount;
        } else {
            account.funds(asset.id).balance -= amount;
        }
    }

    void block(BlockAccountDecoder request) {
        Account account = venue.account(request.accountId());
        require(Numbers.isKnown(request.blocked()), RejectReason.InvalidField);
        account.blocked = request.blocked() == Flag.Yes;
        if (account.blocked) {
            matching.cancelAll(account.orders(), CancelReason.AccountBlocked);
        }
    }

    private static void addSupply(Asset asset, long amount) {
        require(amount > 0, RejectReason.InvalidField);
        require(amount <= MAX_SUPPLY - asset.supply, RejectReason.SupplyLimit);
        asset.supply += amount;
    }
}
