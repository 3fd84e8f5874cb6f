package meridian.core.state;

import meridian.protocol.sbe.Side;

/** By arithmetic, since a branch on the side would be a coin toss. */
public final class Sides {
    private static final Side[] BY_SELLS = {Side.Buy, Side.Sell};

    private static final int BUY_CODE = Side.Buy.value();
    private static final int SELL_CODE = Side.Sell.value();

    private Sides() {}

    static Side of(int sells) {
        return BY_SELLS[sells & 1];
    }

    /** Is 1 for a sell and 0 for a buy. */
    public static int sells(Side side) {
        return side.ordinal() & 1;
    }

    public static Side opposite(Side side) {
        return of(~sells(side));
    }

    /** The side that closes a position of this size. */
    public static Side closing(long size) {
        return size > 0 ? Side.Sell : Side.Buy;
    }

    public static long signed(Side side, long quantity) {
        return (1 - 2 * sells(side)) * quantity;
    }

    /** The side as the wire has it. */
    public static int code(int sells) {
        return BUY_CODE + sells * (SELL_CODE - BUY_CODE);
    }
}
