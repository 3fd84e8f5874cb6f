package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A market that outgrows its listing can have its limits changed while it trades, within what 64 bits hold (U5). */
class PriceCeilingTest {
    private static final long HIGHEST_PRICE = 1_000_000_000_000L;

    private final Exchange exchange = new Exchange(2, terms -> terms.maxPrice(110));
    private final Sender send = exchange.send;
    private final Trader buyer = exchange.trader(PERPETUAL, 10_000_000);
    private final Trader seller = exchange.trader(PERPETUAL, 10_000_000);

    PriceCeilingTest() {
        seller.sells(100_000).at(100);
        buyer.buys(60_000).at(100);
    }

    @Test
    void onceTheCeilingIsRaisedTheIndexFollowsAndHoldersCanWithdraw() {
        send.advance(20_000_000_000L);
        send.index(PERPETUAL, 120);
        exchange.expectOperator("rejected: InvalidPrice 0");
        send.withdraw(buyer.account(), DOLLARS, 10);
        exchange.expectOperator("rejected: StaleIndex 0");

        send.setLimits(PERPETUAL, 2_000, 0, 0);
        send.index(PERPETUAL, 120);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(120);
        send.withdraw(buyer.account(), DOLLARS, 10);
        exchange.expectOperator("done");
        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        exchange.expectOperator("done");
    }

    @Test
    void aBandThatTheOldCeilingCutShortIsWholeAtOnce() {
        send.setLimits(SPOT, 2_000, 0, 0);

        buyer.on(SPOT).buys(1).at(120);

        exchange.expectBids(SPOT, Exchange.level(1, 120));
    }

    /** The seller's position and open order come to 100,000, and the open interest is 60,000. */
    @ParameterizedTest
    @CsvSource({
        "109, 0, 0, InvalidField",
        "1000000000001, 1, 1, InvalidField",
        "1000000000000, 0, 0, InvalidField",
        "1000000000000, 100000, 0, VenueFull",
        "1000000000000, 100000, 500001, VenueFull",
        "1000000000000, 99999, 100000, PositionLimit",
        "1000000000000, 59999, 59999, OpenInterestLimit"
    })
    void limitsThatCouldOverflowOrThatTheBookIsBeyondAreRefused(
            long price, long quantity, long openInterest, String reason) {
        send.setLimits(PERPETUAL, price, quantity, openInterest);

        exchange.expectOperator("rejected: " + reason + " 0");
        assertThat(exchange.core.instrument(PERPETUAL).listing().maxPrice()).isEqualTo(110);
    }

    /** The fixture checks after each record that money is conserved. */
    @Test
    void theHighestCeilingThatIsAllowedCanBeReachedAndSettled() {
        send.setLimits(PERPETUAL, HIGHEST_PRICE, 100_000, 500_000);

        exchange.jump(PERPETUAL, HIGHEST_PRICE);
        assertThat(buyer.position().unrealised()).isEqualTo(60_000 * (HIGHEST_PRICE - 100));
        seller.isLiquidated(buyer);

        assertThat(exchange.core.instrument(PERPETUAL).openInterest()).isZero();
    }

    @Test
    void aSpotOrderThatIsLargerThanTheNewLimitStillTradesAtItsOwnPrice() {
        send.deposit(seller.account(), COINS, 1_000_000);
        seller.on(SPOT).sells(1_000_000).at(100);

        send.setLimits(SPOT, HIGHEST_PRICE, 10_000, 0);
        exchange.expectOperator("done");
        buyer.on(SPOT).buys(10_000).at(120);

        exchange.expectAsks(SPOT, Exchange.level(990_000, 100));
    }
}
