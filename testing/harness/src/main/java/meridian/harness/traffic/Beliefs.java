package meridian.harness.traffic;

import java.util.Map;
import meridian.harness.workload.Workload;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.Side;
import meridian.reference.check.Messages;
import org.agrona.DirectBuffer;

/** Keeps a share's traders' pictures of their own orders and positions in step with the responses. */
final class Beliefs {
    private final OrderFilledDecoder fill = new OrderFilledDecoder();
    private final OrderCancelledDecoder cancellation = new OrderCancelledDecoder();
    private final SweepSize sweepSize;
    private final Market market;
    private final int makers;
    private final boolean followsPositions;
    private long openOrders;
    private long sweeps;
    private long levelsCrossed;
    private long accountsLiquidated;
    private long ordersLapsed;
    private long stopsReleased;

    Beliefs(Workload workload, SweepSize sweepSize) {
        this.sweepSize = sweepSize;
        market = new Market(workload);
        makers = workload.makers();
        followsPositions =
                workload.phases().stream().anyMatch(phase -> phase.mix().close() > 0);
    }

    long openOrders() {
        return openOrders;
    }

    void opened() {
        openOrders++;
    }

    void closed() {
        openOrders--;
    }

    void onResponse(Trader trader, DirectBuffer response, int offset) {
        long outcomeId = Envelope.outcomeId(response, offset);
        boolean aggressive = outcomeId != 0 && trader.answered(outcomeId);
        int body = offset + Envelope.HEADER_BYTES;
        switch (Envelope.templateId(response, offset)) {
            case OrderAcceptedDecoder.TEMPLATE_ID -> {
                if (aggressive) {
                    beginSweep(trader, outcomeId);
                }
            }
            case OrderFilledDecoder.TEMPLATE_ID -> {
                fill.wrap(response, body, fill.sbeBlockLength(), fill.sbeSchemaVersion());
                onFill(trader);
            }
            case OrderCancelledDecoder.TEMPLATE_ID -> {
                cancellation.wrap(response, body, cancellation.sbeBlockLength(), cancellation.sbeSchemaVersion());
                forget(trader, cancellation.orderRef());
                ordersLapsed += cancellation.reason() == CancelReason.MarkMoved ? 1 : 0;
            }
            case OrderTriggeredDecoder.TEMPLATE_ID -> stopsReleased++;
            case RejectedDecoder.TEMPLATE_ID -> forget(trader, outcomeId);
            case LiquidatedDecoder.TEMPLATE_ID -> {
                if (Messages.isOriginalLiquidated(response, offset)) {
                    accountsLiquidated += trader.liquidated ? 0 : 1;
                    trader.liquidated = true;
                }
            }
            default -> {}
        }
    }

    private void beginSweep(Trader trader, long orderRef) {
        trader.sweepingRef = orderRef;
        trader.sweptPrice = 0;
        sweeps++;
        sweepSize.onSweep();
    }

    private void onFill(Trader trader) {
        if (fill.orderRef() == trader.sweepingRef && fill.price() != trader.sweptPrice) {
            trader.sweptPrice = fill.price();
            levelsCrossed++;
            sweepSize.onLevel();
        }
        if (followsPositions && trader.number >= makers && market.isPerpetual(fill.instrumentId())) {
            long lots = fill.quantity() / Market.LOT;
            trader.positions.add(fill.instrumentId(), fill.side() == Side.Buy ? lots : -lots);
        }
        if (fill.openQuantity() == 0) {
            forget(trader, fill.orderRef());
        }
    }

    private void forget(Trader trader, long orderRef) {
        if (trader.openOrders.remove(orderRef)) {
            openOrders--;
        }
    }

    void addCountsTo(Map<String, Long> counts) {
        counts.put("sweeps", sweeps);
        counts.put("levels_crossed", levelsCrossed);
        counts.put("accounts_liquidated", accountsLiquidated);
        counts.put("stops_released", stopsReleased);
        counts.put("orders_lapsed", ordersLapsed);
    }
}
