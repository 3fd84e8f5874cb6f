package meridian.sequencer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.protocol.version.ClusterVersions;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.Committed;
import meridian.sequencer.raft.CommittedLog;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member has started again with a log to replay. The test plays Raft, and steps the applier. */
class ReadinessTest implements CommittedLog {
    private static final int ENTRIES_AT_START = 1_000;
    private static final int CYCLES_TO_SETTLE = 10;

    private final List<Position> entries = new ArrayList<>();
    private long committedIndex = -1;
    private LiveNode node;
    private Applier applier;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        while (entries.size() < ENTRIES_AT_START) {
            append(1);
        }
        ClusterLayout layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).set(Setting.SEGMENT_MB, 1);
        node = LiveNode.embedded(layout.build(), "sequencer-1");
        Network network = node.newNetwork();
        node.onStop(network);
        StreamLog stream = StreamLog.open(node);
        node.onStop(stream);
        CheckpointFile file = new CheckpointFile(node, stream);
        CheckpointExchange exchange = new CheckpointExchange(new Peers(node, network), file);
        applier = new Applier(node, network, stream, this, file, exchange, new Fingerprints());
        node.onStop(applier);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void itIsNotReadyBeforeItHasHeardOfACommit() {
        assertThat(isReadyAfterHearingOf(-1)).isFalse();
    }

    /** A new leader's commit index starts at its own checkpoint, which may be any of these. */
    @Test
    void itIsNotReadyOnHearingOfAnOldCommit() {
        for (int index = 0; index < ENTRIES_AT_START - 1; index++) {
            assertThat(isReadyAfterHearingOf(index)).as("at entry %d", index).isFalse();
        }
        assertThat(isReadyAfterHearingOf(ENTRIES_AT_START - 1)).isTrue();
    }

    @Test
    void itDoesNotWaitForEntriesThatANewLeaderHasDropped() {
        assertThat(isReadyAfterHearingOf(900)).isFalse();

        entries.subList(901, entries.size()).clear();
        append(2);

        assertThat(isReadyAfterHearingOf(901)).isTrue();
    }

    @Test
    void entriesThatComeLaterDoNotMakeItUnready() {
        assertThat(isReadyAfterHearingOf(ENTRIES_AT_START - 1)).isTrue();

        append(1);

        assertThat(isReadyAfterHearingOf(ENTRIES_AT_START - 1)).isTrue();
    }

    /** What it fetches may be another cluster's, and only the checkpoint's digest will show that. */
    @Test
    void itHasNoVoteAtRelaysWhileItFetchesItsStream() throws IOException {
        try (LiveNode other = LiveNode.embedded(node.cluster(), "sequencer-2");
                Network network = other.newNetwork();
                StreamLog lost = StreamLog.open(other)) {
            CheckpointFile file = new CheckpointFile(other, lost);
            var state = new NumberingState(100, 7, 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);
            file.save(new Checkpoint(entries.get(99), Membership.of(List.of(1, 2, 3)), state));
            CheckpointExchange exchange = new CheckpointExchange(new Peers(other, network), file);
            committedIndex = ENTRIES_AT_START - 1;

            try (Applier fetching = new Applier(other, network, lost, this, file, exchange, new Fingerprints())) {
                fetching.doWork(other.clock().nanoTime());

                assertThat(fetching.voters()).isEmpty();
            }
        }
    }

    /** Files that end before the checkpoint may be left from a fetch that a restart has cut short. */
    @Test
    void norWhileItsFilesEndBeforeItsCheckpoint() throws IOException {
        var state = new NumberingState(100, 7, 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);
        try (LiveNode other = LiveNode.embedded(node.cluster(), "sequencer-2");
                Network network = other.newNetwork();
                StreamLog lost = StreamLog.open(other)) {
            CheckpointFile file = new CheckpointFile(other, lost);
            file.save(new Checkpoint(entries.get(99), Membership.of(List.of(1, 2, 3)), state));
            CheckpointExchange exchange = new CheckpointExchange(new Peers(other, network), file);

            try (Applier started = new Applier(other, network, lost, this, file, exchange, new Fingerprints())) {
                assertThat(started.voters()).isEmpty();
            }
        }
    }

    @Test
    void norWhileItFetchesUpToAnotherCheckpoint() throws IOException {
        Membership members = Membership.of(List.of(1, 2, 3));
        var state = new NumberingState(100, 7, 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);
        try (LiveNode other = LiveNode.embedded(node.cluster(), "sequencer-2");
                Network network = other.newNetwork();
                StreamLog stream = StreamLog.open(other)) {
            CheckpointFile file = new CheckpointFile(other, stream);
            file.save(new Checkpoint(entries.get(0), members, Checkpoint.NONE.state()));
            CheckpointExchange exchange = new CheckpointExchange(new Peers(other, network), file);

            try (Applier behind = new Applier(other, network, stream, this, file, exchange, new Fingerprints())) {
                committedIndex = 1;
                for (int cycle = 0; cycle < CYCLES_TO_SETTLE; cycle++) {
                    behind.doWork(other.clock().nanoTime());
                }
                assertThat(behind.voters()).containsExactly(1, 2, 3);

                behind.carryOnFrom(new Checkpoint(entries.get(99), members, state));
                behind.doWork(other.clock().nanoTime());

                assertThat(behind.voters()).isEmpty();
            }
        }
    }

    @Test
    void norAfterARestartWithFetchedBlocksBeyondItsCheckpoint() throws IOException {
        var state = new NumberingState(1, 7, 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);
        try (LiveNode other = LiveNode.embedded(node.cluster(), "sequencer-2");
                Network network = other.newNetwork();
                StreamLog foreign = StreamLog.open(other)) {
            CheckpointFile file = new CheckpointFile(other, foreign);
            file.save(new Checkpoint(entries.get(0), Membership.of(List.of(1, 2, 3)), state));
            while (foreign.lastSequence() <= state.sequence()) {
                BlockBuilder block = new BlockBuilder().begin(foreign.lastSequence() + 1, foreign.lastDigest());
                block.add(RecordKind.SERVICE, 1, new UnsafeBuffer(new byte[8]), 0, 8);
                foreign.appendUnproven(block.finish(1, 0));
            }
            CheckpointExchange exchange = new CheckpointExchange(new Peers(other, network), file);

            try (Applier started = new Applier(other, network, foreign, this, file, exchange, new Fingerprints())) {
                started.doWork(other.clock().nanoTime());

                assertThat(started.voters()).isEmpty();
            }
        }
    }

    private void append(long term) {
        entries.add(new Position(term, entries.size()));
    }

    private boolean isReadyAfterHearingOf(long index) {
        committedIndex = index;
        for (int cycle = 0; cycle < CYCLES_TO_SETTLE; cycle++) {
            applier.doWork(node.clock().nanoTime());
        }
        assertThat(applier.appliedIndex()).isEqualTo(index);
        return applier.whyNotReady().isEmpty();
    }

    @Override
    public long committedIndex() {
        return committedIndex;
    }

    @Override
    public Committed committed(long index) {
        byte[] tick = new byte[Entry.HEADER_BYTES];
        Entry.putHeader(new UnsafeBuffer(tick), ClusterVersions.FIRST, true, index, 0);
        return index > committedIndex ? null : new Committed(entries.get((int) index), ByteBuffer.wrap(tick), null);
    }

    @Override
    public Position last() {
        return entries.get(entries.size() - 1);
    }

    @Override
    public long term() {
        return last().term();
    }

    @Override
    public int leaderId() {
        return 2;
    }

    @Override
    public boolean leads() {
        return false;
    }

    @Override
    public boolean isTrusted() {
        return true;
    }

    @Override
    public void reopenSoon() {
        throw new AssertionError("nothing was fetched from a peer");
    }

    @Override
    public void compact(Position checkpoint, long spareIndex, long overdueIndex) {
        throw new AssertionError("no peer has confirmed a checkpoint");
    }
}
