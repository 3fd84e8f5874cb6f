package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

class QuoteProtectionTest {
    private final Exchange exchange = new Exchange(2);
    private final Trader alice = exchange.trader(SPOT, 100_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);
    private final Maker maker = Maker.of(alice);

    @Test
    void itPullsAllTheAccountsQuotesInTheRecordThatTripsItAndStaysTrippedUntilItIsSetAgain() throws IOException {
        Trader other = exchange.session(alice.account(), PERPETUAL, session -> {});
        maker.quotes("1@99", "1@101 1@102 1@103");
        Maker.of(other).quotes("7@99", "");
        maker.protects(1_000, 2, 0);
        alice.buys(9).at(98);
        bob.buys(1).at(101);
        exchange.goOnBesideACopy();

        bob.buys(2).with(TimeInForce.FillOrKill).at(103);

        alice.hears(
                "filled #300000000000001: 1 at 102 as Maker, 0 open, fee 0",
                "filled #400000000000001: 1 at 103 as Maker, 0 open, fee 0",
                "tripped by 3 fills worth 0",
                "cancelled #100000000000001: 1 Protection");
        other.hears("cancelled #100000000000001: 7 Protection");
        exchange.expectBids(SPOT, level(9, 98));
        Maker.of(other).quotes("7@99", "");
        other.isRefused(RejectReason.ProtectionTripped);

        exchange.goOnBesideACopy();
        maker.protects(1_000, 2, 0);
        Maker.of(other).quotes("7@99", "");
        exchange.send.tick();
        exchange.expectBids(PERPETUAL, level(7, 99));
    }

    @Test
    void onlyFillsOfQuotesWithinOneWindowCount() {
        maker.quotes("", "10@101");
        maker.protects(1_000, 0, 300);
        alice.sells(5).at(100);

        bob.buys(7).at(101);
        exchange.send.advance(1_000_000_001);
        bob.buys(2).at(101);
        exchange.expectAsks(SPOT, level(6, 101));
        bob.buys(1).at(101);

        alice.hears(
                "filled #100000000000001: 1 at 101 as Maker, 5 open, fee 0",
                "tripped by 2 fills worth 303",
                "cancelled #100000000000001: 5 Protection");
    }

    @Test
    void aProtectionThatCouldNeverTripIsRefused() {
        maker.protects(1_000, 0, 0);
        alice.isRefused(RejectReason.InvalidField);
        maker.protects(0, 1, 0);
        alice.isRefused(RejectReason.InvalidField);
        maker.protects(0, 0, 0);
        alice.hears("done");
    }

    @Test
    void quotesThatOneRecordHasNoTimeToPullCannotTradeEither() {
        Crowd crowd = new Crowd(60);
        int session = crowd.open(1, 10_000_000);
        int taker = crowd.open(2, 10_000_000);
        String asks = IntStream.range(101, 121).mapToObj(price -> "1@" + price).collect(Collectors.joining(" "));
        IntStream.rangeClosed(1, 60).forEach(book -> new Maker(crowd.send, session, book).quotes("", asks));
        Maker large = new Maker(crowd.send, session, 1);
        large.protects(1_000, 1, 0);

        crowd.order(taker, 1, Side.Buy, 1, 101);
        assertThat(crowd.core.openOrders()).isEqualTo(199);
        large.protects(1_000, 1, 0);
        assertThat(crowd.rejection()).isEqualTo(RejectReason.CancelUnfinished);
        crowd.order(taker, 60, Side.Buy, 1, 101);
        assertThat(crowd.core.positionSize(2, 60)).isZero();

        crowd.send.tick();
        assertThat(crowd.core.account(1).openOrders()).isZero();
    }
}
