package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** If the venue tried such a liquidation again at once, rejecting its record would never resume trading. */
class RejectedLiquidationTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 1_000);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000);
    private final Trader maker = exchange.trader(PERPETUAL, 100_000);

    @BeforeEach
    void twoAccountsAreBankrupt() {
        send.fundInsurance(10_000);
        maker.sells(200).at(100);
        alice.buys(100).at(100);
        bob.buys(100).at(100);
        send.index(PERPETUAL, 80);
    }

    @Test
    void furtherProposalsSpareThatAccountAloneForTenMinutes() {
        rejectTheNextRecord();
        alice.isLiquidated(maker);

        alice.isLiquidated(maker);
        bob.isLiquidated(maker);
        assertThat(alice.size()).isEqualTo(100);
        assertThat(bob.size()).isZero();

        send.advance(TimeUnit.MINUTES.toNanos(10));
        send.index(PERPETUAL, 80);
        alice.isLiquidated(maker);
        assertThat(alice.size()).isZero();
    }

    @Test
    void soDoRollCalls() {
        rejectTheNextRecord();
        alice.isLiquidated(maker);

        tickWithNoRiskReplica();

        assertThat(alice.size()).isEqualTo(100);
        assertThat(bob.size()).isZero();
    }

    @Test
    void aRejectedTickPausesRollCallsButNotProposals() {
        rejectTheNextRecord();
        send.tick();

        tickWithNoRiskReplica();
        bob.isLiquidated(maker);

        assertThat(alice.size()).isEqualTo(100);
        assertThat(bob.size()).isZero();
    }

    private void rejectTheNextRecord() {
        exchange.core.reject(send.sequence() + 1);
    }

    private void tickWithNoRiskReplica() {
        send.silenceRisk();
        for (int ticks = 0; ticks < 30; ticks++) {
            send.advance(TimeUnit.MILLISECONDS.toNanos(100));
            send.tick();
        }
    }
}
