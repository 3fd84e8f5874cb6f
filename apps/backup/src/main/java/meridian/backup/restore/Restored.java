package meridian.backup.restore;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.numbering.SessionNumbers;
import meridian.stream.block.Timelines;

/**
 * The venue as a backup has it after one record.
 *
 * @param startsAfter the stream has the records after this one
 * @param provedThrough up to here the hashes are known to be those that the venue certified
 * @param damagedOldOutput an object from before the retention period, which is left out with all older output
 */
public record Restored(
        Core core,
        long startsAfter,
        long digest,
        long retainFrom,
        long provedThrough,
        Optional<String> damagedOldOutput) {
    Restored passingOver(String damaged) {
        return new Restored(core, startsAfter, digest, retainFrom, provedThrough, Optional.of(damaged));
    }

    public Optional<String> whyNotIn(ClusterConfig cluster) {
        return IntStream.of(core.control().witnesses())
                .filter(id -> cluster.node(id)
                        .filter(node -> node.has(NodeRole.MATCHING))
                        .isEmpty())
                .mapToObj(
                        id -> "node " + id + " is a witness, so the cluster file needs a matching replica with that ID")
                .findFirst();
    }

    Timelines timelines() {
        return new Timelines(core.control().timelines().stream()
                .map(timeline ->
                        new Timelines.Timeline(timeline.id(), timeline.firstSequence(), timeline.startedNanos()))
                .toList());
    }

    /** The core counts each session's logins and requests just as the sequencers do. */
    NumberingState numbering() {
        List<SessionNumbers> sessions = new ArrayList<>();
        for (int id = 1; id <= core.highestSessionId(); id++) {
            SessionView session = core.session(id);
            if (session != null && session.epoch() > 0) {
                sessions.add(
                        new SessionNumbers(id, session.epoch(), session.loggedIn(), session.nextClientOrderId() - 1));
            }
        }
        return SessionNumbers.stateOf(sessions, core.sequence(), digest, core.timeNanos(), retainFrom, timelines());
    }
}
