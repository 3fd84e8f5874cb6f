package meridian.replica;

import meridian.core.view.NodeView;

/**
 * Notices a second process under this node's ID, such as a replaced machine that has come back. The sequence cannot say
 * which of the two is wanted, so that is left to an operator.
 */
final class TwinWatch {
    /** A dead predecessor's last announcements can arrive late, but they do not keep coming. */
    private static final int SIGHTINGS = 3;

    private static final int SIGHTINGS_BETWEEN_REPORTS = 60;

    private final int incarnation;
    private long seenAliveNanos;
    private long sightings;

    TwinWatch(int incarnation) {
        this.incarnation = incarnation;
    }

    /** @param announced who last announced itself under this ID, as of this node's next announcement; null if nobody */
    boolean findsTwin(NodeView announced) {
        if (announced == null || announced.incarnation() == incarnation) {
            sightings = 0;
            return false;
        }
        boolean fresh = announced.lastAliveNanos() > seenAliveNanos;
        seenAliveNanos = announced.lastAliveNanos();
        return fresh && ++sightings % SIGHTINGS_BETWEEN_REPORTS == SIGHTINGS;
    }
}
