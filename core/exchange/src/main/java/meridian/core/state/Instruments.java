package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.Store;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.Side;

/** The table of instruments. There are few enough for each to have a cursor that stays on its row. */
public final class Instruments extends DenseTable {
    public static final int MAX_ID = 1023;

    private static final int LEAST_BAND_TICKS = 4;

    static final int WIDTH = 32;

    /** A difference of two fees. */
    static final int FEE_RISE_BITS = 11;

    static final int FEE_DISCOUNT_BITS = 7;

    static final Layout LAYOUT = new Layout("instrument", WIDTH).reserve(2, 3, 4);

    // The listing, as it was last amended.
    static final Column KIND = LAYOUT.unsigned("kind", Layout.ENUM_BITS);
    static final Column TICK_SIZE = LAYOUT.unsigned("tickSize", Layout.AMOUNT_BITS);
    static final Column LOT_SIZE = LAYOUT.unsigned("lotSize", Layout.AMOUNT_BITS);
    static final Column MAX_PRICE = LAYOUT.unsigned("maxPrice", Layout.AMOUNT_BITS);
    static final Column MAX_QUANTITY = LAYOUT.unsigned("maxQuantity", Layout.AMOUNT_BITS);
    static final Column LISTING_PRICE = LAYOUT.unsigned("listingPrice", Layout.AMOUNT_BITS);
    static final Column MIN_NOTIONAL = LAYOUT.number("minNotional");
    static final Column MAX_NOTIONAL = LAYOUT.number("maxNotional");
    static final Column MULTIPLIER = LAYOUT.unsigned("multiplier", Layout.AMOUNT_BITS);
    static final Column DIVISOR = LAYOUT.unsigned("divisor", 20);
    static final Column BASE_ATOMS = LAYOUT.unsigned("baseAtoms", 20);
    static final Column BASE_ASSET = LAYOUT.signed("baseAssetId", Short.SIZE);
    static final Column QUOTE_ASSET = LAYOUT.unsigned("quoteAssetId", Layout.SHORT_ID_BITS);
    static final Column PRICE_DECIMALS = LAYOUT.unsigned("priceDecimals", Byte.SIZE);
    static final Column QUANTITY_DECIMALS = LAYOUT.unsigned("quantityDecimals", Byte.SIZE);
    static final Column BAND_BPS = LAYOUT.signed("bandBps", Short.SIZE);
    static final Column MAKER_FEE_BPS = LAYOUT.signed("makerFeeBps", Short.SIZE);
    static final Column TAKER_FEE_BPS = LAYOUT.signed("takerFeeBps", Short.SIZE);
    static final Column MAKER_FEE_DISCOUNT = LAYOUT.unsigned("makerFeeDiscount", FEE_DISCOUNT_BITS);
    static final Column TAKER_FEE_DISCOUNT = LAYOUT.unsigned("takerFeeDiscount", FEE_DISCOUNT_BITS);
    static final Column INITIAL_MARGIN_BPS = LAYOUT.signed("initialMarginBps", Short.SIZE);
    static final Column MAINTENANCE_MARGIN_BPS = LAYOUT.signed("maintenanceMarginBps", Short.SIZE);
    static final Column LIQUIDATION_FEE_BPS = LAYOUT.signed("liquidationFeeBps", Short.SIZE);
    static final Column TIER_QUANTITY = LAYOUT.number("tierQuantity");
    static final Column MAX_OPEN_INTEREST = LAYOUT.number("maxOpenInterest");
    static final Column INDEX_TIMEOUT = LAYOUT.signed("indexTimeoutMillis", Integer.SIZE);
    static final Column[] SYMBOL = LAYOUT.numbers("symbol", ListInstrumentDecoder.symbolLength() / Long.BYTES);

    // These are 0 until the first amendment.
    static final Column AMENDMENTS = LAYOUT.signed("amendments", Integer.SIZE);
    static final Column FEE_RISE = LAYOUT.signed("feeRiseBps", FEE_RISE_BITS);
    static final Column FINEST_LOT = LAYOUT.unsigned("finestLot", Layout.AMOUNT_BITS);

