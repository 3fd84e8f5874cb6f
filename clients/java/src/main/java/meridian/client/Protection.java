package meridian.client;

import java.time.Duration;

/**
 * How much of an account's quotes may be filled within a window before the venue pulls them all. A limit of 0 is no limit.
 *
 * @param maxNotional in atoms of the asset; it counts fills on the books that are quoted in that
 */
public record Protection(Duration window, int maxFills, int assetId, long maxNotional) {
    public static final Protection OFF = within(Duration.ZERO);

    /** It needs at least one limit. The window is at most a minute. */
    public static Protection within(Duration window) {
        return new Protection(window, 0, 0, 0);
    }

    public Protection fills(int most) {
        return new Protection(window, most, assetId, maxNotional);
    }

    public Protection notional(int quoteAssetId, long mostAtoms) {
        return new Protection(window, maxFills, quoteAssetId, mostAtoms);
    }
}
