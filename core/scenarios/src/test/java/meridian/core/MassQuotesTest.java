package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;

import java.io.IOException;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Trader;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;

class MassQuotesTest {
    private final Exchange exchange = new Exchange(2);
    private final Trader alice = exchange.trader(SPOT, 10_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);
    private final Maker maker = Maker.of(alice);

    @Test
    void aQuoteAtTheSamePriceKeepsItsPlaceUnlessItGrows() throws IOException {
        maker.quotes("5@99 5@98 5@97", "5@101");
        alice.hears("quoted 1.1 1.2 1.3 1.4");
        bob.buys(1).at(98);
        exchange.goOnBesideACopy();

        maker.quotes("3@98 6@97", "5@101 2@102");

        alice.hears("quoted 1.2 2.2 1.4 2.4");
        exchange.expectFeed(
                SPOT,
                "reduced Buy 5 at 99, level 0",
                "reduced Buy 2 at 98, level 4",
                "reduced Buy 5 at 97, level 0",
                "added Buy 6 at 97, level 6",
                "added Sell 2 at 102, level 2");
        exchange.trader(SPOT, 1).sells(1).at(98);
        alice.hears("filled #200000000000001: 1 at 98 as Maker, 2 open, fee 0");
    }

    @Test
    void anEmptyQuoteWithdrawsOnlyThatSessionsQuotesOnThatBook() {
        Trader other = exchange.session(alice.account(), SPOT, session -> {});
        maker.quotes("5@99", "5@101");
        Maker.of(other).quotes("", "1@103");
        alice.sells(2).at(104);

        Maker.of(alice.on(PERPETUAL)).quotes("", "");
        exchange.expectBids(SPOT, level(5, 99));
        maker.quotes("", "");

        alice.hears("quoted");
        exchange.expectBids(SPOT);
        exchange.expectAsks(SPOT, level(1, 103), level(2, 104));
        alice.has(DOLLARS, 10_000, 0);
    }

    @Test
    void anEntryThatFailsIsLeftOutAndOldQuotesFreeTheirFundsFirst() {
        bob.buys(1).at(100);
        maker.quotes("100@99", "");

        maker.quotes("100@98 100@97 0@96 1@95", "1@100 1@101");

        alice.hears("quoted 2.1 InsufficientFunds InvalidQuantity 2.4 WouldTake 2.6");
        exchange.expectBids(SPOT, level(1, 100), level(100, 98), level(1, 95));
    }

    @Test
    void aRejectedQuoteLeavesTheOldOnesStanding() {
        maker.quotes("5@99", "5@101");

        maker.quotes("1@98 1@98", "");
        alice.isRefused(RejectReason.InvalidField);
        maker.quotes("", "1@103 1@102");
        alice.isRefused(RejectReason.InvalidField);
        maker.quotes("1@100", "1@100");
        alice.isRefused(RejectReason.CrossedQuote);
        claim(21, 20);
        alice.isRefused(RejectReason.InvalidField);
        claim(2, 1);
        alice.isRefused(RejectReason.Malformed);
        exchange.send.setStatus(SPOT, InstrumentStatus.CancelOnly);
        maker.quotes("1@98", "");
        alice.isRefused(RejectReason.InstrumentNotOpen);

        exchange.expectBids(SPOT, level(5, 99));
        exchange.expectAsks(SPOT, level(5, 101));
    }

    @Test
    void aQuoteCanBeCancelledButNeitherReplacedNorPaired() {
        maker.quotes("5@99", "");
        long quote = Quotes.orderRef(1, 1);

        alice.replaces(quote, 4, 99);
        alice.isRefused(RejectReason.InvalidField);
        alice.buys(1).stop(105).pairedWith(quote).atMarket();
        alice.isRefused(RejectReason.InvalidField);
        alice.cancels(quote);
        alice.hears("cancelled #100000000000001: 5 Requested");
    }

    @Test
    void aMassCancelTakesQuotesAndOrdersByAgeWhetherTheAccountHasFewOrMany() throws IOException {
        for (int others : new int[] {0, 600}) {
            Trader carol = exchange.trader(SPOT, 1_000_000);
            Maker.of(carol).quotes("1@99 2@98", "");
            carol.buys(3).at(97);
            Maker.of(carol).quotes("4@100 1@99 2@98", "");
            IntStream.range(0, others)
                    .forEach(count -> carol.on(PERPETUAL).buys(1).at(99));
            exchange.goOnBesideACopy();

            exchange.send.massCancel(carol.session(), SPOT);

            carol.hears(
                    "cancelled #100000000000001: 1 MassCancel",
                    "cancelled #200000000000001: 2 MassCancel",
                    "cancelled #2: 3 MassCancel",
                    "cancelled #100000000000003: 4 MassCancel",
                    "mass cancelled 4");
        }
    }

    @Test
    void aLapsedQuoteIsEnteredAfreshAtThePresentMark() {
        Maker perpetual = Maker.of(alice.on(PERPETUAL));
        perpetual.quotes("1@100", "1@110");
        exchange.jump(PERPETUAL, 94);

        perpetual.quotes("1@100", "1@110");

        alice.hears("quoted 2.1 1.2");
    }

    private void claim(int entries, int present) {
        exchange.send
                .write(new MassQuoteEncoder()::wrapAndApplyHeader)
                .instrumentId((short) SPOT)
                .bids((short) entries);
        new MessageHeaderEncoder().wrap(exchange.send.message(), 0).blockLength(Quotes.blockLength(present));
        exchange.send.request(alice.session());
    }
}
