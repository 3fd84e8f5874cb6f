package meridian.sequencer.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.engine.Raft;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.simulation.Group.Moment;

/**
 * What must never happen, judged from the disks and from what members say. Beside Raft's safety properties it has the steps of their
 * proof, and of {@code journal/011}, which a bug breaks long before it loses an order.
 */
final class Safety {
    /** @param term of the member that first took it for committed */
    private record Commit(Logged entry, long term) {}

    /**
     * One term that had a leader.
     *
     * @param members the leader's entries that name members, by index. The first begins the term
     * @param supporters those who elected it or have followed it
     */
    private record Reign(Member leader, NavigableMap<Long, Logged> members, Set<Integer> supporters) {}

    private record Voter(long life, boolean hasALog) {}

    private final Group group;
    private final List<Commit> commits = new ArrayList<>();
    private final NavigableMap<Long, Reign> reigns = new TreeMap<>();

    /** Who has given each vote. */
    private final Map<SavedVote, Map<Integer, Voter>> ballots = new HashMap<>();

    /** The newest lives that each node has ever had on a disk. */
    private final Map<Integer, Lives> knownLives = new HashMap<>();

    private long membersIndex = -1;
    private long newestAnsweredStamp;
    private Throwable failure;

    Safety(Group group) {
        this.group = group;
    }

    /** The product catches what its handlers throw, so a failure is kept until the run asks. */
    void require(boolean holds, String otherwise) {
        if (!holds) {
            fail(new AssertionError(otherwise));
        }
    }

