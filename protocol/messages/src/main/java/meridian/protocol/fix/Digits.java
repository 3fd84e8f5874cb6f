package meridian.protocol.fix;

import java.util.stream.LongStream;

/** Reads and writes decimal numbers a word at a time. A loop over the digits would be mispredicted for most numbers. An array must go on for a word after them. */
final class Digits {
    /** So many always fit in a long. */
    static final int MOST = 18;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(MOST + 1).toArray();
    private static final long NINE_DIGITS = 100_000_000;
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long ZEROS = '0' * ONES;

    private Digits() {}

    static long tenTo(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** The first place from here that has no digit. There must be one. */
    static int end(byte[] bytes, int from) {
        for (int at = from; ; at += Long.BYTES) {
            long values = (long) Fix.WORDS.get(bytes, at) ^ ZEROS;
            long aboveNine = ((values + (0x80 - 10) * ONES) | values) & (ONES << 7);
            if (aboveNine != 0) {
                return at + (Long.numberOfTrailingZeros(aboveNine) >>> 3);
            }
        }
    }

    /** Of 1 to {@link #MOST} bytes that are all digits. */
    static long read(byte[] bytes, int from, int to) {
        int missing = (from - to) & (Long.BYTES - 1);
        long value = valueOfEight((long) Fix.WORDS.get(bytes, from) << (Byte.SIZE * missing));
        if (to - from > 2 * Long.BYTES) {
            value = value * NINE_DIGITS + valueOfEight((long) Fix.WORDS.get(bytes, to - 2 * Long.BYTES));
        }
        if (to - from > Long.BYTES) {
            value = value * NINE_DIGITS + valueOfEight((long) Fix.WORDS.get(bytes, to - Long.BYTES));
        }
        return value;
    }

    /** Writes a number that is not negative, with leading zeros if need be, and returns where it ends. */
    static int write(byte[] bytes, int at, long value, int atLeast) {
        if (value < NINE_DIGITS && atLeast <= Long.BYTES) {
            return writeUpToEight(bytes, at, value, atLeast);
        }
        long leading = value / NINE_DIGITS;
        int last = write(bytes, at, leading, Math.max(1, atLeast - Long.BYTES));
        Fix.WORDS.set(bytes, last, eightOf(value - leading * NINE_DIGITS) | ZEROS);
        return last + Long.BYTES;
    }

    /** The same with a point before the last so many digits, if there are any. */
    static int writeDecimal(byte[] bytes, int at, long value, int decimals) {
        if (decimals == 0 || decimals >= Long.BYTES) {
            int end = write(bytes, at, value, decimals + 1);
            if (decimals == 0) {
                return end;
            }
            System.arraycopy(bytes, end - decimals, bytes, end - decimals + 1, decimals);
            bytes[end - decimals] = '.';
            return end + 1;
        }
        // The point falls among the last eight digits, so they are worked out once and written on both sides of it.
        long leading = value / NINE_DIGITS;
        long digits = eightOf(value - leading * NINE_DIGITS);
        int beforePoint = Long.BYTES - decimals;
        int from = leading == 0 ? at : write(bytes, at, leading, 1);
        int unwanted = leading == 0 ? Math.min(Long.numberOfTrailingZeros(digits) >>> 3, beforePoint - 1) : 0;
        int point = from + beforePoint - unwanted;
        Fix.WORDS.set(bytes, from, (digits | ZEROS) >>> (Byte.SIZE * unwanted));
        Fix.WORDS.set(bytes, point, (((digits | ZEROS) >>> (Byte.SIZE * beforePoint)) << Byte.SIZE) | '.');
        return point + 1 + decimals;
    }

    private static int writeUpToEight(byte[] bytes, int at, long value, int atLeast) {
        long digits = eightOf(value);
        int unwanted = Math.min(Long.numberOfTrailingZeros(digits) >>> 3, Long.BYTES - atLeast);
        Fix.WORDS.set(bytes, at, (digits | ZEROS) >>> (Byte.SIZE * unwanted));
        return at + Long.BYTES - unwanted;
    }

    /** Splits the number into fours, pairs and digits within one word. */
    private static long eightOf(long value) {
        long upper = (value * 109_951_163) >>> 40; // A division by 10,000.
        long fours = upper | ((value - 10_000 * upper) << 32);
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((fours - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - 10 * tens) << 8);
    }

    /** Joins them again. */
    private static long valueOfEight(long word) {
        long digits = word & (0x0F * ONES);
        long pairs = (10 * digits + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
        long fours = (100 * pairs + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
        return (10_000 * fours + (fours >>> 32)) & 0xFFFF_FFFFL;
    }
}
