package meridian.core.state;

import meridian.protocol.sbe.Side;

/**
 * The bids or the asks of one instrument, in one cache line. Buying and selling differ by arithmetic, since a branch on the side would be a
 * coin toss. All of it is derived.
 */
public final class BookSide {
    /** From the rungs of a side to those of its prices that are off the grid. */
    private static final long OFF_GRID = (2L * (Instruments.MAX_ID + 1)) << Ladder.RANK_BITS;

    public final Instrument instrument;

    /** Finds the position of an order on this side, or for spot the balance that it holds some of. */
    final long holdingKey;

    private byte leftTheGrid;
    private final byte sign;
    private final short heldAsset;
    private BookSide opposite;
    private long bandEdge;
    private long bestPrice;
    private int bestLevel;

    /** Lets damage to the two before it be found. */
    private int bestSum;

    BookSide(Instrument instrument, Side side) {
        this.instrument = instrument;
        this.sign = (byte) Sides.signed(side, 1);
        this.heldAsset = (short)
                (instrument.isPerpetual() || side == Side.Buy ? instrument.quoteAsset() : instrument.baseAsset());
        this.holdingKey = instrument.isPerpetual()
                ? HoldingIndex.key(HoldingIndex.POSITION, instrument.id())
                : heldAsset == Assets.MARGIN_ASSET
                        ? HoldingIndex.NO_KEY
                        : HoldingIndex.key(HoldingIndex.BALANCE, heldAsset);
    }

    void face(BookSide other) {
        opposite = other;
        other.opposite = this;
    }

    public BookSide opposite() {
        return opposite;
    }

    public Side side() {
        return Sides.of(sells());
    }

    /** Is 1 or 0. */
    public int sells() {
        return sign >>> (Integer.SIZE - 1);
    }

    /** Negates an amount for a sell. */
    public long signed(long amount) {
        return sign * amount;
    }

    /** Whether an order on this side with this limit would trade at the price. */
    public boolean reaches(long limit, long price) {
        return signed(limit - price) >= 0;
    }

    /** Of two limits, the one that would trade at fewer prices. */
    public long lessAggressive(long limit, long other) {
        return reaches(limit, other) ? other : limit;
    }

    /** Whether an order on this side at this price would meet a resting one. */
    public boolean crosses(long price) {
        long best = opposite.bestPrice;
        return reaches(price, best) && best != 0;
    }

    /** What an order on this side sets aside. */
    public int heldAsset() {
        return heldAsset;
    }

    /** The most aggressive price that an order may have. */
    public long bandEdge() {
        return bandEdge;
    }

    /** The most aggressive price within this distance of the reference. */
    public long edge(int distanceBps) {
        return edgeAt(Arithmetic.bps(instrument.referencePrice(), distanceBps));
    }

    /** The same for a distance in units of price. */
    public long edgeAt(long reach) {
        long tick = instrument.tickSize();
        long price = instrument.referencePrice() + signed(reach) + sells() * (tick - 1);
        return instrument.clampPrice(price / tick * tick);
    }

    void followReferencePrice(int leastTicks) {
        bandEdge = edgeAt(Math.max(
                leastTicks * instrument.tickSize(), Arithmetic.bps(instrument.referencePrice(), instrument.bandBps())));
    }

    /** Is 0 if the side is empty. */
    public long bestPrice() {
        return bestPrice;
    }

    /** Is {@code NONE} if the side is empty. */
    int bestLevel() {
        return bestLevel;
    }

    void setBest(long price, int level) {
        bestSum += folded(price) + level - folded(bestPrice) - bestLevel;
        bestPrice = price;
        bestLevel = level;
    }

    /** Names a price among all books and sides, with better prices lower on each of the two ladders. */
    long rung(long price) {
        long steps = price / instrument.grid;
        return steps * instrument.grid == price ? origin() - signed(steps) : rungOffGrid(price);
    }

    /** That of the price itself, or of the next better one on the grid. */
    long rungOnGrid(long price) {
        return origin() - signed((price + (1 - sells()) * (instrument.grid - 1)) / instrument.grid);
    }

    /** For reading ahead: on the ladder that the best price is on. */
    long rungBesideBest(long price) {
        return hasLeftTheGrid() && rung(bestPrice) >= OFF_GRID ? rungOffGrid(price) : rungOnGrid(price);
    }

    long rungOffGrid(long price) {
        return OFF_GRID + origin() - signed(price);
    }

    /** For a rung that is about to be occupied. */
    long use(long rung) {
        if (rung >= OFF_GRID && !hasLeftTheGrid()) {
            leftTheGrid++;
            bestSum++;
        }
        return rung;
    }

    boolean hasLeftTheGrid() {
        return leftTheGrid != 0;
    }

    private long origin() {
        return (2L * (instrument.id() + 1 - sells())) << Ladder.RANK_BITS;
    }

    long price(long rung) {
        return rung < OFF_GRID ? Math.abs(rung - origin()) * instrument.grid : Math.abs(rung - OFF_GRID - origin());
    }

    /** It changes only with the instrument's copies, unless a field is damaged. */
    long sum() {
        return holdingKey
                + sign
                + heldAsset
                + bandEdge
                + instrument.grid
                + (folded(bestPrice) + bestLevel + leftTheGrid - bestSum);
    }

    private static int folded(long price) {
        return (int) (price ^ price >>> Integer.SIZE);
    }

    /** Whether an order here gains another asset than cash. Whether its account has that balance already is not asked, since that would cost a cache miss. */
    public boolean mayBringBalance() {
        return opposite().heldAsset() != Assets.MARGIN_ASSET;
    }
}
