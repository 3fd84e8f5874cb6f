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

/** Takes back a deposit or an execution. The venue does each at most once, so both are safe to repeat. */
public final class Corrections {
    /** @param lossAtoms what the venue's fee balance has paid */
    public record Reversal(Transfer deposit, long lossAtoms, boolean isNew) {}

    private Corrections() {}

    public static Reversal reverse(Clerk clerk, String reference) {
        long number = References.of(Withdrawals.requireNotReserved(reference));
        boolean isNew = isYetToBeMade(clerk, ReferenceText.ofReversal(number))
                && isNew(clerk, clerk.attempt(operator -> operator.reverseDeposit(reference)));
        return new Reversal(
                transfer(clerk, number),
                transfer(clerk, ReferenceText.ofReversal(number)).amount(),
                isNew);
    }

    /** Returns false if it had been busted before. */
    public static boolean bust(Clerk clerk, Execution trade) {
        return isYetToBeMade(clerk, ReferenceText.ofBust(trade.id()))
                && isNew(
                        clerk,
                        clerk.attempt(operator -> operator.bustTrade(terms -> terms.executionId(trade.id())
                                .instrumentId((short) trade.instrumentId())
                                .price(trade.price())
                                .quantity(trade.quantity())
                                .notional(trade.notional())
                                .buyerId(trade.buyer().accountId())
                                .buyerFee(trade.buyer().fee())
                                .sellerId(trade.seller().accountId())
                                .sellerFee(trade.seller().fee()))));
    }

    /** A repeat must succeed even where a new correction could not, as after a loss or on a book that has since been delisted. */
    private static boolean isYetToBeMade(Clerk clerk, long number) {
        return clerk.query(client -> client.transfer(number)).isEmpty();
    }

    private static Transfer transfer(Clerk clerk, long number) {
        return clerk.query(client -> client.transfer(number))
                .orElseThrow(() -> Refusal.unavailable("the venue has just lost records"));
    }

    private static boolean isNew(Clerk clerk, Optional<Response.Rejected> outcome) {
        if (outcome.isEmpty() || outcome.get().reason() == RejectReason.DuplicateReference) {
            return outcome.isEmpty();
        }
        if (outcome.get().reason() == RejectReason.UnknownTransfer) {
            throw Refusal.notFound("no deposit to an account has that reference");
        }
        throw clerk.refusal(outcome.get(), explain(clerk, outcome.get()));
    }

    private static String explain(Clerk clerk, Response.Rejected rejection) {
        return switch (rejection.reason()) {
            case FeatureNotActive, UnknownRequest -> "corrections need cluster version 6 to be final";
            case OrdersOpen ->
                "the venue would have to pay for an account that has open orders. Cancel them with 'meridian kill-switch', and repeat";
            case InsufficientFunds -> {
                Asset asset = clerk.asset((int) rejection.detail());
                yield "it would cost the venue %s, and its fee balance is %s. Deposit the rest to account 0, and repeat"
                        .formatted(
                                Catalogue.money(asset, rejection.actual()),
                                Catalogue.money(asset, rejection.allowed()));
            }
            case VenueShortfall ->
                "the venue must first cover its losses. See docs/runbooks/negative-insurance-fund.md";
            default -> RejectionText.IN_UNITS.of(rejection);
        };
    }
}
