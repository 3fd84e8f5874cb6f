package meridian.harness.protocols;

import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.reference.check.ShedReasons;

/**
 * Digests of what a session has asked and been told. A client makes them of its messages, and the check of the sequence and the model's
 * responses, so the two lists must be equal. The digest of a fill is odd, and all others are even.
 */
final class Facts {
    /** A web server gives these as "not carried out", without the reason. The last is also the outcome of its own round trips. */
    private static final Set<RejectReason> PASSING =
            EnumSet.of(RejectReason.LoginEnded, RejectReason.CancelUnfinished, RejectReason.Replayed);

    private Facts() {}

    /** Such a request is in neither list, since it need not have been sequenced, or only as a stub. */
    static boolean isShed(RejectReason reason) {
        return ShedReasons.contains(reason) || PASSING.contains(reason);
    }

    static long ofOrder(long tag, int instrumentId, Side side, TimeInForce life, long price, long quantity) {
        return mix(mix(ofChange(tag, instrumentId, price, quantity), side.value()), life.value());
    }

    /** Its lower half stands for the order alone. */
    static long ofChange(long tag, int instrumentId, long price, long quantity) {
        return mix(mix(3, price), quantity) << Integer.SIZE | mix(mix(1, tag), instrumentId) >>> Integer.SIZE;
    }

    /** @param order the order's number, as the session's protocol gives it */
    static long carriedOut(long request, long order) {
        return mix(request, order) & ~1L;
    }

    /** A FIX replace of an unknown order is rejected for that even if it has been shed, and the sequence then lacks its terms. */
    static long rejected(long request, RejectReason reason) {
        return mix(reason == RejectReason.UnknownOrder ? (int) request : request, -1L - reason.value()) & ~1L;
    }

    static long fill(long executionId, long price, long quantity) {
        return mix(mix(mix(2, executionId), price), quantity) | 1;
    }

    static boolean isFill(long fact) {
        return (fact & 1) != 0;
    }

    private static long mix(long digest, long value) {
        long product = (Long.rotateLeft(digest, 23) + value + 1) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 31);
    }
}
