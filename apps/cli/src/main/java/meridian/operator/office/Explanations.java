package meridian.operator.office;

import java.util.Map;
import java.util.Optional;
import meridian.protocol.sbe.RejectReason;

/** Words for the rejections that many of an operator's requests can meet. */
public final class Explanations {
    /** Why the whole venue is held. */
    public static final Map<RejectReason, String> HOLDS = Map.of(
            RejectReason.AccessUnconfirmed,
            "the venue has lost records, so revoked keys may work again: see 'meridian confirm-access'",
            RejectReason.ClocksInDoubt,
            "no majority of the sequencers' clocks has set venue time since they restarted."
                    + " Start every sequencer and mend its clock, or see 'meridian accept-time'");

    private Explanations() {}

    /** Empty if the reason lies in the request itself. */
    public static Optional<String> common(RejectReason reason, int sessionId) {
        if (reason == RejectReason.AlreadyRefused) {
            return Optional.of(
                    "this request has been refused before, for good. To try again, give it a higher 'attempt'");
        }
        return reason == RejectReason.NotPermitted
                ? Optional.of("session " + sessionId
                        + " is no operator's, or its roles do not allow this; see 'meridian set-roles " + sessionId
                        + "'")
                : Optional.ofNullable(HOLDS.get(reason));
    }
}
