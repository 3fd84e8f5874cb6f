package meridian.core.admin;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.core.state.Assets;
import meridian.core.state.DistrustedBooks;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.state.Symbols;
import meridian.core.state.Venue;
import meridian.core.store.DenseTable;
import meridian.core.wire.Feed;
import meridian.core.wire.Input;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetFeedsDecoder;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;
import meridian.protocol.sbe.SetLimitsDecoder;

/** Operators' requests about assets and instruments. Each returns null if it was carried out. */
public final class Markets {
    private static final int MAX_DECIMALS = 12;

    /** The limits on open interest and on debts are in atoms, and with finer ones traders could afford to reach them. */
    private static final int MAX_MARGIN_DECIMALS = 6;

    /** What all open interest could be worth at the highest prices. Losses and funding may come to several times that. */
    private static final BigInteger BUDGET = BigInteger.valueOf(500_000_000_000_000_000L);

    public final AuctionStarts auctions;

    private final State state;
    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Footprint footprint;
    private final DistrustedBooks distrusted;
    private final Feed feed;

    public Markets(State state, Feed feed) {
        this.auctions = new AuctionStarts(state, feed);
        this.state = state;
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
        if ((listing.makerFeeDiscount() | listing.takerFeeDiscount()) != 0 && state.version.finalised() < 6) {
            return RejectReason.FeatureNotActive;
        }
        if (venue.isAccessUnconfirmed()) {
            return RejectReason.AccessUnconfirmed;
        }
        RejectReason refusal = listing.auctionMillis() == 0 ? null : auctions.checkLength(listing.auctionMillis());
        if (refusal == null) {
            refusal = checkNames(listing);
        }
        if (refusal != null) {
            return refusal;
        }
        ListingLimits limits = new ListingLimits(listing, assets);
        if (!limits.areMet()) {
            return RejectReason.InvalidField;
        }
        boolean perpetual = listing.kind() == InstrumentKind.Perpetual;
        FeedDeclaration feeds = FeedDeclaration.of(listing, state.sessions);
        refusal = feeds.check(state.sessions, perpetual);
        if (refusal != null) {
            return refusal;
        }
        if (perpetual && !fitsBudget(limits.atMaxPrice(listing.maxOpenInterest()))
                || !footprint.addInstrument(perpetual)) {
            return RejectReason.VenueFull;
        }
        Instrument listed = instruments.list(listing, limits.multiplier(), limits.divisor(), limits.baseAtoms(), venue);
        feeds.applyTo(listed.id(), state.feedPrices);
        distrusted.onChange(listed);
        if (listing.auctionMillis() != 0) {
            state.auctions.begin(listed, listing.auctionMillis());
        }
        feed.updated(listed);
        return null;
    }

    public RejectReason onSetStatus(SetInstrumentStatusDecoder request) {
        Instrument instrument = instruments.find(request.instrumentId());
        if (instrument == null) {
            return RejectReason.UnknownInstrument;
        }
        if (!Input.isValid(request.status(), InstrumentStatus.Auction)) { // The two of an auction come last.
            return RejectReason.InvalidField;
        }
        if (instrument.status() == InstrumentStatus.Delisted) {
            return RejectReason.InstrumentNotOpen;
        }
        if (request.expectedStatus() != 0
                && request.expectedStatus() != instrument.status().value()) {
            return RejectReason.StaleAmendment;
        }
        if (request.status() == InstrumentStatus.Open && venue.isAccessUnconfirmed()) {
            return RejectReason.AccessUnconfirmed;
        }
        if (request.status() == InstrumentStatus.Open && venue.areClocksInDoubt()) {
            return RejectReason.ClocksInDoubt;
        }
        if (request.status() == InstrumentStatus.Open && instrument.isCrossed()) {
            return RejectReason.BookCrossed;
        }
        boolean settlesPositions = request.status() == InstrumentStatus.Delisted && instrument.openInterest() > 0;
        if (settlesPositions && !instrument.trustsIndex(venue.nowNanos())) {
            return RejectReason.StaleIndex;
        }
        setStatus(instrument, request.status());
        return null;
    }

