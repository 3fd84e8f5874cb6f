package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ActivateEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.protocol.version.ClusterVersion;
import meridian.protocol.version.ClusterVersions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RuleVersionsTest {
    private static final long SECOND = 1_000_000_000L;
    private static final int FRONT_END = 21;

    private final Exchange exchange = new Exchange(1);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 1_000_000);
    private final Trader bob = exchange.trader(SPOT, 1_000_000);
    private final Trader carol = exchange.trader(SPOT, 1_000_000);

    @BeforeEach
    void aNodeHasBothVersions() {
        send.alive(Sender.NODE, 2);
    }

    @Test
    void aReductionKeepsItsPlaceOnlyUnderVersionTwo() {
        long alices = alice.sells(10).at(100);
        long bobs = bob.sells(10).at(100);
        alice.replaces(alices, 9, 100);
        alice.hears("replaced #1: 9 open at 100, kept place No");

        send.activate(2);
        bob.replaces(bobs, 8, 100);
        bob.hears("replaced #1: 8 open at 100, kept place Yes");
        exchange.expectFeed(SPOT, "reduced Sell 2 at 100, level 17");

        carol.buys(1).at(100);
        bob.hears("filled #1: 1 at 100 as Maker, 7 open, fee 0");
    }

    @Test
    void anIcebergRefillsAtTheBackOfItsLevel() {
        send.activate(2);
        alice.sells(10).showing(3).at(100);
        bob.sells(1).at(100);

        carol.buys(5).at(100);

        exchange.expectFeed(
                SPOT,
                "traded Sell 3 at 100, level 1",
                "added Sell 3 at 100, level 4",
                "traded Sell 1 at 100, level 3",
                "traded Sell 1 at 100, level 2");
    }

    @Test
    void aCanarySwitchesOneBookAndItsRollbackCancelsIcebergs() {
        send.activate(2, SPOT);
        alice.on(PERPETUAL).sells(10).showing(3).at(100);
        alice.isRefused(RejectReason.FeatureNotActive);
        alice.sells(10).showing(3).at(100);
        alice.sells(4).at(100);

        send.activate(1);

        alice.hears("cancelled #2: 10 RulesChanged");
        exchange.expectFeed(SPOT, "reduced Sell 3 at 100, level 4", "Open on rules 1: index 100, mark 0, funding 0");
        exchange.expectFeed(PERPETUAL);
    }

    @Test
    void aLiveNodeWithoutTheVersionIsNamedUntilItFallsSilent() {
        send.alive(40, 1);
        send.activate(2);
        exchange.expectOperator("rejected: ReplicaLacksRules 40");

        tickFor(5);
        send.activate(2);
        exchange.expectOperator("rejected: ReplicaLacksRules 40");
        send.advance(1);
        send.alive(Sender.NODE, 2);
        send.activate(2);
        exchange.expectOperator("done");
    }

    @Test
    void aWitnessWithoutTheVersionIsNamedHoweverLongItHasBeenSilent() {
        send.alive(Sender.NODE, 1);
        tickFor(60);
        send.alive(FRONT_END, 255);

        send.activate(2);

        exchange.expectOperator("rejected: ReplicaLacksRules " + Sender.NODE);
    }

    @Test
    void aWitnessThatHasNeverAnnouncedItselfHasNoVersion() {
        send.write(new SetWitnessEncoder()::wrapAndApplyHeader)
                .nodeId((short) 40)
                .witness(Flag.Yes);
        send.request(Sender.OPERATOR);
        exchange.expectOperator("done");

        send.activate(2);

        exchange.expectOperator("rejected: ReplicaLacksRules 40");
    }

    @Test
    void afterAnOutageAFrontEndCannotVouchForRulesThatNobodyHas() {
        send.advance(6 * SECOND);
        send.alive(FRONT_END, 255);

        send.activate(99);

        exchange.expectOperator("rejected: ReplicaLacksRules " + Sender.NODE);
    }

    @Test
    void anOutageIsNotCountedAsANodesSilence() {
        send.alive(40, 1);
        send.advance(60 * SECOND);
        send.alive(Sender.NODE, 2);

        send.activate(2);

        exchange.expectOperator("rejected: ReplicaLacksRules 40");
    }

    @Test
    void aBinaryWithoutTheVersionStopsBeforeTheRecord() {
        int unknown = Core.newestRules() + 1;
        List<Long> outputs = new ArrayList<>();
        Core core = new Core(
                new ClusterVersions(new ClusterVersion(ClusterVersions.FIRST, unknown)),
                (channel, key, number, message, offset, length) -> outputs.add(number));
        Sender sequence = new Sender(core);
        sequence.genesis(1, ClusterVersions.FIRST);
        sequence.listAsset(Exchange.DOLLARS, 0);
        sequence.listAsset(Exchange.COINS, 0);
        sequence.listing(Exchange.SPOT, InstrumentKind.Spot, Exchange.COINS, 100);
        sequence.request(Sender.OPERATOR);
        sequence.alive(Sender.NODE, unknown);
        List<Long> before = List.of(core.sequence(), core.stateHash(), core.chain());
        outputs.clear();

        assertThatThrownBy(() -> sequence.activate(unknown)).isInstanceOf(UnknownRulesException.class);

        assertThat(List.of(core.sequence(), core.stateHash(), core.chain())).isEqualTo(before);
        assertThat(outputs).isEmpty();
    }

    @Test
    void aSwitchCanBeMadeLate() {
        exchange.core.misplaceNextSwitch(1);

        send.activate(2);
        assertThat(exchange.core.instrument(SPOT).rules()).isEqualTo(1);
        send.tick();
        assertThat(exchange.core.instrument(SPOT).rules()).isEqualTo(2);
    }

    @Test
    void aSwitchCanBeMadeEarly() {
        exchange.core.misplaceNextSwitch(-1);
        send.write(new ActivateEncoder()::wrapAndApplyHeader).rules((short) 2);
        exchange.core.foresee(RecordKind.REQUEST, Sender.OPERATOR, send.message(), 0, send.length());

        send.tick();

        assertThat(exchange.core.instrument(SPOT).rules()).isEqualTo(2);
        assertThat(exchange.core.needsForesight()).isFalse();
    }

    @Test
    void rulesCanBeForcedOnACopyForARehearsal() throws IOException {
        Core copy = Cores.copy(exchange.core);

        copy.forceRules(2);

        assertThat(copy.instrument(SPOT).rules()).isEqualTo(2);
        copy.verify();
    }

    private void tickFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            send.advance(SECOND);
            send.tick();
        }
    }
}
