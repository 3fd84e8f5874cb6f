package meridian.client;

import java.time.Duration;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;

/** Narrows Java's types to the schema's. A value that does not fit is refused, since a cast would name another thing. */
final class FieldValues {
    private FieldValues() {}

    static MessageHeaderEncoder header() {
        return new MessageHeaderEncoder();
    }

    static Flag flag(boolean value) {
        return value ? Flag.Yes : Flag.No;
    }

    static short int16(int value) {
        return (short) within(value, Short.MAX_VALUE);
    }

    static short uint8(int value) {
        return (short) within(value, 0xFF);
    }

    /** A fraction is rounded up, since 0 would turn the thing off. */
    static int millis(Duration time) {
        if (time.isNegative() || time.compareTo(Duration.ofMillis(Integer.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException(time + " is not between 0 and " + Integer.MAX_VALUE + " ms");
        }
        return (int) time.plusMillis(1).minusNanos(1).toMillis();
    }

    static int within(int value, int max) {
        if (value < 0 || value > max) {
            throw new IllegalArgumentException(value + " is not between 0 and " + max);
        }
        return value;
    }
}
