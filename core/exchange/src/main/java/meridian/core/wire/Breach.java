package meridian.core.wire;

import meridian.core.state.TagOutcome;
import meridian.core.state.Version;
import meridian.protocol.sbe.RejectReason;

/** The figures that the present request's rejection will name. A check notes them as it returns its reason. */
public final class Breach {
    long detail;
    long allowed;
    long actual;
    boolean isFinalForTag;

    private final Version version;
    private int reason;

    Breach(Version version) {
        this.version = version;
    }

    /** Returns the reason. */
    public RejectReason of(RejectReason why, long allowedValue, long actualValue) {
        return of(why, 0, allowedValue, actualValue);
    }

    /** The same, with a detail. */
    public RejectReason of(RejectReason why, long detailValue, long allowedValue, long actualValue) {
        reason = why.value();
        detail = detailValue;
        allowed = allowedValue;
        actual = actualValue;
        return why;
    }

    /** For a value that is above the highest, which the detail then says, or else no positive multiple of the step. */
    public RejectReason offTheScale(RejectReason why, long step, long highest, long value) {
        return value > highest ? of(why, version.active() < 4 ? 0 : 1, highest, value) : of(why, step, value);
    }

    /** For a rejection that names the order that has taken a tag. */
    public RejectReason naming(RejectReason why, TagOutcome order) {
        return of(why, order.orderId(), order.session(), order.orderRef());
    }

    /** Notes the present request's rejection as the outcome of its tag. */
    public void copyTo(RejectReason why, int faultyTag, TagOutcome outcome) {
        forReason(why);
        outcome.setRejection(why, detail == 1 ? 1 : 0, allowed, actual, faultyTag);
    }

    /** Returns the reason of the rejection that a tag has. */
    public RejectReason repeat(TagOutcome outcome, boolean isFinal) {
        isFinalForTag = isFinal;
        return of(outcome.rejection(), outcome.detail(), outcome.allowed(), outcome.actual());
    }

    /** For the start of each request. */
    public void forget() {
        reason = 0;
        isFinalForTag = false;
    }

    /** Figures that were noted for another reason give way to zeros. */
    Breach forReason(RejectReason why) {
        if (reason != why.value()) {
            of(why, 0, 0);
        }
        return this;
    }
}
