package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.TimelineView;
import meridian.protocol.Channel;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import org.junit.jupiter.api.Test;

class TimelinesTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;

    @Test
    void theCoreRemembersEveryTimelineThroughASnapshot() throws IOException {
        send.startTimeline(71, TimelineCause.ColdStart);
        TimelineView first = new TimelineView(1, 71, TimelineCause.ColdStart, send.sequence(), send.nowNanos());
        send.advance(5);
        send.startTimeline(19, TimelineCause.RecordsGivenUp);
        TimelineView second = new TimelineView(2, 19, TimelineCause.RecordsGivenUp, send.sequence(), send.nowNanos());

        Core copy = Cores.copy(exchange.core);

        assertThat(copy.control().timelines()).containsExactly(first, second);
        assertThat(copy.control().timelineId()).isEqualTo(19);
    }

    @Test
    void aNodeCannotBeginATimeline() {
        send.startTimeline(71, TimelineCause.ColdStart);
        send.startTimeline(71, TimelineCause.ColdStart);
        send.write(new TimelineStartedEncoder()::wrapAndApplyHeader).timelineId(72);
        send.service(Sender.NODE);

        assertThat(exchange.core.control().timelines()).hasSize(1);
    }

    @Test
    void aPromotionReplacesTheWitnessesAndLeavesOnlyCancels() {
        Trader alice = exchange.trader(Exchange.SPOT, 1_000);
        long order = alice.buys(1).at(100);
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);

        promote(send);

        assertThat(exchange.core.control().witnesses()).containsExactly(21, 22);
        assertThat(exchange.core.instrument(Exchange.SPOT).status()).isEqualTo(InstrumentStatus.CancelOnly);
        assertThat(exchange.core.instrument(PERPETUAL).status()).isEqualTo(InstrumentStatus.Halted);
        exchange.expectBids(Exchange.SPOT, Exchange.level(1, 100));
        alice.cancels(order);
        alice.buys(1).at(100);
        exchange.expectBids(Exchange.SPOT);
    }

    @Test
    void butNotBeforeVersionFour() {
        Exchange old = Exchange.foundedOn(3);

        promote(old.send);

        assertThat(old.core.control().witnesses()).containsExactly(Sender.NODE);
        assertThat(old.core.instrument(Exchange.SPOT).status()).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void witnessesMoveOnlyToNodesOfWhichMostAreLiveAndTheBooksStayOpen() {
        send.alive(21, 2);
        moveWitnesses(send);
        assertThat(exchange.core.control().witnesses()).containsExactly(Sender.NODE);

        send.alive(23, 2);
        moveWitnesses(send);
        assertThat(exchange.core.control().witnesses()).containsExactly(21, 22, 23);
        assertThat(exchange.core.instrument(Exchange.SPOT).status()).isEqualTo(InstrumentStatus.Open);

        moveWitnesses(send);
        assertThat(exchange.core.control().witnessesJustChanged()).isFalse();
    }

    @Test
    void theyDoNotMoveBeforeVersionSix() {
        Exchange old = Exchange.foundedOn(5);
        old.send.alive(21, 2);
        old.send.alive(23, 2);

        moveWitnesses(old.send);

        assertThat(old.core.control().witnesses()).containsExactly(Sender.NODE);
    }

    private static void moveWitnesses(Sender send) {
        send.write(new MoveWitnessesEncoder()::wrapAndApplyHeader)
                .witnesses(0, (short) 23)
                .witnesses(1, (short) 21)
                .witnesses(2, (short) 22)
                .witnesses(3, (short) 21)
                .witnesses(4, (short) 1024);
        send.service(21);
    }

    private static void promote(Sender send) {
        send.write(new TimelineStartedEncoder()::wrapAndApplyHeader)
                .timelineId(-71)
                .cause(TimelineCause.Promoted)
                .witnesses(0, (short) 22)
                .witnesses(1, (short) 21)
                .witnesses(2, (short) 1024);
        send.service(0);
    }

    @Test
    void noIndexOutlivesItsTimeline() {
        Trader alice = exchange.trader(PERPETUAL, 1_000);
        send.index(PERPETUAL, 100);

        send.startTimeline(71, TimelineCause.ColdStart);
        alice.buys(1).at(100);

        assertThat(exchange.heard(Channel.RESPONSE, alice.session())).containsExactly("rejected: StaleIndex 0");
    }
}
