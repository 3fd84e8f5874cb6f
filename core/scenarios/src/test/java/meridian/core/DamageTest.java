package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Tape;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DamageTest {
    private final Exchange exchange = new Exchange(2);
    private final Core core = exchange.core;
    private final Trader alice = exchange.trader(SPOT, 1_000);

    @Test
    void aDamagedRecordIsNeverReadOut() {
        alice.sells(5).at(100);
        core.corrupt("balance 1/1", "balance");
        core.corrupt("order " + core.sequence(), "openQuantity");
        core.corrupt("login " + alice.session(), "credential0");

        assertThatThrownBy(() -> core.account(alice.account())).hasMessageContaining("balance 1/1");
        assertThatThrownBy(() -> core.forEachOrder(SPOT, Side.Sell, order -> {}))
                .isInstanceOf(DamagedStateException.class);
        assertThatThrownBy(() -> core.session(alice.session())).isInstanceOf(DamagedStateException.class);
    }

    @Test
    void anOrderIsNotJudgedByADamagedBalance() {
        core.corrupt("balance 1/1", "balance");

        assertThatThrownBy(() -> alice.buys(1).at(100)).hasMessageContaining("balance 1/1");
        exchange.expectSilence();
    }

    @Test
    void queueOrderIsPartOfTheHash() {
        assertThat(hashAfterRequeuing(1, 2)).isNotEqualTo(hashAfterRequeuing(2, 1));
    }

    /** Every output is in the chain, so a core whose chain still agrees has said nothing wrong. */
    @ParameterizedTest
    @ValueSource(longs = {9, VERSION_FOUR + 1})
    void damageAnywhereIsCaughtBeforeAWrongOutputAndIsNeverLaundered(long history) throws IOException {
        Tape tape = Cores.generate(history, 12_000);
        Core healthy = new Core(Cores.DEAF);
        Tape.Player player = tape.player();
        player.play(10_000, healthy);
        byte[] snapshot = Cores.snapshot(healthy);
        Tape.Player rest = player.copy();
        Map<Long, Long> chains = new HashMap<>();
        while (player.hasMore()) {
            player.play(1, healthy);
            chains.put(healthy.sequence(), healthy.chain());
        }

        int idle = 0;
        for (long seed = 0; seed < 400; seed++) {
            Core damaged = Cores.load(snapshot);
            String damage = damaged.corrupt(seed);
            try {
                for (Tape.Player replay = rest.copy(); replay.hasMore(); ) {
                    replay.play(1, damaged);
                    assertThat(damaged.chain()).as(damage).isEqualTo(chains.get(damaged.sequence()));
                }
                idle++;
            } catch (DamagedStateException caught) {
                assertThat(caught).as(damage).hasMessageContaining("seal");
            }
            assertThatThrownBy(() -> damaged.scrub((int) damaged.records()), damage)
                    .isInstanceOf(DamagedStateException.class);
            assertThatThrownBy(() -> Cores.snapshot(damaged), damage).isInstanceOf(DamagedStateException.class);
        }
        assertThat(idle).as("cases that only scrubbing found").isBetween(1, 399);
    }

    /** As a replica runs it. A wrong output changes the chain, and so is never certified. */
    @Test
    void norIsItLaunderedByACoreThatChecksFewerSeals() throws IOException {
        Tape.Player rest = Cores.generate(9, 12_000).player();
        Core healthy = new Core(Cores.DEAF);
        rest.play(10_000, healthy);
        byte[] snapshot = Cores.snapshot(healthy);

        for (long seed = 0; seed < 1_000; seed++) {
            Core damaged = Cores.load(snapshot);
            String damage = damaged.corrupt(seed);
            ReadAhead readAhead = damaged.readingAhead(damaged::decide);
            try {
                rest.copy().play(2_000, readAhead);
            } catch (RuntimeException fencesTheReplica) {
                // Its state must still show why.
            }

            assertThatThrownBy(() -> damaged.scrub((int) damaged.records()), damage)
                    .isInstanceOf(DamagedStateException.class);
            assertThatThrownBy(() -> Cores.snapshot(damaged), damage).isInstanceOf(DamagedStateException.class);
            if (damage.startsWith("instrument ")) {
                int id = Integer.parseInt(damage.substring("instrument ".length(), damage.indexOf(':')));
                assertThatThrownBy(() -> damaged.instrument(id), damage).isInstanceOf(DamagedStateException.class);
            }
        }
    }

    private static long hashAfterRequeuing(long first, long second) {
        Exchange exchange = new Exchange(1);
        Trader trader = exchange.trader(SPOT, 1);
        trader.sells(5).at(100);
        trader.sells(5).at(100);
        trader.replaces(first, 5, 100);
        trader.replaces(second, 5, 100);
        return exchange.core.stateHash();
    }
}
