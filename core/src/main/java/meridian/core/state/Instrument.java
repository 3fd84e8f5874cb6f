package meridian.core.state;

import static meridian.core.state.Instruments.*;

import meridian.core.rules.RuleVersions;
import meridian.core.rules.Rules;
import meridian.core.store.Column;
import meridian.core.view.Listing;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/** One instrument's terms and prices. */
public final class Instrument {
    public static final long BPS = 10_000;

    private final Instruments table;
    private final int id;
    private final Funding funding;

    Instrument(Instruments table, int id) {
        this.table = table;
        this.id = id;
        this.funding = new Funding(table, id);
    }

    public static long fee(long notional, long bps) {
        return notional * bps / BPS;
    }

    public int id() {
        return id;
    }

    public boolean isPerpetual() {
        return get(KIND) == InstrumentKind.Perpetual.value();
    }

    public int baseAsset() {
        return (int) get(BASE_ASSET);
    }

    public int quoteAsset() {
        return (int) get(QUOTE_ASSET);
    }

    public long tickSize() {
        return get(TICK_SIZE);
    }

    public long lotSize() {
        return get(LOT_SIZE);
    }

    public long maxPrice() {
        return get(MAX_PRICE);
    }

    public long maxQuantity() {
        return get(MAX_QUANTITY);
    }

    public long minNotional() {
        return get(MIN_NOTIONAL);
    }

    public long maxNotional() {
        return get(MAX_NOTIONAL);
    }

    public int bandBps() {
        return (int) get(BAND_BPS);
    }

    public int makerFeeBps() {
        return (int) get(MAKER_FEE_BPS);
    }

    public int takerFeeBps() {
        return (int) get(TAKER_FEE_BPS);
    }

    public int initialMarginBps() {
        return (int) get(INITIAL_MARGIN_BPS);
    }

    public int maintenanceMarginBps() {
        return (int) get(MAINTENANCE_MARGIN_BPS);
    }

    public int liquidationFeeBps() {
        return (int) get(LIQUIDATION_FEE_BPS);
    }

    public long notional(long price, long quantity) {
        return price * quantity * get(MULTIPLIER);
    }

    public long baseAtoms(long quantity) {
        return quantity * get(BASE_ATOMS);
    }

    public long clampPrice(long price) {
        return Math.max(tickSize(), Math.min(maxPrice(), price));
    }

    public InstrumentStatus status() {
        return InstrumentStatus.get((short) get(STATUS));
    }

    public void setStatus(InstrumentStatus status) {
        table.set(id, STATUS, status.value());
    }

    public Rules rules() {
        return RuleVersions.get((int) get(RULES));
    }

    public void setRules(Rules rules) {
        table.set(id, RULES, rules.version());
    }

    public long lastFeedNumber() {
        return get(FEED_MESSAGES);
    }

    public long nextFeedNumber() {
        long number = lastFeedNumber() + 1;
        table.set(id, FEED_MESSAGES, number);
        return number;
    }

    /** The middle of the band: a perpetual's mark, or a spot book's last trade or index price. */
    public long referencePrice() {
        return get(REFERENCE_PRICE);
    }

    public long markPrice() {
        return isPerpetual() ? referencePrice() : 0;
    }

    public void setReferencePrice(long price) {
        long tick = tickSize();
        long reach = price * bandBps() / BPS;
        table.set(id, REFERENCE_PRICE, price);
        table.set(id, LOWER_EDGE, clampPrice((price - reach + tick - 1) / tick * tick));
        table.set(id, UPPER_EDGE, clampPrice((price + reach) / tick * tick));
    }

    /** The most aggressive price that an order on this side may have. */
    public long bandEdge(Side side) {
        return side == Side.Buy ? get(UPPER_EDGE) : get(LOWER_EDGE);
    }

    public long indexPrice() {
        return get(INDEX_PRICE);
    }

    public void setIndexPrice(long price, long nowNanos) {
        table.set(id, INDEX_PRICE, price);
        table.set(id, INDEX_TIME, nowNanos);
    }

    public boolean hasStaleIndex(long nowNanos) {
        return isPerpetual() && nowNanos - get(INDEX_TIME) > get(INDEX_TIMEOUT) * 1_000_000;
    }

    public Funding funding() {
        return funding;
    }

    public long fundingIndex() {
        return get(FUNDING_INDEX);
    }

    /** Is 0 if that side is empty. */
    public long bestPrice(Side side) {
        return side == Side.Buy ? get(BEST_BID) : get(BEST_ASK);
    }

    void setBestPrice(Side side, long price) {
        table.set(id, side == Side.Buy ? BEST_BID : BEST_ASK, price);
    }

    /** The mark around which the margin check's shortcut was last worked out. */
    public long anchorPrice() {
        return get(ANCHOR_PRICE);
    }

    public long anchorFundingIndex() {
        return get(ANCHOR_FUNDING_INDEX);
    }

    public void anchor() {
        table.set(id, ANCHOR_PRICE, referencePrice());
        table.set(id, ANCHOR_FUNDING_INDEX, fundingIndex());
    }

    int firstIceberg() {
        return (int) get(FIRST_ICEBERG);
    }

    void setFirstIceberg(int order) {
        table.set(id, FIRST_ICEBERG, order);
    }

    public boolean isWindingUp() {
        return status() == InstrumentStatus.Delisted && get(WOUND_UP) == 0;
    }

    /** Delisting has closed the positions of the accounts up to this ID. */
    public int settledAccounts() {
        return (int) get(SETTLED_ACCOUNTS);
    }

    public void setSettledAccounts(int account) {
        table.set(id, SETTLED_ACCOUNTS, account);
    }

    public void finishWindingUp() {
        table.set(id, WOUND_UP, 1);
    }

    public Listing listing() {
        return new Listing(
                id,
                InstrumentKind.get((short) get(KIND)),
                Symbols.text(table.getBytes(id, SYMBOL)),
                baseAsset(),
                quoteAsset(),
                (int) get(PRICE_DECIMALS),
                (int) get(QUANTITY_DECIMALS),
                tickSize(),
                lotSize(),
                maxPrice(),
                maxQuantity(),
                minNotional(),
                maxNotional(),
                get(LISTING_PRICE),
                bandBps(),
                makerFeeBps(),
                takerFeeBps(),
                initialMarginBps(),
                maintenanceMarginBps(),
                liquidationFeeBps(),
                (int) get(FUNDING_INTERVAL),
                (int) get(INDEX_TIMEOUT),
                get(MULTIPLIER));
    }

    private long get(Column column) {
        return table.get(id, column);
    }
}
