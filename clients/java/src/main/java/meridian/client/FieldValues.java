package meridian.client;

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

    static int within(int value, int max) {
        if (value < 0 || value > max) {
            throw new IllegalArgumentException(value + " is not between 0 and " + max);
        }
        return value;
    }
}
