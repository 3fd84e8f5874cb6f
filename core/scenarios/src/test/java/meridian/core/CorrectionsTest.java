package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.MarginMode;
import org.junit.jupiter.api.Test;

/** Both books are at 100 and charge takers 1%. The venue's fee balance begins with $5,000. */
class CorrectionsTest {
    private static final long FEES = 5_000;

    private final Exchange exchange =
            new Exchange(2, listing -> listing.makerFeeBps((short) 0).takerFeeBps((short) 100));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 2_000);
    private final Trader bob = exchange.trader(PERPETUAL, 100_000);

    CorrectionsTest() {
        send.deposit(0, DOLLARS, FEES);
    }

    @Test
    void aDepositIsReversedOnce() throws IOException {
        long wire = deposit(alice, 500);

        send.reverseDeposit(wire);
        alice.hears("DepositReversal: -500 of asset 1, balance 2000, copy No");

        exchange.goOnBesideACopy();
        send.reverseDeposit(wire);
        exchange.expectOperator("rejected: DuplicateReference 0");
    }

    @Test
    void theVenuePaysWhatIsInUseAsMargin() {
        long wire = deposit(alice, 500);
        trade(alice, bob, PERPETUAL, 220, 100);

        send.reverseDeposit(wire);

        alice.hears(
                "ReversalLoss: 420 of asset 1, balance 2700, copy No",
                "DepositReversal: -500 of asset 1, balance 2200, copy No");
        assertThat(fees()).isEqualTo(FEES + 220 - 420);
    }

    @Test
    void moneyCannotHideInOrders() {
        long wire = deposit(alice, 500);
        alice.on(SPOT).buys(24).at(100);

        send.reverseDeposit(wire);

        exchange.expectOperator("rejected: OrdersOpen 0");
    }

    @Test
    void aLossBeyondTheFeeBalanceChangesNothing() {
        long wire = deposit(alice, 10_000);
        send.withdraw(alice.account(), DOLLARS, 11_000);

        send.reverseDeposit(wire);

        exchange.expectOperator("rejected: InsufficientFunds 1");
        exchange.expectBreach(FEES, 9_000);
        alice.has(DOLLARS, 1_000, 0);
    }

    @Test
    void onlyADepositCanBeReversed() {
        send.withdraw(alice.account(), DOLLARS, 1);

        send.reverseDeposit(send.lastReference());

        exchange.expectOperator("rejected: UnknownTransfer 0");
    }

    @Test
    void aSpotBustPutsBothSidesBackOnceAndTellsTheFeedNothing() {
        trade(alice, bob, SPOT, 10, 100);

        bustFirstTrade(SPOT, 10, 100);

        alice.hears("Bust: 0 of asset 2, balance 1010, copy No", "filled #0: 10 at 100 as Bust, 0 open, fee -10");
        exchange.expectFeed(SPOT);
        alice.has(DOLLARS, 2_000, 0);
        alice.has(COINS, 1_000, 0);
        bob.has(DOLLARS, 100_000, 0);
        assertThat(fees()).isEqualTo(FEES);

        bustFirstTrade(SPOT, 10, 100);
        exchange.expectOperator("rejected: DuplicateReference 0");
    }

    @Test
    void aWinnerWhoHasLeftCostsTheVenueWhatSheWonAndNoMargin() {
        aliceWinsByABadPrice();
        send.withdraw(alice.account(), DOLLARS, alice.margin().free());

        bustFirstTrade(PERPETUAL, 100, 92);

        // She lacks the 800 that she had won and 1,000 of margin, and has her fee of 92 back.
        exchange.expectOperator("rejected: InsufficientMargin " + alice.account());
        exchange.expectBreach(800 - 92, 1_800 - 92);

        deposit(alice, 1_000);
        bustFirstTrade(PERPETUAL, 100, 92);

        assertThat(alice.size()).isEqualTo(-100);
        assertThat(alice.margin().equity()).isEqualTo(alice.margin().initial());
        assertThat(exchange.core.insuranceFund()).isZero();
        assertThat(fees()).isEqualTo(FEES + 100 - (800 - 92));
    }

    @Test
    void anIsolatedWinnerWhoStillHasTheMoneyCostsItNothing() {
        alice.chooses(MarginMode.Isolated, 0);
        aliceWinsByABadPrice();

        bustFirstTrade(PERPETUAL, 100, 92);

        assertThat(alice.size()).isEqualTo(-100);
        assertThat(fees()).isEqualTo(FEES + 100);
    }

    private void aliceWinsByABadPrice() {
        trade(alice, bob, PERPETUAL, 100, 92);
        exchange.trader(PERPETUAL, 100_000).buys(100).at(100);
        alice.sells(100).at(100);
    }

    private long deposit(Trader owner, long dollars) {
        send.deposit(owner.account(), DOLLARS, dollars);
        return send.lastReference();
    }

    private static void trade(Trader buyer, Trader seller, int book, long quantity, long price) {
        seller.on(book).sells(quantity).at(price);
        buyer.on(book).buys(quantity).at(price);
    }

    private void bustFirstTrade(int book, long quantity, long price) {
        send.write(new BustTradeEncoder()::wrapAndApplyHeader)
                .executionId(1)
                .instrumentId((short) book)
                .price(price)
                .quantity(quantity)
                .notional(price * quantity)
                .buyerId(alice.account())
                .buyerFee(price * quantity / 100)
                .sellerId(bob.account())
                .markPrice(100);
        send.request(Sender.OPERATOR);
    }

    private long fees() {
        return exchange.core.asset(DOLLARS).fees();
    }
}
