package meridian.core.admin;

import meridian.core.state.Assets;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.core.wire.Input;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;

/** Operators' requests about assets and instruments. Each returns null if it was carried out. */
public final class Markets {
    private static final int MAX_DECIMALS = 12;
    private static final int MAX_DECIMALS_BELOW_A_QUANTITY = 6;
    private static final long MAX_AMOUNT = 1_000_000_000_000L;
    /** Times 10,000 basis points, with a hundredth to spare, this still fits 64 bits. */
    private static final long MAX_VALUE = 900_000_000_000_000L;

    private static final int MAX_BAND_BPS = 9_000;
    private static final int MAX_FEE_BPS = 1_000;

    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Feed feed;

    public Markets(State state, Feed feed) {
        this.venue = state.venue;
        this.assets = state.assets;
        this.instruments = state.instruments;
        this.feed = feed;
    }

    public RejectReason onListAsset(ListAssetDecoder request) {
        if (!within(request.assetId(), 1, Assets.MAX_ID) || request.decimals() > MAX_DECIMALS) {
            return RejectReason.InvalidField;
        }
        if (assets.exists(request.assetId())) {
            return RejectReason.AlreadyExists;
        }
        assets.list(request);
        return null;
    }

    public RejectReason onListInstrument(ListInstrumentDecoder listing) {
        if (!within(listing.instrumentId(), 1, Instruments.MAX_ID)
                || !Input.isValid(listing.kind(), InstrumentKind.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        if (instruments.exists(listing.instrumentId())) {
            return RejectReason.AlreadyExists;
        }
        boolean spot = listing.kind() == InstrumentKind.Spot;
        if (!assets.exists(listing.quoteAssetId()) || spot && !assets.exists(listing.baseAssetId())) {
            return RejectReason.UnknownAsset;
        }
        long multiplier =
                tenTo(assets.decimals(listing.quoteAssetId()) - listing.priceDecimals() - listing.quantityDecimals());
        if (!hasSoundTerms(listing, multiplier) || !(spot ? isSoundSpot(listing) : isSoundPerpetual(listing))) {
            return RejectReason.InvalidField;
        }
        feed.updated(instruments.list(listing, multiplier, spot ? tenTo(decimalsBelowAQuantity(listing)) : 0, venue));
        return null;
    }

    public RejectReason onSetStatus(SetInstrumentStatusDecoder request) {
        Instrument instrument = instruments.find(request.instrumentId());
        if (instrument == null) {
            return RejectReason.UnknownInstrument;
        }
        if (!Input.isValid(request.status(), InstrumentStatus.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        if (instrument.status() == InstrumentStatus.Delisted) {
            return RejectReason.InstrumentNotOpen;
        }
        instrument.setStatus(request.status());
        feed.updated(instrument);
        return null;
    }

    private static boolean hasSoundTerms(ListInstrumentDecoder listing, long multiplier) {
        return multiplier >= 1
                && listing.tickSize() > 0
                && listing.lotSize() > 0
                && within(listing.maxPrice(), listing.tickSize(), MAX_AMOUNT)
                && listing.maxPrice() % listing.tickSize() == 0
                && within(listing.maxQuantity(), listing.lotSize(), MAX_AMOUNT)
                && listing.maxPrice() <= MAX_VALUE / multiplier / listing.maxQuantity()
                && within(listing.minNotional(), 0, listing.maxNotional())
                && within(listing.referencePrice(), listing.tickSize(), listing.maxPrice())
                && within(listing.bandBps(), 1, MAX_BAND_BPS)
                && within(listing.takerFeeBps(), Math.abs(listing.makerFeeBps()), MAX_FEE_BPS);
    }

    private boolean isSoundSpot(ListInstrumentDecoder listing) {
        return listing.baseAssetId() != listing.quoteAssetId()
                && within(decimalsBelowAQuantity(listing), 0, MAX_DECIMALS_BELOW_A_QUANTITY);
    }

    private int decimalsBelowAQuantity(ListInstrumentDecoder spot) {
        return assets.decimals(spot.baseAssetId()) - spot.quantityDecimals();
    }

    private static boolean isSoundPerpetual(ListInstrumentDecoder listing) {
        return listing.quoteAssetId() == Assets.MARGIN_ASSET
                && listing.maintenanceMarginBps() > 0
                && within(listing.initialMarginBps(), listing.maintenanceMarginBps() + 1, Instrument.BPS)
                && within(listing.liquidationFeeBps(), 0, MAX_FEE_BPS)
                && listing.fundingIntervalSeconds() > 0
                && listing.indexTimeoutMillis() > 0;
    }

    static boolean within(long value, long lowest, long highest) {
        return value >= lowest && value <= highest;
    }

    /** Is 0 for a negative exponent. */
    private static long tenTo(int exponent) {
        long power = exponent < 0 ? 0 : 1;
        for (int step = 0; step < exponent; step++) {
            power *= 10;
        }
        return power;
    }
}
