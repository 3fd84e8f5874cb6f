package meridian.operator.office;

import java.util.Optional;
import meridian.client.References;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.Transfer;
import meridian.history.read.Execution;
import meridian.operator.venue.Catalogue;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TransferKind;

/** Takes back a deposit or an execution. The venue does each at most once, so both are safe to repeat. */
public final class Corrections {
    /** @param lossAtoms what the venue's fee balance has paid */
    public record Reversal(Transfer deposit, long lossAtoms, boolean isNew) {}

    private Corrections() {}

    public static Reversal reverse(Errand errand, String reference) {
        long number = References.of(Withdrawals.requireNotReserved(reference));
        boolean isNew = isYetToBeMade(errand, ReferenceText.ofReversal(number), TransferKind.Reversal)
                && isNew(errand, errand.attemptToDecide(operator -> operator.reverseDeposit(reference)));
        return new Reversal(
                transfer(errand, number),
                transfer(errand, ReferenceText.ofReversal(number)).amount(),
                isNew);
    }

    /** Returns false if it had been busted before. */
    public static boolean bust(Errand errand, Execution trade) {
        if (!isYetToBeMade(errand, ReferenceText.ofBust(trade.id()), TransferKind.Bust)) {
            return false;
        }
        // A venue before cluster version 7 refuses a mark, and never asks for one.
        Optional<Response.Rejected> outcome = attemptBust(errand, trade, 0);
        boolean needsMark = outcome.isPresent() && outcome.get().reason() == RejectReason.MarkNeeded;
        return isNew(errand, needsMark ? attemptBust(errand, trade, trade.markPrice()) : outcome);
    }

    private static Optional<Response.Rejected> attemptBust(Errand errand, Execution trade, long markPrice) {
        return errand.attemptToDecide(operator -> operator.bustTrade(terms -> terms.executionId(trade.id())
                .instrumentId((short) trade.instrumentId())
                .price(trade.price())
                .quantity(trade.quantity())
                .notional(trade.notional())
                .buyerId(trade.buyer().accountId())
                .buyerFee(trade.buyer().fee())
                .sellerId(trade.seller().accountId())
                .sellerFee(trade.seller().fee())
                .markPrice(markPrice)));
    }

    /** A repeat must succeed even where a new correction could not, as after a loss or on a book that has since been delisted. */
    private static boolean isYetToBeMade(Errand errand, long number, TransferKind kind) {
        return errand.query(client -> client.transfer(number))
                .filter(made -> made.kind() == kind)
                .isEmpty();
    }

    private static Transfer transfer(Errand errand, long number) {
        return errand.query(client -> client.transfer(number))
                .orElseThrow(() -> Refusal.unavailable("the venue has just lost records"));
    }

    private static boolean isNew(Errand errand, Optional<Response.Rejected> outcome) {
        if (outcome.isEmpty() || outcome.get().reason() == RejectReason.DuplicateReference) {
            return outcome.isEmpty();
        }
        if (outcome.get().reason() == RejectReason.UnknownTransfer) {
            throw Refusal.notFound("no deposit to an account has that reference");
        }
        throw errand.refusal(outcome.get(), explain(errand, outcome.get()));
    }

    private static String explain(Errand errand, Response.Rejected rejection) {
        return switch (rejection.reason()) {
            case FeatureNotActive, UnknownRequest -> "corrections need cluster version 6 to be final";
            case OrdersOpen ->
                "the venue would have to pay for an account that has open orders. Cancel them with 'meridian kill-switch', and make a new attempt";
            case InsufficientFunds -> {
                Asset asset = errand.asset((int) rejection.detail());
                yield "it would cost the venue %s, and its fee balance is %s. Deposit the rest to account 0, and make a new attempt"
                        .formatted(
                                Catalogue.money(asset, rejection.actual()),
                                Catalogue.money(asset, rejection.allowed()));
            }
            case MarkNeeded ->
                "it would reopen an isolated position at a loss, and the history has no mark from the time of the trade. Send BustTrade with its markPrice from a program";
            case VenueShortfall ->
                "the venue must first cover its losses. See docs/runbooks/negative-insurance-fund.md";
            default -> RejectionText.IN_UNITS.of(rejection);
        };
    }
}
