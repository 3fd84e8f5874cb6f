package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import meridian.protocol.sbe.AmendAccountDecoder;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;

/** Section 14: new terms for an instrument, an account or a session. */
final class Amendments {
    private final Venue venue;
    private final Outputs outputs;
    private final Markets markets;

    Amendments(Venue venue, Outputs outputs, Markets markets) {
        this.venue = venue;
        this.outputs = outputs;
        this.markets = markets;
    }

    void amendInstrument(AmendInstrumentDecoder request) {
        venue.requireFinal(4);
        venue.fees.admitDiscounts(request.makerFeeDiscount(), request.takerFeeDiscount());
        Instrument book = venue.changeable(request.instrumentId());
        require(
                request.expectedAmendments() == book.amendments,
                RejectReason.StaleAmendment,
                book.amendments,
                request.expectedAmendments());
        Terms terms = Terms.of(request);
        require(
                terms.areWithinLimits(book.perpetual, book.multiplier, book.reference)
                        && (book.perpetual || keepsTermsOfPerpetuals(book, terms)),
                RejectReason.InvalidField);
        markets.checkNewLimits(book, terms.maxPrice(), terms.maxQuantity(), terms.maxOpenInterest());
        if (book.perpetual) {
            checkMarginStep(book, terms);
            venue.priceLog.add(book);
        }
        if (terms.fundingIntervalSeconds() != book.fundingIntervalSeconds) {
            book.lastFundingNanos = venue.nowNanos;
        }
        venue.count(book.perpetual ? Case.PERPETUAL_AMENDED : Case.SPOT_AMENDED);
        book.setTerms(terms);
        book.amendments++;
        outputs.instrumentAmended(book);
    }

    void amendAccount(AmendAccountDecoder request) {
        venue.requireFinal(4);
        Account account = venue.account(request.accountId());
        require(Account.areInRange(request.maxOpenOrders(), request.maxIcebergs()), RejectReason.InvalidField);
        venue.count(Case.ACCOUNT_AMENDED);
        account.maxOpenOrders = (request.unchanged() & 1) != 0 ? account.maxOpenOrders : request.maxOpenOrders();
        account.maxIcebergs = (request.unchanged() & 2) != 0 ? account.maxIcebergs : request.maxIcebergs();
    }

    void amendSession(AmendSessionDecoder request) {
        venue.requireFinal(4);
        Session session = venue.session(request.sessionId());
        require(
                Session.areInRange(
                        request.cancelOnDisconnect(), request.ordersPerSecond(), request.burst(), request.firmBps()),
                RejectReason.InvalidField);
        venue.count(Case.SESSION_AMENDED);
        session.setTerms(
                (request.unchanged() & 1) != 0 ? session.cancelOnDisconnect : request.cancelOnDisconnect() == Flag.Yes,
                (request.unchanged() & 2) != 0 ? session.perSecond : request.ordersPerSecond(),
                (request.unchanged() & 4) != 0 ? session.burst : request.burst(),
                (request.unchanged() & 8) != 0 ? session.firmBps : request.firmBps());
        session.forgiveSpending(venue.nowNanos);
    }

    private static boolean keepsTermsOfPerpetuals(Instrument book, Terms terms) {
        return terms.initialMarginBps() == book.initialMarginBps
                && terms.maintenanceMarginBps() == book.maintenanceMarginBps
                && terms.liquidationFeeBps() == book.liquidationFeeBps
                && terms.fundingIntervalSeconds() == book.fundingIntervalSeconds
                && terms.tierQuantity() == book.tierQuantity
                && terms.maxOpenInterest() == book.maxOpenInterest
                && terms.impactNotional() == book.impactNotional;
    }

    private static void checkMarginStep(Instrument old, Terms terms) {
        requireAtMost(terms.maintenanceMarginBps(), 2 * old.maintenanceMarginBps, RejectReason.MarginStepTooLarge);
        long tiers = Math.min(Instrument.HIGHEST_TIER, (old.maxQuantity - 1) / terms.tierQuantity());
        for (long tier = 0; tier <= tiers; tier++) {
            requireAtMost(
                    Instrument.maintenanceRate(terms.maintenanceMarginBps(), tier),
                    old.initialRate(tier * terms.tierQuantity() + 1),
                    RejectReason.MarginStepTooLarge);
        }
    }
}
