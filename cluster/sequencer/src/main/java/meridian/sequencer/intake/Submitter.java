package meridian.sequencer.intake;

import java.util.Optional;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.protocol.sbe.DiskLevel;
import meridian.stream.ingress.IngressFrames;
import meridian.stream.ingress.Window;
import org.agrona.collections.LongArrayQueue;

/** How far one link's batches have got in this reign. */
final class Submitter {
    /** A status costs a packet and a wake-up, and all that waits for it is room in a window. */
    private static final long REPORT_NANOS = 10_000_000;

    /** It goes at once if it frees one part in so many of that window. */
    private static final int PARTS_OF_WINDOW = 8;

    private static final long PRESENT_NANOS = 4 * IngressFrames.STATUS_PERIOD_NANOS;
    private static final long NONE = 0;

    private final Link link;

    /** For each entry in flight, the newest batch that it or an earlier one holds. */
    private final LongArrayQueue logged = new LongArrayQueue();

    /** Likewise, the bytes of all batches up to that one. */
    private final LongArrayQueue loggedBytes = new LongArrayQueue();

    private boolean named;
    private long id;
    private boolean open;
    private long taken;
    private long committed;
    private long reported;
    private long takenBytes;
    private long committedBytes;
    private long reportedBytes;
    private long reportedNanos;
    private boolean complained;
    private long complainedNanos;
    private long strandedSinceNanos;
    private int roles;
    private long heardNanos;

    Submitter(Link link) {
        this.link = link;
    }

    Link link() {
        return link;
    }

    void reset(boolean opensReign, int entriesInFlight) {
        open = opensReign;
        taken = NONE;
        committed = NONE;
        reported = NONE;
        takenBytes = committedBytes = reportedBytes = 0;
        logged.clear();
        loggedBytes.clear();
        for (int i = 0; i < entriesInFlight; i++) {
            logged.addLong(NONE);
            loggedBytes.addLong(0);
        }
    }

    boolean isOpen() {
        return open;
    }

    void onPresent(int newRoles) {
        roles = newRoles;
    }

    void onHeard(long nowNanos) {
        heardNanos = nowNanos;
    }

    /** Whether it runs on a node with this role, and is in touch. A link that has been cut may stay open for long. */
    boolean isPresentAs(NodeRole role, long nowNanos) {
        return (roles & 1 << role.ordinal()) != 0 && nowNanos - heardNanos < PRESENT_NANOS;
    }

    boolean followsTheStream() {
        return (roles & IngressFrames.FOLLOWS_THE_STREAM) != 0;
    }

    /** Empty unless it speaks for a relay's disk. A relay that is slow to speak again has no more room for that. */
    Optional<DiskLevel> relaysDisk() {
        return IngressFrames.relaysDiskIn(roles);
    }

    boolean missesTheLeader() {
        return (roles & IngressFrames.BATCHES_MISS_THE_LEADER) != 0;
    }

    void onStranded(long nowNanos) {
        if (!isComplaining(nowNanos)) {
            strandedSinceNanos = nowNanos;
        }
        complained = true;
        complainedNanos = nowNanos;
    }

    /** One that is back from a partition complains for a moment, until it has found the leader too. */
    boolean isStranded(long nowNanos) {
        return isComplaining(nowNanos)
                && complainedNanos - strandedSinceNanos >= 2 * IngressFrames.STRANDED_PERIOD_NANOS;
    }

    private boolean isComplaining(long nowNanos) {
        return complained && nowNanos - complainedNanos < 3 * IngressFrames.STRANDED_PERIOD_NANOS;
    }

    /**
     * False if a batch has gone missing before this one, or it is another submitter's. A new one costs every sequencer a search of
     * the whole table, so it must cost its sender a connection.
     */
    boolean takes(long submitter, long number, int bytes) {
        if (number <= NONE || (taken != NONE && number != taken + 1) || (named && submitter != id)) {
            return false;
        }
        named = true;
        id = submitter;
        taken = number;
        takenBytes += bytes;
        return true;
    }

    boolean awaitsCommit() {
        return taken != committed;
    }

    void onEntryLogged() {
        logged.addLong(taken);
        loggedBytes.addLong(takenBytes);
    }

    void onEntryCommitted() {
        committed = logged.pollLong();
        committedBytes = loggedBytes.pollLong();
    }

    long untilOwedStatusNanos(long nowNanos) {
        if (committed == reported) {
            return Long.MAX_VALUE;
        }
        boolean freesMuch = committed - reported >= Window.BATCHES / PARTS_OF_WINDOW
                || committedBytes - reportedBytes >= Window.bytesAfter(reportedBytes) / PARTS_OF_WINDOW;
        return freesMuch ? 0 : Math.max(0, REPORT_NANOS - Math.abs(nowNanos - reportedNanos));
    }

    /** Returns the newest committed batch, which is now taken as told. */
    long report(long nowNanos) {
        reported = committed;
        reportedBytes = committedBytes;
        reportedNanos = nowNanos;
        return committed;
    }
}
