package meridian.core.admin;

import static meridian.core.state.SimilarTransfers.NO_SHAPE;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.core.state.State;
import meridian.core.state.Transfer;
import meridian.core.state.Transfers;
import meridian.protocol.HoldStep;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TransferKind;

/** Keeps the references of a hold's steps for those steps, and held money for the losses that it has caused: see docs/rules/transfers.md. */
final class HeldWithdrawals {
    static final int VERSION = 7;

    /** The contents of a closing. A number is reserved by remembering it as a text that no real transfer can be like. */
    static final Transfer NOTHING = new Transfer(TransferKind.Withdrawal, 0, 0, 0);

    private final State state;

    HeldWithdrawals(State state) {
        this.state = state;
    }

    boolean isInForce() {
        return state.version.finalised() >= VERSION;
    }

    Optional<HoldStep> stepOf(String text) {
        return isInForce() ? HoldStep.parse(text) : Optional.empty();
    }

    /** A customer may choose a reference that is the number of a step's text. */
    boolean isReserved(long number) {
        return isInForce() && state.similarTransfers.find(NOTHING, Long.toString(number), NO_SHAPE) != 0;
    }

    /** The numbers that this transfer is to reserve, which are none unless it is a hold. */
    List<Long> numbersOfSteps(Transfer transfer, String text) {
        if (!isInForce()
                || transfer.kind() != TransferKind.Withdrawal
                || transfer.amount() <= 0
                || !text.startsWith(ReferenceText.HOLD)) {
            return List.of();
        }
        String name = text.substring(ReferenceText.HOLD.length());
        return Arrays.stream(HoldStep.Kind.values())
                .map(kind -> ReferenceText.number(new HoldStep(kind, transfer.accountId(), name).text()))
                .toList();
    }

    void reserve(long number, long hold) {
        state.similarTransfers.remember(NOTHING, Long.toString(number), NO_SHAPE, hold);
    }

    RejectReason check(HoldStep step, Transfer transfer) {
        Transfers.Entry hold = holdOf(step);
        Transfer debit = new Transfer(TransferKind.Withdrawal, step.accountId(), transfer.assetId(), transfer.amount());
        if (hold == null || !hold.transfer().equals(debit) || !fits(step, transfer)) {
            return RejectReason.InvalidField;
        }
        boolean isApproval = step.kind() == HoldStep.Kind.END && transfer.kind() == TransferKind.Withdrawal;
        return isApproval && state.debts.hasAny(hold) ? RejectReason.LossUnpaid : null;
    }

    private static boolean fits(HoldStep step, Transfer transfer) {
        boolean isCustomers = transfer.accountId() == step.accountId();
        return switch (transfer.kind()) {
            case Deposit -> step.kind() == (isCustomers ? HoldStep.Kind.END : HoldStep.Kind.HELD);
            case Withdrawal -> !isCustomers && step.kind() != HoldStep.Kind.HELD;
            default -> false;
        };
    }

    /** For a step that has been carried out. Returns how much of it the customer must give to the fee balance. */
    long repayDebts(HoldStep step, Transfer transfer) {
        boolean isCancel = step.kind() == HoldStep.Kind.END && transfer.kind() == TransferKind.Deposit;
        return isCancel ? state.debts.repayFrom(holdOf(step)) : 0;
    }

    private Transfers.Entry holdOf(HoldStep step) {
        return state.transfers.find(ReferenceText.number(ReferenceText.HOLD + step.name()));
    }
}
