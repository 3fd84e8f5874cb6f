package meridian.client;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** An order to be placed. Prices and quantities are in the instrument's units: see {@link Decimals}. */
public record Order(
        int instrumentId,
        Side side,
        OrderType type,
        long price,
        long quantity,
        TimeInForce timeInForce,
        SelfTradeRule selfTradeRule,
        boolean isReduceOnly,
        long displayQuantity,
        ExtendedTerms extended) {

    /** An order with no extended terms. */
    public Order(
            int instrumentId,
            Side side,
            OrderType type,
            long price,
            long quantity,
            TimeInForce timeInForce,
            SelfTradeRule selfTradeRule,
            boolean isReduceOnly,
            long displayQuantity) {
        this(
                instrumentId,
                side,
                type,
                price,
                quantity,
                timeInForce,
                selfTradeRule,
                isReduceOnly,
                displayQuantity,
                ExtendedTerms.NONE);
    }

    /** Good till cancelled, unless told otherwise. */
    public static Order limit(int instrumentId, Side side, long price, long quantity) {
        return plain(instrumentId, side, OrderType.Limit, price, quantity, TimeInForce.GoodTillCancel);
    }

    /** Immediate or cancel, unless told otherwise. */
    public static Order market(int instrumentId, Side side, long quantity) {
        return plain(instrumentId, side, OrderType.Market, 0, quantity, TimeInForce.ImmediateOrCancel);
    }

    /** Buys on a spot book as much as these quote atoms pay for. The fee comes on top. Its acceptance has the quantity. */
    public static Order marketBuyFor(int instrumentId, long quoteAmount) {
        return market(instrumentId, Side.Buy, 0).with(ExtendedTerms.NONE.withQuoteAmount(quoteAmount));
    }

    private static Order plain(
            int instrumentId, Side side, OrderType type, long price, long quantity, TimeInForce life) {
        return new Order(instrumentId, side, type, price, quantity, life, SelfTradeRule.CancelResting, false, 0);
    }

    public Order timeInForce(TimeInForce life) {
        return new Order(
                instrumentId,
                side,
                type,
                price,
                quantity,
                life,
                selfTradeRule,
                isReduceOnly,
                displayQuantity,
                extended);
    }

    public Order selfTradeRule(SelfTradeRule rule) {
        return new Order(
                instrumentId, side, type, price, quantity, timeInForce, rule, isReduceOnly, displayQuantity, extended);
    }

    public Order reduceOnly() {
        return new Order(
                instrumentId, side, type, price, quantity, timeInForce, selfTradeRule, true, displayQuantity, extended);
    }

    /** Makes it an iceberg, which needs rules version 2. */
    public Order displaying(long shown) {
        return new Order(
                instrumentId, side, type, price, quantity, timeInForce, selfTradeRule, isReduceOnly, shown, extended);
    }

    /** Gives it a name of your own. While the account has that tag, another order with it is rejected as {@code DuplicateTag}. */
    public Order withTag(String tag) {
        return with(extended.withTag(OrderName.tag(tag).tag()));
    }

    /** Makes it wait, unseen and with no margin set aside, until the trigger is reached. {@link Response.OrderTriggered} then says so. */
    public Order when(Trigger trigger) {
        return with(extended.withTrigger(trigger));
    }

    /**
     * Whichever of the two first triggers, trades or is cancelled by you cancels the other. At least one of them has a trigger.
     *
     * @param orderRef an open order of the same session, instrument and side
     */
    public Order pairedWith(long orderRef) {
        return with(extended.withPartner(orderRef));
    }

    /** It cannot trade after that time, by the venue's clock, and is then cancelled. The time is at most 90 days ahead. */
    public Order goodTill(Instant time) {
        // The venue refuses either extreme, whereas it would take 0 for no expiry.
        return with(
                extended.withExpiry(Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)))));
    }

    /** For a stop on a perpetual. It becomes reduce-only, and is cancelled when the present position is closed or changes sides. */
    public Order endingWithPosition() {
        return attachedTo(Attachment.Position);
    }

    Order attachedTo(Attachment what) {
        return reduceOnly().with(extended.withAttachment(what));
    }

    private Order with(ExtendedTerms terms) {
        return new Order(
                instrumentId,
                side,
                type,
                price,
                quantity,
                timeInForce,
                selfTradeRule,
                isReduceOnly,
                displayQuantity,
                terms);
    }
}
