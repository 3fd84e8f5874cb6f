package meridian.stream.net;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import meridian.platform.Clock;
import meridian.platform.net.Network;
import meridian.protocol.links.Confirmation;
import meridian.protocol.links.Feed;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;

/**
 * Takes blocks from one of several servers, any of which is trusted alone, while the others stand by. It prefers them
 * in the order given, a leader last, and leaves one that brings nothing although another is ahead.
 */
public final class Feeder implements AutoCloseable {
    private static final long LIVE_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long HISTORY_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int NONE = -1;

    private final Source[] sources;
    private final long[] shunnedUntilNanos;
    private final Predicate<Source> believed;
    private int inUse;
    private int current = NONE;
    private long wantedSequence;
    private long waitingSinceNanos;

    /** A server counts only while it passes the test. */
    public Feeder(Clock clock, Network network, List<InetSocketAddress> addresses, Predicate<Source> believed) {
        this.believed = believed;
        sources = addresses.stream().map(at -> new Source(clock, network, at)).toArray(Source[]::new);
        inUse = sources.length;
        shunnedUntilNanos = new long[sources.length];
        Arrays.fill(shunnedUntilNanos, clock.nanoTime());
    }

    /** Only this many of the servers, from the first on, are spoken to from now on. */
    public void useFirst(int servers) {
        inUse = servers;
    }

    /** The source's place among the servers; negative if there is none. */
    public int source() {
        return current;
    }

    /** The authentic block that holds the number, or null. Valid until the next call. */
    public Block blockAt(long sequence, long nowNanos) {
        Block block = current == NONE ? null : sources[current].advanceTo(sequence);
        if (block != null && !block.isAuthentic()) {
            distrust(nowNanos);
            return null;
        }
        return block;
    }

    /** The last block came from a source that is not to be used for a while. */
    public void distrust(long nowNanos) {
        shunnedUntilNanos[current] = nowNanos + SHUN_NANOS;
        sources[current].follow(Feed.STATUS, wantedSequence, nowNanos);
        current = NONE;
    }

    /** Chooses the source; call it after taking what has come. Unless {@code feeding}, all of them stand by. */
    public void follow(long sequence, boolean feeding, long nowNanos) {
        long head = head(nowNanos);
        if (sequence != wantedSequence || head < sequence || current == NONE || sources[current].peek() != null) {
            waitingSinceNanos = nowNanos;
        }
        wantedSequence = sequence;
        // A source that has the number is only reading its disk; one that lacks it has fallen behind.
        boolean reading = current != NONE && sources[current].has(sequence);
        if (nowNanos - waitingSinceNanos > (reading ? HISTORY_PATIENCE_NANOS : LIVE_PATIENCE_NANOS)) {
            shunnedUntilNanos[current] = nowNanos + SHUN_NANOS;
        }
        int chosen = feeding ? choose(sequence, nowNanos) : NONE;
        if (chosen != current) {
            current = chosen;
            waitingSinceNanos = nowNanos;
        }
        for (int i = 0; i < sources.length; i++) {
            if (i < inUse) {
                sources[i].follow(i == current ? Feed.BLOCKS : Feed.STATUS, sequence, nowNanos);
            } else {
                sources[i].close();
            }
        }
    }

    private int choose(long sequence, long nowNanos) {
        int leader = NONE;
        for (int i = 0; i < inUse; i++) {
            Source source = sources[i];
            boolean suits = counts(source, nowNanos)
                    && nowNanos - shunnedUntilNanos[i] >= 0
                    && source.oldestSequence() <= sequence
                    && (i == current || source.isAbreast());
            if (suits && !source.leads()) {
                return i;
            } else if (suits) {
                leader = i;
            }
        }
        return leader;
    }

    private boolean counts(Source source, long nowNanos) {
        return source.isAlive(nowNanos) && believed.test(source);
    }

    /** Whether the source has the sequencers' word for its timelines now. */
    public boolean isSourceCurrent() {
        return current != NONE && sources[current].confirmation() == Confirmation.CURRENT;
    }

    /** Those that the source names. For just after {@link #blockAt} has given a block. */
    public int[] voters() {
        return sources[current].voters();
    }

    /** A table that goes on from that one, from any relay that has had the sequencers' word for it since its start; or null. */
    public Timelines timelinesBeyond(Timelines own, long nowNanos) {
        for (Source source : sources) {
            if (source.isAlive(nowNanos)
                    && source.isConfirmed()
                    && source.timelines().currentId() != own.currentId()
                    && source.timelines().continues(own)) {
                return source.timelines();
            }
        }
        return null;
    }

    /** The table of any relay, believed or not, that has the sequencers' word for it now; null if there is none. */
    public Timelines currentTimelines(long nowNanos) {
        for (Source source : sources) {
            if (source.isAlive(nowNanos) && source.confirmation() == Confirmation.CURRENT) {
                return source.timelines();
            }
        }
        return null;
    }

    public boolean hasSource() {
        return current != NONE;
    }

    /** The newest number that a live source has, or 0. */
    public long head(long nowNanos) {
        long head = 0;
        for (Source source : sources) {
            if (counts(source, nowNanos)) {
                head = Math.max(head, source.lastSequence());
            }
        }
        return head;
    }

    /** The first number from the given one on that a live source has, or {@code Long.MAX_VALUE}. */
    public long firstAvailable(long sequence, long nowNanos) {
        long first = Long.MAX_VALUE;
        for (Source source : sources) {
            long candidate = Math.max(sequence, source.oldestSequence());
            if (counts(source, nowNanos) && source.has(candidate)) {
                first = Math.min(first, candidate);
            }
        }
        return first;
    }

    /** The newest retain-from that a live source has seen. */
    public long retainFrom(long nowNanos) {
        long retainFrom = 0;
        for (Source source : sources) {
            if (counts(source, nowNanos)) {
                retainFrom = Math.max(retainFrom, source.retainFrom());
            }
        }
        return retainFrom;
    }

    public boolean allAlive(long nowNanos) {
        return Source.allAlive(sources, nowNanos);
    }

    @Override
    public void close() {
        for (Source source : sources) {
            source.close();
        }
    }
}
