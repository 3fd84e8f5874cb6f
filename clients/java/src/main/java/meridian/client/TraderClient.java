package meridian.client;

import static meridian.client.FieldValues.flag;
import static meridian.client.FieldValues.header;
import static meridian.client.FieldValues.int16;
import static meridian.client.FieldValues.millis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.CancelAfterEncoder;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.SetProtectionEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A trader's session, for any thread. Each request is sent at once, in order, and executes exactly once however many
 * gateways fail meanwhile. Its future completes with its outcome, or fails with {@link RejectedException} or {@link
 * SessionException}. Futures and the listener are called on the client's own thread, which they must not block.
 */
public final class TraderClient implements AutoCloseable {
    private static final int MOST_STOPS = 4;

    private final SessionCalls session;

    private TraderClient(SessionCalls session) {
        this.session = session;
    }

    public static TraderClient connect(SessionConfig config, Duration timeout) {
        return connect(config, timeout, response -> {});
    }

    /** @param listener gets every response, fills included, once and in order; if it throws, the session ends */
    public static TraderClient connect(SessionConfig config, Duration timeout, Consumer<Response> listener) {
        return new TraderClient(new SessionCalls(config, timeout, listener));
    }

    /** The same on the group's thread, over connections that it shares with the group's other sessions. */
    public static TraderClient connect(
            SessionGroup group, SessionConfig config, Duration timeout, Consumer<Response> listener) {
        return new TraderClient(new SessionCalls(group, false, config, timeout, listener));
    }

    public int accountId() {
        return session.accountId();
    }

    /** Its fills follow the acceptance, at the listener. */
    public CompletableFuture<Response.OrderAccepted> place(Order order) {
        return session.call(Response.OrderAccepted.class, buffer -> encode(order, 0, buffer));
    }

    /**
     * Places an order on a perpetual with up to four stops on the other side, such as a take-profit and a stop-loss. They become
     * reduce-only, are armed by the order's first fill, and end with the order or its position. If any of these is rejected, none stays.
     *
     * @return the order's acceptance, and then those of its stops. It fails as the order does, unless that only lacked a stop: then as that stop does
     */
    public CompletableFuture<List<Response.OrderAccepted>> placeWithStops(Order order, Order... stops) {
        if (stops.length > MOST_STOPS) {
            throw new IllegalArgumentException("an order can have " + MOST_STOPS + " stops");
        }
        List<Consumer<UnsafeBuffer>> requests = new ArrayList<>();
        for (Order stop : stops) {
            requests.add(buffer -> encode(stop.attachedTo(Attachment.Order), 0, buffer));
        }
        requests.add(buffer -> encode(order, stops.length, buffer));
        List<CompletableFuture<Response.OrderAccepted>> outcomes =
                session.callInARow(Response.OrderAccepted.class, requests);
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .handle((all, failure) -> {
                    outcomes.get(stops.length)
                            .exceptionallyCompose(why -> lacksAStop(why)
                                    ? CompletableFuture.completedFuture(null)
                                    : CompletableFuture.failedFuture(why))
                            .join();
                    List<Response.OrderAccepted> accepted = new ArrayList<>(
                            outcomes.stream().map(CompletableFuture::join).toList());
                    accepted.add(0, accepted.remove(stops.length));
                    return List.copyOf(accepted);
                });
    }

    private static boolean lacksAStop(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof RejectedException rejected
                && rejected.rejection().reason() == RejectReason.UnknownOrder;
    }

    /**
     * On an isolated position, a lower leverage adds margin.
     *
     * @param hundredths from 100 to what the book allows, so 1,250 for 12.5 times
     */
    public CompletableFuture<Response.Done> setLeverage(int instrumentId, int hundredths) {
        if (hundredths == 0) {
            throw new IllegalArgumentException("a leverage cannot be 0");
        }
        return choose(instrumentId, hundredths, MarginMode.Unchanged);
    }

    /**
     * The account must have no position and no order where the mode changes.
     *
     * @param instrumentId 0 for every perpetual, including those that are listed later
     */
    public CompletableFuture<Response.Done> setMarginMode(int instrumentId, MarginMode mode) {
        return choose(instrumentId, 0, mode);
    }

    private CompletableFuture<Response.Done> choose(int instrumentId, int leverage, MarginMode mode) {
        return session.call(
                Response.Done.class,
                buffer -> new SetLeverageEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .instrumentId(int16(instrumentId))
                        .leverage(leverage)
                        .marginMode(mode));
    }

    private static void encode(Order order, int attachedStops, UnsafeBuffer buffer) {
        new NewOrderEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .instrumentId(int16(order.instrumentId()))
                .side(order.side())
                .orderType(order.type())
                .timeInForce(order.timeInForce())
                .selfTradeRule(order.selfTradeRule())
                .reduceOnly(flag(order.isReduceOnly()))
                .price(order.price())
                .quantity(order.quantity())
                .displayQuantity(order.displayQuantity());
        order.extended().addTo(buffer, attachedStops);
    }

    public CompletableFuture<Response.OrderCancelled> cancel(long orderRef) {
        return session.call(
                Response.OrderCancelled.class,
                buffer -> new CancelOrderEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .orderRef(orderRef));
    }

