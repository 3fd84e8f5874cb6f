package meridian.operator.office;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import meridian.client.Response;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RejectReason;

/**
 * An earlier copy of a request may be stuck at another server. So no 422 is given until the venue is sure to refuse that copy too: every copy
 * names the same number, and the one that is refused closes it (journal/1641).
 */
public final class FinalRefusals {
    static final String ALREADY_REFUSED = RejectReason.AlreadyRefused.name();

    /** A closing ignores its account, but only an administrator may name account 0. */
    private static final int ANY_CUSTOMER = 1;

    /** What a closing gets from a cluster version that takes it for a withdrawal. */
    private static final Set<RejectReason> NOT_UNDERSTOOD =
            Set.of(RejectReason.UnknownAccount, RejectReason.UnknownAsset);

    /** No reference of digits is so high. */
    private static final long BEYOND_TYPING = 1L << 62;

    private FinalRefusals() {}

    /**
     * @param request the same text for all its copies
     * @param heldReference that of a hold, which can be closed instead until cluster version 7 is final
     * @param change takes its deciding step by {@link Errand#decide}
     */
    public static <T> T of(Errand errand, String request, Optional<String> heldReference, Supplier<T> change) {
        long number = ReferenceText.number("\trefusal " + request) | BEYOND_TYPING;
        errand.decideUnless(number);
        try {
            return change.get();
        } catch (Refusal refusal) {
            if (refusal.httpStatus != 422
                    || refusal.code.equals(ALREADY_REFUSED)
                    || !close(errand, number, heldReference, refusal)) {
                throw refusal;
            }
            try {
                return change.get(); // Another copy may have come just before the closing.
            } catch (Refusal again) {
                throw again.code.equals(ALREADY_REFUSED) ? refusal : again;
            }
        }
    }

    /** Returns false if this cluster version cannot. */
    private static boolean close(Errand errand, long number, Optional<String> heldReference, Refusal refusal) {
        Optional<Response.Rejected> rejection =
                errand.attempt(operator -> operator.withdraw(ANY_CUSTOMER, 0, 0, number));
        if (heldReference.isPresent() && isNotUnderstood(rejection)) {
            rejection = errand.attempt(
                    operator -> operator.withdraw(ANY_CUSTOMER, 0, 0, ReferenceText.HOLD + heldReference.get()));
        }
        if (rejection.isEmpty() || isNotUnderstood(rejection)) {
            return rejection.isEmpty();
        }
        return switch (rejection.get().reason()) {
            case DuplicateReference, ReferenceConflict -> true;
            case NotPermitted -> throw errand.refusal(rejection.get());
            default -> throw Refusal.unavailable("it is undecided, since " + refusal.getMessage());
        };
    }

    private static boolean isNotUnderstood(Optional<Response.Rejected> rejection) {
        return rejection
                .map(Response.Rejected::reason)
                .filter(NOT_UNDERSTOOD::contains)
                .isPresent();
    }
}
