package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.math.BigInteger;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;

/** Operators' requests about assets and instruments (section 9), and index prices (section 7). */
final class Markets {
    private static final long MAX_PRICE_OR_QUANTITY = 1_000_000_000_000L;
    private static final BigInteger MAX_VALUE = BigInteger.valueOf(900_000_000_000_000L);

    private final Venue venue;
    private final Outputs outputs;
    private final Delisting delisting;

    Markets(Venue venue, Outputs outputs, Delisting delisting) {
        this.venue = venue;
        this.outputs = outputs;
        this.delisting = delisting;
    }

    void listAsset(ListAssetDecoder request) {
        int id = request.assetId();
        require(between(id, 1, Numbers.MAX_SMALL_ID) && request.decimals() <= 12, RejectReason.InvalidField);
        require(!venue.assets.containsKey(id), RejectReason.AlreadyExists);
        venue.assets.put(id, new Asset(id, request.decimals()));
    }

    void listInstrument(ListInstrumentDecoder listing) {
        int id = listing.instrumentId();
        require(between(id, 1, Numbers.MAX_SMALL_ID) && Numbers.isKnown(listing.kind()), RejectReason.InvalidField);
        require(!venue.instruments.containsKey(id), RejectReason.AlreadyExists);
        boolean spot = listing.kind() == InstrumentKind.Spot;
        Asset quote = venue.asset(listing.quoteAssetId());
        Asset base = spot ? venue.asset(listing.baseAssetId()) : null;
        require(withinCommonLimits(listing, quote), RejectReason.InvalidField);
        require(
                spot ? withinSpotLimits(listing, base, quote) : withinPerpetualLimits(listing),
                RejectReason.InvalidField);

        Instrument instrument = new Instrument(listing, base, quote, venue.rules, venue.nowNanos);
        venue.instruments.put(id, instrument);
        outputs.instrumentUpdate(instrument);
    }

    void setStatus(SetInstrumentStatusDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(Numbers.isKnown(request.status()), RejectReason.InvalidField);
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        instrument.status = request.status();
        if (instrument.status == InstrumentStatus.Delisted) {
            delisting.begin(instrument);
        }
        outputs.instrumentUpdate(instrument);
    }

    void indexPrice(IndexPriceDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        require(between(request.price(), instrument.tick, instrument.maxPrice), RejectReason.InvalidPrice);
        instrument.onIndexPrice(request.price(), venue.nowNanos);
        outputs.instrumentUpdate(instrument);
    }

    private static boolean withinCommonLimits(ListInstrumentDecoder listing, Asset quote) {
        int exponent = quote.decimals - listing.priceDecimals() - listing.quantityDecimals();
        return exponent >= 0
                && listing.tickSize() > 0
                && listing.lotSize() > 0
                && listing.maxPrice() % listing.tickSize() == 0
                && listing.maxPrice() <= MAX_PRICE_OR_QUANTITY
                && between(listing.maxQuantity(), listing.lotSize(), MAX_PRICE_OR_QUANTITY)
                && BigInteger.TEN
                                .pow(exponent)
                                .multiply(BigInteger.valueOf(listing.maxPrice()))
                                .multiply(BigInteger.valueOf(listing.maxQuantity()))
                                .compareTo(MAX_VALUE)
                        <= 0
                && between(listing.minNotional(), 0, listing.maxNotional())
                && between(listing.referencePrice(), listing.tickSize(), listing.maxPrice())
                && between(listing.bandBps(), 1, 9_000)
                && between(listing.takerFeeBps(), 0, 1_000)
                && Math.abs(listing.makerFeeBps()) <= listing.takerFeeBps();
    }

    private static boolean withinSpotLimits(ListInstrumentDecoder listing, Asset base, Asset quote) {
        return base != quote && between(listing.quantityDecimals(), base.decimals - 6, base.decimals);
    }

    private static boolean withinPerpetualLimits(ListInstrumentDecoder listing) {
        return listing.quoteAssetId() == Numbers.MARGIN_ASSET
                && listing.maintenanceMarginBps() > 0
                && between(listing.initialMarginBps(), listing.maintenanceMarginBps() + 1, Numbers.BPS)
                && between(listing.liquidationFeeBps(), 0, 1_000)
                && listing.fundingIntervalSeconds() > 0
                && listing.indexTimeoutMillis() > 0;
    }
}
