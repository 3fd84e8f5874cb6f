package meridian.operator.office;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import meridian.client.Response;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.Transfer;
import meridian.operator.venue.Catalogue;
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

    private static final Pattern OWN_REFERENCE = Pattern.compile("hold:.*|(held|end|void):[0-9]{6}:.*");

    private static final String ALREADY_REFUSED = "AlreadyRefused";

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

        /** With the account, or two customers' like references would look like one retyped at the holding account. */
        private String referenceOf(String step) {
            return "%s:%06d:%s".formatted(step, accountId, reference);
        }

        private Booking step(String step, TransferKind kind, int movedAccountId) {
            return new Booking(kind, movedAccountId, asset, atoms, referenceOf(step));
        }
    }

    /** Returns false if it had been held before. It may have been decided since. */
    public boolean hold(Clerk clerk, Withdrawal withdrawal) {
        requireHoldingAccount(clerk);
        boolean isNew = debit(clerk, withdrawal.debit());
        try {
            park(clerk, withdrawal);
        } catch (Refusal e) {
            // A refusal would say that the customer still has the money.
            throw Refusal.unavailable("the money has left the account, but the hold is unfinished: " + e.getMessage());
        }
        requireNotPaid(clerk, withdrawal);
        return isNew;
    }

    /** An earlier copy may be stuck at another server, so no refusal is given until the reference is closed to that copy too. */
    private static boolean debit(Clerk clerk, Booking debit) {
        try {
            return debitUnlessClosed(clerk, debit);
        } catch (Refusal refusal) {
            if (refusal.httpStatus != 422 || refusal.code.equals(ALREADY_REFUSED)) {
                throw refusal;
            }
            Booking closing = new Booking(debit.kind(), debit.accountId(), debit.asset(), 0, debit.reference());
            RejectReason reason =
                    clerk.attempt(closing::send).map(Response.Rejected::reason).orElseThrow(() -> refusal);
            return switch (reason) {
                case ReferenceConflict -> debitUnlessClosed(clerk, debit);
                case DuplicateReference -> throw refusal;
                case InvalidField, UnknownAccount -> throw refusal; // Cluster version 6 is not final.
                default -> throw Refusal.unavailable("the hold is undecided, since " + refusal.getMessage());
            };
        }
    }

    private static boolean debitUnlessClosed(Clerk clerk, Booking debit) {
        try {
            return clerk.carryOut(debit);
        } catch (Refusal e) {
            boolean isClosed = e.code.equals(RejectReason.ReferenceConflict.name())
                    && find(clerk, debit.reference()).filter(Booking::isClosing).isPresent();
            throw isClosed
                    ? new Refusal(422, ALREADY_REFUSED, "a hold with this key has been refused; give a new one another")
                    : e;
        }
    }

    /** Cancels one that has been carried out without a hold. Only a query that follows an outcome is sure to show that. */
    private void requireNotPaid(Clerk clerk, Withdrawal withdrawal) {
        if (find(clerk, withdrawal.reference())
                        .filter(Withdrawals::isWithdrawal)
                        .isPresent()
                && clerk.query(client -> stateOf(client, withdrawal)) != State.APPROVED) {
            cancel(clerk, withdrawal);
            throw new Refusal(
                    409,
                    RejectReason.ReferenceConflict.name(),
                    "a withdrawal with this reference has been carried out without a hold, so this one is cancelled");
        }
    }

    /** The venue checks its cover and its own freeze again. Returns false if it had been approved before. */
    public boolean approve(Clerk clerk, Withdrawal withdrawal) {
        int holder = park(clerk, withdrawal);
        requireNotPaid(clerk, withdrawal);
        if (find(clerk, withdrawal.referenceOf("end")).isEmpty()
                && clerk.query(client -> client.account(withdrawal.accountId())).withdrawalsFrozen()) {
            throw new Refusal(
                    422,
                    RejectReason.WithdrawalsFrozen.name(),
                    "withdrawals are frozen, for account " + withdrawal.accountId() + " or for all");
        }
        return decide(clerk, withdrawal.step("end", TransferKind.Withdrawal, holder), "cancelled");
    }

    /** Only the caller's own records can tell whether lost ones had its approval, after which a cancel would pay it a second time. */
    public static void requireNoApprovalLost(Clerk clerk, Withdrawal withdrawal) {
        long heldAt = clerk.query(client -> debitOf(client, withdrawal.reference()))
                .map(Transfer::sequence)
                .orElse(0L);
        if (clerk.losses().stream().anyMatch(loss -> loss.firstSequence() > heldAt)
                && find(clerk, withdrawal.referenceOf("end")).isEmpty()) {
            throw new Refusal(
                    410,
                    "HistoryLost",
                    "the venue has lost records since this hold, and perhaps its approval. If you have paid it out,"
                            + " approve it again. Otherwise repeat the cancel with {\"unpaid\": true}");
        }
    }

    /** Returns false if it had been cancelled before. While the venue refuses all withdrawals, it stays {@code CANCELLING}. */
    public boolean cancel(Clerk clerk, Withdrawal withdrawal) {
        int holder = park(clerk, withdrawal);
        boolean isNew = decide(clerk, withdrawal.step("end", TransferKind.Deposit, withdrawal.accountId()), "approved");
        // The customer has the money whatever comes of this, and the state shows whether it is still to be done.
        clerk.attempt(withdrawal.step("void", TransferKind.Withdrawal, holder)::send);
        return isNew;
    }

    private static boolean decide(Clerk clerk, Booking decision, String opposite) {
        try {
            return clerk.carryOut(decision);
        } catch (Refusal e) {
            throw e.code.equals(RejectReason.ReferenceConflict.name())
                    ? new Refusal(409, "AlreadyDecided", "this withdrawal has been " + opposite)
                    : e;
        }
    }

    /** Returns the account that has the money, which is another if the server had another when it was held. */
    private int park(Clerk clerk, Withdrawal withdrawal) {
        try {
            clerk.carryOut(withdrawal.step("held", TransferKind.Deposit, holdingAccountId));
            return holdingAccountId;
        } catch (Refusal e) {
            if (!e.code.equals(RejectReason.ReferenceConflict.name())) {
                throw e;
            }
            return find(clerk, withdrawal.referenceOf("held"))
                    .filter(held -> held.kind() == TransferKind.Deposit
                            && held.assetId() == withdrawal.asset().id()
                            && held.amount() == withdrawal.atoms())
                    .orElseThrow(() -> e)
                    .accountId();
        }
    }

    /** The block keeps held money from being traded, and shows that the account is no customer's that was named by a slip. */
    private void requireHoldingAccount(Clerk clerk) {
        try {
            if (clerk.query(client -> client.account(holdingAccountId)).blocked()) {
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
        if (OWN_REFERENCE.matcher(reference).matches()) {
            throw new IllegalArgumentException("references of this form are kept for withdrawals that are held");
        }
        return reference;
    }

    public static Withdrawal named(Clerk clerk, String reference) {
        return clerk.query(client -> debitOf(client, reference))
                .map(debit ->
                        new Withdrawal(reference, debit.accountId(), clerk.asset(debit.assetId()), debit.amount()))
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
        Optional<Transfer> decision = find(client, withdrawal.referenceOf("end"));
        if (decision.isEmpty()) {
            return find(client, withdrawal.referenceOf("held")).isPresent() ? State.HELD : State.HOLDING;
        }
        if (isWithdrawal(decision.get())) {
            return State.APPROVED;
        }
        return find(client, withdrawal.referenceOf("void")).isPresent() ? State.CANCELLED : State.CANCELLING;
    }

    private static Optional<Transfer> debitOf(QueryClient client, String reference) {
        return find(client, ReferenceText.HOLD + reference).filter(Withdrawals::isWithdrawal);
    }

    private static boolean isWithdrawal(Transfer transfer) {
        return transfer.kind() == TransferKind.Withdrawal && !Booking.isClosing(transfer);
    }

    private static Optional<Transfer> find(Clerk clerk, String reference) {
        return clerk.query(client -> find(client, reference));
    }

    private static Optional<Transfer> find(QueryClient client, String reference) {
        return client.transfer(ReferenceText.number(reference));
    }
}
