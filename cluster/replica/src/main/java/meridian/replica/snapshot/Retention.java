package meridian.replica.snapshot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import meridian.platform.NodeConfig;
import meridian.replica.snapshot.SnapshotSources.Copy;

/**
 * Which snapshots to keep.
 *
 * @param base history up to and including this number may be dropped; 0 if none may
 */
record Retention(long base, Set<Long> kept) {
    /**
     * The base is the newest snapshot outside the window that is held twice and has a newer one that is held twice, too.
     * So one lost disk together with one bad snapshot still leaves a way to rebuild.
     *
     * @param copies a snapshot's number once for each holder
     * @param excessThrough the stream is too large unless it is dropped through this number. That narrows the window, as far as
     *     such a pair of snapshots allows
     * @param latestBase nothing after this may be dropped, whatever the rest says
     */
    static Retention of(
            List<Long> copies, int wantedCopies, long windowStart, long excessThrough, long latestBase, int maxKept) {
        TreeSet<Long> safe = new TreeSet<>(copies);
        safe.removeIf(sequence -> Collections.frequency(copies, sequence) < wantedCopies);
        safe.pollLast();
        safe.add(0L);
        long bySize = safe.ceiling(Math.min(excessThrough, safe.last()));
        long base = safe.floor(Math.min(latestBase, Math.max(windowStart, bySize)));

        List<Long> kept = new ArrayList<>(new TreeSet<>(copies).tailSet(base));
        // Thinning where snapshots are densest keeps old ones too, so the base can follow the window.
        while (kept.size() > maxKept) {
            int densest = 1;
            for (int i = 2; i < kept.size() - 2; i++) {
                densest = gapWithout(kept, i) < gapWithout(kept, densest) ? i : densest;
            }
            kept.remove(densest);
        }
        return new Retention(base, Set.copyOf(kept));
    }

    /** Where the snapshotters have machines of their own, copies on one machine count as one. */
    static List<Long> independentCopies(List<Copy> copies, List<NodeConfig> snapshotters) {
        boolean spread = snapshotters.stream().map(NodeConfig::host).distinct().count() > 1;
        return copies.stream()
                .map(copy -> Map.entry(
                        copy.sequence(),
                        spread ? copy.holder().host() : copy.holder().name()))
                .distinct()
                .map(Map.Entry::getKey)
                .toList();
    }

    private static long gapWithout(List<Long> snapshots, int index) {
        return snapshots.get(index + 1) - snapshots.get(index - 1);
    }
}
