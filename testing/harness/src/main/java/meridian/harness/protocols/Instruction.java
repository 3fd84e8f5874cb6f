package meridian.harness.protocols;

import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/**
 * A request, in the venue's units and in no protocol.
 *
 * @param id its session's number for it. That of an order is the order's tag
 * @param order the id of the order that it makes or is about
 */
public record Instruction(
        Kind kind, long id, long order, int instrumentId, Side side, TimeInForce life, long price, long quantity) {
    public enum Kind {
        ORDER,
        CANCEL,
        REPLACE
    }

    /** What the sequence must have of it. */
    long digest() {
        return switch (kind) {
            case ORDER -> Facts.ofOrder(order, instrumentId, side, life, price, quantity);
            case CANCEL -> Facts.ofChange(order, instrumentId, 0, 0);
            case REPLACE -> Facts.ofChange(order, instrumentId, price, quantity);
        };
    }
}
