package meridian.history.read;

import java.math.BigDecimal;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** An order as its events so far have left it. What they do not tell is null, or 0 for a time. */
public final class OrderState {
    public record Id(int sessionId, long orderRef) {}

    /** @param tag empty for none */
    public record Terms(
            int instrumentId,
            Side side,
            OrderType type,
            TimeInForce timeInForce,
            Boolean isReduceOnly,
            TriggerKind triggerKind,
            TriggerSource triggerSource,
            String tag) {}

    private final Id id;
    private final long acceptedNanos;
    private Terms terms;
    private long changedNanos;
    private long price;
    private long quantity;
    private long triggerPrice;
    private long filledQuantity;
    private BigDecimal filledValue = BigDecimal.ZERO;
    private Long fees = 0L;
    private boolean isWaiting;
    private boolean isCancelled;
    private CancelReason cancelReason;

    public OrderState(Id id, Terms terms, long acceptedNanos, long price, long quantity, long triggerPrice) {
        this.id = id;
        this.terms = terms;
        this.acceptedNanos = acceptedNanos;
        isWaiting = terms.triggerKind() != TriggerKind.None;
        onReplaced(acceptedNanos, price, quantity, triggerPrice);
    }

    /** @param newTriggerPrice 0 keeps it */
    public void onReplaced(long timeNanos, long newPrice, long newQuantity, long newTriggerPrice) {
        changedNanos = timeNanos;
        price = newPrice;
        quantity = newQuantity;
        triggerPrice = newTriggerPrice == 0 ? triggerPrice : newTriggerPrice;
    }

    public void onRenamed(String tag) {
        terms = new Terms(
                terms.instrumentId(),
                terms.side(),
                terms.type(),
                terms.timeInForce(),
                terms.isReduceOnly(),
                terms.triggerKind(),
                terms.triggerSource(),
                tag);
    }

    public void onTriggered(long timeNanos, long newPrice, long newQuantity) {
        isWaiting = false;
        onReplaced(timeNanos, newPrice, newQuantity, 0);
    }

    public void onFilled(AccountHistory.Fill fill, BigDecimal value) {
        changedNanos = Math.max(changedNanos, fill.timeNanos());
        filledQuantity += fill.quantity();
        filledValue = filledValue.add(value);
        if (fees != null) {
            fees += fill.fee();
        }
    }

    /** In place of all its events so far. The core's report has no fees, and no time of the last change. */
    public void onReported(boolean waits, long totalQuantity, BigDecimal totalValue) {
        isWaiting = waits;
        changedNanos = 0;
        filledQuantity = totalQuantity;
        filledValue = totalValue;
        fees = totalQuantity == 0 ? fees : null;
    }

    public void onCancelled(long timeNanos, CancelReason reason) {
        changedNanos = timeNanos;
        isCancelled = true;
        cancelReason = reason;
    }

    public Id id() {
        return id;
    }

    public Terms terms() {
        return terms;
    }

    public long acceptedNanos() {
        return acceptedNanos;
    }

    public long changedNanos() {
        return changedNanos;
    }

    public long price() {
        return price;
    }

    /** Its fills included. */
    public long quantity() {
        return quantity;
    }

    public long triggerPrice() {
        return triggerPrice;
    }

    public long openQuantity() {
        return isCancelled ? 0 : quantity - filledQuantity;
    }

    public long filledQuantity() {
        return filledQuantity;
    }

    /** The sum of its fills' values, in the units of a price times a quantity. */
    public BigDecimal filledValue() {
        return filledValue;
    }

    public Long fees() {
        return fees;
    }

    public boolean isWaiting() {
        return isWaiting;
    }

    public boolean isCancelled() {
        return isCancelled;
    }

    public CancelReason cancelReason() {
        return cancelReason;
    }
}
