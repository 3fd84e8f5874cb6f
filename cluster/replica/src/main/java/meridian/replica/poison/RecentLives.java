package meridian.replica.poison;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import meridian.platform.Node;
import meridian.platform.disk.BootPages;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far each of a replica's last processes on this boot has got. One that died before it came to a poisoned record has left no other
 * sign that it never attested that.
 */
final class RecentLives {
    private static final int LIVES = 64;
    /** The number of lives so far, and then a ring with each one's incarnation and the last record that it applied. */
    static final int BYTES = (1 + 2 * LIVES) * Long.BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(RecentLives.class);

    private final UnsafeBuffer words;
    private final long life;

    RecentLives(UnsafeBuffer words, int incarnation) {
        this.words = words;
        life = words.getLong(0);
        words.putLongVolatile(incarnationAt(life), incarnation);
        words.putLongVolatile(appliedAt(life), 0);
        words.putLongVolatile(0, life + 1);
    }

    /** Without shared memory, it knows only of this process. */
    static RecentLives of(Node node) {
        try {
            return new RecentLives(
                    new BootPages(Path.of("/dev/shm"), "meridian-replica-", BYTES).of(node), node.incarnation());
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn("after a restart, this replica may be unable to vote on a poisoned record", e);
            return new RecentLives(new UnsafeBuffer(ByteBuffer.allocateDirect(BYTES)), node.incarnation());
        }
    }

    /** For the core's thread, before anybody hears of it. */
    void onApplied(long sequence) {
        if (sequence > words.getLong(appliedAt(life))) {
            words.putLongRelease(appliedAt(life), sequence);
        }
    }

    /** Whether all those are known, and no process from the first of them on has applied the record. */
    boolean stayedBefore(long sequence, Set<Integer> incarnations) {
        Set<Integer> unknown = new HashSet<>(incarnations);
        for (long each = life;
                each >= 0 && each > life - LIVES && words.getLongVolatile(appliedAt(each)) < sequence;
                each--) {
            unknown.remove((int) words.getLong(incarnationAt(each)));
        }
        return unknown.isEmpty();
    }

    private static int incarnationAt(long life) {
        return (1 + 2 * Math.floorMod(life, LIVES)) * Long.BYTES;
    }

    private static int appliedAt(long life) {
        return incarnationAt(life) + Long.BYTES;
    }
}
