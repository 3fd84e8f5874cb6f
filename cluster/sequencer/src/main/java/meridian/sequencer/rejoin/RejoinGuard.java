package meridian.sequencer.rejoin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.stream.block.HistoryEnd;

/**
 * Keeps a member whose disk may be old or empty from breaking a promise that it has forgotten. Every start is suspect,
 * since a stale disk looks healthy from inside, unless the {@link BootMemory} vouches for it.
 *
 * <p>The member takes no part in Raft until a survey of its peers has given it a <em>floor</em>: a term and a log
 * position that cover everything it could have promised or acknowledged. From then on it behaves as if it had voted in
 * that term and its log reached that position, and it does not stand until its log really does. The argument is in
 * {@code journal/011}, the model in {@code docs/models/rejoin.pml}. Any thread may call.
 */
public final class RejoinGuard {
    private static final String FIRST_ANSWERS = "the first answers of its peers";
    private static final String THE_RELAYS = "the relays to say how far the stream went";

    private static final String FOREIGN_LOG =
            "an operator: its log has entries that the leader of their term never wrote, so it is not the venue's. Start it with an empty directory";

    private final BootMemory memory;
    private boolean mayResume = true;
    private boolean founding;
    private boolean lostData;
    private boolean surveyed;
    private boolean trusted;
    private boolean overridden;
    private boolean foreign;
    private long floorTerm;
    private Position recovery = Position.NONE;
    private List<Integer> outdated = List.of();
    private Position floor = Position.NONE;
    private String waitingFor = FIRST_ANSWERS;

    /** @param founding the operator says that the cluster is new, so that empty disks have lost nothing */
    public RejoinGuard(boolean founding) {
        this(founding, BootMemory.none());
    }

    public RejoinGuard(boolean founding, BootMemory memory) {
        this.founding = founding;
        this.memory = memory;
    }

    public BootMemory memory() {
        return memory;
    }

    /**
     * At a start with an undamaged log: needs no survey if the disk holds the entry that the last process on this boot fsynced last.
     * Returns whether it did.
     */
    public synchronized boolean resume(Predicate<BootMemory.Promises> heldOnDisk) {
        Optional<BootMemory.Promises> kept =
                memory.recalled().filter(promises -> mayResume && heldOnDisk.test(promises));
        mayResume = false;
        if (kept.isPresent()) {
            floorTerm = kept.get().term();
            surveyed = true;
            trust();
        }
        return kept.isPresent();
    }

    /** Forgets the survey: whatever is on the disk now has to be vouched for again. */
    public synchronized void distrust(boolean knownToHaveLostData) {
        memory.breakSeal();
        mayResume = false;
        lostData |= knownToHaveLostData;
        surveyed = false;
        overridden = false;
        trusted = false;
        floor = Position.NONE;
    }

    /** The leader has another entry than this member under the same term and index. The member takes no part from now on. */
    public synchronized void onForeignLog() {
        distrust(true);
        foreign = true;
        waitingFor = FOREIGN_LOG;
    }

    /** Beside any log with entries, its own or a peer's, an empty disk is a lost one, whatever the operator said. */
    public synchronized void onLogSeen(Position last) {
        founding &= last.equals(Position.NONE);
    }

    /** The member remembers, although its log is about to be read again and may come back shorter. */
    public synchronized void remember(Position last) {
        memory.breakSeal();
        if (floor.isBefore(last)) {
            floor = last;
        }
        trusted = false;
    }

    /**
     * What the greetings have shown.
     *
     * @param newest the history that leads furthest on from this member's
     * @param outdatedPeers those whose disks end in records that its history has given up. They count as empty ones that have answered
     */
    public synchronized void onHistories(HistoryEnd newest, List<Integer> outdatedPeers) {
        recovery = Position.beyond(newest);
        outdated = outdatedPeers;
    }

