package meridian.stream.relay;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.net.Source;

/**
 * Listens to every sequencer at once, and yields a block when a majority has sent its digest. One fewer than a majority
 * send headers alone, the leader among them, and the rest send whole blocks. So every majority includes somebody who
 * sent the block, and a sequencer that dies, freezes or lies costs no time at all: there is nothing to switch.
 *
 * <p>With an arbiter the voters are at three places. Each sends only what is committed, so a block then needs as many digests as make a
 * majority at this relay's site, and the other places are asked only if this one cannot supply them.
 */
final class Quorum implements AutoCloseable {
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LEADER_HELP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Node node;
    private final List<NodeConfig> sequencers;
    private final Source[] sources;
    private final Voters voters;
    private final Block[] votes;
    private final boolean[] dissenting;
    private final long[] sorted;
    private final boolean[] distant;
    private final int majorityHere;
    private int leader;
    private long distantHelpUntilNanos;
    private long leaderHelpsUntilNanos;
    private volatile long dissents;

    Quorum(Node node, Network network) {
        this.node = node;
        this.sequencers = node.cluster().nodes(NodeRole.SEQUENCER);
        this.sources = sequencers.stream()
                .map(sequencer -> new Source(node.clock(), network, sequencer.peerAddress()))
                .toArray(Source[]::new);
        this.voters = new Voters(sequencers, sources);
        this.votes = new Block[sources.length];
        this.dissenting = new boolean[sources.length];
        this.sorted = new long[sources.length];
        this.leaderHelpsUntilNanos = node.clock().nanoTime();
        this.distantHelpUntilNanos = leaderHelpsUntilNanos;
        boolean bothSitesVote = node.cluster().bothSitesVote();
        this.majorityHere =
                bothSitesVote ? node.site().nodes(NodeRole.SEQUENCER).size() / 2 + 1 : Integer.MAX_VALUE;
        this.distant = new boolean[sources.length];
        for (int i = 0; i < distant.length; i++) {
            distant[i] = bothSitesVote && !sequencers.get(i).sharesASiteWith(node.config());
        }
        node.admin().counter("sequencer_dissents", "Times a sequencer left the majority's history", () -> dissents);
    }

