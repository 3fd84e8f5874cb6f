package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Tape;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A client sends 1,000 orders at once that would each meet 1,000 others. Whoever comes next waits for all that do, up to 3 ms each. */
@Tag("slow")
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
    void andManySessionsTogetherLeaveOthersTheirTwoSeconds() {
        restAThousand();
        int walked = 0;
        for (int session = 0; session < 20; session++) {
            walked += walks(unlimitedSession(), 50);
        }

        assertThat(walked).isLessThanOrEqualTo(500);
    }

    @Test
    void soDoesOneWithAHugeBurst() {
        restAThousand();
        Trader sweeper = exchange.session(
                account, SPOT, session -> session.ordersPerSecond(1_000).burst(1_000_000));

        assertThat(walks(sweeper, 1_000)).isEqualTo(51);
    }

    @Test
    void andSoDoManyAccountsWithoutShuttingOthersOut() {
        restAThousand();
        int walked = 0;
        for (int each = 0; each < 100; each++) {
            walked += walks(exchange.trader(SPOT, 1_000_000), 10);
        }
        assertThat(walked).isLessThanOrEqualTo(500);

        Trader other = exchange.trader(SPOT, 1_000_000);
        for (int order = 0; order < 10; order++) {
            other.buys(8).at(100);
        }
        other.buys(920).at(100);
        exchange.expectAsks(SPOT);
    }

    @Test
    void butNoSweepKeepsAnAccountFromClosing() {
        Trader sweeper = unlimitedSession();
        exchange.trader(PERPETUAL, 1_000).sells(1).at(100);
        sweeper.on(PERPETUAL).buys(1).at(100);
        exchange.trader(PERPETUAL, 1_000).buys(1).at(100);
        restAThousand();
        walks(sweeper, 60);
        sweeper.isRefused(RejectReason.RateLimit);

        exchange.send
                .order(PERPETUAL, Side.Sell, 100, 1)
                .timeInForce(TimeInForce.ImmediateOrCancel)
                .reduceOnly(Flag.Yes);
        exchange.send.request(sweeper.session());

        assertThat(exchange.core.positionSize(account, PERPETUAL)).isZero();
    }

    @Test
    void evenWhenOthersHaveMadeMeetingsDear() {
        Trader trader = unlimitedSession();
        exchange.trader(PERPETUAL, 1_000).sells(1).at(100);
        trader.on(PERPETUAL).buys(1).at(100);
        exchange.trader(PERPETUAL, 1_000).buys(1).at(100);
        restAThousand();
        for (int each = 0; each < 100; each++) {
            walks(exchange.trader(SPOT, 1_000_000), 10);
        }
        trader.buys(1_000).at(100);

        trader.on(PERPETUAL)
                .sells(1)
                .with(TimeInForce.ImmediateOrCancel)
                .reduceOnly()
                .at(100);

        assertThat(exchange.core.positionSize(account, PERPETUAL)).isZero();
    }

    @Test
    void hundredsOfAccountsLeaveOthersTheirTwoSeconds() {
        restAThousand();
        int walked = 0;
        for (int each = 0; each < 534; each++) {
            walked += walks(exchange.trader(SPOT, 1_000_000), each < 3 ? 51 : 1);
        }

        assertThat(walked).isLessThanOrEqualTo(500);
    }

    /** The generated sequences never have such a backlog, so the model is asked here. */
    @Test
    void beyondWhichOrdersAreCutShort() {
        Tape tape = new Tape(1 << 20);
        Exchange crowded = new Exchange(2, terms -> {}, tape);
        Trader seller = crowded.trader(SPOT, 1_000_000);
        for (int order = 0; order < 1_000; order++) {
            seller.sells(1).at(100);
        }
        for (int each = 0; each < 417; each++) {
            Trader walker = crowded.trader(SPOT, 1_000_000);
            walker.buys(1_001).with(TimeInForce.FillOrKill).at(100);
            walker.isRefused(RejectReason.WouldNotFill);
        }

        Trader other = crowded.trader(SPOT, 1_000_000);
        other.buys(8).with(TimeInForce.FillOrKill).at(100);
        other.isRefused(RejectReason.RateLimit);
        other.buys(7).with(TimeInForce.FillOrKill).at(100);
        other.buys(100).at(100);
        crowded.expectAsks(SPOT, Exchange.level(986, 100));
        crowded.send.advance(2_000_000);
        other.buys(986).at(100);
        crowded.expectAsks(SPOT);

        assertThat(outputs(tape, meridian.reference.model.Exchange::new)).isEqualTo(outputs(tape, Core::new));
    }

    private static Set<String> outputs(Tape tape, Function<OutputHandler, RecordHandler> exchange) {
        Set<String> outputs = new HashSet<>();
        OutputHandler collect = (channel, key, number, message, offset, length) -> {
            byte[] bytes = new byte[length];
            message.getBytes(offset, bytes);
            outputs.add(channel + " " + key + " " + number + " " + Arrays.toString(bytes));
        };
        tape.player().play(tape.records(), exchange.apply(collect));
        return outputs;
    }

    private int walks(Trader sweeper, int tries) {
        int walked = 0;
        for (int sweep = 0; sweep < tries; sweep++) {
            sweeper.buys(1_001).with(TimeInForce.FillOrKill).at(100);
            walked += exchange.heard(Channel.RESPONSE, sweeper.session()).contains("rejected: WouldNotFill 0") ? 1 : 0;
        }
        return walked;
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