    /** @param peers the newest report of each peer that has answered since the last {@link #distrust} */
    public synchronized void consider(Report own, Collection<Report> peers) {
        onLogSeen(own.last());
        if (trusted || foreign) {
            return;
        }
        peers.forEach(peer -> onLogSeen(peer.last()));
        // A peer that counts other lives than we do may yet be acting on the word of a machine that has been replaced.
        List<Report> reports = new ArrayList<>(peers);
        reports.removeIf(peer -> !peer.lives().equals(own.lives()));
        reports.add(own);
        // A newcomer may have been sent entries that no member kept, and may not know who the members are.
        Report best = mostAdvanced(reports.stream()
                .filter(report -> report == own || report.membership().contains(report.id()))
                .toList());
        Membership membership = best.membership();
        reports.removeIf(report -> report != own && !membership.contains(report.id()));
        if (isConclusive(membership, own, reports)) {
            // A later survey may lower the floor: the first can name a leader's entry that died unwritten with it.
            floor = surveyed && floor.isBefore(best.last()) ? floor : best.last();
            if (!surveyed) {
                floorTerm = highestTerm(reports);
                if (ids(reports, report -> report.is(Flag.LEADS)).isEmpty()
                        && Report.showARestore(membership, reports)) {
                    outrankLostDisks();
                }
            }
            surveyed = true;
        } else if (!peers.isEmpty() && peers.stream().noneMatch(peer -> knows(peer, own))) {
            waitingFor = "its peers to find it at its address. If it has been replaced, stop it";
        }
        if (surveyed && own.last().isBefore(floor)) {
            // If the log that an override went by is gone, no leader can bring it, and the survey's reason stands.
            if (!overridden || !best.last().isBefore(floor)) {
                waitingFor = "a leader to bring its log from " + own.last() + " up to " + floor
                        + ", which it may have acknowledged";
            }
        } else if (surveyed) {
            trust();
        }
    }

    /** The next leader's term is to be later than any on a disk that history goes on without, in case that disk turns up. */
    public synchronized void outrankLostDisks() {
        floorTerm = Math.max(floorTerm, recovery.term());
    }

    private boolean isConclusive(Membership membership, Report own, List<Report> reports) {
        long term = highestTerm(reports);
        Optional<Report> leader = reports.stream()
                .filter(report -> report.is(Flag.LEADS) && report.term() == term)
                .findAny();
        boolean leaderHeard = leader.isPresent();
        // Until its survey ends its log does not grow, so whatever a leader has sent it is in that leader's report.
        if (leaderHeard && !surveyed && leader.get().last().isBefore(own.last())) {
            waitingFor = FOREIGN_LOG;
            return false;
        }
        if (leaderHeard && membership.meetsEveryMajority(ids(reports, report -> report.is(Flag.SURVEYED)))) {
            return true;
        }
        List<Integer> silent = new ArrayList<>(membership.everybody());
        silent.removeAll(ids(reports, report -> true));
        silent.removeAll(outdated);
        if (!silent.isEmpty() || membership.voters().isEmpty()) {
            waitingFor = "sequencers " + silent + ": without them nobody can show that its disk is not an old one";
            return false;
        }
        if (!leaderHeard && !relaysHoldNothingMore(reports)) {
            return false;
        }
        // Beside a log with entries, an empty disk that has not yet taken part is no founder, whatever it was told.
        boolean isNew = mostAdvanced(reports).last().equals(Position.NONE);
        if (isNew && reports.stream().anyMatch(report -> report.is(Flag.FOUNDER))) {
            return true;
        }
        List<Integer> intact = ids(
                reports,
                report -> !report.is(Flag.LOST_DATA)
                        && (isNew || report.is(Flag.SURVEYED) || !report.last().equals(Position.NONE)));
        if (!membership.isMajority(intact)) {
            waitingFor = "an operator: only sequencers " + intact + " have their data, so acknowledged orders may be"
                    + " missing. "
                    + (isNew
                            ? "A new cluster begins with `meridian found`, and one that has traded must not: see"
                            : "See")
                    + " the runbook for lost disks";
            return false;
        }
        // Old disks look sound. So unless members that have forgotten nothing vouch for the best log, every relay has
        // to.
        Position best = mostAdvanced(reports).last();
        if (!leaderHeard
                && !membership.meetsEveryMajority(ids(reports, report -> report.is(Flag.TRUSTED)))
                && ids(reports, report -> report.last().equals(best) && report.hasHeardEveryRelay())
                        .isEmpty()) {
            waitingFor =
                    "every relay to answer, since any one may hold records that the sequencers' disks have lost. See the runbook for a lost quorum";
            return false;
        }
        return leaderHeard
                || (copiesHideNothing(membership, reports, intact) && nobodyHasSeenMore(membership, reports));
    }