    /** The block that holds the number, if a majority vouches for it; otherwise null. Valid until the next call. */
    Block blockAt(long sequence) {
        for (int i = 0; i < sources.length; i++) {
            Block block = sources[i].advanceTo(sequence);
            votes[i] = voters.counts(i) ? block : null;
        }
        int needed = digestsNeeded();
        for (int i = 0; i < sources.length; i++) {
            if (votes[i] != null && sources[i].sendsBodies() && votesFor(votes[i].digest()) >= needed) {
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

    private int digestsNeeded() {
        return Math.min(voters.majority(), majorityHere);
    }

    int[] voters() {
        return voters.ids();
    }

    /** The table that a majority reports at this moment, or null. */
    Timelines agreedTimelines(long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            if (isVoting(i, nowNanos) && reportsOf(sources[i].timelines(), nowNanos) >= voters.majority()) {
                return sources[i].timelines();
            }
        }
        return null;
    }

    /** The whole table counts, since a sequencer with damaged memory can begin the right timeline at a wrong number. */
    private int reportsOf(Timelines table, long nowNanos) {
        int count = 0;
        for (int i = 0; i < sources.length; i++) {
            count += isVoting(i, nowNanos)
                            && sources[i].timelines().continues(table)
                            && table.continues(sources[i].timelines())
                    ? 1
                    : 0;
        }
        return count;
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

    /** Reports sequencers whose blocks, early or late, contradict the agreed history, which ends as given. */
    void audit(long lastSequence, long lastDigest, Timelines history) {
        for (int i = 0; i < sources.length; i++) {
            Block block = sources[i].advanceTo(lastSequence);
            if (block == null
                    || sources[i].timelines().supersedes(history)
                    || history.supersedes(sources[i].timelines())) {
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
        voters.review(nowNanos);
        findLeader(nowNanos);
        boolean spareLeader = canSpareLeader(sequence, stalledNanos, nowNanos);
        boolean spareDistant = canSpareDistant(stalledNanos, nowNanos);
        int headersAlone = digestsNeeded() - 1;
        for (int offset = 0; offset < sources.length; offset++) {
            int index = (leader + offset) % sources.length;
            boolean spared = distant[index] && spareDistant;
            Feed feed = !spared && headersAlone-- > 0 ? Feed.HEADERS : Feed.BLOCKS;
            boolean idle = spared || !voters.counts(index) || offset == 0 && spareLeader;
            sources[index].follow(idle ? Feed.STATUS : feed, sequence, nowNanos);
        }
    }

    private boolean canSpareDistant(long stalledNanos, long nowNanos) {
        int here = 0;
        for (int i = 0; i < sources.length; i++) {
            here += !distant[i] && isVoting(i, nowNanos) ? 1 : 0;
        }
        if (stalledNanos > STALL_NANOS) {
            distantHelpUntilNanos = nowNanos + LEADER_HELP_NANOS;
        }
        return here >= digestsNeeded() && nowNanos - distantHelpUntilNanos >= 0;
    }

    private void findLeader(long nowNanos) {
        for (int i = 0; i < sources.length && !isLeading(leader, nowNanos); i++) {
            if (isLeading(i, nowNanos)) {
                leader = i;
            }
        }
    }

    private boolean isLeading(int index, long nowNanos) {
        return sources[index].leads() && isVoting(index, nowNanos);
    }

    /** Even vouching for history makes a sequencer read it, so the leader is asked only if the others cannot do. */
    private boolean canSpareLeader(long sequence, long stalledNanos, long nowNanos) {
        if (head(nowNanos) - sequence <= Source.FAR_BEHIND) {
            return false;
        }
        int others = 0;
        for (int i = 0; i < sources.length; i++) {
            if (i != leader && isVoting(i, nowNanos) && sources[i].has(sequence)) {
                others++;
            }
        }
        if (stalledNanos > STALL_NANOS) {
            leaderHelpsUntilNanos = nowNanos + LEADER_HELP_NANOS;
        }
        return others >= voters.majority() && nowNanos - leaderHelpsUntilNanos >= 0;
    }

    /** The newest number that a majority has, or 0. */
    long head(long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            sorted[i] = isVoting(i, nowNanos) ? -sources[i].lastSequence() : 0;
        }
        return -majorityValue(0);
    }

    /** The first number from the given one on that a majority has, or {@code Long.MAX_VALUE}. */
    long firstAvailable(long sequence, long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            long first = Math.max(sequence, sources[i].oldestSequence());
            sorted[i] = isVoting(i, nowNanos) && sources[i].has(first) ? first : Long.MAX_VALUE;
        }
        return majorityValue(Long.MAX_VALUE);
    }

    /** The number before which a majority no longer needs to keep anything. */
    long retainFrom(long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            sorted[i] = isVoting(i, nowNanos) ? -sources[i].retainFrom() : 0;
        }
        return -majorityValue(0);
    }

    /** Whether every voter can be heard, so that there is nobody left to wait for. */
    boolean allAlive(long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            if (voters.includes(i) && !sources[i].isAlive(nowNanos)) {
                return false;
            }
        }
        return hearsMajority(nowNanos);
    }

    /** Whether a majority can be heard, and none of them has the number. The sequence then simply ends before it. */
    boolean endsBefore(long sequence, long nowNanos) {
        for (int i = 0; i < sources.length; i++) {
            if (isVoting(i, nowNanos) && sources[i].lastSequence() >= sequence) {
                return false;
            }
        }
        return hearsMajority(nowNanos) && !mayAllBeRemoved(nowNanos);
    }

    /** Members that were removed while cut off go on naming each other as voters. They have no leader, and others are out of reach. */
    private boolean mayAllBeRemoved(long nowNanos) {
        boolean anyUnheardOutsider = false;
        for (int i = 0; i < sources.length; i++) {
            if (isLeading(i, nowNanos)) {
                return false;
            }
            anyUnheardOutsider |= !voters.includes(i) && !sources[i].isAlive(nowNanos);
        }
        return anyUnheardOutsider;
    }

    /** For an operator: why no block comes, although the sequence is not known to end before the number. */
    String whyNoMajority(long sequence, long nowNanos) {
        boolean enough = hearsMajority(nowNanos);
        List<String> heard = IntStream.range(0, sources.length)
                .filter(i -> isVoting(i, nowNanos))
                .mapToObj(i -> sequencers.get(i).name() + (enough ? " is at " + sources[i].lastSequence() : ""))
                .toList();
        if (enough && mayAllBeRemoved(nowNanos)) {
            return "no majority of sequencers is known: it hears " + heard
                    + ", none of which leads, and they may have been removed";
        }
        return enough
                ? "no majority of sequencers vouches for " + sequence + ": " + String.join(", ", heard)
                : "no majority of sequencers: it hears " + (heard.isEmpty() ? "no voter" : "only " + heard);
    }

    private boolean hearsMajority(long nowNanos) {
        int heard = 0;
        for (int i = 0; i < sources.length; i++) {
            heard += isVoting(i, nowNanos) ? 1 : 0;
        }
        return heard >= voters.majority();
    }

    /** The least value that a majority is at or under. The cluster file may list too few to make one. */
    private long majorityValue(long otherwise) {
        Arrays.sort(sorted);
        return voters.majority() <= sorted.length ? sorted[voters.majority() - 1] : otherwise;
    }

    private boolean isVoting(int index, long nowNanos) {
        return voters.counts(index) && sources[index].isAlive(nowNanos);
    }

    /** Until the next {@link #follow}. */
    @Override
    public void close() {
        for (Source source : sources) {
            source.close();
        }
    }
}
