package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Wire;
import meridian.simulator.Fabric;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No frame between nodes may stop one. Bytes from nowhere would seldom pass the first check, so the input says which
 * frames of a working venue to spoil, and how. That reaches both ends of the stream, ingress, survey, checkpoint,
 * snapshot, hash, archive and front-end conversations. A peer that lies may well do other harm; that is what keys are for.
 */
@Tag("slow")
class PeerFuzzTest {
    private static final int CHOICE_BYTES = 12;

    // JAZZER_FUZZ=1 steers the inputs towards code that they have not reached; how much more that finds was not
    // measured. It is off because the search is random and its agent slows every other test. Turn it on, for this test
    // alone, after changing what it reads (journal/101).
    @EnabledIfEnvironmentVariable(
            named = "JAZZER_FUZZ",
            matches = "1",
            disabledReason = "its agent slows every other test")
    @MethodSource("firstInputs")
    @FuzzTest(maxDuration = "60s")
    void spoiledFrames(byte[] choices) {
        run(choices);
    }

    static Stream<byte[]> firstInputs() {
        return LongStream.rangeClosed(1, 30).mapToObj(PeerFuzzTest::randomChoices);
    }

    @Test
    void randomlySpoiledFrames() {
        long inputs = Long.getLong("fuzz.inputs", 150);
        for (long seed = 1; seed <= inputs; seed++) {
            byte[] choices = randomChoices(seed);
            assertThatCode(() -> run(choices)).as("input %d", seed).doesNotThrowAnyException();
        }
    }

    static byte[] randomChoices(long seed) {
        byte[] choices = new byte[3 + 60 * CHOICE_BYTES];
        new SplittableRandom(seed).nextBytes(choices);
        return choices;
    }

    static void run(byte[] bytes) {
        if (bytes == null || bytes.length < 3) {
            return;
        }
        ByteBuffer choices = ByteBuffer.wrap(bytes);
        Spoiler spoiler = new Spoiler(choices);
        try (Venue venue = new Venue(choices.get() & 7, spoiler)) {
            venue.oracle.lookAway();
            venue.machines.forEach(Machine::start);
            venue.scheduler.runFor(SECONDS.toNanos(2));
            spoiler.aimAt(
                    Conversation.values()[Math.floorMod(choices.get(), Conversation.values().length)], venue.cluster);
            provokeRareQuestions(venue);
            venue.scheduler.runFor(SECONDS.toNanos(2));
        }
    }

    /** For a checkpoint, a snapshot, old stream, hashes and archived output. */
    private static void provokeRareQuestions(Venue venue) {
        for (NodeRole role : List.of(NodeRole.SEQUENCER, NodeRole.RELAY, NodeRole.GATEWAY)) {
            Machine machine = venue.machines(other -> other.is(role)).get(0);
            machine.process().kill();
            machine.wipe();
            machine.start();
        }
        venue.machines(machine -> machine.is(NodeRole.MATCHING)).get(0).corrupt("misread", Map.of());
        for (int tenths = 2; tenths < 20; tenths += 2) {
            venue.scheduler.after(MILLISECONDS.toNanos(100L * tenths), venue.clients::restartOne);
        }
    }

    private enum Conversation {
        INGRESS(NodeRole.SEQUENCER, NodeConfig::serviceAddress),
        BETWEEN_SEQUENCERS(NodeRole.SEQUENCER, NodeConfig::extraAddress),
        SEQUENCERS_STREAM(NodeRole.SEQUENCER, NodeConfig::peerAddress),
        RELAYS_STREAM(NodeRole.RELAY, NodeConfig::peerAddress),
        SNAPSHOTS(NodeRole.SNAPSHOTTER, NodeConfig::peerAddress),
        HASHES(NodeRole.MATCHING, NodeConfig::peerAddress),
        ARCHIVE(NodeRole.SNAPSHOTTER, NodeConfig::extraAddress),
        RESPONSES(NodeRole.GATEWAY, node -> node.serviceAddress(NodeRole.GATEWAY));

        private final NodeRole server;
        private final Function<NodeConfig, InetSocketAddress> address;

        Conversation(NodeRole server, Function<NodeConfig, InetSocketAddress> address) {
            this.server = server;
            this.address = address;
        }
    }

    private static final class Spoiler implements Fabric.Tap {
        private final ByteBuffer choices;
        private List<InetSocketAddress> servers = List.of();
        private int longestGap;
        private int framesToSpare;

        Spoiler(ByteBuffer choices) {
            this.choices = choices;
        }

        void aimAt(Conversation conversation, ClusterConfig cluster) {
            servers = cluster.nodes(conversation.server).stream()
                    .map(conversation.address)
                    .toList();
            longestGap = 2 << (choices.get() & 3) * 2;
        }

        @Override
        public byte[] onFrame(Wire wire, InetSocketAddress server, boolean fromServer, byte[] frame) {
            if (!servers.contains(server) || framesToSpare-- > 0 || choices.remaining() < CHOICE_BYTES) {
                return frame;
            }
            framesToSpare = Math.floorMod(choices.get(), longestGap);
            int how = choices.get() & 7;
            int near = choices.getChar();
            int where = (near % 2 == 0 ? near / 2 % 32 : near / 2) % (frame.length + 1);
            long value = choices.getLong();
            UnsafeBuffer spoiled = new UnsafeBuffer(Arrays.copyOf(frame, frame.length + Long.BYTES));
            switch (how) {
                case 0, 1 -> spoiled.putByte(where, (byte) value);
                case 2 -> spoiled.putByte(where, (byte) (value & 7));
                case 3 -> spoiled.putLong(where, value);
                case 4 -> spoiled.putLong(where, Long.MAX_VALUE + (value & 1));
                case 5 -> spoiled.putLong(where, -(value & 1));
                default -> {}
            }
            int length = how == 6 ? where : how == 7 ? frame.length + (int) (value & 7) + 1 : frame.length;
            return Arrays.copyOf(spoiled.byteArray(), length);
        }
    }
}
