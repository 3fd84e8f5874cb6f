package meridian.reference.model;

import meridian.protocol.sbe.RejectReason;

/** Thrown by the first check that fails, so that the checks read in the order of docs/rules.md. */
final class Rejection extends RuntimeException {
    final RejectReason reason;
    final long detail;

    Rejection(RejectReason reason, long detail) {
        super(null, null, false, false);
        this.reason = reason;
        this.detail = detail;
    }

    static void require(boolean condition, RejectReason otherwise) {
        if (!condition) {
            throw new Rejection(otherwise, 0);
        }
    }
}
