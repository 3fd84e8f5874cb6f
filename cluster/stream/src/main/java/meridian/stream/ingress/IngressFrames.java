package meridian.stream.ingress;

import java.util.Optional;
import meridian.platform.NodeConfig;
import meridian.protocol.sbe.DiskLevel;

/**
 * The terms on which a submitter and a sequencer talk. Their messages are in {@code links.xml}.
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

    /** Beside the bits of a submitter's roles: its node is a replica that has applied a new record within a second. */
    public static final int FOLLOWS_THE_STREAM = 1 << 30;

    /** Beside those bits: it hears the leader, but its batches do not get there. */
    public static final int BATCHES_MISS_THE_LEADER = 1 << 29;

    /** Beside those bits, two for a relay's disk: 0 if it says nothing, and otherwise its level plus one. */
    static final int RELAYS_DISK_SHIFT = 27;

    private IngressFrames() {}

    /** Empty unless the submitter speaks for a relay's disk. */
    public static Optional<DiskLevel> relaysDiskIn(int roles) {
        int said = roles >> RELAYS_DISK_SHIFT & 3;
        return said == 0 ? Optional.empty() : Optional.of(DiskLevel.get((short) (said - 1)));
    }

    /** A bit for each of the node's roles, by ordinal. */
    public static int rolesOf(NodeConfig node) {
        return node.roles().stream().mapToInt(role -> 1 << role.ordinal()).sum();
    }
}
