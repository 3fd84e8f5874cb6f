package meridian.reference.model;

import meridian.protocol.sbe.RejectReason;

/** Thrown by the first check that fails, so that the checks read in the order of docs/rules.md. */
final class Rejection extends RuntimeException {
    final RejectReason reason;
    final long detail;
    final long allowed;
    final long actual;
    boolean finalForTag;

    /** Whether it has taken a tag, but may be forgotten early. */
    boolean undecided;

    Rejection(RejectReason reason, long detail) {
        this(reason, detail, 0, 0);
    }

    Rejection(RejectReason reason, long detail, long allowed, long actual) {
        super(null, null, false, false);
        this.reason = reason;
        this.detail = detail;
        this.allowed = allowed;
        this.actual = actual;
    }

    /** The same, as a tag keeps it. */
    Rejection asFinal() {
        Rejection kept = new Rejection(reason, detail == 1 ? 1 : 0, allowed, actual);
        kept.finalForTag = true;
        return kept;
    }

    Rejection asUndecided() {
        Rejection given = new Rejection(reason, detail, allowed, actual);
        given.undecided = true;
        return given;
    }

    static void require(boolean condition, RejectReason otherwise) {
        require(condition, otherwise, 0, 0);
    }

    static void require(boolean condition, RejectReason otherwise, long allowed, long actual) {
        if (!condition) {
            throw new Rejection(otherwise, 0, allowed, actual);
        }
    }

    /** Null if the checks pass. */
    static RejectReason reasonOf(Runnable checks) {
        try {
            checks.run();
            return null;
        } catch (Rejection rejection) {
            return rejection.reason;
        }
    }

    static void requireAtMost(long actual, long allowed, RejectReason otherwise) {
        require(actual <= allowed, otherwise, allowed, actual);
    }

    static void requireAtLeast(long actual, long allowed, RejectReason otherwise) {
        require(actual >= allowed, otherwise, allowed, actual);
    }
}
