package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sizes, extreme ones, and operators' mistakes. */
class ListingsTest {
    private static final long SATOSHIS = 100_000_000;
    private static final long A_MILLION_IN_CENTS = 100_000_000;

    @ParameterizedTest
    @ValueSource(ints = {SPOT, PERPETUAL})
    void aThousandBitcoinsInSatoshisTradeAtAMillionDollars(int book) {
        Exchange exchange = inSatoshis();
        Trader seller = exchange.trader(book, 2_000_000_000 * USD);
        Trader buyer = exchange.trader(book, 2_000_000_000 * USD);
        exchange.send.deposit(seller.account(), COINS, 1_000 * SATOSHIS);

        seller.sells(1_000 * SATOSHIS).at(A_MILLION_IN_CENTS);
        buyer.buys(1_000 * SATOSHIS).at(A_MILLION_IN_CENTS);

        buyer.hears(
                "accepted #1: Buy 100000000000 at 100000000",
                "filled #1: 100000000000 at 100000000 as Taker, 0 open, fee " + 500_000 * USD);
    }

    @Test
    void aCoinAtAThousandthOfACentTradesBesideItAndRoundingFavoursTheMaker() {
        Exchange exchange = inSatoshis();
        exchange.send.listAsset(3, 0);
        exchange.send.listing(3, InstrumentKind.Spot, 3, 1_000).priceDecimals((short) 8);
        exchange.send.request(Sender.OPERATOR);
        Trader maker = exchange.trader(3, USD);
        Trader taker = exchange.trader(3, USD);
        exchange.send.deposit(maker.account(), 3, 1);

        maker.sells(1).at(1_001);
        taker.buys(1).at(1_001);
        maker.has(DOLLARS, USD + 11, 0);

        maker.buys(1).at(1_001);
        taker.sells(1).at(1_001);
        maker.has(DOLLARS, USD + 1, 0);
    }

    /** Each round, a new account loses all that it can on as many of the widest books as the venue will list. */
    @Test
    void noRunOfBankruptciesOverflowsATotal() {
        long price = 1_000_000;
        long size = 450_000_000;
        Core core = new Core(Cores.DEAF);
        Sender send = new Sender(core);
        send.genesis(2);
        send.listAsset(DOLLARS, 6);
        int books = 0;
        do {
            send.listing(11 + books, InstrumentKind.Perpetual, 0, price)
                    .priceDecimals((short) 2)
                    .quantityDecimals((short) 4)
                    .maxPrice(2 * price)
                    .maxQuantity(size)
                    .tierQuantity(size)
                    .maxOpenInterest(size)
                    .bandBps((short) 9_000);
            send.request(Sender.OPERATOR);
        } while (core.instrument(11 + books) != null && ++books < 1_000);

        int winner = open(send, 2, 100_000_000_000L * USD);
        for (int loser = 3; loser < 33; loser++) {
            send.withdraw(winner, DOLLARS, 46_000_000_000L * USD);
            open(send, loser, 46_000_000_000L * USD);
            for (int book = 11; book < 11 + books; book++) {
                trade(send, book, loser, winner, size, price, Flag.No);
            }
            for (int book = 11; book < 11 + books; book++) {
                trade(send, book, winner, loser, size, price / 10, Flag.Yes);
            }
        }

        assertThat(books).isEqualTo(555);
        assertThat(core.insuranceFund()).isZero();
        Exchange.checkInvariants(core);
    }

    /** A loser who keeps a position on another book is never flat, and its debt stays in its balance. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksStandStillOnceTheVenueOwesTooMuchToCount(boolean neverFlat) {
        long top = 1_000_000_000;
        long size = 100_000_000;
        Exchange exchange = new Exchange(
                2,
                terms ->
                        terms.maxPrice(top).maxQuantity(size).tierQuantity(size).maxOpenInterest(size));
        exchange.send.listing(3, InstrumentKind.Perpetual, 0, 100);
        exchange.send.request(Sender.OPERATOR);
        for (int round = 0; round < 2; round++) {
            Trader shortSeller = exchange.trader(PERPETUAL, 10 * size + 10);
            Trader winner = exchange.trader(PERPETUAL, 10 * size);
            Trader next = exchange.trader(PERPETUAL, top * size / 10 + 10);
            if (neverFlat) {
                shortSeller.on(3).sells(1).at(100);
                next.on(3).buys(1).at(100);
            }
            shortSeller.sells(size).at(100);
            winner.buys(size).at(100);
            exchange.jump(PERPETUAL, top);
            next.buys(size).at(top);
            winner.sells(size).at(top);
            shortSeller.isLiquidated(next);
            exchange.jump(PERPETUAL, 100);
        }

        exchange.expectOperator("rejected: VenueShortfall 0");
    }

    @Test
    void theMarginAssetHasAtMostSixDecimals() {
        Core core = new Core(Cores.DEAF);
        Sender send = new Sender(core);
        send.genesis(2);

        send.listAsset(DOLLARS, 7);

        assertThat(core.asset(DOLLARS)).isNull();
    }

    @Test
    void symbolsAreUniqueAndPlain() {
        Exchange exchange = new Exchange(2);

        listAsset(exchange, "A1");
        exchange.expectOperator("rejected: DuplicateSymbol 0");
        listAsset(exchange, "12"); // Commands would take it for an ID.
        exchange.expectOperator("rejected: InvalidField 0");
        listAsset(exchange, "a1");
        exchange.expectOperator("rejected: InvalidField 0");

        exchange.send.listing(3, InstrumentKind.Spot, COINS, 100).symbol("I" + PERPETUAL);
        exchange.send.request(Sender.OPERATOR);
        exchange.expectOperator("rejected: DuplicateSymbol 0");
    }

    @Test
    void aRepeatedTransferDoesNothingAndSaysSo() {
        Exchange exchange = new Exchange(2);
        Trader alice = exchange.trader(SPOT, 100);
        Runnable[] transfers = {
            () -> exchange.send.deposit(alice.account(), DOLLARS, 50),
            () -> exchange.send.withdraw(alice.account(), DOLLARS, 20),
            () -> exchange.send.fundInsurance(7)
        };
        for (Runnable transfer : transfers) {
            transfer.run();
            exchange.send.repeatReference();
            transfer.run();
            exchange.expectOperator("rejected: DuplicateReference 0");
        }

        alice.has(DOLLARS, 130, 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(7);
    }

    private static Exchange inSatoshis() {
        return Exchange.bitcoin(terms -> terms.quantityDecimals((short) 8)
                .referencePrice(A_MILLION_IN_CENTS)
                .maxQuantity(1_000 * SATOSHIS)
                .maxOpenInterest(1_000 * SATOSHIS)
                .tierQuantity(1_000 * SATOSHIS)
                .takerFeeBps((short) 5));
    }

    /** An account and a session of the same number. */
    private static int open(Sender send, int id, long atoms) {
        send.openAccount(id, 0, 1_000);
        send.openSession(id, SessionKind.Trader, id);
        send.deposit(id, DOLLARS, atoms);
        return id;
    }

    private static void trade(Sender send, int book, int buyer, int seller, long size, long price, Flag reduceOnly) {
        send.order(book, Side.Buy, price, size).reduceOnly(reduceOnly);
        send.request(buyer);
        send.order(book, Side.Sell, price, size).reduceOnly(reduceOnly);
        send.request(seller);
    }

    private static void listAsset(Exchange exchange, String symbol) {
        exchange.send
                .write(new ListAssetEncoder()::wrapAndApplyHeader)
                .assetId((short) 9)
                .symbol(symbol);
        exchange.send.request(Sender.OPERATOR);
    }
}
