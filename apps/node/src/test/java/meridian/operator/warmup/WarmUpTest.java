package meridian.operator.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.core.Core;
import meridian.operator.Roles;
import meridian.platform.NodeRole;
import meridian.protocol.Credential;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.MassCancelledDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class WarmUpTest {
    /** With -Dmeridian.timed=true, which is for a run with nothing beside it, clients must be served in a warm-up of this length. */
    private static final Duration DEFAULT_WARM_UP = Duration.ofMillis(2_500);

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "MARKETDATA", "DROPCOPY"})
    void aRolesClientsAreServedFromTheScratchVenue(NodeRole role) throws IOException {
        assumeTrue(System.getProperty("os.name").equals("Linux"));

        WarmUp.Result result = WarmUp.run(
                Set.of(role),
                Roles.factories(Set.of(role)),
                false,
                Boolean.getBoolean("meridian.timed") ? DEFAULT_WARM_UP : Duration.ofSeconds(30),
                soFar -> soFar.received() > 0);

        assertThat(result.received()).isPositive();
    }

    /** The scratch replica may propose a Genesis of its own before it has seen the market's. */
    @Test
    void theScratchClusterHasItsOperatorsCredential() throws IOException {
        assumeTrue(System.getProperty("os.name").equals("Linux"));
        try (ScratchCluster cluster = new ScratchCluster(Set.of(NodeRole.MATCHING), Map.of())) {
            byte[] credential = HexFormat.of().parseHex(cluster.config().operatorCredential());
            assertThat(Credential.matches(credential, cluster.operatorPassword()))
                    .isTrue();
        }
    }

    /** The scratch traders never look at an outcome, so a change of rules could quietly leave them all rejected. */
    @Test
    void theTrafficReachesEveryCommonOutcome() {
        Map<Integer, Integer> responses = new HashMap<>();
        Set<RejectReason> rejections = new HashSet<>();
        Set<Enum<?>> reached = new HashSet<>();
        Core core = new Core((channel, key, number, message, offset, length) -> {
            int templateId = Envelope.templateId(message, offset);
            responses.merge(templateId, 1, Integer::sum);
            if (templateId == RejectedDecoder.TEMPLATE_ID) {
                rejections.add(new RejectedDecoder()
                        .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                        .reason());
            } else if (templateId == OrderFilledDecoder.TEMPLATE_ID) {
                reached.add(new OrderFilledDecoder()
                        .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                        .liquidity());
            } else if (templateId == OrderCancelledDecoder.TEMPLATE_ID) {
                reached.add(new OrderCancelledDecoder()
                        .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                        .reason());
            }
        });
        ScratchMarket.Sequence sequence = (kind, writerId, message) ->
                core.onRecord(core.sequence() + 1, 2, kind, writerId, message.buffer(), 0, message.length());
        ScratchMarket market = new ScratchMarket();
        market.found(sequence);
        market.open(sequence, 2);
        assertThat(rejections).isEmpty();

        Message request = new Message();
        for (int id = ScratchMarket.FIRST_TRADER; id < ScratchMarket.TRADERS; id++) {
            ScratchTrader trader = new ScratchTrader(id);
            for (int clientOrderId = 1; clientOrderId <= 100; clientOrderId++) {
                trader.writeRequest(request, clientOrderId, core.timeNanos());
                if (Envelope.lacksDeadline(request.buffer(), 0, request.length())) {
                    Envelope.setDeadline(request.buffer(), 0, 3);
                }
                sequence.append(RecordKind.REQUEST, id, request);
            }
            if (id % 25 == 0) {
                market.moveIndexes(sequence, 2);
                market.gamble(sequence, core);
            }
        }

        assertThat(reached)
                .as("what a crash brings")
                .contains(
                        Liquidity.Liquidation,
                        Liquidity.Deleveraging,
                        CancelReason.Liquidation,
                        CancelReason.MarkMoved);
        assertThat(responses.get(RejectedDecoder.TEMPLATE_ID)).isLessThan(20_000);
        assertThat(List.of(
                        OrderFilledDecoder.TEMPLATE_ID,
                        OrderCancelledDecoder.TEMPLATE_ID,
                        OrderReplacedDecoder.TEMPLATE_ID,
                        MassCancelledDecoder.TEMPLATE_ID))
                .allMatch(templateId -> responses.getOrDefault(templateId, 0) > 500);
        assertThat(rejections)
                .contains(
                        RejectReason.DeadlinePassed,
                        RejectReason.UnknownOrder,
                        RejectReason.WouldTake,
                        RejectReason.WouldNotFill,
                        RejectReason.InsufficientFunds,
                        RejectReason.OutsidePriceBand);
    }
}
