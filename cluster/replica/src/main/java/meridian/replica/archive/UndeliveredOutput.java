package meridian.replica.archive;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.Admin;
import meridian.platform.Node;
import meridian.platform.Setting;

/**
 * Decides how long responses and reports that their owners have not been sent are kept. Nothing can replace them, so they go
 * last, and only after a warning. For one thread at a time, which it blocks on the disk.
 */
final class UndeliveredOutput {
    /** An hour of a day. */
    private static final int WARNING_SHARE = 24;

    /** With less, what is fetched again would soon be dropped again. */
    private static final int REFILL_RESERVES = 2;

    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long NEVER = Long.MIN_VALUE;

    private final ChunkStore store;
    private final Admin admin;
    private final DiskRoom room;
    private final long keepSeconds;
    private final long reserveBytes;
    private final boolean mayDropUncertified;
    /** By a chunk's last record. */
    private final Map<Long, Long> warnedAtNanos = new HashMap<>();

    private long shortSinceNanos = NEVER;
    private long thinnedAgainThrough;
    private long reportedNanos = NEVER;
    private volatile boolean atRisk;
    private volatile long dropped;

    UndeliveredOutput(Node node, ChunkStore store, DiskRoom room) {
        this.store = store;
        this.room = room;
        admin = node.admin();
        keepSeconds = node.cluster().get(Setting.UNDELIVERED_KEEP_S);
        reserveBytes = node.cluster().bytes(Setting.OUTPUT_RESERVE_MB);
        mayDropUncertified = node.cluster().get(Setting.DROP_UNARCHIVED_HISTORY) != 0;
        admin.readiness(
                "archive",
                () -> store.awaitsRoom() ? Optional.of("waiting for room in " + store.directory()) : Optional.empty());
        admin.gauge(
                "undelivered_bytes",
                "Archived output that is kept only because its owners have not been sent it",
                () -> store.holdings().thinnedBytes);
        admin.gauge("undelivered_at_risk", "1 while some of that is about to be dropped", () -> atRisk ? 1 : 0);
        admin.counter("undelivered_chunks_dropped", "Files of it that have been dropped", () -> dropped);
    }

    /** Does one chunk's worth of work, and returns whether there is more. */
    boolean step(long nowNanos) throws IOException {
        if (store.venueSecond() == 0) {
            return false;
        }
        if (store.hasDroppedForRoom() && room.freeBytes() >= REFILL_RESERVES * reserveBytes) {
            store.onRoomAgain();
        }
        List<Chunk> thinned = store.holdings().thinned;
        long free = room.measure();
        boolean shortOfRoom = room.isShort(free);
        if (shortOfRoom != (shortSinceNanos != NEVER)) {
            shortSinceNanos = shortOfRoom ? nowNanos : NEVER;
            thinnedAgainThrough = 0;
        }
        warn(shortOfRoom, thinned.stream().takeWhile(this::isOld).anyMatch(this::hasBeenWarnedOf));
        return (store.isTooLarge() && store.thinOldest())
                || (shortOfRoom && makeRoom(thinned, free, nowNanos))
                || dropWhatIsOld(thinned, nowNanos)
                || (free >= reserveBytes && store.dateOne());
    }

    private void warn(boolean shortOfRoom, boolean old) {
        if (!atRisk && (shortOfRoom || old)) {
            String reason = shortOfRoom ? "the disk is short of room" : "it is near the end of undelivered_keep_s";
            admin.event(
                    "undelivered_at_risk", 0, "output that its owners have not been sent may be dropped: " + reason);
        }
        atRisk = shortOfRoom || old;
    }

    /** First goes what has been delivered since it was thinned, then market data and the rest of what has been delivered. */
    private boolean makeRoom(List<Chunk> thinned, long free, long nowNanos) throws IOException {
        boolean urgent = free < reserveBytes / 2;
        Chunk unchecked = thinned.stream()
                .filter(chunk -> !chunk.isEmpty() && chunk.throughSequence() > thinnedAgainThrough)
                .findFirst()
                .orElse(null);
        if (unchecked != null && !urgent) {
            thinnedAgainThrough = unchecked.throughSequence();
            store.thin(unchecked);
            return true;
        }
        if (free >= reserveBytes) {
            return false;
        }
        if (store.thinOldest()) {
            return true;
        }
        if (!urgent && nowNanos - shortSinceNanos < MINUTE_NANOS) {
            return false;
        }
        String reason = "the disk has less room than output_reserve_mb";
        // The oldest goes first, even if a replay is only just making it.
        boolean replayIsOlder = !thinned.isEmpty() && store.hasUncertifiedBefore(thinned.get(0));
        if (!thinned.isEmpty() && !replayIsOlder) {
            store.crowdOut(thinned.get(0));
            countDropped(thinned.get(0), reason, nowNanos);
            return true;
        }
        Chunk uncertified = mayDropUncertified || replayIsOlder ? store.dropUncertified() : null;
        if (uncertified != null) {
            countDropped(uncertified, reason, nowNanos);
        }
        return uncertified != null;
    }

    /** The warning is timed by this machine's own clock, so that no step of venue time can cut it short. */
    private boolean dropWhatIsOld(List<Chunk> thinned, long nowNanos) throws IOException {
        for (int i = 0; i < thinned.size() && isOld(thinned.get(i)); i++) {
            Chunk chunk = thinned.get(i);
            if (!chunk.isEmpty() && warnedAtNanos.putIfAbsent(chunk.throughSequence(), nowNanos) == null) {
                store.thin(chunk); // Its owners may have come back since.
                return true;
            }
        }
        if (thinned.isEmpty() || ageSeconds(thinned.get(0)) < keepSeconds) {
            return false;
        }
        Chunk oldest = thinned.get(0);
        long warningNanos = TimeUnit.SECONDS.toNanos(keepSeconds) / WARNING_SHARE;
        if (!oldest.isEmpty()
                && nowNanos - warnedAtNanos.getOrDefault(oldest.throughSequence(), nowNanos) < warningNanos) {
            return false;
        }
        store.expire(oldest);
        countDropped(oldest, "it is older than undelivered_keep_s", nowNanos);
        if (!oldest.isEmpty()) {
            // An engine that has stayed away all this time, and through the warning, is taken to be gone for good.
            store.engines().forgetSilentSince(oldest.thinnedAtSecond());
        }
        return true;
    }

    private void countDropped(Chunk chunk, String reason, long nowNanos) {
        warnedAtNanos.remove(chunk.throughSequence());
        if (chunk.isEmpty()) {
            return;
        }
        dropped++;
        if (reportedNanos == NEVER || nowNanos - reportedNanos >= MINUTE_NANOS) {
            reportedNanos = nowNanos;
            admin.event("undelivered_dropped", chunk.throughSequence(), reason);
        }
    }

    private boolean hasBeenWarnedOf(Chunk chunk) {
        return !chunk.isEmpty() && warnedAtNanos.containsKey(chunk.throughSequence());
    }

    private boolean isOld(Chunk chunk) {
        return ageSeconds(chunk) >= keepSeconds - keepSeconds / WARNING_SHARE;
    }

    private long ageSeconds(Chunk chunk) {
        return store.venueSecond() - chunk.thinnedAtSecond();
    }
}
