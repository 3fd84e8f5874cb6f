package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.AmendedMarginView;
import meridian.core.view.InstrumentView;
import meridian.protocol.sbe.AmendAccountEncoder;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AmendmentsTest {
    private final Exchange exchange = new Exchange(
            2, listing -> listing.tickSize(10).referencePrice(1_000).lotSize(2));
    private final Trader alice = exchange.trader(PERPETUAL, 100_000_000);
    private final Trader bob = exchange.trader(PERPETUAL, 100_000_000);

    @Test
    void ordersOfEveryTickKeepTheirPricesAndTheirPriority() {
        alice.sells(2).at(1_010);
        alice.sells(2).at(1_020);
        amend(PERPETUAL, terms -> terms.tickSize(4));
        exchange.expectFeed(PERPETUAL, "amendment 1: tick 4, impact 1");
        alice.sells(2).at(1_010);
        alice.isRefused(RejectReason.InvalidPrice, 4, 1_010);
        alice.sells(2).at(1_008);
        alice.sells(2).at(1_012);
        alice.sells(2).at(1_020);

        exchange.expectAsks(PERPETUAL, level(2, 1_008), level(2, 1_010), level(2, 1_012), level(4, 1_020));
        bob.buys(8).at(1_020);
        alice.hears(
                "filled #4: 2 at 1008 as Maker, 0 open, fee 0",
                "filled #1: 2 at 1010 as Maker, 0 open, fee 0",
                "filled #5: 2 at 1012 as Maker, 0 open, fee 0",
                "filled #2: 2 at 1020 as Maker, 0 open, fee 0");
    }

    @ParameterizedTest
    @EnumSource(names = {"Buy", "Sell"})
    void aBookOfManyTicksStaysInOrderAndIsReadInPiecesAndLoaded(Side side) throws IOException {
        Random random = new Random(1);
        Map<Long, Long> pricesByRef = new LinkedHashMap<>();
        int away = side == Side.Buy ? -1 : 1;
        for (long tick : new long[] {10, 4, 25, 1, 8, 10}) {
            amend(PERPETUAL, terms -> terms.tickSize(tick));
            for (int order = 0; order < 60; order++) {
                long price = 1_000 + away * tick * (1 + random.nextInt(30));
                pricesByRef.put(
                        alice.buys(2).with(request -> request.side(side)).at(price), price);
            }
            List<Long> refs = new ArrayList<>(pricesByRef.keySet());
            Collections.shuffle(refs, random);
            refs.subList(0, 30).forEach(ref -> {
                alice.cancels(ref);
                pricesByRef.remove(ref);
            });
            List<Long> expected = pricesByRef.keySet().stream()
                    .sorted(Comparator.comparing(ref -> away * pricesByRef.get(ref)))
                    .toList();
            assertThat(readInPieces(exchange.core, side)).isEqualTo(expected);
            assertThat(readInPieces(Cores.copy(exchange.core), side)).isEqualTo(expected);
        }
    }

    @Test
    void anOrderPaysNoMoreThanTheFeeThatItHolds() throws IOException {
        amend(SPOT, terms -> terms.takerFeeBps((short) 100));
        Trader buyer = exchange.trader(SPOT, 10_100);
        buyer.buys(10).at(1_000);
        amend(SPOT, terms -> terms.takerFeeBps((short) 900).makerFeeBps((short) 500));
        assertThat(Cores.copy(exchange.core).stateHash()).isEqualTo(exchange.core.stateHash());

        buyer.replaces(1, 8, 1_000);
        buyer.has(DOLLARS, 10_100, 8_080);
        bob.on(SPOT).sells(4).at(1_000);
        buyer.hears("filled #1: 4 at 1000 as Maker, 4 open, fee 40");
        buyer.replaces(1, 8, 990);
        buyer.has(DOLLARS, 6_060, 3_960 + 356);
        amend(SPOT, terms -> terms.takerFeeBps((short) 0).makerFeeBps((short) 0));
        buyer.cancels(1);
        buyer.has(DOLLARS, 6_060, 0);
    }

    @Test
    void aFeeBelowTheListedOneIsHeldAndReleased() {
        Exchange dear = new Exchange(2, listing -> listing.takerFeeBps((short) 100));
        Trader buyer = dear.trader(SPOT, 20_000);
        dear.send.amend(dear.core.instrument(SPOT), terms -> terms.takerFeeBps((short) 10));
        buyer.buys(100).at(100);
        buyer.has(DOLLARS, 20_000, 10_010);
        buyer.cancels(1);
        buyer.has(DOLLARS, 20_000, 0);
    }

    @Test
    void aPositionOfAnOlderLotCanBeClosed() {
        alice.sells(6).at(1_000);
        bob.buys(6).at(1_000);
        amend(PERPETUAL, terms -> terms.lotSize(10));
        alice.buys(10).at(1_000);

        bob.sells(6).atMarket();
        bob.isRefused(RejectReason.InvalidQuantity, 10, 6);
        bob.sells(6).reduceOnly().atMarket();
        assertThat(bob.size()).isZero();
    }

    @Test
    void higherMarginCountsAtOnceAsItsPreviewSaid() {
        Trader thin = exchange.trader(PERPETUAL, 1_000);
        alice.sells(10).at(1_000);
        thin.buys(10).at(1_000);
        exchange.send.index(PERPETUAL, 980);
        assertThat(exchange.core.belowMaintenance(thin.account())).isFalse();
        assertThat(exchange.core.amendedMargin(thin.account(), PERPETUAL, 1_000, 1_000_000))
                .isEqualTo(new AmendedMarginView(thin.account(), 10, 800, 490, 980));

        amend(PERPETUAL, terms -> terms.initialMarginBps((short) 2_000).maintenanceMarginBps((short) 1_001));
        exchange.expectOperator("rejected: MarginStepTooLarge 0");
        amend(PERPETUAL, terms -> terms.tierQuantity(2));
        exchange.expectBreach(1_000, 1_250);
        amend(PERPETUAL, terms -> terms.initialMarginBps((short) 2_000).maintenanceMarginBps((short) 1_000));

        assertThat(exchange.core.belowMaintenance(thin.account())).isTrue();
        assertThat(thin.margin().maintenance()).isEqualTo(980);
    }

    @Test
    void aWithdrawalAfterNewRatesDoesNotVisitEveryAccount() {
        alice.sells(200).at(1_000);
        for (int holder = 0; holder < 100; holder++) {
            exchange.trader(PERPETUAL, 1_000).buys(2).at(1_000);
        }
        exchange.send.withdraw(bob.account(), DOLLARS, 1);
        amend(PERPETUAL, terms -> terms.initialMarginBps((short) 2_000));
        long before = exchange.core.visits();

        exchange.send.withdraw(bob.account(), DOLLARS, 1);
        long withWithdrawal = exchange.core.visits() - before;
        bob.cancels(9);

        // The fixture's own checks visit every account after each record.
        assertThat(withWithdrawal).isLessThan(exchange.core.visits() - before - withWithdrawal + 20);
    }

    @Test
    void anAmendmentCannotUndoOneThatItHasNotSeen() {
        InstrumentView seen = exchange.core.instrument(SPOT);
        amend(SPOT, terms -> terms.minNotional(5));
        exchange.send.amend(seen, terms -> terms.tickSize(20));
        exchange.expectOperator("rejected: StaleAmendment 0");
    }

    @Test
    void aBandHasAtLeastFourTicks() {
        amend(SPOT, terms -> terms.bandBps((short) 1));
        alice.on(SPOT).buys(2).at(1_050);
        alice.isRefused(RejectReason.OutsidePriceBand, 1_040, 1_050);
    }

    @Test
    void aSymbolIsFreeOnceItsBookIsWoundUp() {
        exchange.send.setStatus(SPOT, InstrumentStatus.Delisted);
        listAgain();
        exchange.expectOperator("rejected: DuplicateSymbol 0");
        exchange.send.tick();
        listAgain();
        exchange.expectOperator("done");
    }

    @Test
    void newLimitsOfAnAccountAndASessionHoldForTheNextOrder() {
        alice.buys(2).at(990);
        exchange.send
                .write(new AmendAccountEncoder()::wrapAndApplyHeader)
                .accountId(alice.account())
                .maxOpenOrders(1);
        exchange.send.request(Sender.OPERATOR);
        exchange.send
                .write(new AmendSessionEncoder()::wrapAndApplyHeader)
                .sessionId(alice.session())
                .ordersPerSecond(1)
                .burst(1);
        exchange.send.request(Sender.OPERATOR);

        alice.buys(2).at(990);
        alice.isRefused(RejectReason.TooManyOpenOrders, 1, 2);
        alice.buys(2).at(990);
        alice.isRefused(RejectReason.RateLimit);
    }

    private void amend(int book, Consumer<AmendInstrumentEncoder> change) {
        exchange.send.amend(exchange.core.instrument(book), change);
    }

    private void listAgain() {
        exchange.send.listing(3, InstrumentKind.Spot, COINS, 100).symbol("I" + SPOT);
        exchange.send.request(Sender.OPERATOR);
    }

    private static List<Long> readInPieces(Core core, Side side) {
        List<Long> refs = new ArrayList<>();
        long price = 0;
        do {
            price = core.forEachOrder(PERPETUAL, side, price, 3, order -> refs.add(order.orderRef()));
        } while (price != 0);
        return refs;
    }
}
