package meridian.sequencer.apply;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.net.Network;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.peer.Origin;
import meridian.sequencer.raft.CommittedLog;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.stream.block.Block;
import meridian.stream.net.StreamReader;

/**
 * Takes a relay's stream for history, at an operator's word. The records give the session table, and with it a checkpoint
 * that lies beyond every member's log. So this member wins the next election, and the others fetch that checkpoint as they
 * would after any long absence. Every method blocks.
 */
public final class PutBack {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long INSTALLING_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long POLL_NANOS = 1_000_000;

    private final Numbering numbering;
    private final Origin origin;
    private final List<Landmark> landmarks;

    private long firstDigest = Origin.UNKNOWN;
    private Optional<Landmark> missed = Optional.empty();
    private boolean broken;

    private PutBack(NumberingState start, Origin origin, List<Landmark> landmarks) {
        this.origin = origin;
        this.landmarks = landmarks;
        numbering = new Numbering(start);
    }

    /**
     * Changes nothing, except that a member which has no origin takes that of the history which it accepts.
     *
     * @param removed a sequencer that has a better log than any member. It cannot stand, so this one goes on from it
     */
    public static Checkpoint rebuild(Node node, RelayCheck.Finding finding, Applier applier, Optional<Report> removed)
            throws IOException {
        LogEnd end = finding.end();
        NodeConfig relay = finding.relay().orElseThrow();
        // The log's end knows more batches than the checkpoint, but may hold entries that were never committed.
        List<NumberingState> starts =
                List.of(end.state(), applier.checkpoints().newest().state());
        Position best = end.position();
        Membership members = end.membership();
        if (removed.isPresent()) {
            Checkpoint theirs = applier.exchange().newestOf(removed.get().id()).orElse(Checkpoint.NONE);
            starts = theirs.state().sequence() > starts.get(1).sequence() ? List.of(theirs.state()) : starts;
            best = removed.get().last();
            // An empty disk takes everybody in the cluster file for a member.
            members = Stream.of(removed.get().membership(), theirs.membership())
                    .map(known -> Membership.of(known.voters()))
                    .filter(known -> known.contains(node.config().id()))
                    .findFirst()
                    .orElse(members);
        }
        Origin origin = applier.exchange().origin();
        List<Landmark> landmarks = new ArrayList<>(Landmark.ofRelaysBeside(relay, finding.relaySequence(), node));
        applier.committedUpTo(finding.relaySequence())
                .ifPresent(block -> landmarks.add(Landmark.of(node.config().name(), block)));
        for (NumberingState start : starts) {
            PutBack attempt = new PutBack(start, origin, landmarks);
            Optional<NumberingState> state = attempt.follow(node, relay, finding.relaySequence());
            if (attempt.missed.isPresent()) {
                throw new IOException(relay.name() + " holds another history than "
                        + attempt.missed.get().holder()
                        + ". Find out which is wrong, as the runbook for a lost quorum says");
            } else if (state.isPresent()) {
                origin.adoptIfUnknown(attempt.firstDigest);
                return new Checkpoint(new Position(Math.max(1, best.term()), best.index() + 2), members, state.get());
            }
        }
        throw new IOException(relay.name() + " does not hold the records that follow "
                + starts.get(starts.size() - 1).sequence() + ", where the checkpoint is, or holds another history");
    }

    private Optional<NumberingState> follow(Node node, NodeConfig relay, long lastSequence) throws IOException {
        if (numbering.sequence() >= lastSequence) {
            return Optional.empty();
        }
        try (Network network = node.newNetwork();
                StreamReader reader = StreamReader.ofAnyKeeper(
                        node.clock(), network, List.of(relay.peerAddress()), numbering.sequence() + 1, this::onBlock)) {
            long heardNanos = node.clock().nanoTime();
            while (numbering.sequence() < lastSequence && !broken && !reader.gone()) {
                long nowNanos = node.clock().nanoTime();
                if (reader.doWork(nowNanos) > 0) {
                    heardNanos = nowNanos;
                } else if (nowNanos - heardNanos > SILENCE_NANOS) {
                    throw new IOException(relay.name() + " does not send record " + reader.nextSequence());
                }
                network.poll(heardNanos == nowNanos ? 0 : POLL_NANOS);
            }
        }
        return numbering.sequence() >= lastSequence ? Optional.of(numbering.state()) : Optional.empty();
    }

    private void onBlock(Block block) {
        if (broken) {
            return;
        }
        firstDigest = block.firstSequence() == 1 ? block.digest() : firstDigest;
        missed = landmarks.stream().filter(mark -> mark.contradicts(block)).findFirst();
        broken = missed.isPresent() || origin.differsFrom(firstDigest) || !numbering.adopt(block);
    }

    public static void awaitInstalled(Node node, CommittedLog raft, Checkpoint rebuilt) throws IOException {
        long startNanos = node.clock().nanoTime();
        while (raft.last().isBefore(rebuilt.position())) {
            if (node.clock().nanoTime() - startNanos > INSTALLING_NANOS) {
                throw new IOException(
                        "not done yet: it goes on fetching the stream, and its status says how far it is");
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }
}
