package meridian.harness.traffic;

import java.util.SplittableRandom;
import meridian.harness.workload.Crowd;
import meridian.harness.workload.Workload;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.collections.Int2IntCounterMap;

/** One share's part of a phase's {@link Crowd}, whose orders take the place of some limit orders. Nobody cancels them singly. */
final class Crowding {
    private static final double SHARE_OF_LIMIT_ORDERS = 0.25;
    private static final int STOPS_PER_ACCOUNT = 200;

    private final Market market;
    private final Share share;
    private final int instruments;
    private final int bookLevels;
    private final int stopsPerTrader;
    private final Int2IntCounterMap stopsOfTrader = new Int2IntCounterMap(0);
    private Crowd.Kind kind;
    private int instrumentId;
    private long left;
    private double triggerFactor;
    private long trigger;
    private long sent;

    Crowding(Workload workload, Share share) {
        this.market = new Market(workload);
        this.share = share;
        instruments = workload.instruments();
        bookLevels = workload.bookLevels();
        stopsPerTrader = STOPS_PER_ACCOUNT / (market.placeInAccount(workload.sessions() - 1) + 1);
    }

    /** @param crowd null for a phase without one */
    void gather(Crowd crowd) {
        kind = crowd == null ? null : crowd.kind();
        instrumentId = crowd == null ? 0 : crowd.instrumentId(instruments);
        left = crowd == null ? 0 : share.size(Math.toIntExact(crowd.orders()));
        triggerFactor = crowd == null ? 0 : 1 - crowd.triggerPct() / 100;
        trigger = 0;
        stopsOfTrader.clear();
    }

    long sent() {
        return sent;
    }

    /** Returns whether it has written one. Without a crowd it draws nothing, so other workloads' seeds mean what they did. */
    boolean write(Requests request, Trader trader, long clientOrderId, double priceFactor, SplittableRandom random) {
        if (left == 0 || random.nextDouble() > SHARE_OF_LIMIT_ORDERS) {
            return false;
        }
        Side side = left % 2 == 0 ? Side.Buy : Side.Sell;
        int lots = 1 + random.nextInt(2 * Market.MEAN_ORDER_LOTS);
        if (kind == Crowd.Kind.AUCTION) {
            long beyondMid = (side == Side.Buy ? Market.TICK : -Market.TICK) * random.nextInt(bookLevels);
            request.order(clientOrderId, instrumentId, side, market.mid(instrumentId, priceFactor) + beyondMid, lots);
        } else if (stopsOfTrader.incrementAndGet(trader.number) <= stopsPerTrader) {
            trigger = trigger == 0 ? market.mid(instrumentId, priceFactor * triggerFactor) : trigger;
            // Those who stop a loss sell to those who take a profit, so nearly all of them trade.
            request.order(clientOrderId, instrumentId, side, trigger, lots);
            request.waitFor(side == Side.Sell ? TriggerKind.Stop : TriggerKind.TakeProfit, TriggerSource.Mark, trigger);
        } else {
            return false;
        }
        left--;
        sent++;
        return true;
    }
}
