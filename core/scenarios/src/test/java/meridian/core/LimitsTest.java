package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

/** No one trader can take the venue's time or its memory. */
class LimitsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 1_000_000);
    private final Trader limited = exchange.session(
            alice.account(), SPOT, session -> session.ordersPerSecond(10).burst(3));

    @Test
    void aCancelOfNothingIsPaidForAndARealOneNeverIs() {
        limited.buys(1).at(90);
        send.massCancel(limited.session(), PERPETUAL);
        limited.hears("mass cancelled 0");
        limited.cancels(99);
        limited.isRefused(RejectReason.UnknownOrder);

        send.massCancel(limited.session(), PERPETUAL);
        limited.isRefused(RejectReason.RateLimit);
        limited.cancels(99);
        limited.isRefused(RejectReason.RateLimit);
        send.massCancel(limited.session(), 0);
        limited.hears("cancelled #1: 1 MassCancel", "mass cancelled 1");
    }

    @Test
    void junkIsPaidForByItsLength() {
        send.send(RecordKind.REQUEST, limited.session(), 192);
        limited.isRefused(RejectReason.Malformed);

        send.send(RecordKind.REQUEST, limited.session(), 16);
        limited.isRefused(RejectReason.RateLimit);
    }

    @Test
    void soIsALongWalkThatFillsNothing() {
        for (int count = 0; count < 32; count++) {
            alice.sells(1).at(100);
        }
        limited.buys(1).with(TimeInForce.FillOrKill).at(100);
        limited.isRefused(RejectReason.WouldNotFill);

        limited.buys(1).at(90);
        limited.isRefused(RejectReason.RateLimit);
    }

    /** Each walk meets 800 orders, which costs 8 ms. */
    @Test
    void evenByASessionWithoutARateLimit() {
        Trader unlimited = exchange.session(alice.account(), SPOT, session -> session.ordersPerSecond(0));
        for (int count = 0; count < 800; count++) {
            alice.sells(1).at(100);
        }
        for (int walk = 0; walk < 63; walk++) {
            unlimited.buys(1).with(TimeInForce.FillOrKill).at(100);
            unlimited.isRefused(RejectReason.WouldNotFill);
        }

        unlimited.buys(1).with(TimeInForce.FillOrKill).at(100);
        unlimited.isRefused(RejectReason.RateLimit);
    }

    @Test
    void andALongSweep() {
        Trader maker = exchange.trader(SPOT, 1);
        for (int count = 0; count < 16; count++) {
            maker.sells(1).at(100);
        }
        limited.buys(16).at(100);

        limited.buys(1).at(90);
        limited.isRefused(RejectReason.RateLimit);
    }

    @Test
    void butNeverMoreThanABurst() {
        Trader maker = exchange.trader(SPOT, 1);
        for (int count = 0; count < 200; count++) {
            maker.sells(1).at(100);
        }
        limited.buys(200).at(100);
        send.advance(200_000_000);

        limited.buys(1).at(90);

        limited.hears("accepted #2: Buy 1 at 90");
    }

    @Test
    void aBlockedAccountGetsNoFurtherWithAnything() {
        send.block(alice.account(), Flag.Yes);

        send.massCancel(alice.session(), 0);
        alice.isRefused(RejectReason.AccountBlocked);
        send.send(RecordKind.REQUEST, alice.session(), 192);
        alice.isRefused(RejectReason.AccountBlocked);
    }

    @Test
    void aDisabledSessionLosesItsOrdersAndItsLogin() {
        send.login(alice.session());
        alice.buys(1).at(90);

        send.disable(alice.session(), Flag.Yes);
        alice.hears("cancelled #1: 1 SessionDisabled", "logged out: epoch 1");
        send.login(alice.session());
        alice.hears("logged in: epoch 2, next #2", "logged out: epoch 2");
        alice.buys(1).at(90);
        alice.isRefused(RejectReason.SessionDisabled);

        send.disable(alice.session(), Flag.No);
        alice.buys(1).at(90);
        alice.isRefused(RejectReason.LoginEnded);
        send.login(alice.session());
        alice.buys(1).at(90);
        alice.hears("accepted #4: Buy 1 at 90");
    }

    @Test
    void whatWasSentUnderAnOldPasswordIsRejected() {
        send.login(Sender.OPERATOR);

        send.changeCredential(Sender.OPERATOR);
        exchange.expectOperator("done", "logged out: epoch 1");
        send.deposit(alice.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: LoginEnded 0");

        send.login(Sender.OPERATOR);
        send.deposit(alice.account(), DOLLARS, 1);
        exchange.expectOperator("done");
    }

    @Test
    void anAccountHasItsOwnLimitOnIcebergs() {
        send.write(new OpenAccountEncoder()::wrapAndApplyHeader)
                .accountId(9)
                .maxOpenOrders(100)
                .maxIcebergs(1);
        send.request(Sender.OPERATOR);
        send.deposit(9, DOLLARS, 1_000);
        Trader hog = exchange.session(9, SPOT, session -> {});
        hog.buys(2).showing(1).at(90);

        hog.buys(2).showing(1).at(90);

        hog.isRefused(RejectReason.TooManyIcebergs);
    }

    @Test
    void aFullVenueKeepsItsLastPlacesForSmallAccounts() {
        Trader small = exchange.trader(SPOT, 1_000_000);
        send.setCapacity(200);
        for (int count = 0; count <= 150; count++) {
            alice.buys(1).at(90);
        }
        alice.isRefused(RejectReason.VenueFull);

        for (int count = 0; count <= 50; count++) {
            small.buys(1).at(90);
        }
        small.isRefused(RejectReason.VenueFull);
        assertThat(exchange.core.openOrders()).isEqualTo(200);

        small.sells(1).with(TimeInForce.ImmediateOrCancel).at(90);
        assertThat(exchange.core.openOrders()).isEqualTo(199);
    }

    @Test
    void aLargeMassCancelIsFinishedByTheTicksAndSparesNewerOrders() throws IOException {
        Core core = new Core(Cores.DEAF);
        Core[] restored = {null};
        Sender large = new Sender((sequence, time, kind, writer, payload, offset, length) -> {
            core.onRecord(sequence, time, kind, writer, payload, offset, length);
            if (restored[0] != null) {
                restored[0].onRecord(sequence, time, kind, writer, payload, offset, length);
            }
        });
        openWithOrders(large, 25_000);

        large.massCancel(5, 0);
        large.massCancel(5, 0);
        large.massCancel(5, 2);
        assertThat(core.account(1).openOrders()).isEqualTo(15_000);
        large.order(1, Side.Buy, 90, 1);
        large.request(5);
        restored[0] = Cores.copy(core);

        large.tick();
        assertThat(core.account(1).openOrders()).isEqualTo(5_001);
        large.tick();
        large.tick();
        assertThat(core.account(1).openOrders()).isEqualTo(1);
        assertThat(restored[0].chain()).isEqualTo(core.chain());
    }

    private static void openWithOrders(Sender send, int orders) {
        send.genesis(2);
        send.listAsset(DOLLARS, 0);
        for (int book = 1; book <= 2; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, 100);
            send.request(Sender.OPERATOR);
        }
        send.openAccount(1, 0, 100_000);
        send.deposit(1, DOLLARS, 1_000_000_000);
        send.openSession(5, SessionKind.Trader, 1);
        for (int count = 0; count < orders; count++) {
            send.order(1 + count % 2, Side.Buy, 1 + count % 97, 1);
            send.request(5);
        }
    }
}
