package meridian.core.state;

import meridian.protocol.sbe.Side;

public final class Sides {
    private Sides() {}

    static Side of(int sells) {
        return sells == 0 ? Side.Buy : Side.Sell;
    }

    public static Side opposite(Side side) {
        return side == Side.Buy ? Side.Sell : Side.Buy;
    }

    /** The side that closes a position of this size. */
    public static Side closing(long size) {
        return size > 0 ? Side.Sell : Side.Buy;
    }

    public static long signed(Side side, long quantity) {
        return side == Side.Buy ? quantity : -quantity;
    }

    /** Whether an order on this side with this limit would trade at the price. */
    public static boolean reaches(Side side, long limit, long price) {
        return side == Side.Buy ? limit >= price : limit <= price;
    }
}