    /**
     * What most members have acknowledged may be missing from their copies, and then only relays that have forgotten nothing can show
     * that. It is the operator's own decision if every directory was restored, or if a put-back has made the best log.
     */
    private boolean copiesHideNothing(Membership membership, List<Report> reports, List<Integer> intact) {
        Position best = mostAdvanced(reports).last();
        List<Integer> copies = ids(reports, report -> report.is(Flag.COPIED));
        List<Integer> originals =
                intact.stream().filter(id -> !copies.contains(id)).toList();
        if (copies.containsAll(membership.voters())
                || membership.meetsEveryMajority(originals)
                || best.index() >= recovery.index()
                || ids(reports, report -> report.last().equals(best) && report.is(Flag.RELAY_FORGETFUL))
                        .isEmpty()) {
            return true;
        }
        waitingFor = "an operator: sequencers " + copies.stream().sorted().toList()
                + " are on copies of their directories, which may be old, and the relays cannot show that nothing is missing. See the runbook for a lost quorum";
        return false;
    }

    /** Old disks, and damage that passes for a torn tail, show only in that a relay has seen more. */
    private boolean relaysHoldNothingMore(List<Report> reports) {
        // Not every member was told which relays the venue went without. A log that lacks nothing speaks for better
        // ones.
        if (reports.stream()
                .anyMatch(report -> report.is(Flag.RELAY_GIVEN_UP)
                        && report.hasHeardEveryRelay()
                        && !report.is(Flag.RELAY_AHEAD))) {
            return true;
        }
        Position best = mostAdvanced(reports).last();
        List<Integer> behind = ids(
                reports,
                report -> report.last().equals(best) && report.is(Flag.RELAY_AHEAD) && !report.is(Flag.ONLY_SIGHTED));
        if (!behind.isEmpty()) {
            // One that has been removed may have a better log still, but could not spread it.
            int toAsk = reports.stream()
                    .filter(Report::isVoter)
                    .max(Comparator.comparing(Report::last).thenComparing(Report::id, Comparator.reverseOrder()))
                    .map(Report::id)
                    .orElse(behind.get(0));
            if (ids(reports, report -> report.is(Flag.RELAYS_UNCHECKED)).contains(toAsk)) {
                waitingFor = THE_RELAYS; // It would refuse the command until it has heard them itself.
                return false;
            }
            waitingFor = "an operator: a relay holds records beyond the best log, which is that of sequencer " + toAsk
                    + ". `meridian put-back` on that one restores them";
            return false;
        }
        if (ids(reports, report -> report.last().equals(best) && !report.is(Flag.RELAYS_UNCHECKED))
                .isEmpty()) {
            waitingFor = THE_RELAYS;
            return false;
        }
        return true;
    }

    /** Copies are the operator's own doing, and begin a timeline that says that records may be lost. Disks that look sound would not. */
    private boolean nobodyHasSeenMore(Membership membership, List<Report> reports) {
        Position best = mostAdvanced(reports).last();
        if (Report.showARestore(membership, reports)
                || ids(reports, report -> report.last().equals(best) && report.is(Flag.ONLY_SIGHTED))
                        .isEmpty()) {
            return true;
        }
        waitingFor =
                "an operator: records beyond the best log have been seen, and no relay holds them. See the runbook for lost disks";
        return false;
    }

