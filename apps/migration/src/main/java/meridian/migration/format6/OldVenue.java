package meridian.migration.format6;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import meridian.migration.MigrationException;
import meridian.migration.Tables;

/**
 * The venue after its last record.
 *
 * @param warnings about output that the old cluster had lost already
 */
public record OldVenue(Tables tables, long chain, List<String> warnings) {
    /**
     * Replays from a snapshot to the end, under the old rules. It starts early enough to make again all output that the archives
     * lack, as far as the stream reaches back. That is at least what the snapshotters had only in memory.
     */
    public static OldVenue replay(OldRelease release, List<OldNode> nodes, OldHistory history, KeptOutput kept)
            throws IOException {
        return new Replay(release, nodes, history).run(kept);
    }

    private static final class Replay {
        private final OldRelease release;
        private final List<OldNode> nodes;
        private final OldHistory history;
        private final List<OldSnapshot> newestFirst;
        private Predicate<OldStamp> isForeign;
        private long applied;

        Replay(OldRelease release, List<OldNode> nodes, OldHistory history) throws IOException {
            this.release = release;
            this.nodes = nodes;
            this.history = history;
            newestFirst = usable(OldSnapshot.heldBy(nodes));
        }

        /** One sound copy of each that the stream vouches for. */
        private List<OldSnapshot> usable(List<OldSnapshot> copies) throws IOException {
            Map<Long, OldSnapshot> usable = new LinkedHashMap<>();
            for (OldSnapshot copy : copies) {
                if (!usable.containsKey(copy.sequence())
                        && history.judge(copy.file(), copy.stamp()) == OldHistory.Verdict.SAME_HISTORY
                        && copy.isSound()) {
                    usable.put(copy.sequence(), copy);
                }
            }
            return List.copyOf(usable.values());
        }

        OldVenue run(KeptOutput kept) throws IOException {
            OldArchives archives = new OldArchives(OldNode.withRole(nodes, "snapshotter"), history, this::isForeign);
            List<OldArchives.Gap> gaps = archives.gaps();
            Optional<OldSnapshot> start = startFor(gaps);
            OldCore core;
            if (start.isPresent()) {
                archives.copyThrough(start.get().stamp(), kept);
                core = OldCore.load(release, start.get().file(), kept);
                applied = start.get().sequence();
            } else {
                core = OldCore.empty(release, kept);
            }
            List<String> warnings = gaps.stream()
                    .filter(gap -> gap.afterSequence() < applied)
                    .map(gap -> "The old archives had lost output of records " + (gap.afterSequence() + 1) + " to "
                            + Math.min(gap.throughSequence(), applied)
                            + ", and the stream no longer reaches back to them.")
                    .toList();
            history.readAfter(applied, block -> {
                apply(block, core);
                kept.onCompleteThrough(applied, block.timeNanos());
            });
            return new OldVenue(core.tables(), core.chain(), warnings);
        }

        private boolean isForeign(OldStamp stamp) {
            if (isForeign == null) {
                isForeign =
                        newestFirst.isEmpty() ? any -> true : newestFirst.get(0).excludes(release);
            }
            return isForeign.test(stamp);
        }

        /** The newest snapshot before the first gap that a replay can fill. Empty stands for the start of history. */
        private Optional<OldSnapshot> startFor(List<OldArchives.Gap> gaps) throws IOException {
            NavigableSet<Long> starts = new TreeSet<>(List.of(0L));
            newestFirst.forEach(snapshot -> starts.add(snapshot.sequence()));
            while (!starts.isEmpty()) {
                long earliest = starts.first();
                long start = starts.floor(gaps.stream()
                        .filter(gap -> gap.throughSequence() > earliest)
                        .mapToLong(gap -> Math.max(gap.afterSequence(), earliest))
                        .findFirst()
                        .orElse(Long.MAX_VALUE));
                long unbrokenAfter = history.unbrokenAfter(start);
                if (unbrokenAfter == start) {
                    return newestFirst.stream()
                            .filter(snapshot -> snapshot.sequence() == start)
                            .findFirst();
                }
                starts.headSet(unbrokenAfter).clear();
            }
            throw new MigrationException(
                    "no replica's directory has a sound, certified snapshot from which the stream goes on."
                            + " Start the old release, have every node ready, run its 'meridian snapshot', and stop it again");
        }

        /** The witnesses certified every snapshot on the way, so the replay must meet each one's chain value. */
        private void apply(OldBlock block, OldCore core) throws IOException {
            for (int index = newestFirst.size() - 1; index >= 0; index--) {
                OldSnapshot certified = newestFirst.get(index);
                if (applied < certified.sequence() && certified.sequence() <= block.lastSequence()) {
                    core.apply(block, applied, certified.sequence());
                    applied = certified.sequence();
                    if (core.chain() != certified.chain()) {
                        throw new MigrationException("the replay differs from " + certified.file()
                                + ". Give --old-release the very release that the cluster ran");
                    }
                }
            }
            core.apply(block, applied, block.lastSequence());
            applied = block.lastSequence();
        }
    }
}
