package meridian.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.core.view.NodeView;

/** Notices a second process under this node's ID, such as a replaced machine that has come back. */
final class TwinWatch {
    /** A dead predecessor's last announcements can arrive late, but they do not keep coming. */
    private static final int SIGHTINGS = 3;

    private static final int SIGHTINGS_BETWEEN_REPORTS = 60;
    private static final long SILENCE_NANOS = SECONDS.toNanos(8);

    private final int incarnation;
    private boolean seenSelf;
    private long seenTwinNanos;
    private long sightings;

    TwinWatch(int incarnation) {
        this.incarnation = incarnation;
    }

    /**
     * Returns whether it is time to report a twin.
     *
     * @param announced who last announced itself under this ID; null if nobody
     */
    boolean findsTwin(NodeView announced) {
        if (announced == null) {
            return false;
        }
        seenSelf |= announced.incarnation() == incarnation;
        if (!seenSelf || announced.incarnation() == incarnation || announced.lastAliveNanos() <= seenTwinNanos) {
            return false;
        }
        sightings = announced.lastAliveNanos() - seenTwinNanos > SILENCE_NANOS ? 1 : sightings + 1;
        seenTwinNanos = announced.lastAliveNanos();
        return sightings % SIGHTINGS_BETWEEN_REPORTS == SIGHTINGS;
    }
}
