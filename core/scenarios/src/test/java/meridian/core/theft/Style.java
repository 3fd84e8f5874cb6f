package meridian.core.theft;

import static meridian.protocol.sbe.SelfTradeRule.CancelResting;
import static meridian.protocol.sbe.TimeInForce.FillOrKill;
import static meridian.protocol.sbe.TimeInForce.GoodTillCancel;
import static meridian.protocol.sbe.TimeInForce.ImmediateOrCancel;
import static meridian.protocol.sbe.TimeInForce.PostOnly;

import java.util.SplittableRandom;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;

/** An order's flags. */
record Style(
        TimeInForce timeInForce, boolean market, boolean reduceOnly, boolean iceberg, SelfTradeRule selfTradeRule) {
    static final Style PLAIN = new Style(GoodTillCancel, false, false, false, CancelResting);
    static final Style CLOSE = new Style(ImmediateOrCancel, true, true, false, CancelResting);

    private static final TimeInForce[] TIMES = {
        GoodTillCancel,
        GoodTillCancel,
        GoodTillCancel,
        GoodTillCancel,
        GoodTillCancel,
        PostOnly,
        ImmediateOrCancel,
        FillOrKill
    };

    static Style draw(SplittableRandom random, int rules) {
        TimeInForce time = TIMES[random.nextInt(TIMES.length)];
        boolean rests = time == GoodTillCancel || time == PostOnly;
        return new Style(
                time,
                !rests && random.nextInt(3) == 0,
                random.nextInt(4) == 0,
                rests && rules >= 2 && random.nextInt(10) == 0,
                SelfTradeRule.get((short) random.nextInt(3)));
    }

    boolean mayRest() {
        return timeInForce == GoodTillCancel || timeInForce == PostOnly;
    }

    @Override
    public String toString() {
        return (timeInForce == GoodTillCancel ? "" : ", " + timeInForce)
                + (reduceOnly ? ", reduce-only" : "")
                + (iceberg ? ", iceberg" : "")
                + (selfTradeRule == CancelResting ? "" : ", " + selfTradeRule);
    }
}
