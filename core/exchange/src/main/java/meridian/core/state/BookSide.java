package meridian.core.state;

import meridian.protocol.sbe.Side;

/**
 * The bids or the asks of one instrument, in one cache line. Buying and selling differ by arithmetic, since a branch on the side would be a
 * coin toss. All of it is derived.
 */
public final class BookSide {
    public final Instrument instrument;

    /** Finds the position of an order on this side, or for spot the balance that it holds some of. */
    final long holdingKey;

    private final byte sells;
    private final short heldAsset;
    private BookSide opposite;
    private long bandEdge;
    private long bestPrice;
    private int bestLevel;

    /** Lets damage to the two before it be found. */
    private int bestSum;

    BookSide(Instrument instrument, Side side) {
        this.instrument = instrument;
        this.sells = (byte) Sides.sells(side);
        this.heldAsset = (short)
                (instrument.isPerpetual() || side == Side.Buy ? instrument.quoteAsset() : instrument.baseAsset());
        this.holdingKey = instrument.isPerpetual()
                ? HoldingIndex.key(HoldingIndex.POSITION, instrument.id())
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
        return Sides.of(sells);
    }

    /** Is 1 or 0. */
    public int sells() {
        return sells;
    }

    /** Negates an amount for a sell. */
    public long signed(long amount) {
        return (1 - 2L * sells) * amount;
    }

    /** Whether an order on this side with this limit would trade at the price. */
    public boolean reaches(long limit, long price) {
        return signed(limit - price) >= 0;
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
        long tick = instrument.tickSize();
        long reach = Arithmetic.bps(instrument.referencePrice(), distanceBps);
        long price = instrument.referencePrice() + signed(reach) + sells * (tick - 1);
        return instrument.clampPrice(price / tick * tick);
    }

    void followReferencePrice() {
        bandEdge = edge(instrument.bandBps());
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

    /** Names a price among all books and sides, with better prices lower. */
    long rung(long price) {
        return ((2L * (instrument.id() + 1 - sells)) << Ladder.RANK_BITS) - signed(price / instrument.tickSize());
    }

    long price(long rung) {
        return Math.abs(rung - ((2L * (instrument.id() + 1 - sells)) << Ladder.RANK_BITS)) * instrument.tickSize();
    }

    /** It changes only with the instrument's copies, unless a field is damaged. */
    long sum() {
        return holdingKey + sells + heldAsset + bandEdge + (folded(bestPrice) + bestLevel - bestSum);
    }

    private static int folded(long price) {
        return (int) (price ^ price >>> Integer.SIZE);
    }
}
