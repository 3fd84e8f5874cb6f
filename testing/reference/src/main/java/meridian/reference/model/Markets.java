package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetCapacityDecoder;
import meridian.protocol.sbe.SetFeedsDecoder;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;
import meridian.protocol.sbe.SetLimitsDecoder;

/** Operators' requests about assets, instruments and the room on their books (section 9). */
final class Markets {
    private static final Pattern SYMBOL = Pattern.compile("(?![0-9]+\\x00*\\z)[A-Z0-9.-]+\\x00*");
    private static final BigDecimal BUDGET = BigDecimal.valueOf(5 * Terms.MAX_NOTIONAL);

    private final Venue venue;
    private final Auctions auctions;
    private final Delisting delisting;
    private final Set<String> assetSymbols = new HashSet<>();
    private final Map<String, Instrument> newestBySymbol = new HashMap<>();

    Markets(Venue venue, Auctions auctions, Delisting delisting) {
        this.venue = venue;
        this.auctions = auctions;
        this.delisting = delisting;
    }

    void listAsset(ListAssetDecoder request) {
        int id = request.assetId();
        int mostDecimals = id == Numbers.MARGIN_ASSET ? 6 : 12;
        require(between(id, 1, Numbers.MAX_SMALL_ID) && request.decimals() <= mostDecimals, RejectReason.InvalidField);
        String symbol = validSymbol(request::symbol);
        require(!venue.assets.containsKey(id), RejectReason.AlreadyExists);
        require(!assetSymbols.contains(symbol), RejectReason.DuplicateSymbol);
        venue.memory.take(counts -> counts.assets++);
        assetSymbols.add(symbol);
        venue.assets.put(id, new Asset(id, request.decimals()));
    }

    void listInstrument(ListInstrumentDecoder listing) {
        venue.fees.admitDiscounts(listing.makerFeeDiscount(), listing.takerFeeDiscount());
        Holds.requireConfirmedAccess(venue);
        if (listing.auctionMillis() != 0) {
            auctions.checkDuration(listing.auctionMillis());
        }
        int id = listing.instrumentId();
        require(between(id, 1, Numbers.MAX_SMALL_ID) && Numbers.isKnown(listing.kind()), RejectReason.InvalidField);
        String symbol = validSymbol(listing::symbol);
        require(!venue.instruments.containsKey(id), RejectReason.AlreadyExists);
        Instrument namesake = newestBySymbol.get(symbol);
        require(namesake == null || (namesake.finished && venue.finalVersion >= 4), RejectReason.DuplicateSymbol);
        boolean spot = listing.kind() == InstrumentKind.Spot;
        Asset quote = venue.asset(listing.quoteAssetId());
        Asset base = spot ? venue.asset(listing.baseAssetId()) : null;
        int exponent = quote.decimals - listing.priceDecimals() - listing.quantityDecimals();
        require(between(exponent, -6, 12) && (exponent >= 0 || quote.decimals >= 6), RejectReason.InvalidField);
        require(
                spot
                        ? base != quote && between(listing.quantityDecimals(), base.decimals - 6, base.decimals)
                        : quote.id == Numbers.MARGIN_ASSET,
                RejectReason.InvalidField);
        require(
                Terms.of(listing).areWithinLimits(!spot, Multiplier.tenToThe(exponent), listing.referencePrice()),
                RejectReason.InvalidField);

        Instrument instrument = new Instrument(listing, base, quote, venue);
        List<Integer> named = feedIds(listing::feeds);
        instrument.feeds = new Feeds(
                venue, named.isEmpty() ? enabledFeeds() : named, listing.quorum(), listing.allowFewerFeeds(), !spot);
        checkBudget(claim(instrument), Case.LISTING_BEYOND_BUDGET);
        venue.memory.take(counts -> counts.perpetuals += spot ? 0 : 1);
        newestBySymbol.put(symbol, instrument);
        venue.instruments.put(id, instrument);
        if (listing.auctionMillis() == 0) {
            auctions.setStatus(instrument, InstrumentStatus.Open);
        } else {
            venue.count(Case.LISTED_IN_AUCTION);
            auctions.begin(instrument, listing.auctionMillis());
        }
    }

    void setStatus(SetInstrumentStatusDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(request.status().compareTo(InstrumentStatus.Delisted) <= 0, RejectReason.InvalidField);
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        venue.check(
                request.expectedStatus() == 0 || request.expectedStatus() == instrument.status.value(),
                RejectReason.StaleAmendment,
                Case.STATUS_NOT_AS_EXPECTED);
        if (request.status() == InstrumentStatus.Delisted && instrument.perpetual && instrument.openInterest > 0) {
            venue.check(
                    instrument.indexIsTrusted(venue.nowNanos),
                    RejectReason.StaleIndex,
                    Case.DELISTING_ON_UNTRUSTED_INDEX);
        }
        if (request.status() == InstrumentStatus.Open) {
            Holds.requireConfirmedAccess(venue);
            venue.check(!venue.clocksInDoubt, RejectReason.ClocksInDoubt, Case.REFUSED_FOR_DOUBTFUL_CLOCKS);
        }
        require(request.status() != InstrumentStatus.Open || !instrument.isCrossed(), RejectReason.BookCrossed);
        auctions.setStatus(instrument, request.status());
        if (instrument.status == InstrumentStatus.Delisted) {
            delisting.begin(instrument);
        }
    }

