package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Mallory's bid is the last to trade, and lifts the price from 100 to 104 for all that trade before it. */
class FrozenBookTest {
    private static final long SECOND = 1_000_000_000;
    private static final int PAIRS = 600;
    private static final int OTHER_PERPETUAL = 3;

    private final Exchange exchange = new Exchange(2, listing -> listing.auctionMillis(1_000));
    private final Sender send = exchange.send;
    private final Trader buyer = exchange.trader(PERPETUAL, 10_000_000);
    private final Trader seller = exchange.trader(PERPETUAL, 10_000_000);
    private final Trader mallory = exchange.session(
            exchange.trader(PERPETUAL, 2_000).account(), PERPETUAL, session -> session.cancelOnDisconnect(Flag.Yes));
    private final List<String> sellerHeard = new ArrayList<>();

    enum WayOut {
        MASS_CANCEL,
        DISCONNECTION,
        TIMER,
        EXPIRY,
        LAPSE,
        BLOCK
    }

    FrozenBookTest() {
        send.setStatus(SPOT, InstrumentStatus.Open);
        send.login(mallory.session());
        for (int placed = 0; placed < PAIRS; placed++) {
            buyer.buys(1).at(105);
            seller.sells(1).at(99);
        }
        seller.sells(1).at(104);
    }

    @ParameterizedTest
    @EnumSource
    void anOrderThatHasSetThePriceTradesAtIt(WayOut way) throws IOException {
        long expiresAt = way == WayOut.EXPIRY ? send.nowNanos() + SECOND + 1 : 0;
        mallory.buys(5).extended(terms -> terms.expiresAt(expiresAt)).at(104);
        closeTheAuction();

        switch (way) {
            case MASS_CANCEL -> send.massCancel(mallory.session(), 0);
            case DISCONNECTION -> send.logout(mallory.session());
            case TIMER -> Maker.of(mallory).cancelsAfter(500);
            case LAPSE -> exchange.jump(PERPETUAL, 96);
            case BLOCK -> send.block(mallory.account(), Flag.Yes);
            case EXPIRY -> {}
        }
        send.advance(SECOND * 6 / 10);
        exchange.goOnBesideACopy();
        tickUntilOpen();

        assertThat(mallory.size()).isEqualTo(1);
        assertThat(sellerHeard).hasSize(PAIRS + 1).allMatch(fill -> fill.contains("1 at 104"));
    }

    @Test
    void anOrderThatHasNoPartInThePriceCanBeCancelled() {
        long crossing = mallory.buys(5).at(104);
        long itsPartner = mallory.buys(1).stop(110).pairedWith(crossing).at(110);
        long away = mallory.buys(2).at(98);
        long stop = mallory.buys(3).stop(101).at(105);
        closeTheAuction();

        for (long order : List.of(crossing, itsPartner)) {
            mallory.cancels(order);
            mallory.isRefused(RejectReason.InstrumentNotOpen);
        }
        mallory.cancels(away);
        mallory.hears("cancelled #3: 2 Requested");
        mallory.cancels(stop);
        mallory.hears("cancelled #4: 3 Requested");

        tickUntilOpen();
        assertThat(sellerHeard).hasSize(PAIRS + 1).allMatch(fill -> fill.contains("1 at 104"));
    }

    @Test
    void anOrderThatExpiresMeanwhileIsNotCalledUnknown() {
        long expiresAt = send.nowNanos() + SECOND + 1;
        long bid = mallory.buys(5).extended(terms -> terms.expiresAt(expiresAt)).at(104);
        closeTheAuction();
        send.advance(SECOND / 100);

        mallory.replaces(bid, 5, 103);

        mallory.isRefused(RejectReason.InstrumentNotOpen);
        tickUntilOpen();
        assertThat(mallory.size()).isEqualTo(1);
    }

    @Test
    void aLapsedOrderDoesNotKeepItsOwnerOutOfTheAuction() {
        mallory.buys(5).at(104);
        exchange.jump(PERPETUAL, 94);

        mallory.sells(2)
                .with(order -> order.selfTradeRule(SelfTradeRule.CancelIncoming))
                .at(94);

        mallory.hears("accepted #2: Sell 2 at 94", "cancelled #1: 5 MarkMoved");
    }

    @Test
    void aMassCancelTakesOtherBooksAtOnceAndTheRestBeforeTheOpening() {
        mallory.buys(5).at(104);
        mallory.on(SPOT).buys(2).at(99);
        closeTheAuction();

        send.massCancel(mallory.session(), 0);
        exchange.expectBids(SPOT);
        while (exchange.core.wantsToProceed()) {
            send.advance(SECOND / 100);
            send.proceed();
        }
        assertThat(mallory.size()).isEqualTo(1);
        assertThat(status()).isEqualTo(InstrumentStatus.Uncrossing);

        send.tick();
        mallory.hears("cancelled #1: 4 MassCancel");
        assertThat(status()).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void aFrozenOrderDoesNotShieldAnAccountInDistress() {
        send.listing(OTHER_PERPETUAL, InstrumentKind.Perpetual, Exchange.COINS, 100);
        send.request(Sender.OPERATOR);
        seller.on(OTHER_PERPETUAL).sells(180).at(100);
        mallory.on(OTHER_PERPETUAL).buys(180).at(100);
        mallory.buys(5).at(104);
        closeTheAuction();
        exchange.jump(OTHER_PERPETUAL, 91);

        mallory.on(OTHER_PERPETUAL).isLiquidated(seller);

        assertThat(mallory.on(OTHER_PERPETUAL).size()).isLessThan(180);
        tickUntilOpen();
        assertThat(mallory.size()).isEqualTo(1);
    }

    private void closeTheAuction() {
        send.advance(SECOND);
        tick();
        assertThat(buyer.size()).isBetween(1L, PAIRS - 1L);
    }

    private void tickUntilOpen() {
        for (int ticks = 0; ticks < 10 && status() != InstrumentStatus.Open; ticks++) {
            tick();
        }
        assertThat(status()).isEqualTo(InstrumentStatus.Open);
    }

    private void tick() {
        send.tick();
        sellerHeard.addAll(exchange.heard(Channel.RESPONSE, seller.session()));
    }

    private InstrumentStatus status() {
        return exchange.core.instrument(PERPETUAL).status();
    }
}
