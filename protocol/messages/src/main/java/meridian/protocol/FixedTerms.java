package meridian.protocol;

import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * A set of the terms that no replace can change, with a byte for each term and a bit for each of its values. A replace by FIX has the set
 * that it rules out in its cargo's {@code orderRef}, which is otherwise unused, and which cluster version 4 ignores.
 */
public final class FixedTerms {
    public static final long REDUCE_ONLY = 1L << 33;

    private static final int TRIGGER_KIND = 0;
    private static final int TRIGGER_SOURCE = 8;
    private static final int TIME_IN_FORCE = 16;
    private static final int SELF_TRADE_RULE = 24;

    private FixedTerms() {}

    public static long bit(TriggerKind kind) {
        return 1L << (TRIGGER_KIND + kind.value());
    }

    public static long bit(TriggerSource source) {
        return 1L << (TRIGGER_SOURCE + source.value());
    }

    public static long bit(TimeInForce timeInForce) {
        return 1L << (TIME_IN_FORCE + timeInForce.value());
    }

    public static long bit(SelfTradeRule rule) {
        return 1L << (SELF_TRADE_RULE + rule.value());
    }

    /** The other values of the same term. */
    public static long allBut(long bit) {
        return (0xFFL << (Long.numberOfTrailingZeros(bit) & -Byte.SIZE)) & ~bit;
    }
}
