package meridian.operator.office;

import static meridian.protocol.HoldStep.Kind.END;
import static meridian.protocol.HoldStep.Kind.HELD;
import static meridian.protocol.HoldStep.Kind.VOID;

import java.util.Locale;
import java.util.Optional;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.Transfer;
import meridian.operator.venue.Catalogue;
import meridian.protocol.HoldStep;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TransferKind;

/**
 * Withdrawals that wait for approval. Their money waits in an account of the venue's, and their whole state is in the references of
 * their transfers, so any server can finish what another has begun. Approving and cancelling use the same reference for different
 * transfers, so the venue lets only one of them happen (journal/1141).
 */
public record Withdrawals(int holdingAccountId) {
    public static final int LONGEST_REFERENCE = 100;

    public enum State {
        /** The money has left the customer's account, and has yet to reach the holding account. */
        HOLDING,
        HELD,
        APPROVED,
        /** The customer has the money back, and the holding account has yet to lose it. */
        CANCELLING,
        CANCELLED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record Withdrawal(String reference, int accountId, Asset asset, long atoms) {
        private Booking debit() {
            return new Booking(TransferKind.Withdrawal, accountId, asset, atoms, ReferenceText.HOLD + reference);
        }

        private String referenceOf(HoldStep.Kind step) {
            return new HoldStep(step, accountId, reference).text();
        }

        private Booking refund() {
            return step(END, TransferKind.Deposit, accountId);
        }

        private boolean isDecidedBy(Transfer end) {
            return refund().hasContentsOf(end)
                    || (end.accountId() != accountId
                            && step(END, TransferKind.Withdrawal, end.accountId())
                                    .hasContentsOf(end));
        }

        private Booking step(HoldStep.Kind step, TransferKind kind, int movedAccountId) {
            return new Booking(kind, movedAccountId, asset, atoms, referenceOf(step));
        }
    }

    /** Returns false if it had been held before. It may have been decided since. */
    public boolean hold(Errand errand, Withdrawal withdrawal) {
        requireHoldingAccount(errand);
        boolean isNew = debitUnlessClosed(errand, withdrawal.debit());
        try {
            park(errand, withdrawal);
        } catch (Refusal e) {
            // A refusal would say that the customer still has the money.
            throw Refusal.unavailable("the money has left the account, but the hold is unfinished: " + e.getMessage());
        }
        requireNotPaid(errand, withdrawal);
        return isNew;
    }

    private static boolean debitUnlessClosed(Errand errand, Booking debit) {
        try {
            return errand.decide(debit);
        } catch (Refusal e) {
            boolean isClosed = e.code.equals(RejectReason.ReferenceConflict.name())
                    && find(errand, debit.reference())
                            .filter(Booking::isClosing)
                            .isPresent();
            throw isClosed
                    ? new Refusal(
                            422,
                            FinalRefusals.ALREADY_REFUSED,
                            "a hold with this key has been refused; give a new one another")
                    : e;
        }
    }

    /** Cancels one that has been carried out without a hold. Only a query that follows an outcome is sure to show that. */
    private void requireNotPaid(Errand errand, Withdrawal withdrawal) {
        if (find(errand, withdrawal.reference())
                        .filter(Withdrawals::isWithdrawal)
                        .isPresent()
                && errand.query(client -> stateOf(client, withdrawal)) != State.APPROVED) {
            cancel(errand, withdrawal);
            throw new Refusal(
                    409,
                    RejectReason.ReferenceConflict.name(),
                    "a withdrawal with this reference has been carried out without a hold, so this one is cancelled");
        }
    }

    /** The venue checks its cover and its own freeze again. Returns false if it had been approved before. */
    public boolean approve(Errand errand, Withdrawal withdrawal) {
        int holder = park(errand, withdrawal);
        requireNotPaid(errand, withdrawal);
        if (find(errand, withdrawal.referenceOf(END)).isEmpty()
                && errand.query(client -> client.account(withdrawal.accountId()))
                        .withdrawalsFrozen()) {
            throw new Refusal(
                    422,
                    RejectReason.WithdrawalsFrozen.name(),
                    "withdrawals are frozen, for account " + withdrawal.accountId() + " or for all");
        }
        return decide(errand, withdrawal, withdrawal.step(END, TransferKind.Withdrawal, holder));
    }

    /** Only the caller's own records can tell whether lost ones had its approval, after which a cancel would pay it a second time. */
    public static void requireNoApprovalLost(Errand errand, Withdrawal withdrawal) {
        long heldAt = errand.query(client -> debitOf(client, withdrawal.reference()))
                .map(Transfer::sequence)
                .orElse(0L);
        if (errand.losses().stream().anyMatch(loss -> loss.firstSequence() > heldAt)
                && find(errand, withdrawal.referenceOf(END)).isEmpty()) {
            throw new Refusal(
                    410,
                    "HistoryLost",
                    "the venue has lost records since this hold, and perhaps its approval. If you have paid it out,"
                            + " approve it again. Otherwise repeat the cancel with {\"unpaid\": true}");
        }
    }

    /** Returns false if it had been cancelled before. While the venue refuses all withdrawals, it stays {@code CANCELLING}. */
    public boolean cancel(Errand errand, Withdrawal withdrawal) {
        int holder = park(errand, withdrawal);
        boolean isNew = decide(errand, withdrawal, withdrawal.refund());
        // The customer has the money whatever comes of this, and the state shows whether it is still to be done.
        errand.attempt(withdrawal.step(VOID, TransferKind.Withdrawal, holder)::send);
        return isNew;
    }

