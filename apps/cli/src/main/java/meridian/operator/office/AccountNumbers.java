package meridian.operator.office;

import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import meridian.client.query.QueryException;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.RejectReason;

/** Chooses the numbers of new accounts. They rise, so that one number can say which may have been lost. */
final class AccountNumbers {
    private static final int MOST_TRIES = 1_000;

    private final int holdingAccountId;
    /** Where the last search for a gap has ended. */
    private int lastGap;

    AccountNumbers(int holdingAccountId) {
        this.holdingAccountId = holdingAccountId;
    }

    /**
     * One at a time, since all would choose the same number. That is the one above the highest, or else a gap if the very last is taken.
     *
     * @param highestLost no gap up to it may be used
     * @param above nor any number up to this
     */
    synchronized int openNext(Errand errand, NewAccount account, IntSupplier highestLost, int above) {
        for (int attempt = 0; attempt < MOST_TRIES; attempt++) {
            // The holding account may be yet to be opened.
            int accountId = Math.max(Math.max(above, holdingAccountId), errand.highestAccountId()) + 1;
            if (accountId > NewAccount.HIGHEST_ID) {
                int from = Math.max(Math.max(above, lastGap), highestLost.getAsInt());
                accountId = gapAbove(from, id -> id == holdingAccountId || isOpen(errand, id));
                lastGap = accountId - 1;
            }
            if (errand.carryOut(account.withId(accountId))) {
                return accountId;
            }
        }
        throw Refusal.unavailable("other servers have taken every number that this one has tried");
    }

    /** A free number that follows a taken one or {@code from} itself, found in steps that double and then halve. */
    static int gapAbove(int from, IntPredicate isTaken) {
        int taken = from;
        int step = 1;
        while (taken + step > NewAccount.HIGHEST_ID || isTaken.test(taken + step)) {
            if (taken >= NewAccount.HIGHEST_ID) {
                throw new Refusal(422, RejectReason.VenueFull.name(), "no number for an account is left above " + from);
            }
            boolean isBeyond = taken + step >= NewAccount.HIGHEST_ID && step > 1;
            taken += isBeyond ? 0 : step;
            step = isBeyond ? 1 : 2 * step;
        }
        int free = taken + step;
        while (free - taken > 1) {
            int middle = (taken + free) / 2;
            if (isTaken.test(middle)) {
                taken = middle;
            } else {
                free = middle;
            }
        }
        return free;
    }

    private static boolean isOpen(Errand errand, int accountId) {
        try {
            errand.query(client -> client.account(accountId));
            return true;
        } catch (QueryException e) {
            if (e.refusal().equals(Optional.of(RefusalReason.UnknownAccount))) {
                return false;
            }
            throw e;
        }
    }
}
