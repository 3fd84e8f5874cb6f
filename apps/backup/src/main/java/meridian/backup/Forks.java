package meridian.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import meridian.backup.place.Place;

/**
 * Finds the parts of the stream that are of an abandoned history. A backup that was frozen with its site may store one more part when it
 * wakes, beside those of the site that has taken over. History forks only where a timeline begins, and the new timeline is the one that
 * stands. Only parts that overlap, or that follow an abandoned one, are read.
 */
final class Forks {
    private record Link(long firstSequence, long previousDigest, long digest, long timelineId, long timeNanos) {}

    /** A branch that has gone on for longer may be the venue, and the other a restored copy. Only a promotion outranks it. */
    private static final int MOST_LATE_PARTS = 2;

    private final Place place;
    private final Set<Long> promotedAfter = new HashSet<>();
    private final List<Names.Part> touching = new ArrayList<>();

    /** The blocks of some of those, by the digest that each follows. */
    private final Map<Names.Part, Map<Long, Link>> links = new HashMap<>();

    /** With the last record that each has in common with the history that stands. */
    private final Map<Names.Part, Long> abandoned = new HashMap<>();

    private Forks(Place place) {
        this.place = place;
    }

    /**
     * Gives each abandoned part, with the record after which its branch began. The parts must come by their first records.
     *
     * @param refusesCopies whether the manifest has addresses. Without them, release 0.4.0 let a restored copy write here
     */
    static Map<Names.Part, Long> abandonedAmong(List<Names.Part> parts, Place place, boolean refusesCopies)
            throws IOException {
        Forks forks = new Forks(place);
        for (Names.Part part : parts) {
            forks.judge(part);
        }
        List<Long> branches = List.copyOf(forks.abandoned.values());
        forks.abandoned
                .values()
                .removeIf(after -> !forks.promotedAfter.contains(after)
                        && (!refusesCopies || Collections.frequency(branches, after) > MOST_LATE_PARTS));
        return forks.abandoned;
    }

    private void judge(Names.Part part) throws IOException {
        touching.removeIf(earlier -> earlier.lastSequence() + 1 < part.firstSequence());
        links.keySet().retainAll(touching);
        List<Names.Part> earlierOnes = List.copyOf(touching);
        touching.add(part);
        for (Names.Part earlier : earlierOnes) {
            if (abandoned.containsKey(earlier) && isOnTheBranchOf(earlier, part)) {
                abandoned.put(part, abandoned.get(earlier));
            }
        }
        for (Names.Part earlier : earlierOnes) {
            if (earlier.lastSequence() >= part.firstSequence()
                    && !abandoned.containsKey(earlier)
                    && !abandoned.containsKey(part)) {
                compare(earlier, part);
            }
        }
    }

    private boolean isOnTheBranchOf(Names.Part lost, Names.Part part) throws IOException {
        Map<Long, Link> own = linksOf(part);
        return linksOf(lost).values().stream()
                .filter(link -> link.firstSequence > abandoned.get(lost))
                .anyMatch(link -> own.containsKey(link.digest) || link.equals(own.get(link.previousDigest)));
    }

    private void compare(Names.Part one, Names.Part other) throws IOException {
        for (Link link : linksOf(one).values()) {
            Link rival = linksOf(other).getOrDefault(link.previousDigest, link);
            if (!rival.equals(link)) {
                long parent = timelineOf(link.previousDigest).orElse(link.timelineId);
                Comparator<Link> rank = Comparator.comparing((Link next) -> next.timelineId != parent)
                        .thenComparing(next -> next.timelineId < 0) // As a promotion's is.
                        .thenComparingLong(Link::timeNanos);
                Link winner = rank.compare(link, rival) < 0 ? rival : link;
                abandoned.put(winner.equals(rival) ? one : other, link.firstSequence - 1);
                if (winner.timelineId < 0) {
                    promotedAfter.add(link.firstSequence - 1);
                }
            }
        }
    }

    private Optional<Long> timelineOf(long digest) throws IOException {
        List<Link> near = new ArrayList<>();
        for (Names.Part part : touching) {
            near.addAll(linksOf(part).values());
        }
        return near.stream()
                .filter(link -> link.digest == digest)
                .map(Link::timelineId)
                .findAny();
    }

    private Map<Long, Link> linksOf(Names.Part part) throws IOException {
        if (!links.containsKey(part)) {
            Map<Long, Link> found = new HashMap<>();
            StreamPart.soundBlocksOf(part, place)
                    .forEach(block -> found.put(
                            block.previousDigest(),
                            new Link(
                                    block.firstSequence(),
                                    block.previousDigest(),
                                    block.digest(),
                                    block.timelineId(),
                                    block.timeNanos())));
            links.put(part, found);
        }
        return links.get(part);
    }
}
