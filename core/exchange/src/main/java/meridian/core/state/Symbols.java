package meridian.core.state;

import java.nio.charset.StandardCharsets;

public final class Symbols {
    private Symbols() {}

    /** Narrow, so that no two symbols look alike, and none looks like an ID. */
    public static boolean isValid(byte[] padded) {
        return new String(padded, StandardCharsets.US_ASCII).matches("[0-9]*[A-Z.-][A-Z0-9.-]*\0*");
    }

    /** A symbol on the wire is padded with zero bytes. */
    public static String text(byte[] padded) {
        return new String(padded, StandardCharsets.US_ASCII).split("\0", -1)[0];
    }
}
