package meridian.harness.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;
import meridian.harness.workload.Miniatures;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MakersTest {
    @Test
    void makersSendTheirShareOfAllButTheAggressiveOrdersEvenly() throws IOException {
        Workload workload = WorkloadFile.parse(Miniatures.toml("target").replace("makers = 2", "makers = 4"));
        double[] passive = new double[workload.sessions()];
        double all = 0;
        for (int index = 0; index < 3; index++) {
            Share share = new Share(index, 3);
            for (Schedule next = new Schedule(workload, share); next.dueNanos() != Long.MAX_VALUE; next.advance()) {
                all++;
                if (next.kind().isAggressive()) {
                    assertThat(share.trader(next.trader())).isGreaterThanOrEqualTo(4);
                } else {
                    passive[share.trader(next.trader())]++;
                }
            }
        }

        assertThat(all).isCloseTo((double) workload.phaseMessages(), withinPercentage(1));
        assertThat(Arrays.stream(passive).sum() / all).isCloseTo(0.928, withinPercentage(0.5));
        for (int maker = 0; maker < 4; maker++) {
            assertThat(passive[maker]).isCloseTo(Arrays.stream(passive).sum() * 0.85 / 4, withinPercentage(2));
        }
    }

    @Test
    void nobodySharesAMakersAccount() throws IOException {
        Market market = new Market(WorkloadFile.parse(shipped("makers").replace("accounts = 2000", "accounts = 150")));

        for (int trader = 0; trader < 2_000; trader++) {
            int accountId = market.accountId(trader);
            assertThat(accountId).isBetween(trader < 100 ? trader + 1 : 101, trader < 100 ? trader + 1 : 150);
            assertThat(trader < 100 && market.isLeveraged(accountId)).isFalse();
        }
    }

    @Test
    void aCloseIsForAPartOfAPositionAndWithoutOneIsAnIoc() throws IOException {
        OrderFlow flow = new OrderFlow(WorkloadFile.parse(Miniatures.toml("target")), new Share(0, 1));
        Trader trader = new Trader(7);

        NewOrderDecoder order = close(flow, trader);
        assertThat(order.reduceOnly()).isEqualTo(Flag.No);
        assertThat(order.orderType()).isEqualTo(OrderType.Limit);
        assertThat(order.timeInForce()).isEqualTo(TimeInForce.ImmediateOrCancel);

        UnsafeBuffer fill = new UnsafeBuffer(new byte[256]);
        new OrderFilledEncoder()
                .wrapAndApplyHeader(fill, 0, new MessageHeaderEncoder())
                .instrumentId((short) 3)
                .side(Side.Sell)
                .quantity(9 * Market.LOT);
        flow.onResponse(trader, fill, 0);

        order = close(flow, trader);
        assertThat(order.reduceOnly()).isEqualTo(Flag.Yes);
        assertThat(order.orderType()).isEqualTo(OrderType.Market);
        assertThat(order.instrumentId()).isEqualTo((short) 3);
        assertThat(order.side()).isEqualTo(Side.Buy);
        assertThat(order.quantity()).isBetween(Market.LOT, 5 * Market.LOT);
    }

    /** The number comes from a8213a42. If this fails, figures can no longer be compared with that release's: undo the change. */
    @Test
    @SuppressWarnings("EnumOrdinal") // That is how the number was made.
    void withoutTheirKeysAWorkloadKeepsItsTraffic() throws IOException {
        Workload workload = WorkloadFile.parse(shipped("chaos-25"));
        Timeline timeline = new Timeline(workload.phases());
        CRC32 traffic = new CRC32();
        long sent = 0;
        for (int index = 0; index < 7; index++) {
            Share share = new Share(index, 7);
            OrderFlow flow = new OrderFlow(workload, share);
            Trader[] traders = new Trader[share.size(workload.sessions())];
            Arrays.setAll(traders, nth -> new Trader(share.trader(nth)));
            Long.toString(flow.wantedOrders()).chars().forEach(traffic::update);
            for (Schedule next = new Schedule(workload, share); next.dueNanos() != Long.MAX_VALUE; next.advance()) {
                flow.enter(timeline.phase(timeline.phaseAt(next.dueNanos())));
                traffic.update(ByteBuffer.allocate(24)
                        .putLong(next.dueNanos())
                        .putInt(next.trader())
                        .putInt(next.instrumentId())
                        .putInt(next.kind().ordinal())
                        .putInt((next.invalid() ? 1 : 0) + (next.resent() ? 2 : 0))
                        .flip());
                flow.write(traders[next.trader()], ++sent, next.kind(), next.instrumentId());
                traffic.update(
                        flow.request().buffer().byteArray(),
                        Envelope.HEADER_BYTES,
                        flow.request().length() - Envelope.HEADER_BYTES);
            }
        }

        assertThat(traffic.getValue()).isEqualTo(902_326_584L);
    }

    private static NewOrderDecoder close(OrderFlow flow, Trader trader) {
        flow.write(trader, 1, Mix.Kind.CLOSE, 1);
        return new NewOrderDecoder().wrapAndApplyHeader(flow.request().buffer(), 0, new MessageHeaderDecoder());
    }

    private static String shipped(String name) throws IOException {
        return Files.readString(Path.of("../..", "workloads", name + ".toml"));
    }
}