    void setStatus(Instrument instrument, InstrumentStatus status) {
        instrument.setStatus(status);
        distrusted.onChange(instrument);
        feed.updated(instrument);
    }

    public RejectReason onSetFeeds(SetFeedsDecoder request) {
        Instrument instrument = instruments.find(request.instrumentId());
        FeedDeclaration feeds = FeedDeclaration.of(request);
        RejectReason refusal = checkStillListed(instrument);
        if (refusal == null) {
            refusal = feeds.check(state.sessions, instrument.isPerpetual());
        }
        if (refusal == null) {
            feeds.applyTo(instrument.id(), state.feedPrices);
            // One or two pass a front end only on a venue for tests.
            instrument.setTooFewFeeds(instrument.isPerpetual() && feeds.isEmpty() && state.version.active() >= 7);
        }
        return refusal;
    }

    /** The book must come out as one that could have been listed with these limits, so that every amount stays inside 64 bits. */
    public RejectReason onSetLimits(SetLimitsDecoder request) {
        Instrument book = instruments.find(request.instrumentId());
        RejectReason refusal = checkStillListed(book);
        if (refusal != null) {
            return refusal;
        }
        if (!Input.isValid(request.keepsLowerQuantity(), Flag.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        boolean quantityStays = request.maxQuantity() == 0
                || (request.keepsLowerQuantity() == Flag.Yes && request.maxQuantity() > book.maxQuantity());
        long price = request.maxPrice() == 0 ? book.maxPrice() : request.maxPrice();
        long quantity = quantityStays ? book.maxQuantity() : request.maxQuantity();
        long openInterest = request.maxOpenInterest() == 0 ? book.maxOpenInterest() : request.maxOpenInterest();
        refusal = checkLimits(book, book.tickSize(), book.lotSize(), price, quantity, openInterest);
        if (refusal == null) {
            book.setLimits(price, quantity, openInterest);
        }
        return refusal;
    }

    RejectReason checkLimits(Instrument book, long tick, long lot, long price, long quantity, long openInterest) {
        if (price < book.maxPrice()
                || !ListingLimits.allowsLargestOrder(tick, lot, price, quantity, book.upUnbounded(price, quantity))) {
            return RejectReason.InvalidField;
        }
        return book.isPerpetual() ? checkPerpetualLimits(book, price, quantity, openInterest) : null;
    }

    private RejectReason checkPerpetualLimits(Instrument book, long maxPrice, long maxQuantity, long maxOpenInterest) {
        if (!ListingLimits.allowsOpenInterest(maxOpenInterest, maxQuantity)) {
            return RejectReason.InvalidField;
        }
        if (maxOpenInterest < book.openInterest()) {
            return RejectReason.OpenInterestLimit;
        }
        if (maxQuantity < book.maxQuantity() && largestExposure(book) > maxQuantity) {
            return RejectReason.PositionLimit;
        }
        BigInteger before = book.upUnbounded(book.maxPrice(), book.maxOpenInterest());
        return fitsBudget(book.upUnbounded(maxPrice, maxOpenInterest).subtract(before)) ? null : RejectReason.VenueFull;
    }

    /** It visits every account. */
    private long largestExposure(Instrument perpetual) {
        Position position = new Position(state.positions);
        return IntStream.rangeClosed(1, state.accounts.places.count())
                .mapToLong(place -> position.find(state.accounts.places.accountAt(place), perpetual.id())
                        .exposure())
                .max()
                .orElse(0);
    }

    static RejectReason checkStillListed(Instrument instrument) {
        if (instrument == null) {
            return RejectReason.UnknownInstrument;
        }
        return instrument.status() == InstrumentStatus.Delisted ? RejectReason.InstrumentNotOpen : null;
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
        boolean reusesSymbols = state.version.finalised() >= 4;
        if (ids(instruments)
                .mapToObj(instruments::listed)
                .anyMatch(other -> Arrays.equals(other.symbol(), symbol) && !(reusesSymbols && other.isWoundUp()))) {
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