    // The market.
    static final Column STATUS = LAYOUT.unsigned("status", Layout.ENUM_BITS);
    static final Column RULES = LAYOUT.unsigned("rules", Byte.SIZE);
    static final Column FEED_MESSAGES = LAYOUT.inWord(2).number("feedMessages");
    static final Column REFERENCE_PRICE = LAYOUT.unsigned("referencePrice", Layout.AMOUNT_BITS);
    static final Column INDEX_PRICE = LAYOUT.unsigned("indexPrice", Layout.AMOUNT_BITS);
    static final Column INDEX_TIME = LAYOUT.number("indexTimeNanos");
    static final Column SUSPECT_PRICE = LAYOUT.unsigned("suspectPrice", Layout.AMOUNT_BITS);
    static final Column FUNDING_INDEX = LAYOUT.number("fundingIndex");
    static final Column OPEN_INTEREST = LAYOUT.inWord(3).number("openInterest");
    static final Column LAST_TRADE = LAYOUT.inWord(4).number("lastTradePrice");
    static final Column SETTLED_ACCOUNTS = LAYOUT.unsigned("settledAccounts", Layout.ID_BITS);
    static final Column WOUND_UP = LAYOUT.unsigned("woundUp", Layout.FLAG_BITS);
    static final Column AWAITS_CLOCKS = LAYOUT.unsigned("awaitsClocks", Layout.FLAG_BITS);
    static final Column CLEARED_ACCOUNTS = LAYOUT.unsigned("clearedAccounts", Layout.ID_BITS);
    static final Column TOO_FEW_FEEDS = LAYOUT.unsigned("tooFewFeeds", Layout.FLAG_BITS);

    static final Column DRIFT = LAYOUT.derived("drift", Long.SIZE);
    static final Column QUORUM_UNTIL = LAYOUT.derived("quorumUntilNanos", Long.SIZE);
    static final Column FIRST_ICEBERG = LAYOUT.derived("firstIceberg", Layout.ROW_BITS);

    final Assets assets;
    final Pricing pricing;

    private final Instrument[] byId = new Instrument[MAX_ID + 1];
    private final BitSet[] byStatus =
            Stream.generate(BitSet::new).limit(InstrumentStatus.values().length).toArray(BitSet[]::new);
    private final BookSide[] sides = new BookSide[2 * byId.length];
    /** For reading ahead: a copy of each side's. */
    final long[] holdingKeys = new long[sides.length];

    private Consumer<Instrument> statusFollower;

    int leastBandTicks;

    Instruments(Store store, Assets assets, Pricing pricing) {
        super(store, LAYOUT);
        this.assets = assets;
        this.pricing = pricing;
    }

    /** Returns the checked instrument, or null if that ID is not listed. */
    public Instrument find(int id) {
        Instrument instrument = id >= 0 && id <= MAX_ID ? byId[id] : null;
        invariant(
                instrument == null
                        ? !exists(id)
                        : isTrusted() || instrument.checked().id() == id,
                "an instrument has its cursor");
        return instrument;
    }

    /** The lowest ID, from this one on, of an instrument with that status, or 0. */
    public int next(InstrumentStatus status, int fromId) {
        return Math.max(0, byStatus[status.ordinal()].nextSetBit(fromId));
    }

    /** Sets who hears of each change of a listed instrument's status. */
    void followStatuses(Consumer<Instrument> follower) {
        statusFollower = follower;
    }

    void onNewStatus(Instrument instrument) {
        fileByStatus(instrument);
        statusFollower.accept(instrument);
    }

    private void fileByStatus(Instrument instrument) {
        for (int status = 0; status < byStatus.length; status++) {
            byStatus[status].set(instrument.id(), status == instrument.status().ordinal());
        }
    }

    /** For reading ahead: null unless it is listed, and otherwise unchecked. */
    BookSide peekSide(int id, int sells) {
        return sides[2 * id + sells & sides.length - 1];
    }

    /** Returns the checked instrument that another record names. */
    public Instrument listed(int id) {
        Instrument instrument = find(id);
        invariant(instrument != null, "a record names a listed instrument");
        return instrument;
    }

    /** Starts bringing these instruments into the cache. They need not exist. */
    void touchWhole(Numbers ids) {
        long sum = 0;
        for (int index = 0; index < ids.size; index++) {
            int id = ids.values[index] & MAX_ID;
            if (byId[id] != null) {
                sum += byId[id].touchWhole()
                        + sides[2 * id].bestPrice()
                        + sides[2 * id + 1].bestPrice()
                        + peekKey(id, WIDTH);
            }
        }
        touched = sum;
    }

