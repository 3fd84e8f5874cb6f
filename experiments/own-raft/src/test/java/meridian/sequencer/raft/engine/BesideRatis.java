package meridian.sequencer.raft.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.sequencer.raft.RatisTwin;
import meridian.sequencer.raft.engine.Appended.Result;
import meridian.sequencer.raft.engine.SimulatedDisk.Entry;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/**
 * Sends the engine and today's Ratis server the same random appends and requests for votes, and requires the same answers. The senders
 * are leaders of successive terms, each of which has kept some of the last one's log, and candidates of whom one is no member.
 */
public final class BesideRatis {
    private static final int SEEDS = 20;
    private static final int MESSAGES = 500;

    /** Its term is its place in the list, from 1. */
    private static final class Sender {
        final List<Entry> log = new ArrayList<>();
        int committedIndex = -1;
    }

    private final SplittableRandom random;
    private final RatisTwin ratis;
    private final Map<String, Integer> seen;
    private final Scene scene = new Scene(new SimulatedDisk(), Membership.of(List.of(1, 2, 3)));
    private final List<Sender> leaders = new ArrayList<>(List.of(new Sender()));

    private BesideRatis(long seed, RatisTwin ratis, Map<String, Integer> seen) {
        random = new SplittableRandom(seed);
        this.ratis = ratis;
        this.seen = seen;
    }

    /** @param arguments a directory for Ratis's files */
    public static void main(String[] arguments) throws IOException {
        Map<String, Integer> seen = new TreeMap<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            try (RatisTwin ratis = new RatisTwin(Path.of(arguments[0], "seed-" + seed))) {
                BesideRatis run = new BesideRatis(seed, ratis, seen);
                for (int message = 0; message < MESSAGES; message++) {
                    run.step();
                }
            }
        }
        System.out.println("the same answers as Ratis: " + seen);
    }

    private void step() throws IOException {
        advanceLeaders();
        if (random.nextInt(4) == 0) {
            askForVote();
        } else {
            append();
        }
        Raft raft = scene.raft;
        requireSame(
                "standing",
                ratis.standing(),
                List.of(raft.term(), raft.leaderId(), scene.store.last(), raft.committedIndex()));
    }

    private void advanceLeaders() {
        Sender last = leaders.get(leaders.size() - 1);
        if (random.nextInt(15) == 0) {
            Sender next = new Sender();
            next.log.addAll(last.log.subList(0, random.nextInt(last.committedIndex + 1, last.log.size() + 1)));
            next.committedIndex = last.committedIndex;
            leaders.add(next);
        } else if (random.nextInt(3) == 0) {
            last.log.add(Scene.input(leaders.size(), 1));
        } else if (random.nextInt(10) == 0) {
            last.committedIndex = random.nextInt(last.committedIndex, last.log.size());
        }
    }

    private void append() {
        int term = Math.max(1, leaders.size() - random.nextInt(6) / 5);
        Sender leader = leaders.get(term - 1);
        int from = Math.max(0, Math.min(leader.log.size(), (int) scene.store.lastIndex() + 3) - random.nextInt(6));
        Append append = new Append();
        append.callId = term;
        append.term = term;
        append.previousIndex = from - 1;
        append.previousTerm =
                from == 0 ? LogStore.NO_TERM : leader.log.get(from - 1).term();
        append.entries = new SimulatedStore.Batch(
                leader.log.subList(from, Math.min(leader.log.size(), from + random.nextInt(5))));
        append.committedIndex = Math.min(leader.committedIndex, from - 1 + append.entries.count());
        int leaderId = 2 + term % 2;
        scene.appended = null;
        scene.raft.onAppend(leaderId, leaderId, append);
        scene.sync();
        scene.raft.onHungUp(leaderId);
        requireSame("append", gist(ratis.append(leaderId, append)), gist(scene.appended));
        seen.merge(scene.appended.result.name(), 1, Integer::sum);
    }

    /** Today it is not Ratis but {@code Inbox} that refuses an earlier term, and that gives a heartbeat its matched index. */
    private static List<Object> gist(Appended answer) {
        return answer.result == Result.NOT_LEADER
                ? List.of(answer.result, answer.callId, answer.term)
                : List.of(
                        answer.result,
                        answer.callId,
                        answer.term,
                        answer.heartbeat,
                        answer.nextIndex,
                        answer.heartbeat ? "" : answer.matchedIndex);
    }

    private void askForVote() throws IOException {
        int candidate = random.nextInt(2, 5);
        Position own = scene.store.last();
        long index = own.index() + random.nextInt(-1, 2);
        Position last =
                index < 0 ? Position.NONE : new Position(Math.max(1, own.term() + random.nextInt(-2, 3) / 2), index);
        long term = Math.max(1, leaders.size() + random.nextInt(-4, 5) / 4);
        boolean binding = random.nextBoolean();
        boolean granted = scene.isGranted(candidate, binding, term, last);
        scene.raft.onHungUp(candidate);
        VoteWanted wanted = new VoteWanted(1, binding, term, last);
        requireSame(
                candidate + " with " + wanted + " at " + ratis.standing(),
                ratis.vote(candidate, wanted, false),
                scene.vote);
        seen.merge((binding ? "vote " : "pre-vote ") + (granted ? "given" : "refused"), 1, Integer::sum);
    }

    private static void requireSame(String what, Object ofRatis, Object ofEngine) {
        Checks.require(ofRatis.equals(ofEngine), what + ": Ratis has " + ofRatis + ", and the engine " + ofEngine);
    }
}
