package meridian.frontend.web;

import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/** The signed requests that this server has settled, for as long as their windows last. For any thread. */
final class SpentSignatures {
    private static final int DIGITS_KEPT = 16;

    private final NavigableMap<Long, LongHashSet> bySecondOfExpiry = new TreeMap<>();

    synchronized void add(Keyring.Signed request) {
        bySecondOfExpiry
                .headMap(TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis()) - 1)
                .clear();
        bySecondOfExpiry
                .computeIfAbsent(second(request), first -> new LongHashSet())
                .add(digest(request));
    }

    synchronized boolean has(Keyring.Signed request) {
        LongHashSet spent = bySecondOfExpiry.get(second(request));
        return spent != null && spent.contains(digest(request));
    }

    private static long second(Keyring.Signed request) {
        return TimeUnit.MILLISECONDS.toSeconds(request.expiresMillis());
    }

    private static long digest(Keyring.Signed request) {
        return HexFormat.fromHexDigitsToLong(request.signature(), 0, DIGITS_KEPT);
    }
}
