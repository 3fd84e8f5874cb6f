package meridian.rules.v2;

import meridian.core.rules.RulesV1;
import meridian.protocol.sbe.RejectReason;

/** Adds icebergs, and lets a replace that only lowers the quantity keep its place. */
public class RulesV2 extends RulesV1 {
    /** Bounds how often one iceberg can be refilled. */
    private static final int MAX_RATIO = 100;
    /** Bounds the work of a rollback, which cancels them all in one record. */
    private static final int MAX_ICEBERGS = 20_000;

    @Override
    public int version() {
        return 2;
    }

    @Override
    public boolean allowsDisplay(long displayQuantity) {
        return true;
    }

    @Override
    public RejectReason checkNewDisplay(
            long displayQuantity,
            long quantity,
            long lotSize,
            boolean mayRest,
            boolean accountHasRoom,
            int restingIcebergs) {
        if (displayQuantity == 0) {
            return null;
        }
        boolean valid = mayRest
                && displayQuantity > 0
                && displayQuantity < quantity
                && displayQuantity % lotSize == 0
                && showsEnough(displayQuantity, quantity);
        if (!valid) {
            return RejectReason.InvalidDisplayQuantity;
        }
        return accountHasRoom && restingIcebergs < MAX_ICEBERGS ? null : RejectReason.TooManyIcebergs;
    }

    @Override
    public RejectReason checkReplacedDisplay(long displayQuantity, long quantity) {
        return displayQuantity == 0 || showsEnough(displayQuantity, quantity)
                ? null
                : RejectReason.InvalidDisplayQuantity;
    }

    @Override
    public long shownQuantity(long displayQuantity, long openQuantity) {
        return displayQuantity == 0 ? openQuantity : Math.min(displayQuantity, openQuantity);
    }

    @Override
    public boolean reductionKeepsPlace() {
        return true;
    }

    private static boolean showsEnough(long displayQuantity, long quantity) {
        return quantity <= MAX_RATIO * displayQuantity;
    }
}