    /**
     * @param quantity the new total, fills included
     * @return {@code OrderReplaced}, or {@code OrderCancelled} if that much had been filled already, or {@code StopReplaced} if it waits
     */
    public CompletableFuture<Response> replace(long orderRef, long price, long quantity) {
        return session.call(
                Response.class,
                buffer -> new ReplaceOrderEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .orderRef(orderRef)
                        .price(price)
                        .quantity(quantity));
    }

    /** For an order that still waits. A market order's price is 0, and a trigger of 0 is not allowed. */
    public CompletableFuture<Response.StopReplaced> replaceStop(
            long orderRef, long price, long quantity, long triggerPrice) {
        if (triggerPrice == 0) {
            throw new IllegalArgumentException("a trigger cannot be 0");
        }
        return session.call(
                Response.StopReplaced.class,
                buffer -> new ReplaceStopEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .orderRef(orderRef)
                        .price(price)
                        .quantity(quantity)
                        .triggerPrice(triggerPrice));
    }

    /** @param instrumentId 0 for all */
    public CompletableFuture<Response.MassCancelled> massCancel(int instrumentId) {
        return session.call(
                Response.MassCancelled.class,
                buffer -> new MassCancelEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .instrumentId(int16(instrumentId)));
    }

    /**
     * Cancels an order of any session of the account.
     *
     * @param instrumentId the order's, or 0 for any
     * @return {@code OrderCancelled} if the order is this session's, and otherwise {@code DoneForOrder}
     */
    public CompletableFuture<Response> cancelInAccount(OrderName order, int instrumentId) {
        return session.call(
                Response.class,
                buffer -> new CancelAccountOrderEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .tag(order.tag())
                        .sessionId(order.sessionId())
                        .orderRef(order.orderRef())
                        .instrumentId(int16(instrumentId)));
    }

    /**
     * Replaces an order of any session of the account. A price, quantity or trigger of 0 stays as it is.
     *
     * @param instrumentId the order's, or 0 for any
     * @return as {@link #replace} does if the order is this session's, and otherwise {@code DoneForOrder}
     */
    public CompletableFuture<Response> replaceInAccount(
            OrderName order, int instrumentId, long price, long quantity, long triggerPrice) {
        return session.call(
                Response.class,
                buffer -> new ReplaceAccountOrderEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .tag(order.tag())
                        .sessionId(order.sessionId())
                        .orderRef(order.orderRef())
                        .instrumentId(int16(instrumentId))
                        .price(price)
                        .quantity(quantity)
                        .triggerPrice(triggerPrice));
    }

    /** Cancels the orders of every session of the account, on one instrument or with 0 on all. Each session hears of its own. */
    public CompletableFuture<Response.MassCancelled> cancelAllOfAccount(int instrumentId) {
        return session.call(
                Response.MassCancelled.class,
                buffer -> new MassCancelEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .instrumentId(int16(instrumentId))
                        .wholeAccount(Flag.Yes));
    }

    /** Replaces all the session's quotes on one instrument. If it is rejected as a whole, the earlier quotes stand. */
    public CompletableFuture<Response.QuoteAccepted> quote(MassQuote quote) {
        return session.call(Response.QuoteAccepted.class, quote::encode);
    }

    /** It is for the whole account, and also lets an account quote again whose protection has tripped. */
    public CompletableFuture<Response.Done> setProtection(Protection protection) {
        return session.call(
                Response.Done.class,
                buffer -> new SetProtectionEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .windowMillis(millis(protection.window()))
                        .maxFills(protection.maxFills())
                        .maxNotional(protection.maxNotional())
                        .assetId(int16(protection.assetId())));
    }

    /** Moves that many atoms between two of the session's account and its sub-accounts. Each call is a move of its own. */
    public CompletableFuture<Response.Done> moveFunds(int fromAccountId, int toAccountId, int assetId, long amount) {
        return moveFunds(fromAccountId, toAccountId, assetId, amount, 0);
    }

    /**
     * The same, and safe to call again when in doubt, from any session of the account. A repeat is rejected with {@code DuplicateReference}.
     *
     * @param reference any number but 0, such as {@link meridian.protocol.ReferenceText#number} makes of a text
     */
    public CompletableFuture<Response.Done> moveFunds(
            int fromAccountId, int toAccountId, int assetId, long amount, long reference) {
        return session.call(
                Response.Done.class,
                buffer -> new MoveFundsEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .fromAccountId(fromAccountId)
                        .toAccountId(toAccountId)
                        .assetId(int16(assetId))
                        .amount(amount)
                        .reference(reference));
    }

    /** Has all the session's orders cancelled unless this is called again within that time, from 500 ms to 10 minutes. Zero turns it off. */
    public CompletableFuture<Response.Done> cancelAfter(Duration time) {
        return session.call(
                Response.Done.class,
                buffer -> new CancelAfterEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .millis(millis(time)));
    }

    /** Waits until every request made so far has an outcome, be it a rejection. */
    public void awaitOutcomes(Duration timeout) {
        session.awaitOutcomes(timeout);
    }

    /** Logs out at once. Requests without an outcome fail with {@link SessionException}. */
    @Override
    public void close() {
        session.logOut();
    }
}
