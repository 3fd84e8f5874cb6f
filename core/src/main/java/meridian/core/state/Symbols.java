package meridian.core.state;

import java.nio.charset.StandardCharsets;

public final class Symbols {
    private Symbols() {}

    /** A symbol on the wire is padded with zero bytes. */
    public static String text(byte[] padded) {
        return new String(padded, StandardCharsets.US_ASCII).split("\0", -1)[0];
    }
}
