package meridian.sequencer.apply;

import java.io.IOException;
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
import meridian.sequencer.raft.CommittedLog;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.stream.block.Block;
import meridian.stream.net.StreamReader;

/**
 * Takes a relay's stream for history, at an operator's word. The records give the session table, and with it a checkpoint
 * that lies beyond every member's log, and beyond those of the lost disks. So this member wins the next election, and the others
 * fetch that checkpoint as they would after any long absence. Every method blocks.
 */
public final class PutBack {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long INSTALLING_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long POLL_NANOS = 1_000_000;

    private final Numbering numbering;
    private boolean broken;

    private PutBack(NumberingState start) {
        numbering = new Numbering(start);
    }

    /**
     * Changes nothing.
     *
     * @param removed a sequencer that has a better log than any member. It cannot stand, so this one goes on from it
     */
    public static Checkpoint rebuild(
            Node node, LogEnd end, RelayChoice choice, Applier applier, Optional<Report> removed) throws IOException {
        NodeConfig relay = choice.relay();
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
        for (NumberingState start : starts) {
            Optional<NumberingState> state = stateAt(node, choice, start);
            if (state.isPresent()) {
                Position beyond = Position.beyond(state.get().end());
                return new Checkpoint(
                        new Position(Math.max(beyond.term(), best.term()), Math.max(beyond.index(), best.index() + 2)),
                        members,
                        state.get());
            }
        }
        throw new IOException(relay.name() + " does not hold the records that follow "
                + starts.get(starts.size() - 1).sequence() + ", where the checkpoint is, or holds another history");
    }

    /** Empty unless the relay has records that follow on from the start. */
    public static Optional<NumberingState> stateAt(Node node, RelayChoice end, NumberingState start)
            throws IOException {
        return new PutBack(start).follow(node, end.relay(), end.lastSequence());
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
        broken = broken || !numbering.adopt(block);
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
