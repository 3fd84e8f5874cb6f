package meridian.sequencer.rejoin;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import meridian.sequencer.rejoin.Report.Flag;

/**
 * The log with which an override would end history, held against what the members have found at the relays.
 *
 * @param heard the reports that the override goes by, however old
 * @param recent those of them that still say how the relays stand
 */
public record BestLog(List<Report> heard, List<Report> recent) {
    /** The last record that it gives, if a member that has it has said so. */
    public OptionalLong lastSequence() {
        Position best = holder().last();
        return heard.stream()
                .filter(report -> report.last().equals(best))
                .mapToLong(report -> report.ends().logSequence())
                .filter(sequence -> sequence > 0 || best.equals(Position.NONE))
                .max();
    }

    /** A log that lacks nothing speaks for every better one. One that lacks something speaks only for itself. */
    public boolean isComparedWithRelays() {
        Position best = holder().last();
        return recent.stream()
                .filter(report -> !report.is(Flag.RELAYS_UNCHECKED))
                .anyMatch(report -> report.last().equals(best) || !isAnyBehindARelay());
    }

    /**
     * Why history must not end with it. Beside a leader an override ends nothing.
     *
     * @param giveUpTo the last of the relays' records that the operator has agreed to lose, or 0
     */
    public Optional<String> objection(long giveUpTo, IntFunction<String> nodeNames) {
        if (isBesideALeader()) {
            return Optional.empty();
        }
        Report holder = holder();
        String name = nodeNames.apply(holder.id());
        if (!holder.last().equals(Position.NONE)
                && heard.stream().noneMatch(report -> report.last().equals(holder.last()) && report.isVoter())) {
            return Optional.of(
                    name
                            + " has the best log, but is no voter, so no leader could bring that log. If `meridian put-back` is refused too, start it with an empty directory, and put back what the relays hold");
        }
        OptionalLong end = lastSequence();
        Optional<StreamEnds> beyond = recent.stream()
                .filter(report -> report.is(Flag.RELAY_AHEAD))
                .filter(report -> report.last().equals(holder.last())
                        || report.ends().relaySequence() > end.orElse(Long.MAX_VALUE))
                .map(Report::ends)
                .max(Comparator.comparingLong(StreamEnds::relaySequence));
        if (beyond.isEmpty()) {
            return isComparedWithRelays()
                            || giveUpTo >= Math.max(1, furthestRelay().relaySequence())
                    ? Optional.empty()
                    : Optional.of(name + " has the best log, and has not said whether a relay holds more."
                            + " See that it runs and answers, and give the command again");
        }
        StreamEnds relay = beyond.get().relaySequence() > 0 ? beyond.get() : furthestRelay();
        if (giveUpTo >= Math.max(1, relay.relaySequence())) {
            return Optional.empty();
        }
        boolean canBePutBack = recent.stream().noneMatch(report -> report.is(Flag.ONLY_SIGHTED));
        return Optional.of(nodeNames.apply(relay.relayId()) + (canBePutBack ? " holds" : " has seen")
                + " records up to " + relay.relaySequence()
                + " that the best log lacks, and clients may have heard of them. That log is " + name + "'s"
                + (end.isPresent() ? ", and ends at record " + end.getAsLong() : "")
                + (canBePutBack
                        ? ". Restore them with `meridian put-back " + name + "`"
                        : ". No relay holds them, but a backup may")
                + ". To lose them for good, add --give-up-to "
                + relay.relaySequence());
    }

    public boolean isBesideALeader() {
        return recent.stream().anyMatch(report -> report.is(Flag.LEADS));
    }

    private boolean isAnyBehindARelay() {
        return recent.stream().anyMatch(report -> report.is(Flag.RELAY_AHEAD));
    }

    private StreamEnds furthestRelay() {
        return recent.stream()
                .map(Report::ends)
                .max(Comparator.comparingLong(StreamEnds::relaySequence))
                .orElse(StreamEnds.UNKNOWN);
    }

    /** Of equal logs, the lowest ID is the one that takes a put-back. */
    private Report holder() {
        return heard.stream()
                .max(Comparator.comparing(Report::last).thenComparing(Report::id, Comparator.reverseOrder()))
                .orElseThrow();
    }
}