    private static boolean decide(Errand errand, Withdrawal withdrawal, Booking decision) {
        try {
            return errand.decide(decision);
        } catch (Refusal e) {
            Optional<Transfer> other = e.code.equals(RejectReason.ReferenceConflict.name())
                    ? find(errand, decision.reference()).filter(withdrawal::isDecidedBy)
                    : Optional.empty();
            String state = other.map(end -> isWithdrawal(end) ? "approved" : "cancelled")
                    .orElseThrow(() -> e);
            throw new Refusal(409, "AlreadyDecided", "this withdrawal has been " + state);
        }
    }

    /** Returns the account that has the money, which is another if the server had another when it was held. */
    private int park(Errand errand, Withdrawal withdrawal) {
        try {
            errand.carryOut(withdrawal.step(HELD, TransferKind.Deposit, holdingAccountId));
            return holdingAccountId;
        } catch (Refusal e) {
            if (!e.code.equals(RejectReason.ReferenceConflict.name())) {
                throw e;
            }
            return find(errand, withdrawal.referenceOf(HELD))
                    .filter(held -> held.kind() == TransferKind.Deposit
                            && held.assetId() == withdrawal.asset().id()
                            && held.amount() == withdrawal.atoms())
                    .orElseThrow(() -> e)
                    .accountId();
        }
    }

    /** The block keeps held money from being traded, and shows that the account is no customer's that was named by a slip. */
    private void requireHoldingAccount(Errand errand) {
        try {
            if (errand.query(client -> client.account(holdingAccountId)).blocked()) {
                return;
            }
        } catch (QueryException e) {
            if (!e.refusal().equals(Optional.of(RefusalReason.UnknownAccount))) {
                throw e;
            }
        }
        throw Refusal.unavailable(
                "the holding account " + holdingAccountId
                        + " must be the venue's own: open it with 'meridian open-account', and block it with 'meridian kill-switch'");
    }

    public void requireCustomer(int accountId) {
        if (accountId == holdingAccountId) {
            throw new Refusal(422, "NotACustomer", "account " + accountId + " is the venue's own");
        }
    }

    /** A customer may have chosen a deposit's reference, and it must not pass for a step of a withdrawal. */
    public static String requireNotReserved(String reference) {
        if (reference.startsWith(ReferenceText.HOLD)) {
            throw reserved();
        }
        return requireNoLaterStep(reference);
    }

    /** A withdrawal by hand under a hold's first reference only begins a hold, which the API can finish. */
    public static String requireNoLaterStep(String reference) {
        if (HoldStep.parse(reference).isPresent()) {
            throw reserved();
        }
        return reference;
    }

    private static IllegalArgumentException reserved() {
        return new IllegalArgumentException("references of this form are kept for withdrawals that are held");
    }

    public static Withdrawal named(Errand errand, String reference) {
        return errand.query(client -> debitOf(client, reference))
                .map(debit ->
                        new Withdrawal(reference, debit.accountId(), errand.asset(debit.assetId()), debit.amount()))
                .orElseThrow(() -> Refusal.notFound("no withdrawal has been held under that reference"));
    }

    /** In words, if a withdrawal has been held under the reference. The venue knows it only under those of its steps. */
    public static Optional<String> describe(QueryClient client, String reference) {
        return debitOf(client, reference).map(debit -> {
            Catalogue catalogue = new Catalogue(client.reference());
            Withdrawal withdrawal = new Withdrawal(
                    reference, debit.accountId(), catalogue.asset(Integer.toString(debit.assetId())), debit.amount());
            return Booking.describe(debit, catalogue) + ", which the back office has as "
                    + stateOf(client, withdrawal).label();
        });
    }

    /** Why the venue must not be asked for this transfer, which it would take for a new one. */
    public static Optional<String> objectionTo(QueryClient client, Booking booking) {
        return booking.kind() != TransferKind.Withdrawal
                ? Optional.empty()
                : describe(client, booking.reference())
                        .map(held ->
                                "nothing was moved: the reference '" + booking.reference() + "' belongs to " + held);
    }

    public static State stateOf(QueryClient client, Withdrawal withdrawal) {
        Optional<Transfer> decision = find(client, withdrawal.referenceOf(END)).filter(withdrawal::isDecidedBy);
        if (decision.isEmpty()) {
            return find(client, withdrawal.referenceOf(HELD)).isPresent() ? State.HELD : State.HOLDING;
        }
        if (isWithdrawal(decision.get())) {
            return State.APPROVED;
        }
        return find(client, withdrawal.referenceOf(VOID)).isPresent() ? State.CANCELLED : State.CANCELLING;
    }

    private static Optional<Transfer> debitOf(QueryClient client, String reference) {
        return find(client, ReferenceText.HOLD + reference).filter(Withdrawals::isWithdrawal);
    }

    private static boolean isWithdrawal(Transfer transfer) {
        return transfer.kind() == TransferKind.Withdrawal && !Booking.isClosing(transfer);
    }

    private static Optional<Transfer> find(Errand errand, String reference) {
        return errand.query(client -> find(client, reference));
    }

    private static Optional<Transfer> find(QueryClient client, String reference) {
        return client.transfer(ReferenceText.number(reference));
    }
}
