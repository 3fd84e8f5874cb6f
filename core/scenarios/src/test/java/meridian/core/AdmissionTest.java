package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.FenceView;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.FenceEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private final Exchange exchange = new Exchange(
            1,
            listing -> listing.tickSize(2)
                    .lotSize(5)
                    .minNotional(600)
                    .maxNotional(50_000)
                    .makerFeeBps((short) -10)
                    .takerFeeBps((short) 30));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 10_030);

    @ParameterizedTest
    @CsvSource({
        "10, 101, InvalidPrice",
        "10, -100, InvalidPrice",
        "7, 100, InvalidQuantity",
        "5, 100, NotionalTooSmall",
        "505, 100, NotionalTooLarge",
        "10, 122, OutsidePriceBand",
        "105, 100, InsufficientFunds"
    })
    void aBadOrderIsToldWhy(long quantity, long price, RejectReason reason) {
        alice.buys(quantity).at(price);
        alice.isRefused(reason);
    }

    @Test
    void aBuyHoldsItsTakerFeeAndEarnsARebateIfItRests() {
        Trader bob = exchange.trader(SPOT, 1);
        alice.buys(100).at(100);
        alice.has(DOLLARS, 10_030, 10_030);
        send.withdraw(alice.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: InsufficientFunds 0");

        bob.sells(100).at(100);

        alice.has(DOLLARS, 40, 0);
        bob.has(DOLLARS, 9_971, 0);
        assertThat(exchange.core.asset(DOLLARS).fees()).isEqualTo(20);
    }

    @Test
    void theRateLimitAllowsABurstAndNeverStopsACancel() {
        Trader limited = exchange.session(
                alice.account(), SPOT, session -> session.ordersPerSecond(10).burst(2));
        long first = limited.sells(10).at(110);
        limited.sells(10).at(110);

        limited.sells(10).at(110);
        limited.isRefused(RejectReason.RateLimit);
        limited.cancels(first);
        limited.hears("cancelled #1: 10 Requested");
        send.advance(100_000_000);
        limited.sells(10).at(110);
        limited.hears("accepted #5: Sell 10 at 110");
    }

    @Test
    void anOrderPastItsDeadlineNeverExecutes() {
        alice.buys(10).with(order -> order.deadline(send.nowNanos() - 1)).at(100);
        alice.isRefused(RejectReason.DeadlinePassed);
    }

    @Test
    void aShedOrderUsesUpItsIdAndNeitherNeedsNorCostsAllowance() {
        Trader limited = exchange.session(
                alice.account(), SPOT, session -> session.ordersPerSecond(10).burst(1));

        send.shed(limited.session());
        limited.isRefused(RejectReason.Overloaded);
        limited.sells(10).at(110);
        limited.hears("accepted #2: Sell 10 at 110");
        send.shed(limited.session());
        limited.isRefused(RejectReason.Overloaded);
    }

    @Test
    void loggingInAgainCancelsWhatADisconnectWould() {
        Trader careful = exchange.session(alice.account(), SPOT, session -> session.cancelOnDisconnect(Flag.Yes));
        send.login(careful.session());
        careful.sells(10).at(110);

        send.login(careful.session());

        careful.hears("cancelled #1: 10 Disconnected", "logged out: epoch 1", "logged in: epoch 2, next #2");
    }

    @Test
    void aHaltedBookTakesOnlyCancelsAndABlockClearsTheAccount() {
        alice.sells(10).at(110);
        long order = alice.sells(15).at(110);
        send.setStatus(SPOT, InstrumentStatus.Halted);
        alice.replaces(order, 14, 110);
        alice.isRefused(RejectReason.InstrumentNotOpen);
        alice.cancels(order);
        alice.hears("cancelled #2: 15 Requested");

        send.block(alice.account(), Flag.Yes);
        alice.hears("cancelled #1: 10 AccountBlocked");
        alice.on(PERPETUAL).buys(10).at(100);
        alice.isRefused(RejectReason.AccountBlocked);
    }

    @Test
    void aTraderCannotActAsAnOperator() {
        send.write(new DepositEncoder()::wrapAndApplyHeader)
                .accountId(alice.account())
                .assetId((short) DOLLARS)
                .amount(1);
        send.request(alice.session());
        alice.isRefused(RejectReason.NotPermitted);
    }

    @Test
    void anOlderClientsShorterOrderTradesAndANewerOnesUnknownFieldDoesNot() {
        send.order(SPOT, Side.Sell, 110, 10).displayQuantity(5);
        send.message().putShort(0, (short) NewOrderEncoder.displayQuantityEncodingOffset());
        send.request(alice.session());
        alice.hears("accepted #1: Sell 10 at 110");

        send.order(SPOT, Side.Sell, 110, 10);
        send.message().putByte(send.length(), (byte) 1);
        send.message().putShort(0, (short) (NewOrderEncoder.BLOCK_LENGTH + 1));
        send.request(alice.session());
        alice.isRefused(RejectReason.FeatureNotActive);

        send.send(RecordKind.REQUEST, alice.session(), 3);
        alice.isRefused(RejectReason.Malformed);
    }

    @Test
    void ofTwoOperatorsWhoEachSawFourWitnessesOnlyOneRemovesOne() {
        for (int node = 7; node <= 9; node++) {
            send.setWitness(node, Flag.Yes);
        }

        for (int node = 7; node <= 8; node++) {
            send.write(new SetWitnessEncoder()::wrapAndApplyHeader)
                    .nodeId((short) node)
                    .witness(Flag.No)
                    .expectedCount((short) 4);
            send.request(Sender.OPERATOR);
        }

        assertThat(exchange.core.control().witnesses()).containsExactly(8, 9, Sender.NODE);
    }

    @Test
    void theLastWitnessCannotBeRemoved() {
        send.setWitness(Sender.NODE, Flag.No);
        exchange.expectOperator("rejected: InvalidField 0");

        send.setWitness(7, Flag.Yes);
        assertThat(exchange.core.control().witnesses()).containsExactly(7, Sender.NODE);
        assertThat(exchange.core.control().witnessesChangedAt()).isEqualTo(send.sequence());
    }

    @Test
    void onlyTheLatestFencesAreKept() {
        for (int number = 1; number <= 20; number++) {
            send.write(new FenceEncoder()::wrapAndApplyHeader).firstDivergentSequence(number);
            send.service(Sender.NODE);
        }
        assertThat(exchange.core.control().fences())
                .extracting(FenceView::firstDivergentSequence)
                .hasSize(16)
                .startsWith(5L)
                .endsWith(20L);
    }
}
