package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.Logins;
import meridian.core.state.Orders;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingNumberReservedEncoder;
import meridian.protocol.sbe.Liquidity;

/** What clearing firms are told. */
public final class ClearingReports {
    private final Venue venue;
    private final Logins logins;
    private final Orders orders;
    private final Outlet<ClearingFillEncoder> filled;
    private final Outlet<ClearingNumberReservedEncoder> reserved;

    ClearingReports(State state, Outlets outlets) {
        venue = state.venue;
        logins = state.logins;
        orders = state.orders;
        filled = outlets.open(new ClearingFillEncoder()::wrapAndApplyHeader, ClearingFillEncoder.BLOCK_LENGTH);
        reserved = outlets.open(
                new ClearingNumberReservedEncoder()::wrapAndApplyHeader, ClearingNumberReservedEncoder.BLOCK_LENGTH);
    }

    public void filled(int clearingSession, int order, Execution execution, Liquidity liquidity, long fee) {
        filled.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .executionId(execution.id())
                .accountId(orders.account(order))
                .sessionId(orders.session(order))
                .orderId(orders.id(order))
                .orderRef(orders.orderRef(order))
                .instrumentId((short) orders.instrument(order))
                .side(orders.side(order))
                .liquidity(liquidity)
                .price(execution.price())
                .quantity(execution.quantity())
                .openQuantity(orders.open(order))
                .filledQuantity(orders.filled(order))
                .filledValue(orders.filledValue(order))
                .fee(fee);
        filled.send(clearingSession, logins.nextReportNumber(clearingSession));
    }

    public void numberReserved(int clearingSession, long token) {
        reserved.encoder.sequence(venue.sequence()).time(venue.nowNanos()).token(token);
        reserved.send(clearingSession, logins.nextReportNumber(clearingSession));
    }
}
