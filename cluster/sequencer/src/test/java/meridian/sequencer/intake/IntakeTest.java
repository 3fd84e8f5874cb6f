package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.protocol.links.IntakeStatusDecoder;
import meridian.protocol.links.OpenReignEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.protocol.version.ClusterVersions;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.numbering.TimelineStart;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.ingress.Batch;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real clients and a real intake on one thread, over a log that the test controls. */
@Timeout(120)
class IntakeTest implements ReplicatedLog {
    private static final int CLIENTS = 4;
    /** Shorter than any cycle, so that only a test with a clock of its own meets it. */
    private static final long INTERVAL_NANOS = 10;

    private final List<byte[]> log = new ArrayList<>();
    private final List<Ingress> clients = new ArrayList<>();
    private final long[] offered = new long[CLIENTS];
    private final long[] numbered = new long[CLIENTS];
    private final Numbering numbering = new Numbering(NumberingState.EMPTY);
    private final Intake intake = new Intake(this, new VenueClock(0), () -> ClusterVersions.FIRST, INTERVAL_NANOS);

    private LiveNode node;
    private Network network;
    private long term = 1;
    private int committed;
    private boolean refuseNext;
    private boolean diskIsStuck;
    private TimelineStart timelineToBegin;

    @BeforeEach
    void connect(@TempDir Path directory) {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        node = LiveNode.embedded(cluster, "sequencer-1");
        network = node.newNetwork();
        network.listen(node.config().serviceAddress(), Wire.PEER, intake);
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(new SequencerClient(node, network));
        }
        runUntil(() -> clients.stream().allMatch(Ingress::available));
    }

    @AfterEach
    void close() {
        network.close();
        node.close();
    }

    @Test
    void nothingIsLostDoubledOrOvertakenWhenEntriesAreRefusedOrCutOff() {
        Random random = new Random(1);
        for (int step = 0; step < 3_000; step++) {
            offer(random.nextInt(CLIENTS), 1 + random.nextInt(20));
            switch (random.nextInt(40)) {
                case 0 -> refuseNext = true;
                case 1 -> {
                    // Another leader came and went between two cycles, and kept only some of our entries.
                    log.subList(committed + random.nextInt(log.size() - committed + 1), log.size())
                            .clear();
                    term += 2;
                    commitAll();
                }
                case 2, 3, 4, 5, 6, 7, 8, 9, 10 -> commitAll();
                default -> {}
            }
            cycle();
        }
        drain();
    }

    /** Each new name takes the place of one of the node's real submitters, and numbering searches the whole table for it. */
    @Test
    void aLinkCannotSendEachBatchUnderANewName() {
        Link forger = network.connect(node.config().serviceAddress(), Wire.PEER, new LinkHandler() {
            @Override
            public void onOpen(Link link) {}

            @Override
            public void onFrame(Link link, DirectBuffer status, int offset, int length) {
                Batch batch = new Batch();
                for (long name = 1; name <= 100; name++) {
                    LinkMessages messages = new LinkMessages();
                    messages.read(status, offset, length);
                    messages.begin(new OpenReignEncoder())
                            .reign(messages.as(new IntakeStatusDecoder()).reign());
                    messages.send(link);
                    batch.begin(name, 1);
                    batch.add(RecordKind.LOGOUT, 7, 0, 0, status, 0, 0);
                    batch.sendOn(link);
                }
                link.flush();
            }

            @Override
            public void onClose(Link link, String reason) {}
        });

        runUntil(() -> {
            commitAll();
            return !forger.isOpen() && submittersKnown() > 0 || submittersKnown() > 1;
        });

        assertThat(submittersKnown()).isOne();
    }

    private int submittersKnown() {
        return numbering.state().submitters().length / 3;
    }

    @Test
    void whileNothingCommitsTheLeaderHoldsLittleAndAfterwardsServesEverybody() {
        for (int client = 0; client < CLIENTS; client++) {
            offer(client, 20_000);
        }
        for (int i = 0; i < 500; i++) {
            cycle();
        }
        assertThat(log.size() - committed).isLessThanOrEqualTo(Intake.ENTRIES_IN_FLIGHT);
        assertThat(log.stream().filter(entry -> entry.length > Intake.LARGE_BYTES))
                .hasSizeLessThanOrEqualTo(Intake.LARGE_ENTRIES_IN_FLIGHT);
        assertThat(log).allMatch(entry -> entry.length <= Entry.MAX_BYTES);

        runUntil(() -> {
            commitAll();
            return numbered[0] + numbered[1] + numbered[2] + numbered[3] > 60_000;
        });
        assertThat(numbered).doesNotContain(0);
        drain();
    }

    @Test
    void overALongRoundTripSmallEntriesGoOnLeavingButEverFurtherApart() {
        runUntil(() -> {
            offer(0, 1);
            return log.size() - committed >= 2 * Intake.LARGE_ENTRIES_IN_FLIGHT;
        });

        for (int inFlight = 1; inFlight < log.size(); inFlight++) {
            assertThat(Entry.timeNanos(new UnsafeBuffer(log.get(inFlight)))
                            - Entry.timeNanos(new UnsafeBuffer(log.get(inFlight - 1))))
                    .isGreaterThanOrEqualTo(EntryPace.spacingNanos(inFlight) * 9 / 10);
        }
        drain();
    }

    @Test
    void whileItsOwnDiskIsStuckTheLeaderGoesOnProposingButNotWithoutLimit() {
        diskIsStuck = true;
        runUntil(() -> {
            offer(0, 1);
            return log.size() - committed >= Intake.ENTRIES_IN_FLIGHT;
        });
        for (long start = System.nanoTime();
                System.nanoTime() - start < 2 * EntryPace.spacingNanos(Intake.ENTRIES_IN_FLIGHT);
                cycle()) {
            offer(0, 1);
        }

        assertThat(log.size() - committed).isEqualTo(Intake.ENTRIES_IN_FLIGHT);
        drain();
    }

    @Test
    void aHandoverThatFailsLetsNoMoreEntriesQueueForTheStuckDisk() {
        diskIsStuck = true;
        runUntil(() -> {
            offer(0, 1);
            return log.size() - committed >= Intake.ENTRIES_IN_FLIGHT;
        });
        term = NOT_LEADING;
        cycle();
        term = 1;
        for (long start = System.nanoTime();
                System.nanoTime() - start < 2 * EntryPace.spacingNanos(Intake.ENTRIES_IN_FLIGHT);
                cycle()) {
            offer(0, 1);
        }

        assertThat(log.size() - committed).isEqualTo(Intake.ENTRIES_IN_FLIGHT);
        drain();
    }

    @Test
    void inputWaitsOutTheIntervalAndTheThreadIsToldWhenToWake() {
        commitAll();
        long tickNanos = System.nanoTime() + 2 * Intake.TICK_NANOS;
        assertThat(intake.propose(tickNanos)).isOne();
        commitAll();
        assertThat(intake.propose(tickNanos)).isZero();
        intake.report(tickNanos);
        assertThat(intake.idleNanos(tickNanos)).isEqualTo(Long.MAX_VALUE);

        offer(0, 1);
        while (intake.idleNanos(tickNanos + 4) != INTERVAL_NANOS - 4) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            clients.get(0).poll(System.nanoTime());
            network.poll(0);
        }
        assertThat(intake.propose(tickNanos + INTERVAL_NANOS - 1)).isZero();
        assertThat(intake.propose(tickNanos + INTERVAL_NANOS)).isOne();
    }

    private void offer(int client, int messages) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[200]);
        for (int i = 0; i < messages; i++) {
            payload.putInt(0, client);
            payload.putLong(4, ++offered[client]);
            clients.get(client).service(payload, 0, payload.capacity());
        }
    }

    private void drain() {
        runUntil(() -> {
            commitAll();
            return clients.stream().allMatch(client -> client.pendingBytes() == 0);
        });
        assertThat(numbered).isEqualTo(offered);
    }

    @ParameterizedTest
    @CsvSource({"5, 0, No", "5, 1000000000, Yes", "4, 1000000000, NULL_VAL"})
    void aTimelineSaysWhetherTheClocksHaveFailedToMeasureTheOutage(int version, long apartNanos, Flag unmeasured) {
        VenueClock clock = new VenueClock(0);
        clock.onStamped(0, 0, 0);
        clock.adjust(45_000_000_000L, new long[] {45_000_000_000L + apartNanos}, 3, 0);
        timelineToBegin = new TimelineStart(7, 99, TimelineCause.ColdStart);
        log.clear();

        new Intake(this, clock, () -> version, INTERVAL_NANOS).propose(1_000);

        assertThat(startedBy(log.get(0)).unmeasured()).isEqualTo(unmeasured);
    }

    @Test
    void itSaysHowMuchMayBeMissingUntilTheClocksAgree() {
        VenueClock clock = new VenueClock(0);
        clock.onStamped(0, 0, 0);
        clock.adjust(45_000_000_000L, new long[] {46_000_000_000L}, 3, 0);
        timelineToBegin = new TimelineStart(7, 99, TimelineCause.ColdStart);
        log.clear();
        Intake leader = new Intake(this, clock, () -> 5, INTERVAL_NANOS);

        leader.propose(1_000);
        assertThat(startedBy(log.get(0)).missedNanos()).isEqualTo(46_000_000_000L);

        timelineToBegin = null;
        assertThat(bytesOfNextTick(leader, 1_000_000_000L)).isOne();
        clock.adjust(45_000_000_000L, new long[] {45_000_000_000L}, 3, 1_000_000_000L);
        assertThat(bytesOfNextTick(leader, 2_000_000_000L)).isZero();
    }

    private TimelineStartedDecoder startedBy(byte[] entry) {
        Block first = numbering.apply(new UnsafeBuffer(entry));
        return new TimelineStartedDecoder()
                .wrapAndApplyHeader(
                        first.buffer(), Block.HEADER_BYTES + Block.RECORD_HEADER_BYTES, new MessageHeaderDecoder());
    }

    private int bytesOfNextTick(Intake leader, long atNanos) {
        committed = log.size();
        leader.propose(atNanos);
        Block block = numbering.apply(new UnsafeBuffer(log.get(log.size() - 1)));
        List<Integer> lengths = new ArrayList<>();
        new RecordCursor()
                .open(block, block.firstSequence())
                .deliver(
                        (number, time, kind, writerId, payload, offset, length) -> lengths.add(length), Long.MAX_VALUE);
        return lengths.get(0);
    }

    private void commitAll() {
        while (committed < log.size()) {
            Block block = numbering.apply(new UnsafeBuffer(log.get(committed++)));
            if (block != null) {
                new RecordCursor()
                        .open(block, block.firstSequence())
                        .deliver(
                                (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                                    if (kind == RecordKind.SERVICE
                                            && payload.getLong(offset + 4) != ++numbered[payload.getInt(offset)]) {
                                        throw new AssertionError("a gap or a duplicate at " + sequence);
                                    }
                                },
                                Long.MAX_VALUE);
            }
        }
    }

    private void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            cycle();
        }
    }

    private void cycle() {
        long nowNanos = System.nanoTime();
        clients.forEach(client -> client.poll(nowNanos));
        network.poll(0);
        intake.propose(nowNanos);
        intake.report(nowNanos);
    }

    @Override
    public long leadingTerm() {
        return term;
    }

    @Override
    public long append(long inTerm, ByteBuffer bytes) {
        byte[] entry = Arrays.copyOf(bytes.array(), bytes.limit());
        if (refuseNext || inTerm != term) {
            refuseNext = false;
            return REFUSED;
        }
        assertThat(Entry.isWhole(new UnsafeBuffer(entry))).isTrue();
        log.add(entry);
        return log.size() - 1;
    }

    @Override
    public boolean isWriting() {
        return diskIsStuck;
    }

    @Override
    public long committedIndex() {
        return committed - 1;
    }

    @Override
    public TimelineStart timelineToBegin() {
        return timelineToBegin;
    }
}
