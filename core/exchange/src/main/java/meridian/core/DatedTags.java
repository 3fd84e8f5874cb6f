package meridian.core;

import java.util.HexFormat;

/** A tag that is a UUID of version 7 (RFC 9562) says when it was made, so a copy shows its age however it is signed. */
final class DatedTags {
    static final int VERSION_AT = 14;
    static final byte VERSION = '7';
    static final long UNDATED = -1;

    private static final String FORM = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";
    private static final String VARIANTS = "89abAB";

    /** The start of 2026. Other digits in that form, such as a hash's, then hardly ever pass for a time that is over. */
    private static final long EARLIEST_MILLIS = 1_767_225_600_000L;

    private DatedTags() {}

    static long madeMillis(byte[] tag) {
        if (tag[VERSION_AT] != VERSION) {
            return UNDATED;
        }
        long millis = 0;
        for (int at = 0; at < FORM.length(); at++) {
            char wanted = FORM.charAt(at);
            boolean fits = switch (wanted) {
                case 't', 'x' -> HexFormat.isHexDigit(tag[at] & 0xFF);
                case 'v' -> VARIANTS.indexOf(tag[at]) >= 0;
                default -> tag[at] == wanted;
            };
            if (!fits) {
                return UNDATED;
            }
            millis = wanted == 't' ? millis << 4 | HexFormat.fromHexDigit(tag[at]) : millis;
        }
        return millis >= EARLIEST_MILLIS ? millis : UNDATED;
    }
}
