package meridian.core.admin;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.core.state.Assets;
import meridian.core.state.DistrustedBooks;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.State;
import meridian.core.state.Symbols;
import meridian.core.state.Venue;
import meridian.core.store.DenseTable;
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

    /** The limits on open interest and on debts are in atoms, and with finer ones traders could afford to reach them. */
    private static final int MAX_MARGIN_DECIMALS = 6;

    /** What all open interest could be worth at the highest prices. Losses and funding may come to several times that. */
    private static final BigInteger BUDGET = BigInteger.valueOf(500_000_000_000_000_000L);

    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Footprint footprint;
    private final DistrustedBooks distrusted;
    private final Feed feed;

    public Markets(State state, Feed feed) {
        this.venue = state.venue;
        this.assets = state.assets;
        this.instruments = state.instruments;
        this.footprint = state.footprint;
        this.distrusted = state.distrusted;
        this.feed = feed;
    }

    public RejectReason onListAsset(ListAssetDecoder request) {
        byte[] symbol = new byte[ListAssetDecoder.symbolLength()];
        request.getSymbol(symbol, 0);
        if (!within(request.assetId(), 1, Assets.MAX_ID)
                || request.decimals() > (request.assetId() == Assets.MARGIN_ASSET ? MAX_MARGIN_DECIMALS : MAX_DECIMALS)
                || !Symbols.isValid(symbol)) {
            return RejectReason.InvalidField;
        }
        if (assets.exists(request.assetId())) {
            return RejectReason.AlreadyExists;
        }
        if (ids(assets).anyMatch(asset -> Arrays.equals(assets.symbol(asset), symbol))) {
            return RejectReason.DuplicateSymbol;
        }
        if (!footprint.addAsset()) {
            return RejectReason.VenueFull;
        }
        assets.list(request);
        return null;
    }

    public RejectReason onListInstrument(ListInstrumentDecoder listing) {
        RejectReason refusal = checkNames(listing);
        if (refusal != null) {
            return refusal;
        }
        ListingLimits limits = new ListingLimits(listing, assets);
        if (!limits.areMet()) {
            return RejectReason.InvalidField;
        }
        boolean perpetual = listing.kind() == InstrumentKind.Perpetual;
        if (perpetual && !fitsBudget(limits.atMaxPrice(listing.maxOpenInterest()))
                || !footprint.addInstrument(perpetual)) {
            return RejectReason.VenueFull;
        }
        Instrument listed = instruments.list(listing, limits.multiplier(), limits.divisor(), limits.baseAtoms(), venue);
        distrusted.onChange(listed);
        feed.updated(listed);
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
        boolean settlesPositions = request.status() == InstrumentStatus.Delisted && instrument.openInterest() > 0;
        if (settlesPositions && !instrument.trustsIndex(venue.nowNanos())) {
            return RejectReason.StaleIndex;
        }
        instrument.setStatus(request.status());
        distrusted.onChange(instrument);
        feed.updated(instrument);
        return null;
    }

    private RejectReason checkNames(ListInstrumentDecoder listing) {
        byte[] symbol = new byte[ListInstrumentDecoder.symbolLength()];
        listing.getSymbol(symbol, 0);
        if (!within(listing.instrumentId(), 1, Instruments.MAX_ID)
                || !Input.isValid(listing.kind(), InstrumentKind.SBE_UNKNOWN)
                || !Symbols.isValid(symbol)) {
            return RejectReason.InvalidField;
        }
        if (instruments.exists(listing.instrumentId())) {
            return RejectReason.AlreadyExists;
        }
        if (ids(instruments).anyMatch(id -> Arrays.equals(instruments.listed(id).symbol(), symbol))) {
            return RejectReason.DuplicateSymbol;
        }
        boolean spot = listing.kind() == InstrumentKind.Spot;
        return assets.exists(listing.quoteAssetId()) && (!spot || assets.exists(listing.baseAssetId()))
                ? null
                : RejectReason.UnknownAsset;
    }

    private boolean fitsBudget(BigInteger more) {
        long used = ids(instruments)
                .mapToObj(instruments::listed)
                .filter(instrument -> instrument.isPerpetual() && !instrument.isWoundUp())
                .mapToLong(perpetual -> perpetual.up(perpetual.maxPrice(), perpetual.maxOpenInterest()))
                .sum();
        return more.add(BigInteger.valueOf(used)).compareTo(BUDGET) <= 0;
    }

    private static IntStream ids(DenseTable table) {
        return IntStream.rangeClosed(1, table.highestRow()).filter(table::exists);
    }

    static boolean within(long value, long lowest, long highest) {
        return value >= lowest && value <= highest;
    }
}
