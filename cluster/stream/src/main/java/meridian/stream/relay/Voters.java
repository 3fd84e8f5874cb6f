package meridian.stream.relay;

import java.util.Arrays;
import java.util.List;
import meridian.platform.NodeConfig;
import meridian.stream.block.Timelines;
import meridian.stream.net.Source;

/**
 * Which sequencers vote, as far as a relay believes. Each sequencer reports the voters as of the last entry that it has
 * applied. A list is adopted when a majority of those on it report it, at a later entry than the list before. So one that
 * was removed without hearing of it is outdated by the rest, and no sequencer can change the list by itself.
 */
final class Voters {
    private final List<NodeConfig> sequencers;
    private final Source[] sources;
    private final boolean[] listed;
    private int[] ids = {};
    private long adoptedAtIndex = Long.MIN_VALUE;
    private Timelines adoptedIn = Timelines.NONE;

    /** @param sources one for each sequencer, in the same order */
    Voters(List<NodeConfig> sequencers, Source[] sources) {
        this.sequencers = sequencers;
        this.sources = sources;
        this.listed = new boolean[sources.length];
    }

    void review(long nowNanos) {
        for (Source source : sources) {
            long index = source.appliedIndex();
            if (isLater(source.timelines(), index, nowNanos)
                    && isReported(source.voters(), source.timelines(), index, nowNanos)) {
                adoptedIn = source.timelines();
                adopt(source.voters(), index);
            }
        }
    }

    /** Entries can be compared only within a timeline, since the next may go on from an old log or from another site's. */
    private boolean isLater(Timelines table, long index, long nowNanos) {
        if (table.supersedes(adoptedIn) || adoptedIn.supersedes(table)) {
            return table.supersedes(adoptedIn);
        } else if (table.currentId() == adoptedIn.currentId()) {
            return index > adoptedAtIndex;
        }
        return !adoptedIn.continues(table)
                && (index > adoptedAtIndex || !isReported(ids, adoptedIn, adoptedAtIndex, nowNanos));
    }

    /** Whether a majority of those on the list report it now, in that timeline, at the entry or later. */
    private boolean isReported(int[] list, Timelines table, long index, long nowNanos) {
        int count = 0;
        for (int i = 0; i < sources.length; i++) {
            if (isOn(list, i)
                    && sources[i].isAlive(nowNanos)
                    && sources[i].timelines().currentId() == table.currentId()
                    && sources[i].appliedIndex() >= index
                    && Arrays.equals(sources[i].voters(), list)) {
                count++;
            }
        }
        return count >= majorityOf(list);
    }

    private void adopt(int[] list, long index) {
        ids = list;
        adoptedAtIndex = index;
        for (int i = 0; i < sources.length; i++) {
            listed[i] = isOn(list, i);
        }
    }

    private boolean isOn(int[] list, int sequencer) {
        return Arrays.binarySearch(list, sequencers.get(sequencer).id()) >= 0;
    }

    /** Whether this sequencer, by its place in the cluster file, is a voter. */
    boolean includes(int sequencer) {
        return listed[sequencer];
    }

    /** A voter that cannot yet vouch for its own disk reports no list, and its word does not count meanwhile. */
    boolean counts(int sequencer) {
        return listed[sequencer] && sources[sequencer].voters().length > 0;
    }

    /** The array never changes. */
    int[] ids() {
        return ids;
    }

    int majority() {
        return majorityOf(ids);
    }

    /** One sequencer is believed alone only where the cluster file has no other. */
    private int majorityOf(int[] list) {
        return Math.max(list.length / 2 + 1, Math.min(2, sources.length));
    }
}
