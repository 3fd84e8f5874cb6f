package meridian.harness.load;

import java.util.List;
import meridian.reference.check.TwoSeconds;

/**
 * The two seconds after each fault began, which the figures "between faults" leave out.
 *
 * @param beganMillis from the first phase's start
 */
public record FaultWindows(List<Long> beganMillis) {
    public static final FaultWindows NONE = new FaultWindows(List.of());

    private static final long LENGTH_MILLIS = TwoSeconds.NANOS / 1_000_000;

    boolean contain(long millis) {
        for (long began : beganMillis) {
            if (millis >= began && millis < began + LENGTH_MILLIS) {
                return true;
            }
        }
        return false;
    }
}
