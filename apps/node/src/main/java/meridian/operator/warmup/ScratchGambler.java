package meridian.operator.warmup;

import meridian.core.Core;
import meridian.core.trading.Liquidations;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Trades a swinging perpetual at full leverage, so that the first real liquidation finds its code compiled (journal/254). */
final class ScratchGambler {
    private static final int LEVERAGE = 19;

    private final int sessionId;
    private final int accountId;
    private final short instrumentId;
    private final Message message = new Message();
    private long requests;

    ScratchGambler(int sessionId, int accountId, int instrumentId) {
        this.sessionId = sessionId;
        this.accountId = accountId;
        this.instrumentId = (short) instrumentId;
    }

    int accountId() {
        return accountId;
    }

    void followTheTrend(ScratchMarket.Sequence sequence, Core core) {
        long mark = core.markPrice(instrumentId);
        long lots = LEVERAGE * core.margin(accountId).free() / mark / ScratchMarket.LOT;
        order(sequence, core, mark >= ScratchMarket.MID ? Side.Buy : Side.Sell, Math.max(1, lots));
    }

    private void order(ScratchMarket.Sequence sequence, Core core, Side side, long lots) {
        message.begin(new NewOrderEncoder())
                .instrumentId(instrumentId)
                .side(side)
                .orderType(OrderType.Limit)
                .timeInForce(TimeInForce.GoodTillCancel)
                .price(core.markPrice(instrumentId))
                .quantity(lots * ScratchMarket.LOT)
                .deadline(core.timeNanos() + 1);
        message.setClientOrderId(++requests);
        sequence.append(RecordKind.REQUEST, sessionId, message);
    }

    /** Does a risk replica's part, if it is due. Its own try at closing comes too late, and some proposals are of no use. */
    void liquidate(ScratchMarket.Sequence sequence, Core core) {
        if (core.belowMaintenance(accountId)) {
            order(sequence, core, core.positionSize(accountId, instrumentId) > 0 ? Side.Sell : Side.Buy, 1);
            propose(sequence, core, instrumentId);
            propose(sequence, core, (short) 0);
        }
    }

    private void propose(ScratchMarket.Sequence sequence, Core core, short book) {
        message.begin(new LiquidateEncoder())
                .accountId(accountId)
                .instrumentId(book)
                .liquidationCount(core.account(accountId).liquidationCount())
                .counterparties(0, 1)
                .counterparties(1, Liquidations.LARGEST_HOLDERS);
        // Twice, as from two replicas.
        sequence.append(RecordKind.SERVICE, ScratchMarket.WITNESSES[0], message);
        sequence.append(RecordKind.SERVICE, ScratchMarket.WITNESSES[0], message);
    }
}