    /**
     * An operator declares that whatever the members that have answered lack is lost. Returns where history now ends.
     *
     * @param peers as for {@link #consider}, however old. The operator has gone by them, and one that is silent now may be back soon
     */
    public synchronized Position override(Report own, Collection<Report> peers) {
        if (trusted) {
            throw new IllegalStateException("this sequencer is not waiting for anything");
        } else if (foreign) {
            throw new IllegalStateException("this sequencer is waiting for " + FOREIGN_LOG);
        }
        List<Report> reports = new ArrayList<>(peers);
        reports.add(own);
        requireThatTheSilentHoldNothingAlone(reports);
        floor = mostAdvanced(reports).last();
        floorTerm = Math.max(floorTerm, highestTerm(reports));
        surveyed = true;
        overridden = true;
        return floor;
    }

    /** An operator has promoted this member's site. History goes on from that checkpoint, whatever any log has held. */
    public synchronized void onPromotion(Position checkpoint) {
        distrust(false);
        floor = checkpoint;
        floorTerm = Math.max(floorTerm, checkpoint.term());
        surveyed = true;
        overridden = true;
    }

    private static void requireThatTheSilentHoldNothingAlone(List<Report> reports) {
        List<Integer> silent = silentWhoMayHoldMore(reports);
        if (!silent.isEmpty()) {
            throw new IllegalStateException("sequencers " + silent + " have not answered, and may hold acknowledged"
                    + " orders that nobody else has. Start each, with an empty directory only if its disk is gone");
        }
    }

    /**
     * The members that have not been heard, if a majority could have done without all those that still have their data. Such a member may
     * only be paused, and its log would be overwritten when it woke.
     */
    public static List<Integer> silentWhoMayHoldMore(List<Report> reports) {
        Membership membership = mostAdvanced(reports).membership();
        List<Integer> intact = ids(
                reports, report -> !report.is(Flag.LOST_DATA) && !report.last().equals(Position.NONE));
        return membership.meetsEveryMajority(intact) ? List.of() : silentMembers(reports);
    }

    /** By the best log among the reports. */
    public static List<Integer> silentMembers(List<Report> reports) {
        List<Integer> heard = ids(reports, report -> true);
        return mostAdvanced(reports).membership().everybody().stream()
                .filter(id -> !heard.contains(id))
                .toList();
    }

    /** Where an operator has declared history to end, until this member's log gets there. */
    public synchronized Optional<Position> declaredEnd() {
        return overridden && floor.index() >= 0 ? Optional.of(floor) : Optional.empty();
    }

    private void trust() {
        trusted = true;
        overridden = false;
        lostData = false;
        floor = Position.NONE;
        waitingFor = FIRST_ANSWERS;
    }

    public synchronized boolean isSurveyed() {
        return surveyed;
    }

    public synchronized boolean isTrusted() {
        return trusted;
    }

    public synchronized boolean isFounder() {
        return founding;
    }

    public synchronized boolean hasLostData() {
        return lostData && !founding;
    }

    /** Leaders of earlier terms are refused. */
    public synchronized long floorTerm() {
        return floorTerm;
    }

    /** Whether a vote in this term could be given to a candidate with such a log. */
    public synchronized boolean mayVote(long term, Position candidateLast) {
        return surveyed && term > floorTerm && !candidateLast.isBefore(floor);
    }

    public synchronized Optional<String> whyNotTrusted() {
        return trusted ? Optional.empty() : Optional.of("waiting for " + waitingFor);
    }

    private static boolean knows(Report peer, Report own) {
        return peer.lives().of(own.id()) == own.lives().of(own.id());
    }

    private static Report mostAdvanced(List<Report> reports) {
        return reports.stream().max(Comparator.comparing(Report::last)).orElseThrow();
    }

    private static long highestTerm(List<Report> reports) {
        return reports.stream().mapToLong(Report::term).max().orElseThrow();
    }

    private static List<Integer> ids(List<Report> reports, Predicate<Report> test) {
        return reports.stream().filter(test).map(Report::id).toList();
    }
}
