package meridian.stream.ingress;

import meridian.platform.NodeConfig;
import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a submitter and a sequencer say to each other besides {@link Batch}es.
 *
 * <p>A <em>reign</em> is a stretch of time in which a leader has logged every batch that it was given. A leader that
 * has to drop one ends its reign, and takes nothing more from a link until the submitter has opened the next reign and
 * started again from its oldest uncommitted batch. So no batch overtakes another.
 */
public final class IngressFrames {
    /** The reign of a sequencer that does not lead. */
    public static final long NO_REIGN = 0;

    /** Every sequencer sends its status at least this often. */
    public static final long STATUS_PERIOD_NANOS = 100_000_000;

    /** A submitter that hears no leader says so at least this often. */
    public static final long STRANDED_PERIOD_NANOS = 50_000_000;

    private static final int PRESENT_BYTES = 4;
    private static final int OPEN_BYTES = 8;
    private static final int STATUS_BYTES = 24;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[STATUS_BYTES]);

    public void sendOpen(Link link, long reign) {
        frame.putLong(0, reign);
        link.send(frame, 0, OPEN_BYTES);
    }

    /** Tells a sequencer that does not lead that the submitter can hear it, but no leader. */
    public void sendStranded(Link link) {
        sendOpen(link, NO_REIGN);
    }

    /**
     * Answers a status, so that each sequencer knows who could use it as a leader.
     *
     * @param roles a bit for each of the node's roles, by ordinal
     */
    public void sendPresent(Link link, int roles) {
        frame.putInt(0, roles);
        link.send(frame, 0, PRESENT_BYTES);
    }

    public static int rolesOf(NodeConfig node) {
        return node.roles().stream().mapToInt(role -> 1 << role.ordinal()).sum();
    }

    public static boolean isPresent(int length) {
        return length == PRESENT_BYTES;
    }

    public static int roles(DirectBuffer present, int offset) {
        return present.getInt(offset);
    }

    /** @param committedBatch the link's batches up to this one are on a majority of disks */
    public void sendStatus(Link link, long reign, long term, long committedBatch) {
        frame.putLong(0, reign);
        frame.putLong(8, term);
        frame.putLong(16, committedBatch);
        link.send(frame, 0, STATUS_BYTES);
    }

    /** Shorter than any batch. */
    public static boolean isOpen(int length) {
        return length == OPEN_BYTES;
    }

    public static boolean isStatus(int length) {
        return length == STATUS_BYTES;
    }

    public static long reign(DirectBuffer openOrStatus, int offset) {
        return openOrStatus.getLong(offset);
    }

    public static long term(DirectBuffer status, int offset) {
        return status.getLong(offset + 8);
    }

    public static long committedBatch(DirectBuffer status, int offset) {
        return status.getLong(offset + 16);
    }
}
