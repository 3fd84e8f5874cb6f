package meridian.sequencer.peer;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/**
 * What a sequencer can tell of disks whose histories have parted, its own included. Raft compares only terms and indices, which two
 * branches can share, so such members do not speak to each other. Any thread may call.
 */
public final class Forks {
    /** No change of members ends in fewer. So a disk with fewer may be from before the cluster grew, and a majority by itself. */
    private static final int FEWEST_VOTERS = 3;

    private final Roll roll;
    private final List<Peer> peers;
    private final List<List<Peer>> otherPlaces;
    private final List<Peer> otherSite;
    private volatile List<Integer> voters = List.of();
    private volatile Timelines committedAtOtherSite = Timelines.NONE;
    private volatile boolean mayBeOutnumbered = true;

    /**
     * @param peers those of this member's own site
     * @param otherPlaces the rest, by their place
     */
    Forks(Roll roll, List<Peer> peers, List<List<Peer>> otherPlaces) {
        this.otherPlaces = otherPlaces;
        otherSite = otherPlaces.stream().flatMap(List::stream).toList();
        this.roll = roll;
        this.peers = peers;
    }

    /** @param ownVoters by this member's own log */
    public void review(List<Integer> ownVoters) {
        voters = ownVoters;
        mayBeOutnumbered = successor().isPresent()
                || !awaited().isEmpty()
                || 2 * ids(Peer::hasAnotherHistory).size() > peers.size() + 1;
    }

    /**
     * The timelines of a site that has been promoted in place of this member's history. A peer of its own site may merely have been told of
     * their promotion first.
     */
    public Optional<Timelines> successor() {
        Timelines own = roll.history().timelines();
        // A promotion that has not begun may have lost to another operator's.
        boolean mayHaveLost =
                own.currentId() < 0 && own.beginsAfter(roll.history().sequence() - 1);
        return Stream.concat(otherSite.stream(), peers.stream().filter(Peer::hasAnotherHistory))
                .map(Peer::history)
                .filter(theirs -> theirs.timelines().supersedes(own)
                        || (mayHaveLost
                                && theirs.forksFrom(roll.history())
                                && theirs.timelines().promotions() == own.promotions()))
                .filter(theirs -> !own.isEmpty() && isDecided(theirs))
                .map(HistoryEnd::timelines)
                .findFirst()
                .or(() -> Optional.of(committedAtOtherSite)
                        .filter(theirs -> theirs.supersedes(own))
                        .filter(theirs -> !own.isEmpty() && theirs.supersedes(newest().timelines())));
    }

    /** A relay knows only of promotions that have begun. For the consensus thread only. */
    public void onOtherSitesRelay(HistoryEnd end) {
        if (end.timelines().supersedes(committedAtOtherSite)) {
            committedAtOtherSite = end.timelines();
        }
    }

    /** How far the other site has come on a history that has parted from this member's, or 0. */
    public long otherSitesForkedEnd() {
        return otherSite.stream()
                .filter(Peer::hasAnotherHistory)
                .mapToLong(peer -> peer.history().sequence())
                .max()
                .orElse(0);
    }

    /** A promotion that was interrupted may have reached only a minority, and the old site may rightly have gone on. */
    private boolean isDecided(HistoryEnd promoted) {
        return !promoted.timelines().beginsAfter(promoted.sequence() - 1)
                || otherPlaces.stream()
                        .anyMatch(place -> 2
                                        * place.stream()
                                                .filter(peer -> peer.history().timelineId() == promoted.timelineId())
                                                .count()
                                > place.size());
    }

    /** Whether the venue's history may be with sequencers that this one's voters can do without. */
    public boolean mayOutnumberIt() {
        return mayBeOutnumbered;
    }

    /** Whether this member's history could lead to more than one of its peers'. */
    public boolean offerItSeveral() {
        return ids(Peer::hasAnotherHistory).isEmpty() && !atOddsWithEachOther().isEmpty();
    }

    /** Of this member's history and those that have not parted from it, the one with the most timelines. */
    public HistoryEnd newest() {
        HistoryEnd own = roll.history();
        return Stream.concat(Stream.of(own), peers.stream().map(Peer::history).filter(theirs -> theirs.includes(own)))
                .max(Comparator.comparingInt(
                        history -> history.timelines().all().size()))
                .orElseThrow();
    }

    /** The peers whose disks end in records that this member's history has given up. For the consensus thread only. */
    public List<Integer> outdated() {
        return ids(Peer::isOnAnOutdatedDisk);
    }

    /** Why nobody should say where history ends until the disks have been looked at. */
    public Optional<String> doubt() {
        String cause = ", so some disk is of an abandoned timeline. Its own goes " + roll.history();
        if (!ids(Peer::hasAnotherHistory).isEmpty()) {
            return Optional.of("sequencers " + ids(Peer::hasAnotherHistory) + " have another history" + cause);
        } else if (offerItSeveral()) {
            return Optional.of("sequencers " + atOddsWithEachOther() + " do not all have the same history" + cause);
        }
        return voters.isEmpty() || awaited().isEmpty()
                ? Optional.empty()
                : Optional.of("its disk has only the voters " + voters + ", so until sequencers " + awaited()
                        + " have answered that they hold no more, it may be an old one");
    }

    /** A greeting no longer counts once this member has taken another way, although a dead peer never sends another. */
    private List<Integer> atOddsWithEachOther() {
        HistoryEnd own = roll.history();
        List<Peer> standing =
                peers.stream().filter(peer -> !own.forksFrom(peer.history())).toList();
        return ids(peer -> standing.contains(peer)
                && standing.stream().anyMatch(other -> other.history().forksFrom(peer.history())));
    }

    private List<Integer> awaited() {
        List<Integer> own = voters;
        return own.size() >= FEWEST_VOTERS
                ? List.of()
                : ids(peer -> !own.contains(peer.id())
                        && !(peer.hasGreeted() && roll.history().includes(peer.history())));
    }

    private List<Integer> ids(Predicate<Peer> test) {
        return peers.stream().filter(test).map(Peer::id).toList();
    }
}
