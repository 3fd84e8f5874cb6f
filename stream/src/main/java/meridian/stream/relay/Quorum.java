package meridian.stream.relay;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.stream.block.Block;
import meridian.stream.net.Feed;
import meridian.stream.net.Source;

/**
 * Listens to every sequencer at once, and yields a block when a majority has sent its digest. One fewer than a majority
 * send headers alone, the leader among them, and the rest send whole blocks. So every majority includes somebody who
 * sent the block, and a sequencer that dies, freezes or lies costs no time at all: there is nothing to switch.
 */
final class Quorum implements AutoCloseable {
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LEADER_HELP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int LEAST_MEMBERS = 3;

    private final Node node;
    private final List<NodeConfig> sequencers;
    private final Source[] sources;
    private final Block[] votes;
    private final boolean[] dissenting;
    private final long[] sorted;
    private int leader;
    private long leaderHelpsUntilNanos;
    private volatile long dissents;

    Quorum(Node node, Network network) {
        this.node = node;
        this.sequencers = node.cluster().nodes(NodeRole.SEQUENCER);
        this.sources = sequencers.stream()
                .map(sequencer -> new Source(node.clock(), network, sequencer.peerAddress()))
                .toArray(Source[]::new);
        this.votes = new Block[sources.length];
        this.dissenting = new boolean[sources.length];
        this.sorted = new long[sources.length];
        this.leaderHelpsUntilNanos = node.clock().nanoTime();
        node.admin().counter("sequencer_dissents", "Times a sequencer left the majority's history", () -> dissents);
    }

    /** The block that holds the number, if a majority vouches for it; otherwise null. Valid until the next call. */
    Block blockAt(long sequence) {
        for (int i = 0; i < sources.length; i++) {
            Block block = sources[i].advanceTo(sequence);
            votes[i] = sources[i].members() > 0 ? block : null;
        }
        int majority = majority();
        for (int i = 0; i < sources.length; i++) {
            if (votes[i] != null && sources[i].sendsBodies() && votesFor(votes[i].digest()) >= majority) {
                if (votes[i].isAuthentic()) {
                    return votes[i];
                }
                noteDissent(i, sequence, "sent a block that does not have its digest");
                votes[i] = null;
                sources[i].close();
            }
        }
        return null;
    }

    private int votesFor(long digest) {
        int count = 0;
        for (Block vote : votes) {
            if (vote != null && vote.digest() == digest) {
                count++;
            }
        }
        return count;
    }

    /** The largest membership that anybody claims, so that no sequencer can lower the bar by itself. */
    private int majority() {
        int members = LEAST_MEMBERS;
        for (Source source : sources) {
            members = Math.max(members, source.isOpen() ? source.members() : 0);
        }
        return Math.min(members, sources.length) / 2 + 1;
    }

    /** Reports sequencers whose blocks, early or late, contradict the agreed history, which ends as given. */
    void audit(long lastSequence, long lastDigest) {
        for (int i = 0; i < sources.length; i++) {
            Block block = sources[i].advanceTo(lastSequence);
            if (block == null) {
                continue;
            }
            if (block.digest() != lastDigest) {
                noteDissent(i, lastSequence, "has another history than the majority, and is passed over");
            } else if (!sources[i].sendsBodies() || !dissenting[i] || block.isAuthentic()) {
                dissenting[i] = false;
            }
        }
    }

    private void noteDissent(int index, long sequence, String what) {
        if (!dissenting[index]) {
            dissenting[index] = true;
            dissents++;
            node.admin()
                    .event("sequencer_dissent", sequence, sequencers.get(index).name() + " " + what);
        }
    }

    /** Decides who sends what. */
    void follow(long sequence, long stalledNanos, long nowNanos) {
        findLeader(nowNanos);
        boolean spareLeader = canSpareLeader(sequence, stalledNanos, nowNanos);
        int headersAlone = majority() - 1;
        for (int offset = 0; offset < sources.length; offset++) {
            Source source = sources[(leader + offset) % sources.length];
            Feed feed = offset < headersAlone ? Feed.HEADERS : Feed.BLOCKS;
            boolean idle = source.members() == 0 || offset == 0 && spareLeader;
            source.follow(idle ? Feed.STATUS : feed, sequence, nowNanos);
        }
    }

    private void findLeader(long nowNanos) {
        for (int i = 0; i < sources.length && !isLeading(leader, nowNanos); i++) {
            if (isLeading(i, nowNanos)) {
                leader = i;
            }
        }
    }

    private boolean isLeading(int index, long nowNanos) {
        return sources[index].leads() && sources[index].isAlive(nowNanos);
    }

    /** Even vouching for history makes a sequencer read it, so the leader is asked only if the others cannot do. */
    private boolean canSpareLeader(long sequence, long stalledNanos, long nowNanos) {
        if (head(nowNanos) - sequence <= Source.FAR_BEHIND) {
            return false;
        }
        int others = 0;
        for (int i = 0; i < sources.length; i++) {
            if (i != leader && isVoting(sources[i], nowNanos) && sources[i].has(sequence)) {
                others++;
            }
        }
        if (stalledNanos > STALL_NANOS) {
            leaderHelpsUntilNanos = nowNanos + LEADER_HELP_NANOS;
        }
        return others >= majority() && nowNanos - leaderHelpsUntilNanos >= 0;
    }

    /** The newest number that a majority has, or 0. */
    long head(long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            sorted[i] = isVoting(sources[i], nowNanos) ? -sources[i].lastSequence() : 0;
        }
        return -majorityValue();
    }

    /** The first number from the given one on that a majority has, or {@code Long.MAX_VALUE}. */
    long firstAvailable(long sequence, long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            long first = Math.max(sequence, sources[i].oldestSequence());
            sorted[i] = isVoting(sources[i], nowNanos) && sources[i].has(first) ? first : Long.MAX_VALUE;
        }
        return majorityValue();
    }

    /** The number before which a majority no longer needs to keep anything. */
    long retainFrom(long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            sorted[i] = isVoting(sources[i], nowNanos) ? -sources[i].retainFrom() : 0;
        }
        return -majorityValue();
    }

    boolean allAlive(long nowNanos) {
        return Source.allAlive(sources, nowNanos);
    }

    /** The least value that a majority is at or under. */
    private long majorityValue() {
        Arrays.sort(sorted);
        return sorted[majority() - 1];
    }

    private static boolean isVoting(Source source, long nowNanos) {
        return source.members() > 0 && source.isAlive(nowNanos);
    }

    /** Until the next {@link #follow}. */
    @Override
    public void close() {
        for (Source source : sources) {
            source.close();
        }
    }
}
