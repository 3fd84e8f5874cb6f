package meridian.reference.check;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * What a run left behind, besides the sequence itself.
 *
 * @param recordings the closed files of every recorder
 * @param recordedAfter records up to this number are history that clients need not have recorded; 0 if there is none
 * @param drainedThrough clients waited for all output up to this record, so anything that they lack is lost
 * @param unrecordedSessions sessions with no recorder behind them, such as an operator's command line
 * @param hashes from every replica that was not deliberately corrupted
 * @param outages the times at which no quorum existed, on the recorders' clock
 */
public record Evidence(
        List<Path> recordings,
        long recordedAfter,
        long drainedThrough,
        Set<Integer> unrecordedSessions,
        List<HashReport> hashes,
        List<Outage> outages) {

    public Evidence {
        outages = outages.stream()
                .sorted(Comparator.comparingLong(Outage::fromNanos))
                .toList();
    }

    public record HashReport(String replica, long sequence, String hash) {}

    public record Outage(long fromNanos, long toNanos) {}
}
