package meridian.sequencer.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/**
 * What a member missed while it was away. Being a few entries behind is not enough after an absence, since one entry can hold
 * thousands of records. The consensus thread reviews; any thread may ask.
 */
final class Backlog {
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** Where the leader's log ended when this member found it. That covers all that had been committed. */
    private volatile long upToIndex = UNKNOWN;

    private long leaderTerm;

    void forget() {
        upToIndex = UNKNOWN;
    }

    /** @param heard its peers' recent answers, which may go on coming while no entry does */
    void review(Report own, List<Report> heard) {
        Report leader = Stream.concat(Stream.of(own), heard.stream())
                .filter(member -> member.is(Flag.LEADS) && member.term() >= own.term())
                .max(Comparator.comparingLong(Report::term))
                .orElse(null);
        if (leader == null || own.is(Flag.LEADERLESS) || own.is(Flag.DISK_STUCK)) {
            forget();
        } else if (upToIndex == UNKNOWN || leader.term() != leaderTerm) {
            leaderTerm = leader.term();
            upToIndex = leader.last().index();
        }
    }

    boolean isClearedAt(long appliedIndex) {
        return appliedIndex >= upToIndex;
    }
}
