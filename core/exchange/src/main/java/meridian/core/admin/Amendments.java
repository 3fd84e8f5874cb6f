package meridian.core.admin;

import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.view.Listing;
import meridian.core.wire.Breach;
import meridian.core.wire.Feed;
import meridian.core.wire.Output;
import meridian.protocol.AmendedListing;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.RejectReason;

/** Changes a book's terms while it trades. It visits no order, so its work does not grow with the book. */
public final class Amendments {
    private final State state;
    private final Markets markets;
    private final Feed feed;
    private final Breach breach;

    Amendments(State state, Markets markets, Output output) {
        this.state = state;
        this.markets = markets;
        this.feed = output.feed();
        this.breach = output.responses().breach;
    }

    /** Returns null if it was carried out. */
    public RejectReason onAmendInstrument(AmendInstrumentDecoder request) {
        Instrument book = state.instruments.find(request.instrumentId());
        int needed = (request.makerFeeDiscount() | request.takerFeeDiscount()) == 0 ? 4 : 6;
        RejectReason refusal =
                state.version.finalised() < needed ? RejectReason.FeatureNotActive : Markets.checkStillListed(book);
        if (refusal != null) {
            return refusal;
        }
        ListInstrumentDecoder listing = asListing(book, request);
        refusal = check(book, listing, request.expectedAmendments());
        if (refusal != null) {
            return refusal;
        }
        if (!hasSameRates(book, listing)) {
            state.drift.onNewRates();
            state.choices.announcePoolsOn(book.id()); // What their orders need has changed.
        }
        state.instruments.amend(book, listing, state.venue.nowNanos());
        state.distrusted.onChange(book);
        feed.amended(book, request);
        return null;
    }

    private RejectReason check(Instrument book, ListInstrumentDecoder listing, int expectedAmendments) {
        if (book.status() == InstrumentStatus.Uncrossing) {
            return RejectReason.InstrumentNotOpen;
        }
        if (expectedAmendments != book.amendments()) {
            return breach.of(RejectReason.StaleAmendment, book.amendments(), expectedAmendments);
        }
        if (!new ListingLimits(listing, state.assets).areMet()
                || (!book.isPerpetual() && !keepsUnusedTerms(book, listing))) {
            return RejectReason.InvalidField;
        }
        RejectReason refusal = markets.checkLimits(
                book,
                listing.tickSize(),
                listing.lotSize(),
                listing.maxPrice(),
                listing.maxQuantity(),
                listing.maxOpenInterest());
        return refusal == null && book.isPerpetual() ? checkMarginStep(book, listing) : refusal;
    }

    private RejectReason checkMarginStep(Instrument book, ListInstrumentDecoder listing) {
        int highest = MarginStep.highestMaintenanceBps(book.maintenanceMarginBps());
        if (listing.maintenanceMarginBps() > highest) {
            return breach.of(RejectReason.MarginStepTooLarge, highest, listing.maintenanceMarginBps());
        }
        MarginStep step = MarginStep.firstTooLarge(
                book.initialMarginBps(),
                book.tierQuantity(),
                book.maxQuantity(),
                listing.maintenanceMarginBps(),
                listing.tierQuantity());
        return step == null
                ? null
                : breach.of(RejectReason.MarginStepTooLarge, step.oldInitialBps(), step.newMaintenanceBps());
    }

    private boolean keepsUnusedTerms(Instrument spot, ListInstrumentDecoder listing) {
        return hasSameRates(spot, listing)
                && listing.liquidationFeeBps() == spot.liquidationFeeBps()
                && listing.maxOpenInterest() == spot.maxOpenInterest()
                && listing.fundingIntervalSeconds() == state.pricing.fundingIntervalSeconds(spot.id())
                && listing.impactNotional() == state.pricing.impactNotional(spot.id());
    }

    private static boolean hasSameRates(Instrument book, ListInstrumentDecoder listing) {
        return listing.initialMarginBps() == book.initialMarginBps()
                && listing.maintenanceMarginBps() == book.maintenanceMarginBps()
                && listing.tierQuantity() == book.tierQuantity();
    }

    private ListInstrumentDecoder asListing(Instrument book, AmendInstrumentDecoder request) {
        Listing fixed = book.listing(state.assets.decimals(book.quoteAsset()));
        ListInstrumentEncoder whole = AmendedListing.of(request)
                .kind(fixed.kind())
                .baseAssetId((short) fixed.baseAssetId())
                .quoteAssetId((short) fixed.quoteAssetId())
                .priceDecimals((short) fixed.priceDecimals())
                .quantityDecimals((short) fixed.quantityDecimals())
                .referencePrice(book.referencePrice());
        return new ListInstrumentDecoder().wrap(whole.buffer(), 0, whole.sbeBlockLength(), whole.sbeSchemaVersion());
    }
}
