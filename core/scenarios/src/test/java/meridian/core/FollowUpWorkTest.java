package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.PrepareRollbackEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetVersionEncoder;
import org.junit.jupiter.api.Test;

class FollowUpWorkTest {
    @Test
    void busyBooksTakeTurnsAtAPaceThatMoreProceedsCannotForce() throws IOException {
        Exchange exchange = new Exchange(2);
        Sender send = exchange.send;
        exchange.trader(PERPETUAL, 1_000).sells(1).stop(50).at(110); // A snapshot has this before the triggered ones.
        for (int account = 0; account < 5; account++) {
            Trader trader = exchange.trader(PERPETUAL, 1_000_000);
            for (int placed = 0; placed < 200; placed++) {
                trader.sells(1).stop(99 - placed % 3).at(110);
                trader.on(SPOT).sells(1).stop(99).at(110);
            }
        }
        Trader late = exchange.trader(PERPETUAL, 1_000_000);

        send.index(PERPETUAL, 95);
        send.index(SPOT, 95);
        send.index(PERPETUAL, 100);
        exchange.expectAsks(PERPETUAL, level(100, 110));
        late.sells(1).stop(96).at(110);
        late.hears("accepted #1: Sell 1 at 110"); // It waits, since 95 came before it.
        exchange.goOnBesideACopy();

        for (int proceeds = 0; proceeds < 10; proceeds++) {
            send.proceed();
        }
        exchange.expectAsks(SPOT, level(400, 110));
        exchange.expectAsks(PERPETUAL, level(300, 110));

        for (int proceeds = 0; proceeds < 3; proceeds++) {
            send.advance(2_000_000);
            send.proceed();
        }
        exchange.expectAsks(SPOT, level(1_000, 110));
        exchange.expectAsks(PERPETUAL, level(1_000, 110));
        assertThat(exchange.core.wantsToProceed()).isFalse();
    }

    @Test
    void aRollbackCancelsStopsTellsTheirOwnersAndKeepsPlainOrders() throws IOException {
        Exchange exchange = Exchange.foundedOn(3);
        Sender send = exchange.send;
        Trader alice = exchange.trader(PERPETUAL, 10_000);
        Trader bob = exchange.trader(PERPETUAL, 10_000);
        send.write(new NodeAliveEncoder()::wrapAndApplyHeader).newestVersion(4);
        send.service(Sender.NODE);
        setVersion(send, 4);
        bob.sells(10).at(100);
        alice.buys(10).at(100);
        long profit = alice.sells(10).at(110);
        alice.sells(10).stop(90).pairedWith(profit).atMarket();
        setVersion(send, 3);
        exchange.expectOperator("rejected: VersionInUse 0");

        send.write(new PrepareRollbackEncoder()::wrapAndApplyHeader);
        send.request(Sender.OPERATOR);
        bob.buys(10).stop(110).atMarket();
        bob.isRefused(RejectReason.FeatureNotActive);
        send.tick();
        alice.hears("cancelled #3: 10 RulesChanged");
        setVersion(send, 3);

        exchange.expectOperator("done");
        exchange.expectAsks(PERPETUAL, level(10, 110));
        assertThat(Cores.copy(exchange.core).stateHash()).isEqualTo(exchange.core.stateHash());
    }

    private static void setVersion(Sender send, int version) {
        send.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(version);
        send.request(Sender.OPERATOR);
    }
}
