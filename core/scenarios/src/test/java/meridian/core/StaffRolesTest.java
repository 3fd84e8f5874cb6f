package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Sender.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.StaffRole;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.SetRolesEncoder;
import meridian.protocol.sbe.WithdrawEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StaffRolesTest {
    private static final int CLERK = 40;

    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 1_000);

    @BeforeEach
    void openClerk() {
        send.openSession(CLERK, SessionKind.Operator, 0);
    }

    @Test
    void custodyMovesMembersMoneyAndCanNeitherDelistNorTakeTheFees() {
        setRoles(OPERATOR, CLERK, StaffRole.CUSTODY.bit);
        withdrawal(alice.account());
        expect("done");
        withdrawal(0);
        expectRefusal();
        status(InstrumentStatus.Delisted);
        expectRefusal();
    }

    @Test
    void supervisionHaltsABookButCannotDelistIt() {
        setRoles(OPERATOR, CLERK, StaffRole.SUPERVISION.bit);
        status(InstrumentStatus.Halted);
        expect("done");
        status(InstrumentStatus.Delisted);
        expectRefusal();

        setRoles(OPERATOR, CLERK, 0);
        status(InstrumentStatus.Delisted);
        expect("done");
    }

    @Test
    void notEvenAllRolesTogetherLeadToMoreRights() {
        setRoles(OPERATOR, CLERK, StaffRole.bits(EnumSet.allOf(StaffRole.class)));
        send.write(new SetRolesEncoder()::wrapAndApplyHeader)
                .sessionId(OPERATOR)
                .roles(1);
        expectRefusal();
        send.write(new ChangeCredentialEncoder()::wrapAndApplyHeader).sessionId(OPERATOR);
        expectRefusal();
        send.write(new DisableSessionEncoder()::wrapAndApplyHeader)
                .sessionId(OPERATOR)
                .disabled(Flag.Yes);
        expectRefusal();
        send.write(new AmendSessionEncoder()::wrapAndApplyHeader)
                .sessionId(OPERATOR)
                .burst(1);
        expectRefusal();
        send.session(41, SessionKind.Operator, 0);
        expectRefusal();
        send.session(41, SessionKind.PriceFeed, 0);
        expectRefusal();

        send.write(new ChangeCredentialEncoder()::wrapAndApplyHeader).sessionId(CLERK);
        expect("done");
    }

    @Test
    void theLastAdministratorCannotLimitItself() {
        setRoles(OPERATOR, OPERATOR, StaffRole.CUSTODY.bit);
        exchange.expectOperator("rejected: InvalidField 0");
    }

    private void setRoles(int sender, int session, int roles) {
        send.write(new SetRolesEncoder()::wrapAndApplyHeader).sessionId(session).roles(roles);
        send.request(sender);
    }

    @Test
    void supervisionRevokesAKeyButCannotBringItBack() {
        int key = exchange.session(alice.account(), SPOT, session -> session.keyNonce(7))
                .session();
        setRoles(OPERATOR, CLERK, StaffRole.SUPERVISION.bit);
        send.write(new DisableSessionEncoder()::wrapAndApplyHeader)
                .sessionId(key)
                .disabled(Flag.Yes);
        expect("done");
        send.write(new DisableSessionEncoder()::wrapAndApplyHeader)
                .sessionId(key)
                .disabled(Flag.No);
        expectRefusal();
    }

    @Test
    @ExpectedToFail(value = "X35: whoever lets a trader in can get in", withExceptions = AssertionError.class)
    void membersCannotGiveItselfASessionOfAFundedAccount() {
        setRoles(OPERATOR, CLERK, StaffRole.MEMBERS.bit);

        send.session(999, SessionKind.Trader, alice.account());

        expectRefusal();
    }

    private void withdrawal(int account) {
        send.write(new WithdrawEncoder()::wrapAndApplyHeader)
                .accountId(account)
                .assetId((short) DOLLARS)
                .amount(1)
                .reference(900 + account);
    }

    private void status(InstrumentStatus status) {
        send.write(new SetInstrumentStatusEncoder()::wrapAndApplyHeader)
                .instrumentId((short) SPOT)
                .status(status);
    }

    private void expectRefusal() {
        expect("rejected: NotPermitted 0");
    }

    /** Sends what was written last, as the clerk. */
    private void expect(String outcome) {
        send.request(CLERK);
        assertThat(exchange.heard(Channel.RESPONSE, CLERK)).containsExactly(outcome);
    }
}