    void setFeeds(SetFeedsDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        Feeds feeds = new Feeds(
                venue, feedIds(request::feeds), request.quorum(), request.allowFewerFeeds(), instrument.perpetual);
        feeds.keepPricesOf(instrument.feeds);
        instrument.feeds = feeds;
        instrument.hasTooFewFeeds = venue.version >= 7 && instrument.perpetual && feeds.sessionIds.isEmpty();
    }

    void setLimits(SetLimitsDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        long price = request.maxPrice() != 0 ? request.maxPrice() : instrument.maxPrice;
        long quantity = request.maxQuantity() != 0 ? request.maxQuantity() : instrument.maxQuantity;
        long openInterest = request.maxOpenInterest() != 0 ? request.maxOpenInterest() : instrument.maxOpenInterest;
        require(Numbers.isKnown(request.keepsLowerQuantity()), RejectReason.InvalidField);
        if (request.keepsLowerQuantity() == Flag.Yes && quantity > instrument.maxQuantity) {
            venue.count(Case.LOWER_QUANTITY_KEPT);
            quantity = instrument.maxQuantity;
        }
        require(price % instrument.tick == 0 && quantity >= instrument.lot, RejectReason.InvalidField);
        checkNewLimits(instrument, price, quantity, openInterest);
        venue.countIf(price > instrument.maxPrice, Case.CEILING_RAISED);
        instrument.maxPrice = price;
        instrument.maxQuantity = quantity;
        instrument.maxOpenInterest = openInterest;
    }

    void checkNewLimits(Instrument instrument, long price, long quantity, long openInterest) {
        require(
                between(price, instrument.maxPrice, Terms.MAX_PRICE_OR_QUANTITY)
                        && quantity <= Terms.MAX_PRICE_OR_QUANTITY
                        && instrument
                                        .multiplier
                                        .upUnbounded(price, quantity)
                                        .compareTo(BigDecimal.valueOf(Terms.MAX_NOTIONAL))
                                <= 0,
                RejectReason.InvalidField);
        if (instrument.perpetual) {
            require(between(openInterest, quantity, Terms.MAX_OPEN_INTEREST), RejectReason.InvalidField);
            venue.check(
                    openInterest >= instrument.openInterest,
                    RejectReason.OpenInterestLimit,
                    Case.LIMITS_BELOW_OPEN_INTEREST);
            venue.check(
                    quantity >= instrument.maxQuantity
                            || venue.everyAccount.stream()
                                    .allMatch(account ->
                                            account.position(instrument).exposure() <= quantity),
                    RejectReason.PositionLimit,
                    Case.LIMITS_BELOW_EXPOSURE);
            checkBudget(
                    instrument.multiplier.upUnbounded(price, openInterest).subtract(claim(instrument)),
                    Case.LIMITS_BEYOND_BUDGET);
        }
    }

    private static List<Integer> feedIds(IntUnaryOperator inPlace) {
        return IntStream.range(0, SetFeedsDecoder.feedsLength())
                .map(inPlace)
                .filter(id -> id != 0)
                .boxed()
                .toList();
    }

    private List<Integer> enabledFeeds() {
        return venue.sessions.values().stream()
                .filter(session -> session.kind == SessionKind.PriceFeed && !session.disabled)
                .map(session -> session.id)
                .toList();
    }

    void setCapacity(SetCapacityDecoder request) {
        require(between(request.maxOpenOrders(), 1, 8_000_000), RejectReason.InvalidField);
        if (request.maxOpenOrders() > venue.capacity) {
            venue.memory.check(counts -> counts.mostOrders = Math.max(counts.mostOrders, request.maxOpenOrders()));
        }
        venue.capacity = request.maxOpenOrders();
    }

    /** With its padding. */
    private static String validSymbol(IntUnaryOperator byteAt) {
        StringBuilder symbol = new StringBuilder();
        for (int index = 0; index < ListAssetDecoder.symbolLength(); index++) {
            symbol.append((char) byteAt.applyAsInt(index));
        }
        require(SYMBOL.matcher(symbol).matches(), RejectReason.InvalidField);
        return symbol.toString();
    }

    private void checkBudget(BigDecimal more, Case failure) {
        BigDecimal claimed =
                venue.instruments.values().stream().map(Markets::claim).reduce(more, BigDecimal::add);
        venue.check(claimed.compareTo(BUDGET) <= 0, RejectReason.VenueFull, failure);
    }

    private static BigDecimal claim(Instrument instrument) {
        return instrument.perpetual && !instrument.finished
                ? instrument.multiplier.upUnbounded(instrument.maxPrice, instrument.maxOpenInterest)
                : BigDecimal.ZERO;
    }
}
