package meridian.core;

import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.ShedEncoder;
import org.junit.jupiter.api.Test;

class OnceTest {
    private final Exchange exchange = new Exchange(2);
    private final Trader alice = exchange.trader(SPOT, 1_000_000);
    private final Trader bob = exchange.trader(SPOT, 1_000_000);

    @Test
    void aReplayedMassCancelSparesLaterOrdersAlsoAfterASnapshot() throws IOException {
        alice.buys(5).at(99);
        cancelAllOnce(alice, 7, 1);
        exchange.expectBids(SPOT);
        exchange.goOnBesideACopy();

        alice.buys(3).at(98);
        cancelAllOnce(alice, 7, 1);
        alice.isRefused(RejectReason.Replayed);
        exchange.expectBids(SPOT, level(3, 98));
    }

    @Test
    void aRequestThatWasRejectedCannotSucceedLater() {
        replaceOnce(2);
        alice.isRefused(RejectReason.UnknownOrder);

        replaceOnce(alice.buys(5).at(99));
        alice.isRefused(RejectReason.Replayed);
        exchange.expectBids(SPOT, level(5, 99));
    }

    @Test
    void norCanACopyOfItThatWasSignedEarlierAndComesLater() throws IOException {
        long order = alice.buys(5).at(99);
        amend(order, 20_000, 2_000);
        alice.isRefused(RejectReason.InsufficientFunds);
        exchange.send.deposit(alice.account(), Exchange.DOLLARS, 5_000_000);
        exchange.goOnBesideACopy();

        amend(order, 20_000, 1_000);
        alice.isRefused(RejectReason.Replayed);
        exchange.expectBids(SPOT, level(5, 99));

        amend(order, 6, 1_500);
        exchange.expectBids(SPOT, level(6, 99));
        amend(order, 20_000, 3_000);
        exchange.expectBids(SPOT, level(20_000, 99));
    }

    @Test
    void ofSeveralRejectedCopiesTheNewestCounts() {
        long order = alice.buys(5).at(99);
        amend(order, 20_000, 1_000);
        amend(order, 20_000, 3_000);
        exchange.send.deposit(alice.account(), Exchange.DOLLARS, 5_000_000);

        amend(order, 20_000, 2_000);

        alice.isRefused(RejectReason.Replayed);
    }

    @Test
    void norCanOneThatWasShed() {
        long order = alice.buys(5).at(99);
        exchange.send.write(new ShedEncoder()::wrapAndApplyHeader);
        exchange.send.requestOnce(alice.session(), 7, 1);
        alice.isRefused(RejectReason.Overloaded);

        replaceOnce(order);
        alice.isRefused(RejectReason.Replayed);
    }

    @Test
    void aFloodThatHasANonceForgottenNeitherRevivesItNorBarsNewOnes() throws IOException {
        cancelAllOnce(alice, 7, 100);
        alice.buys(3).at(98);
        exchange.send.alive(5, 2, 1);
        for (int nonce = 1; nonce <= 200; nonce++) {
            cancelAllOnce(bob, nonce, 1_000 + nonce);
        }
        exchange.goOnBesideACopy();

        cancelAllOnce(alice, 7, 100);
        alice.isRefused(RejectReason.Replayed);
        cancelAllOnce(alice, 8, 100);
        alice.isRefused(RejectReason.Replayed);
        cancelAllOnce(alice, 200, 101);
        exchange.expectBids(SPOT);
    }

    private void replaceOnce(long orderRef) {
        exchange.send
                .write(new ReplaceOrderEncoder()::wrapAndApplyHeader)
                .orderRef(orderRef)
                .price(97)
                .quantity(5);
        exchange.send.requestOnce(alice.session(), 7, 1);
    }

    /** Each copy has a nonce and a deadline of its own. */
    private void amend(long orderRef, long quantity, long madeAt) {
        exchange.send
                .write(new ReplaceAccountOrderEncoder()::wrapAndApplyHeader)
                .deadline(Long.MAX_VALUE - madeAt)
                .sessionId(alice.session())
                .orderRef(orderRef)
                .quantity(quantity);
        exchange.send.requestOnce(alice.session(), madeAt, madeAt);
    }

    private void cancelAllOnce(Trader trader, long nonce, long madeAt) {
        exchange.send.write(new MassCancelEncoder()::wrapAndApplyHeader);
        exchange.send.requestOnce(trader.session(), nonce, madeAt);
    }
}
