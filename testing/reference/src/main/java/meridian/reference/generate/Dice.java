package meridian.reference.generate;

import java.util.List;
import java.util.SplittableRandom;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.Side;

/** All of the generator's luck. A hostile roll now and then spoils a value; a tame one never does. */
final class Dice {
    private static final long[] EXTREMES = {
        0,
        1,
        -1,
        2,
        5,
        9,
        10,
        6,
        12,
        13,
        255,
        1_000,
        1_001,
        1_023,
        1_024,
        5_000,
        5_001,
        9_000,
        9_001,
        10_000,
        10_001,
        20_000,
        20_001,
        28_800,
        28_801,
        999_999,
        1_000_000,
        1_000_001,
        8_000_000,
        8_000_001,
        1_000_000_000,
        1_000_000_001,
        1_000_000_000_000L,
        1_000_000_000_001L,
        1_000_000_000_000_000L,
        1_000_000_000_000_001L,
        100_000_000_000_000_000L,
        100_000_000_000_000_001L,
        1_000_000_000_000_000_000L,
        1L << 32,
        1L << 62,
        Short.MAX_VALUE,
        Short.MIN_VALUE,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };

    private final SplittableRandom random;
    final boolean hostile;
    /** One value in this many is spoiled; 0 for none. */
    int spoilOneIn;

    Dice(long seed, boolean hostile) {
        random = new SplittableRandom(seed);
        this.hostile = hostile;
    }

    boolean oneIn(int odds) {
        return random.nextInt(odds) == 0;
    }

    boolean spoils() {
        return hostile && spoilOneIn != 0 && oneIn(spoilOneIn);
    }

    int between(int lowest, int highest) {
        return random.nextInt(lowest, highest + 1);
    }

    /** From 1 to the limit, with every order of magnitude as likely as any other. */
    long scaleUpTo(long limit) {
        long bound = Math.max(1, limit) >> random.nextInt(Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, limit)));
        return random.nextLong(bound / 2, bound) + 1;
    }

    int oneOf(int... values) {
        return values[random.nextInt(values.length)];
    }

    Side side() {
        return oneIn(2) ? Side.Buy : Side.Sell;
    }

    <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** The first few come up far more often than the rest. */
    <T> T favourite(List<T> values) {
        return values.get((int) scaleUpTo(values.size()) - 1);
    }

    long spoil(long value) {
        if (!spoils()) {
            return value;
        }
        return switch (random.nextInt(5)) {
            case 0 -> value + 1;
            case 1 -> value - 1;
            case 2 -> -value;
            default -> EXTREMES[random.nextInt(EXTREMES.length)];
        };
    }

    int spoilInt(long value) {
        return (int) spoil(value);
    }

    short spoilShort(long value) {
        return (short) spoil(value);
    }

    Flag flag(boolean value) {
        return spoils() ? Flag.NULL_VAL : value ? Flag.Yes : Flag.No;
    }

    /** For a fee. Before version 6 it is 0, and nothing is drawn. */
    byte discount(World world, int oneTimeIn) {
        return world.newestVersion() >= 6 && oneIn(oneTimeIn) ? (byte) oneOf(1, 25, 50, 50, 99, 99, 100, -1) : 0;
    }
}
