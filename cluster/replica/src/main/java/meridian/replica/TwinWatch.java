package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.core.view.NodeView;
import org.agrona.collections.IntHashSet;

/**
 * Notices a second process under this node's ID, such as a replaced machine that has come back, and tells which of the two
 * started later: the sequence shows each its predecessors before its own first announcement.
 */
final class TwinWatch {
    /** A dead predecessor's last announcements can arrive late, but they do not keep coming. */
    private static final int SIGHTINGS = 3;

    private static final int SIGHTINGS_BETWEEN_REPORTS = 60;
    private static final long SHORTEST_SILENCE_NANOS = SECONDS.toNanos(4);
    private static final int SILENCE_SPREAD_MILLIS = 4_000;
    /** Venue time jumps further only over an outage, in which nobody could be heard. */
    private static final long LONGEST_STEP_NANOS = SECONDS.toNanos(1);

    private final int incarnation;
    /** It differs from the twin's, so that two which have each taken the other for the later do not return together. */
    private final long silenceNanos;

    private final IntHashSet predecessors = new IntHashSet();
    private boolean seenSelf;
    private long seenTwinNanos;
    private long watchedNanos;
    private long silentNanos;
    private long sightings;
    private boolean superseded;

    TwinWatch(int incarnation) {
        this.incarnation = incarnation;
        silenceNanos = SHORTEST_SILENCE_NANOS + MILLISECONDS.toNanos(incarnation % SILENCE_SPREAD_MILLIS);
    }

    /**
     * Returns whether it is time to report a twin.
     *
     * @param announced who last announced itself under this ID; null if nobody
     */
    boolean findsTwin(NodeView announced, long venueNanos) {
        silentNanos += Math.min(venueNanos - watchedNanos, LONGEST_STEP_NANOS);
        watchedNanos = venueNanos;
        if (silentNanos > silenceNanos) {
            sightings = 0;
            superseded = false;
        }
        if (announced == null) {
            return false;
        }
        if (announced.incarnation() == incarnation) {
            seenSelf = true;
            return false;
        }
        if (announced.lastAliveNanos() <= seenTwinNanos) {
            return false;
        }
        seenTwinNanos = announced.lastAliveNanos();
        silentNanos = 0;
        if (!seenSelf) {
            predecessors.add(announced.incarnation());
            return false;
        }
        superseded = ++sightings >= SIGHTINGS && !predecessors.contains(announced.incarnation());
        return sightings % SIGHTINGS_BETWEEN_REPORTS == SIGHTINGS;
    }

    /** Whether a later start of this node is alive. */
    boolean isSuperseded() {
        return superseded;
    }
}
