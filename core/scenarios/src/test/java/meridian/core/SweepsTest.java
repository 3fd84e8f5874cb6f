package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client sends 1,000 orders at once that would each meet 1,000 others. Whoever comes next waits for all that do, up to 4 ms each. */
class SweepsTest {
    private final Exchange exchange = new Exchange(2);
    private final Trader maker = exchange.trader(SPOT, 1_000_000);
    private final int account = exchange.trader(SPOT, 1_000_000_000).account();

    @Test
    void aSessionWithoutARateLimitExecutesHalfASecondsWorthOfThem() {
        exchange.send.deposit(maker.account(), COINS, 100_000);
        Trader sweeper = unlimitedSession();
        for (int sweep = 0; sweep < 51; sweep++) {
            restAThousand();
            sweeper.buys(1_000).with(TimeInForce.ImmediateOrCancel).at(100);
            exchange.expectAsks(SPOT);
        }

        restAThousand();
        for (int sweep = 51; sweep < 1_000; sweep++) {
            sweeper.buys(1_000).with(TimeInForce.ImmediateOrCancel).at(100);
            sweeper.isRefused(RejectReason.RateLimit);
        }
    }

    /** Walks that fill nothing are charged as sweeps are, and leave the book as it was. */
    @Test
    @ExpectedToFail(value = "O10: sweeps are limited for each session alone", withExceptions = AssertionError.class)
    void andManySessionsTogetherLeaveOthersTheirTwoSeconds() {
        restAThousand();
        int walked = 0;
        for (int session = 0; session < 20; session++) {
            Trader sweeper = unlimitedSession();
            for (int sweep = 0; sweep < 50; sweep++) {
                sweeper.buys(1_001).with(TimeInForce.FillOrKill).at(100);
                walked += exchange.heard(Channel.RESPONSE, sweeper.session()).contains("rejected: WouldNotFill 0")
                        ? 1
                        : 0;
            }
        }

        assertThat(walked).isLessThanOrEqualTo(500);
    }

    private Trader unlimitedSession() {
        return exchange.session(account, SPOT, session -> session.ordersPerSecond(0));
    }

    private void restAThousand() {
        for (int order = 0; order < 1_000; order++) {
            maker.sells(1).at(100);
        }
    }
}
