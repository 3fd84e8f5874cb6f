package meridian.core.rules;

import meridian.protocol.sbe.RejectReason;

/**
 * The decisions in which rule versions differ. Each book asks its own version, and the core itself never looks at a
 * version number. A check returns null if it passes. See docs/adding-rules.md.
 */
public interface Rules {
    int version();

    /** Whether an order with this display quantity has a meaning. Any other is rejected, or cancelled by a switch. */
    boolean allowsDisplay(long displayQuantity);

    RejectReason checkNewDisplay(
            long displayQuantity,
            long quantity,
            long lotSize,
            boolean mayRest,
            boolean accountHasRoom,
            int restingIcebergs);

    RejectReason checkReplacedDisplay(long displayQuantity, long quantity);

    /** What an order shows when it joins its level. */
    long shownQuantity(long displayQuantity, long openQuantity);

    /** Whether a replace that only lowers the quantity leaves the order where it is. */
    boolean reductionKeepsPlace();
}
