package meridian.operator.office;

import java.util.function.Supplier;
import meridian.client.Response;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RejectReason;

/** An earlier copy of a request may be stuck at another server. So no 422 is given until the venue is sure to refuse that copy too. */
public final class FinalRefusals {
    static final String ALREADY_REFUSED = "AlreadyRefused";

    /** A closing ignores its account, but only an administrator may name account 0. */
    private static final int ANY_CUSTOMER = 1;

    private FinalRefusals() {}

    public static <T> T ofHold(Errand errand, String reference, Supplier<T> hold) {
        try {
            return hold.get();
        } catch (Refusal refusal) {
            if (refusal.httpStatus != 422 || refusal.code.equals(ALREADY_REFUSED)) {
                throw refusal;
            }
            RejectReason reason = errand.attempt(
                            operator -> operator.withdraw(ANY_CUSTOMER, 0, 0, ReferenceText.HOLD + reference))
                    .map(Response.Rejected::reason)
                    .orElseThrow(() -> refusal);
            return switch (reason) {
                case ReferenceConflict -> hold.get();
                case DuplicateReference -> throw refusal;
                case UnknownAccount, UnknownAsset -> throw refusal; // Cluster version 6 is not final.
                default -> throw Refusal.unavailable("the hold is undecided, since " + refusal.getMessage());
            };
        }
    }
}