    /** Likewise, only what it takes to value a position on each of the first so many. */
    void touchForValuing(int[] ids, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Instrument book = byId[ids[index] & MAX_ID];
            sum += book == null ? 0 : book.touchForValuing();
        }
        touched = sum;
    }

    /** The rules' {@code m} is the multiplier over the divisor, one of which is 1. */
    public Instrument list(ListInstrumentDecoder listing, long multiplier, long divisor, long baseAtoms, Venue venue) {
        int id = insert(listing.instrumentId());
        byte[] symbol = new byte[ListInstrumentDecoder.symbolLength()];
        listing.getSymbol(symbol, 0);
        setBytes(id, SYMBOL, symbol);
        set(id, KIND, listing.kind().value());
        setTerms(id, listing);
        set(id, LISTING_PRICE, listing.referencePrice());
        set(id, MULTIPLIER, multiplier);
        set(id, DIVISOR, divisor);
        set(id, BASE_ATOMS, baseAtoms);
        set(id, BASE_ASSET, listing.baseAssetId());
        set(id, QUOTE_ASSET, listing.quoteAssetId());
        set(id, PRICE_DECIMALS, listing.priceDecimals());
        set(id, QUANTITY_DECIMALS, listing.quantityDecimals());
        set(id, STATUS, InstrumentStatus.Open.value());
        set(id, RULES, venue.rules());
        set(id, REFERENCE_PRICE, listing.referencePrice());
        set(id, INDEX_PRICE, listing.referencePrice());
        long observedNanos = listing.observedAt() == 0 ? venue.nowNanos() : listing.observedAt();
        set(id, INDEX_TIME, Math.max(0, Math.min(observedNanos, venue.nowNanos())));
        derive(id);
        pricing.list(listing, venue.nowNanos());
        pricing.noteObservation(id, get(id, INDEX_TIME));
        if (byId[id].isPerpetual()) {
            pricing.startInterval(id, venue.nowNanos(), 0);
        }
        return byId[id];
    }

    /** Takes from the listing only the terms that an amendment has. */
    public void amend(Instrument book, ListInstrumentDecoder listing, long nowNanos) {
        int id = book.id();
        add(id, AMENDMENTS, 1);
        set(id, FEE_RISE, listing.takerFeeBps() - book.listedTakerFeeBps());
        set(
                id,
                FINEST_LOT,
                BigInteger.valueOf(book.finestLot())
                        .gcd(BigInteger.valueOf(listing.lotSize()))
                        .longValueExact());
        setTerms(id, listing);
        pricing.amend(id, listing, nowNanos);
        book.refresh();
    }

    private void setTerms(int id, ListInstrumentDecoder listing) {
        set(id, TICK_SIZE, listing.tickSize());
        set(id, LOT_SIZE, listing.lotSize());
        set(id, MAX_PRICE, listing.maxPrice());
        set(id, MAX_QUANTITY, listing.maxQuantity());
        set(id, MIN_NOTIONAL, listing.minNotional());
        set(id, MAX_NOTIONAL, listing.maxNotional());
        set(id, BAND_BPS, listing.bandBps());
        set(id, MAKER_FEE_BPS, listing.makerFeeBps());
        set(id, TAKER_FEE_BPS, listing.takerFeeBps());
        set(id, MAKER_FEE_DISCOUNT, listing.makerFeeDiscount());
        set(id, TAKER_FEE_DISCOUNT, listing.takerFeeDiscount());
        set(id, INITIAL_MARGIN_BPS, listing.initialMarginBps());
        set(id, MAINTENANCE_MARGIN_BPS, listing.maintenanceMarginBps());
        set(id, LIQUIDATION_FEE_BPS, listing.liquidationFeeBps());
        set(id, INDEX_TIMEOUT, listing.indexTimeoutMillis());
        set(id, TIER_QUANTITY, listing.tierQuantity());
        set(id, MAX_OPEN_INTEREST, listing.maxOpenInterest());
    }

    /** Before version 4, a band could be narrower than a tick. */
    void onVersion(int active) {
        leastBandTicks = active < 4 ? 0 : LEAST_BAND_TICKS;
        forEach(id -> byId[id].refresh());
    }

    @Override
    protected void checkCopies(int from, int to) {
        for (int id = from; id < to; id++) {
            invariant(byId[id] == null || byId[id].copiesMatch(), "an instrument's terms match its row");
        }
    }

    @Override
    protected void derive(int id) {
        byId[id] = new Instrument(this, id);
        fileByStatus(byId[id]);
        sides[2 * id] = byId[id].side(Side.Buy);
        sides[2 * id + 1] = byId[id].side(Side.Sell);
        holdingKeys[2 * id] = sides[2 * id].holdingKey;
        holdingKeys[2 * id + 1] = sides[2 * id + 1].holdingKey;
    }

    public boolean isFrozen(int id) {
        Instrument book = find(id);
        return book != null && book.isFrozen();
    }
}
