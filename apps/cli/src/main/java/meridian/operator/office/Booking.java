package meridian.operator.office;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.OperatorRequests;
import meridian.client.References;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.Transfer;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TransferKind;

/** Money that is to enter or leave the venue. */
public record Booking(TransferKind kind, int accountId, Asset asset, long atoms, String reference) implements Change {
    public static final int LONGEST_REFERENCE = DepositEncoder.referenceTextLength();

    private static final String MIGRATED =
            "a transfer from before the venue was migrated, whose contents were not kept";

    public Booking {
        References.of(reference);
    }

    @Override
    public CompletableFuture<Response.Done> send(OperatorRequests operator) {
        return switch (kind) {
            case Deposit -> operator.deposit(accountId, asset.id(), atoms, reference);
            case Withdrawal -> operator.withdraw(accountId, asset.id(), atoms, reference);
            case FundInsurance -> operator.fundInsurance(atoms, reference);
            default -> throw new IllegalStateException("no request books a transfer of the kind " + kind);
        };
    }

    @Override
    public RejectReason repeat() {
        return RejectReason.DuplicateReference;
    }

    @Override
    public int bytes() {
        return DepositEncoder.BLOCK_LENGTH;
    }

    boolean hasContentsOf(Transfer other) {
        return other.kind() == kind
                && other.accountId() == accountId
                && other.assetId() == asset.id()
                && other.amount() == atoms;
    }

    public String achievement() {
        String money = Catalogue.money(asset, atoms);
        return switch (kind) {
            case Deposit -> "Deposited " + money + " to account " + accountId;
            case Withdrawal -> "Withdrew " + money + " from account " + accountId;
            default -> "Added " + money + " to the insurance fund";
        };
    }

    @Override
    public String explain(Response.Rejected rejection, LongFunction<String> otherTransfer) {
        LongFunction<String> money = amount -> Catalogue.money(asset, amount);
        String tag = " [" + rejection.reason() + "]";
        if (rejection.reason() == RejectReason.ReferenceConflict) {
            return "this transfer has NOT been carried out: the reference '" + reference + "' belongs to another"
                    + otherTransfer.apply(References.of(reference)) + tag;
        }
        return "nothing was moved: "
                + switch (rejection.reason()) {
                    case DuplicateReference ->
                        "this very transfer with the reference '" + reference + "' has already been carried out" + tag;
                    case ReferenceContentsUnknown ->
                        "the reference '" + reference + "' was used for " + MIGRATED
                                + ". Only your own records can tell whether it was this one" + tag;
                    case SimilarReference ->
                        "the same transfer has been carried out under a reference that looks like '" + reference + "'"
                                + otherTransfer.apply(rejection.detail())
                                + ". If this is a second one, give it a reference that differs in more than case, punctuation or leading zeros"
                                + tag;
                    case FormulaAsReference ->
                        "a spreadsheet would take '" + reference + "' for a formula, and its copy could pay again."
                                + " Put a word before it" + tag;
                    case WithdrawalsFrozen ->
                        "withdrawals are frozen, for this account or for all. See 'meridian freeze --help'" + tag;
                    case VenueShortfall ->
                        "the venue must first cover its losses. See docs/runbooks/negative-insurance-fund.md" + tag;
                    case LossUnpaid ->
                        "a deposit of this customer's has since been reversed at the venue's cost. Cancel the withdrawal, which repays that"
                                + tag;
                    case UnknownAccount -> "there is no account " + accountId + tag;
                    default -> new RejectionText(money, money, money, money).of(rejection);
                };
    }

    /** Whether it only uses up the reference of a hold that was refused. */
    public static boolean isClosing(Transfer transfer) {
        return transfer.kind() == TransferKind.Withdrawal && transfer.amount() == 0;
    }

    /** What a reference has done, in words. */
    public static String describe(Transfer transfer, Catalogue catalogue) {
        if (transfer.kind() == TransferKind.Unknown) {
            return MIGRATED;
        }
        if (isClosing(transfer)) {
            return "a hold that was refused, and moved nothing";
        }
        String money =
                transfer.kind() == TransferKind.Bust ? "" : catalogue.money(transfer.assetId(), transfer.amount());
        String contents = switch (transfer.kind()) {
            case Deposit -> "a deposit of " + money + " to account " + transfer.accountId();
            case Withdrawal -> "a withdrawal of " + money + " from account " + transfer.accountId();
            case Reversal -> "the reversal of a deposit to account " + transfer.accountId() + ", at a loss of " + money;
            case Bust -> "the bust of a trade";
            default -> "a payment of " + money + " to the insurance fund";
        };
        return contents + ", made by session " + transfer.sessionId() + " at "
                + Instant.EPOCH.plusNanos(transfer.timeNanos()).truncatedTo(ChronoUnit.SECONDS) + " (sequence "
                + transfer.sequence() + ")";
    }
}
