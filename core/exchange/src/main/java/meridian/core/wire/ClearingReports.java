package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.Logins;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingNumberReservedEncoder;
import meridian.protocol.sbe.Liquidity;

/** What clearing firms are told. */
public final class ClearingReports {
    private final Venue venue;
    private final Logins logins;
    private final Outlet<ClearingFillEncoder> filled;
    private final Outlet<ClearingNumberReservedEncoder> reserved;

    ClearingReports(State state, Outlets outlets) {
        venue = state.venue;
        logins = state.logins;
        filled = outlets.open(new ClearingFillEncoder()::wrapAndApplyHeader, ClearingFillEncoder.BLOCK_LENGTH);
        reserved = outlets.open(
                new ClearingNumberReservedEncoder()::wrapAndApplyHeader, ClearingNumberReservedEncoder.BLOCK_LENGTH);
    }

    public void filled(int clearingSession, Order order, Execution execution, Liquidity liquidity, long fee) {
        filled.int64(ClearingFillEncoder.sequenceEncodingOffset(), venue.sequence())
                .int64(ClearingFillEncoder.timeEncodingOffset(), venue.nowNanos())
                .int64(ClearingFillEncoder.executionIdEncodingOffset(), execution.id())
                .int32(ClearingFillEncoder.accountIdEncodingOffset(), order.account())
                .int32(ClearingFillEncoder.sessionIdEncodingOffset(), order.session())
                .int64(ClearingFillEncoder.orderIdEncodingOffset(), order.id())
                .int64(ClearingFillEncoder.orderRefEncodingOffset(), order.orderRef())
                .int16(ClearingFillEncoder.instrumentIdEncodingOffset(), order.instrument())
                .int8(ClearingFillEncoder.sideEncodingOffset(), order.side().value())
                .int8(ClearingFillEncoder.liquidityEncodingOffset(), liquidity.value())
                .int64(ClearingFillEncoder.priceEncodingOffset(), execution.price())
                .int64(ClearingFillEncoder.quantityEncodingOffset(), execution.quantity())
                .int64(ClearingFillEncoder.openQuantityEncodingOffset(), order.open())
                .int64(ClearingFillEncoder.filledQuantityEncodingOffset(), order.filled())
                .int64(ClearingFillEncoder.filledValueEncodingOffset(), order.filledValue())
                .int64(ClearingFillEncoder.feeEncodingOffset(), fee)
                .int64(
                        ClearingFillEncoder.sinceLastReportEncodingOffset(),
                        logins.countSinceLastReport(clearingSession, true));
        filled.send(clearingSession, logins.nextReportNumber(clearingSession));
    }

    /** A negative token is for a report that is repeated. */
    public void numberReserved(int clearingSession, long token) {
        reserved.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .token(token)
                .sinceLastReport(logins.countSinceLastReport(clearingSession, token < 0));
        reserved.send(clearingSession, logins.nextReportNumber(clearingSession));
    }
}
