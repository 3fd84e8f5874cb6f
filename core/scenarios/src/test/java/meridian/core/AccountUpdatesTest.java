package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which of an account's sessions hear of what none of them asked for. */
class AccountUpdatesTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader first = exchange.trader(PERPETUAL, 1_100);
    private final Trader second = another(first, Flag.No);
    private final Trader ordersOnly = another(first, Flag.Yes);
    private final Trader third = another(first, Flag.No);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);
    private final Trader bobsOther = another(bob, Flag.No);

    @BeforeEach
    void theAccountBuysAHundredFromBob() {
        bob.sells(100).at(100);
        third.buys(100).at(100);
    }

    @Test
    void everyWorkingSessionOfBothSidesHearsOfALiquidation() {
        send.fundInsurance(1_000);
        send.disable(first.session(), Flag.Yes);
        send.index(PERPETUAL, 88);

        first.isLiquidated(bob);

        first.hears();
        ordersOnly.hears();
        second.hears(
                "filled #0: 100 at 88 as Deleveraging, 0 open, fee 0",
                "InsurancePayment: 100 of asset 1, balance 0, copy No",
                "liquidated 100: penalty 0, insurance paid 100");
        third.hears(
                "Liquidation: -100 on book 2, size 0",
                "InsurancePayment: 100 of asset 1, balance 0, copy Yes",
                "liquidated 100: penalty 0, insurance paid 100");
        bob.hears("filled #0: 100 at 88 as Deleveraging, 0 open, fee 0");
        bobsOther.hears("Deleveraging: 100 on book 2, size 0");
    }

    @Test
    void andOfASettlement() {
        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        send.tick();

        first.hears("filled #0: 100 at 100 as Settlement, 0 open, fee 0");
        second.hears("Settlement: -100 on book 2, size 0");
        third.hears("Settlement: -100 on book 2, size 0");
    }

    @Test
    void andOfATransferThatIsCarriedOut() {
        send.withdraw(first.account(), COINS, 400);
        first.hears("Withdrawal: -400 of asset 2, balance 600, copy No");
        third.hears("Withdrawal: -400 of asset 2, balance 600, copy Yes");

        send.withdraw(first.account(), COINS, 601);
        first.hears();
    }

    @Test
    void aSessionThatIsOpenedOrEnabledIsToldWhereTheAccountStands() {
        another(first, Flag.No)
                .hears(
                        "statement: 2 balances, 1 positions",
                        "Statement: 0 of asset 1, balance 1100, copy Yes",
                        "Statement: 0 of asset 2, balance 1000, copy Yes",
                        "Statement: 0 on book 2, size 100");

        send.disable(first.session(), Flag.Yes);
        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        send.tick();
        send.withdraw(first.account(), DOLLARS, 1_100);
        send.withdraw(first.account(), COINS, 1_000);
        send.disable(first.session(), Flag.No);
        first.hears("statement: 0 balances, 0 positions");

        send.disable(first.session(), Flag.No);
        first.hears();
    }

    @Test
    void whileNoSessionListensTheFirstKeepsTheRecord() {
        send.disable(first.session(), Flag.Yes);
        send.disable(second.session(), Flag.Yes);
        send.disable(third.session(), Flag.Yes);

        send.deposit(first.account(), DOLLARS, 5);

        first.hears("Deposit: 5 of asset 1, balance 1105, copy No");
        second.hears();
        third.hears();
    }

    @Test
    void atMost64SessionsOfAnAccountListen() {
        for (int listening = 3; listening < 64; listening++) {
            another(first, Flag.No);
            exchange.expectOperator("done");
        }
        another(first, Flag.No);
        exchange.expectOperator("rejected: TooManySessions 0");
        another(first, Flag.Yes);
        exchange.expectOperator("done");

        send.disable(second.session(), Flag.Yes);
        another(first, Flag.No);
        exchange.expectOperator("done");
        send.disable(second.session(), Flag.No);
        exchange.expectOperator("rejected: TooManySessions 0");
    }

    private Trader another(Trader sibling, Flag onlyOrders) {
        return exchange.session(sibling.account(), PERPETUAL, session -> session.ordersOnly(onlyOrders));
    }
}