    void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
            group.trace.note("checks", "failure", cause.toString());
        }
    }

    void throwAnyFailure() {
        if (failure != null) {
            throw failure instanceof AssertionError broken ? broken : new AssertionError(failure);
        }
    }

    long promisedTerm(int id) {
        return reigns.descendingMap().entrySet().stream()
                .filter(reign -> reign.getValue().supporters().contains(id))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(0L);
    }

    void onSurveyed(Member member) {
        require(
                Math.max(member.term(), member.guard.floorTerm()) >= member.promisedTerm,
                "a member takes part again and has forgotten a term");
        long life = member.lives().of(member.id);
        List<Integer> aware = knownLives.keySet().stream()
                .filter(id -> knownLives.get(id).of(member.id) >= life)
                .toList();
        require(
                reigns.isEmpty()
                        || reigns.values().stream()
                                .flatMap(reign -> reign.members().values().stream())
                                .anyMatch(entry -> entry.members().meetsEveryMajority(aware)),
                "a member takes part while a majority would still hear its earlier life");
    }

    void onSavingLives(Member member, Lives lives) {
        lives.byId().forEach((id, life) -> {
            Lives known = knownLives.getOrDefault(member.id, Lives.UNKNOWN);
            if (id != member.id && life > known.of(id)) {
                knownLives.put(member.id, known.with(id, life));
            }
        });
    }

    /** Of a round of votes or of pre-votes. */
    void onAsking(Member candidate, VoteWanted request) {
        require(candidate.guard.isTrusted(), "a member stands before it has caught up");
        require(
                candidate.raft.membership().voters().contains(candidate.id),
                "a member that is joining or leaving stands");
        if (request.binding()
                && ballot(request.term(), candidate.id)
                                .put(candidate.id, new Voter(candidate.lives().of(candidate.id), true))
                        == null) {
            requireFreeToVote(candidate, request.term());
            group.note(candidate.id, "stands", "in term " + request.term() + " at " + request.last());
            group.announce(Moment.STANDS, candidate.machine);
        }
    }

    void onVoting(Member voter, long term, int candidate) {
        requireFreeToVote(voter, term);
        require(voter.disk.vote.equals(new SavedVote(term, candidate)), "a vote is given before it is on disk");
        ballot(term, candidate)
                .put(
                        voter.id,
                        new Voter(voter.lives().of(voter.id), voter.raft.last().index() >= 0));
        group.announce(Moment.VOTES, voter.machine);
    }

    private Map<Integer, Voter> ballot(long term, int candidate) {
        return ballots.computeIfAbsent(new SavedVote(term, candidate), none -> new HashMap<>());
    }

    private void requireFreeToVote(Member member, long term) {
        require(term > member.promisedTerm, "a member votes in a term that it has left behind");
        require(member.guard.isSurveyed() && term > member.guard.floorTerm(), "a member votes below its floor");
    }

    void onSaving(Member member, SavedVote vote) {
        SavedVote before = member.disk.vote;
        require(vote.term() >= before.term(), "a term goes back");
        require(
                vote.term() > before.term() || before.candidate() == Raft.NOBODY || vote.equals(before),
                "a member votes twice in a term");
    }

    /** Only a leader does, and it begins its term so. */
    void onLoggedMembers(Member leader, long index) {
        Logged entry = leader.entry(index);
        Reign reign = reigns.get(entry.term());
        if (reign == null) {
            reign = new Reign(leader, new TreeMap<>(), new HashSet<>());
            reigns.put(entry.term(), reign);
            onElected(reign, entry.term(), index);
        } else {
            require(reign.leader() == leader, "a term has two leaders");
            require(
                    reign.members().lastKey() <= committedIndex(),
                    "the members change before the last change is committed");
            group.note(leader.id, "members", entry.members() + " at " + index);
            group.announce(Moment.LOGS_A_CHANGE, leader.machine);
        }
        reign.members().put(index, entry);
    }

    private void onElected(Reign reign, long term, long firstIndex) {
        Member leader = reign.leader();
        Membership members = firstIndex == 0
                ? leader.raft.membership()
                : leader.entry(leader.membersIndexUpTo(firstIndex - 1)).members();
        group.note(
                leader.id,
                members.isChanging() ? "elected amid a change" : "elected",
                "in term " + term + " from entry " + firstIndex);
        group.announce(Moment.ELECTED, leader.machine);
        Map<Integer, Voter> voters = ballot(term, leader.id);
        reign.supporters().addAll(voters.keySet());
        require(
                leader.disk.vote.equals(new SavedVote(term, leader.id)),
                "a member leads before its own vote is on disk");
        require(members.isMajority(voters.keySet()), "a leader has no majority of votes");
        require(
                leader.appliedIndex < 0
                        || isMajority(
                                members,
                                id -> voters.containsKey(id) && voters.get(id).hasALog()),
                "a leader that knew of a commit needed the vote of an empty log");
        require(
                isMajority(
                        members,
                        id -> voters.containsKey(id)
                                && voters.get(id).life() >= leader.lives().of(id)),
                "a leader needed the vote of a life that it knew to have ended");
        List<Integer> free = group.members()
                .filter(other -> other.raft.server() != null && other.guard.isSurveyed())
                .filter(other -> Math.max(other.term(), other.guard.floorTerm()) < term)
                .map(other -> other.id)
                .toList();
        require(!members.isMajority(free), "a leader is elected while a majority knows nothing of its term");
        int index = commits.size() - 1;
        while (index >= 0 && commits.get(index).term() > term) {
            index--;
        }
        require(index < 0 || committed(index).equals(leader.entry(index)), "a new leader lacks a committed entry");
    }

    private static boolean isMajority(Membership members, Predicate<Integer> counts) {
        return members.isMajority(members.everybody().stream().filter(counts).toList());
    }

    void onAnswering(Member follower, Appended answer) {
        if (answer.result != Appended.Result.SUCCESS) {
            return;
        }
        require(answer.term >= follower.promisedTerm, "a member follows a leader that it has helped to depose");
        long index = answer.matchedIndex;
        require(
                index <= follower.disk.checkpointIndex || follower.disk.holds(index, follower.entry(index)),
                "an entry is acknowledged before it is on disk");
        require(reigns.containsKey(answer.term), "a member follows in a term that has no leader");
        if (index >= 0 && reigns.containsKey(answer.term)) {
            reigns.get(answer.term).supporters().add(follower.id);
        }
    }

    void onCutting(Member member, long index) {
        group.note(member.id, "log cut", "from " + index);
        require(
                member.disk.entries.get((int) index).term() < member.term() || member.raft.server() == null,
                "an entry of the present leader's is cut from a log");
        require(member.goesByItsLog(), "the members are not those that the log names");
        require(
                index > committedIndex()
                        || commits.get((int) index).term() > member.term()
                        || !member.disk.holds(index, committed(index)),
                "a committed entry is cut from a log");
    }

    void onCommitted(Member member, long upTo) {
        long from = member.appliedIndex + 1;
        require(upTo >= from, "a commit is taken back");
        if (upTo > member.raft.last().index()) {
            require(false, "an entry is committed that the log lacks");
            return;
        } else if (upTo > committedIndex()) {
            requireOnAMajority(member, upTo, member.term());
        }
        for (long index = from; index <= upTo; index++) {
            Logged entry = Logged.of(member.raft.committed(index));
            require(entry != null && entry.stamp() >= 0, "a committed entry cannot be read back whole");
            if (index == commits.size()) {
                commits.add(new Commit(entry, member.term()));
                membersIndex = entry.members() == null ? membersIndex : index;
            }
            require(commits.get((int) index).entry().equals(entry), "a committed entry has changed");
            newestAnsweredStamp = member.leads() ? Math.max(newestAnsweredStamp, entry.stamp()) : newestAnsweredStamp;
        }
        member.appliedIndex = upTo;
        group.trace.mix(upTo);
    }

    /** Copies of an older term's entry prove nothing, so the first entry of the present term has to be on a majority too. */
    private void requireOnAMajority(Member member, long committedIndex, long term) {
        Reign reign = reigns.get(term);
        if (reign == null) {
            require(false, "an entry is committed in a term that has no leader");
            return;
        }
        long index = Math.max(committedIndex, reign.members().firstKey());
        Logged entry =
                index == committedIndex ? member.entry(index) : reign.members().get(index);
        List<Integer> holders = Group.ids(group.machines.stream()
                .filter(machine -> machine.hasWritten(index, entry))
                .toList());
        require(
                reign.members().tailMap(reign.members().floorKey(index), true).values().stream()
                        .anyMatch(named -> named.members().isMajority(holders)),
                index == committedIndex
                        ? "an entry is committed that no majority has on disk"
                        : "an older term's entry is committed before one of the leader's own");
    }

    long committedIndex() {
        return commits.size() - 1L;
    }

    Logged committed(long index) {
        return commits.get((int) index).entry();
    }

    List<Logged> committedUpTo(long index) {
        return commits.subList(0, (int) index + 1).stream().map(Commit::entry).toList();
    }

    long membersIndex() {
        return membersIndex;
    }

    Membership committedMembers() {
        return membersIndex < 0 ? Membership.UNKNOWN : committed(membersIndex).members();
    }

    /** Those that a leader has logged, unless a later commit has ruled them out. */
    List<Membership> uncommittedMembers() {
        long term =
                commits.isEmpty() ? 0 : commits.get(commits.size() - 1).entry().term();
        return reigns.tailMap(term, true).values().stream()
                .flatMap(reign -> reign.members().tailMap(committedIndex(), false).values().stream())
                .map(Logged::members)
                .toList();
    }

    /** When the newest input was proposed that a leader has seen committed. */
    long newestAnsweredNanos() {
        return newestAnsweredStamp - (group.chance.epochNanos() - group.chance.nanoTime());
    }

    /** How many entries that name members the leaders have logged. */
    int membersLogged() {
        return reigns.values().stream()
                .mapToInt(reign -> reign.members().size())
                .sum();
    }

    int leaders() {
        return reigns.size();
    }
}
