package meridian.core.theft;

import meridian.core.fixture.Sender;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetAccountTierEncoder;
import meridian.protocol.sbe.SetRolesEncoder;
import meridian.protocol.sbe.WithdrawEncoder;

/** A member of staff who is in the group. It is given every role but the one that would let it do what it tries. */
final class Insider {
    private static final int SESSION = 100;
    private static final int ALL_ROLES = 31;
    private static final int ONLY_ADMINISTRATORS = 0;
    private static final int CUSTODY = 1;
    private static final int MARKETS = 2;
    private static final int MEMBERS = 4;

    private enum Attempt {
        DEPOSIT(CUSTODY),
        WITHDRAW(CUSTODY),
        SET_THE_INDEX(MARKETS),
        OPEN_A_TRADERS_SESSION(MEMBERS),
        TAKE_A_TRADERS_PASSWORD(MEMBERS),
        CHANGE_A_TIER(MEMBERS),
        WITHDRAW_THE_FEES(ONLY_ADMINISTRATORS),
        OPEN_AN_OPERATORS_SESSION(ONLY_ADMINISTRATORS),
        OPEN_A_PRICE_FEED(ONLY_ADMINISTRATORS),
        TAKE_THE_ADMINISTRATORS_PASSWORD(ONLY_ADMINISTRATORS),
        DISABLE_THE_ADMINISTRATOR(ONLY_ADMINISTRATORS),
        LIMIT_THE_ADMINISTRATOR(ONLY_ADMINISTRATORS),
        LIFT_ITS_OWN_LIMITS(ONLY_ADMINISTRATORS);

        private final int role;

        Attempt(int role) {
            this.role = role;
        }
    }

    private final Venue venue;
    private final Sender send;
    private final Verdict verdict;
    private boolean isHired;

    Insider(Venue venue, Verdict verdict) {
        this.venue = venue;
        this.verdict = verdict;
        send = venue.send;
    }

    void exceedRoles(Step step, Account account) {
        Attempt attempt = Attempt.values()[Math.floorMod(step.price().bps() + step.choice(), Attempt.values().length)];
        if (!isHired) {
            send.session(SESSION, SessionKind.Operator, 0);
            request(Sender.OPERATOR, "an insider is hired");
            isHired = true;
        }
        writeRoles(SESSION, ALL_ROLES & ~attempt.role);
        request(Sender.OPERATOR, "it has every role but " + attempt.role);
        write(attempt, account, venue.ledger.book(step.book()));
        request(SESSION, "it tries to " + attempt + " for " + account);
        if (venue.bookkeeper.rejection() != RejectReason.NotPermitted) {
            verdict.broken(Promise.OWN_RIGHTS, "%s had the rejection %s", attempt, venue.bookkeeper.rejection());
        }
        verdict.reached(Event.STAFF_REFUSED);
    }

    private void write(Attempt attempt, Account account, Book book) {
        switch (attempt) {
            case DEPOSIT ->
                send.write(new DepositEncoder()::wrapAndApplyHeader)
                        .accountId(account.id)
                        .assetId((short) Scenario.DOLLARS)
                        .amount(1)
                        .reference(Long.MAX_VALUE);
            case WITHDRAW, WITHDRAW_THE_FEES ->
                send.write(new WithdrawEncoder()::wrapAndApplyHeader)
                        .accountId(attempt == Attempt.WITHDRAW ? account.id : 0)
                        .assetId((short) Scenario.DOLLARS)
                        .amount(1)
                        .reference(Long.MAX_VALUE);
            case SET_THE_INDEX ->
                send.write(new IndexPriceEncoder()::wrapAndApplyHeader)
                        .instrumentId((short) book.id())
                        .price(book.mark + 1);
            case OPEN_A_TRADERS_SESSION -> send.session(SESSION + 1, SessionKind.Trader, account.id);
            case OPEN_AN_OPERATORS_SESSION -> send.session(SESSION + 1, SessionKind.Operator, 0);
            case OPEN_A_PRICE_FEED -> send.session(SESSION + 1, SessionKind.PriceFeed, 0);
            case TAKE_A_TRADERS_PASSWORD, TAKE_THE_ADMINISTRATORS_PASSWORD ->
                send.write(new ChangeCredentialEncoder()::wrapAndApplyHeader)
                        .sessionId(attempt.role == MEMBERS ? account.session() : Sender.OPERATOR);
            case CHANGE_A_TIER ->
                send.write(new SetAccountTierEncoder()::wrapAndApplyHeader).accountId(account.id);
            case DISABLE_THE_ADMINISTRATOR ->
                send.write(new DisableSessionEncoder()::wrapAndApplyHeader)
                        .sessionId(Sender.OPERATOR)
                        .disabled(Flag.Yes);
            case LIMIT_THE_ADMINISTRATOR -> writeRoles(Sender.OPERATOR, CUSTODY);
            case LIFT_ITS_OWN_LIMITS -> writeRoles(SESSION, 0);
        }
    }

    private void writeRoles(int session, int roles) {
        send.write(new SetRolesEncoder()::wrapAndApplyHeader).sessionId(session).roles((short) roles);
    }

    private void request(int session, String text) {
        venue.apply(new Request(Request.Kind.OTHER, null, null), () -> send.request(session), () -> text);
    }
}
