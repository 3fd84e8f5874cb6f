package meridian.core.rules;

import meridian.protocol.sbe.RejectReason;

/** Every order shows all of itself, and every replace loses its place. */
public class RulesV1 implements Rules {
    @Override
    public int version() {
        return 1;
    }

    @Override
    public boolean allowsDisplay(long displayQuantity) {
        return displayQuantity == 0;
    }

    @Override
    public RejectReason checkNewDisplay(
            long displayQuantity,
            long quantity,
            long lotSize,
            boolean mayRest,
            boolean accountHasRoom,
            int restingIcebergs) {
        return null;
    }

    @Override
    public RejectReason checkReplacedDisplay(long displayQuantity, long quantity) {
        return null;
    }

    @Override
    public long shownQuantity(long displayQuantity, long openQuantity) {
        return openQuantity;
    }

    @Override
    public boolean reductionKeepsPlace() {
        return false;
    }
}
