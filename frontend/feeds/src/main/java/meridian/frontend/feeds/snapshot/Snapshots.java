package meridian.frontend.feeds.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import meridian.platform.Clock;
import meridian.protocol.sbe.BookView;

/**
 * All who ask for a snapshot while it is being made share it, and a large one is shared for a second more: it splices just as
 * exactly, with a little more replayed after it. Slow readers keep older ones alive, and those have a budget. When that is used up
 * the newest is shared for longer, and then the readers of the oldest are dropped.
 */
public final class Snapshots {
    private static final int LARGE_BYTES = 200_000;
    private static final long SHARE_NANOS = SECONDS.toNanos(1);
    private static final long LONGEST_SHARE_NANOS = SECONDS.toNanos(30);

    private record Key(int instrumentId, BookView view) {}

    private final BookCopies copies;
    private final Clock clock;
    private final long budgetBytes;
    private final Map<Key, Shared> newest = new HashMap<>();
    private final Queue<Shared> large = new ArrayDeque<>();

    /** Those that are still being read, in the order in which they were made. */
    private final TreeMap<Long, Shared> superseded = new TreeMap<>();

    private long supersededBytes;
    private long made;

    /** @param budgetBytes for snapshots that have been superseded; the newest of all books are as large as the venue */
    public Snapshots(BookCopies copies, Clock clock, long budgetBytes) {
        this.copies = copies;
        this.clock = clock;
        this.budgetBytes = budgetBytes;
    }

    /** @param drop ends the connection of a reader that must make way */
    public Claim claim(int instrumentId, BookView view, int owner, Runnable drop) {
        Key key = new Key(instrumentId, view);
        Shared shared = newest.get(key);
        if (shared == null || !shared.mayBeJoined(clock.nanoTime())) {
            if (shared != null) {
                supersede(shared);
            }
            shared = new Shared(key);
            newest.put(key, shared);
        }
        return new Claim(shared, owner, drop);
    }

    public void poll(long nowNanos) {
        while (!large.isEmpty() && nowNanos - large.element().madeAtNanos > SHARE_NANOS) {
            Shared shared = large.remove();
            shared.fresh = false;
            shared.forgetIfUnused();
        }
    }

    public void clear() {
        newest.clear();
        large.clear();
    }

    private void supersede(Shared shared) {
        if (!shared.claims.isEmpty()) {
            superseded.put(shared.order, shared);
            supersededBytes += shared.bytes;
        }
        while (supersededBytes > budgetBytes) {
            for (Claim claim : List.copyOf(superseded.firstEntry().getValue().claims)) {
                claim.release();
                claim.drop.run();
            }
        }
    }

    /** One subscriber's hold on a snapshot, from asking for it until its last byte has been sent. */
    public static final class Claim {
        private final int owner;
        private final Runnable drop;
        private Shared shared;

        private Claim(Shared shared, int owner, Runnable drop) {
            this.shared = shared;
            this.owner = owner;
            this.drop = drop;
            shared.claims.add(this);
            shared.job.join(owner);
        }

        /** Null until it has been made, and once it has been released. */
        public Snapshot snapshot() {
            return shared == null ? null : shared.snapshot;
        }

        /** Whoever asks next gets a new one. */
        public void onDamaged() {
            shared.damaged = true;
        }

        public void release() {
            if (shared != null) {
                shared.claims.remove(this);
                shared.job.leave(owner);
                shared.forgetIfUnused();
                shared = null;
            }
        }
    }

    private final class Shared {
        final Key key;
        final Set<Claim> claims = new LinkedHashSet<>();
        final BookCopies.Job job;
        Snapshot snapshot;
        int bytes;
        long order;
        long madeAtNanos;
        boolean fresh;
        boolean damaged;

        Shared(Key key) {
            this.key = key;
            job = copies.copy(key.instrumentId(), key.view() == BookView.Orders, this::onCopied);
        }

        /** That an instrument was not listed is no news to be passed on. */
        boolean mayBeJoined(long nowNanos) {
            if (damaged) {
                return false;
            }
            return snapshot == null
                    || fresh
                    || (bytes > 0
                            && supersededBytes + bytes > budgetBytes
                            && nowNanos - madeAtNanos < LONGEST_SHARE_NANOS);
        }

        void forgetIfUnused() {
            if (claims.isEmpty() && !fresh) {
                newest.remove(key, this);
                supersededBytes -= superseded.remove(order, this) ? bytes : 0;
            }
        }

        private void onCopied(BookCopy copy) {
            snapshot = Snapshot.of(copy);
            bytes = snapshot.refusal() == null ? snapshot.packets().length() : 0;
            order = ++made;
            madeAtNanos = clock.nanoTime();
            fresh = bytes >= LARGE_BYTES;
            if (fresh) {
                large.add(this);
            }
        }
    }
}
