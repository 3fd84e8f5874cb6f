package meridian.client;

import java.util.regex.Pattern;

/** Names an order among all of an account's: by its tag, or else by its session and the reference that it has there. */
public record OrderName(String tag, int sessionId, long orderRef) {
    private static final Pattern TAG = Pattern.compile("[!-~]{1,36}");

    /** Throws {@code IllegalArgumentException} for a text that can be no tag. */
    public static OrderName tag(String tag) {
        if (!TAG.matcher(tag).matches()) {
            throw new IllegalArgumentException("a tag has 1 to 36 printable ASCII characters, and no space");
        }
        return new OrderName(tag, 0, 0);
    }

    public static OrderName of(int sessionId, long orderRef) {
        return new OrderName("", sessionId, orderRef);
    }
}
