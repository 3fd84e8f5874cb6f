package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.config.FreePorts;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many links on few networks send, pause and close at random, also from inside each other's handlers. Half of the callers
 * frame their own bytes, and cut them anywhere. A seed fixes the dice, but not the kernel's timing.
 */
@Timeout(60)
@Tag("slow")
class NettyNetworkRandomTest {
    private static final long SEEDS = Long.getLong("network.seeds", 4);
    private static final int CALLERS = 32;
    private static final int STEPS = 4_000;
    private static final int MAX_CLOSES = CALLERS / 2;
    private static final int FLOOD_FRAME_BYTES = 200_000;

    private final InetSocketAddress address = new InetSocketAddress("127.0.0.1", FreePorts.next());
    private final List<NettyNetwork> networks = new ArrayList<>();
    private final List<End> ends = new ArrayList<>();
    private Random random;
    private boolean atRandom;
    private boolean mayBeCalled;
    private int closes;

    static Stream<Arguments> runs() {
        return NettyNetworkTest.transports().stream()
                .flatMap(transport -> LongStream.rangeClosed(1, SEEDS).mapToObj(seed -> Arguments.of(transport, seed)));
    }

    @AfterEach
    void closeNetworks() {
        networks.forEach(NettyNetwork::close);
    }

    @ParameterizedTest
    @MethodSource("runs")
    void everyEndHearsExactlyWhatItsPeerSaid(Transport transport, long seed) {
        play(transport, Tls.NONE, seed);
    }

    @ParameterizedTest
    @MethodSource("runs")
    void andSoUnderTlsWithEitherEngine(Transport transport, long seed, @TempDir Path directory) throws Exception {
        play(transport, SelfSigned.tls(directory, seed % 2 == 0 ? Tls::forLinks : Tls::forAdminPorts), seed);
    }

    private void play(Transport transport, Tls tls, long seed) {
        random = new Random(seed);
        connectEverybody(transport, tls);
        ends.subList(0, 2).forEach(End::fillTheSocket);

        atRandom = true;
        for (int step = 0; step < STEPS; step++) {
            any(ends).act();
            if (random.nextInt(4) == 0) {
                poll(any(networks));
            }
        }
        atRandom = false;

        ends.forEach(End::finishSpeaking);
        pollUntil(() -> ends.stream().allMatch(End::isSettled));
        ends.forEach(End::checkWhatItHeard);
        assertThat(closes).isPositive();
        ends.forEach(End::close);
        pollUntil(() -> ends.stream().allMatch(end -> end.closeHeard));
    }

    private void connectEverybody(Transport transport, Tls tls) {
        for (int count = 0; count < 3; count++) {
            networks.add(new NettyNetwork(transport, tls, () -> false, same -> same, any -> false));
        }
        List<NettyNetwork> listening = networks.subList(0, 2);
        listening.forEach(network -> network.listenWithOthers(address, Wire.PEER, new Handler(network, Wire.PEER)));
        for (int caller = 0; caller < CALLERS; caller++) {
            NettyNetwork network = any(networks);
            Wire wire = caller % 2 == 0 ? Wire.PEER : Wire.RAW;
            network.connect(address, wire, new Handler(network, wire));
            pollUntil(() -> !ends.isEmpty() && ends.size() % 2 == 0 && ends.get(ends.size() - 1).peer == null);
            End one = ends.get(ends.size() - 2);
            one.peer = ends.get(ends.size() - 1);
            one.peer.peer = one;
        }
        assertThat(ends.stream().filter(end -> !end.link.remoteAddress().equals(address)))
                .extracting(end -> end.network)
                .containsAll(listening);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void poll(NettyNetwork network) {
        mayBeCalled = true;
        network.poll(0);
        mayBeCalled = false;
    }

    private void pollUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            networks.forEach(this::poll);
        }
    }

    private static byte[] prefix(int length) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(length)
                .array();
    }

    private final class Handler implements LinkHandler {
        private final NettyNetwork network;
        private final Wire wire;

        Handler(NettyNetwork network, Wire wire) {
            this.network = network;
            this.wire = wire;
        }

        @Override
        public void onOpen(Link link) {
            ends.add(new End(network, wire, link));
            link.attach(ends.get(ends.size() - 1));
            if (wire == Wire.RAW && !network.isEncrypted()) { // It poses as a node, so it must greet like one.
                link.send(new UnsafeBuffer(prefix(0)), 0, Integer.BYTES);
                link.flush();
            }
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            End end = (End) link.attachment();
            assertThat(end.paused || end.closed || end.closeHeard)
                    .as("paused or closed")
                    .isFalse();
            meddle(end);
            // Only now, since the frame must outlast whatever its handler does.
            byte[] bytes = new byte[length];
            frame.getBytes(offset, bytes);
            end.heard.writeBytes(wire == Wire.PEER ? prefix(length) : new byte[0]);
            end.heard.writeBytes(bytes);
        }

        @Override
        public void onClose(Link link, String reason) {
            End end = (End) link.attachment();
            assertThat(end.closeHeard).as("closed twice").isFalse();
            assertThat(end.closed || end.peer.closed).as(reason).isTrue();
            end.closeHeard = true;
            meddle(end);
        }

        private void meddle(End end) {
            assertThat(mayBeCalled)
                    .as("called from poll, and not from a call on a link")
                    .isTrue();
            mayBeCalled = false;
            if (atRandom && random.nextInt(3) == 0) {
                (random.nextBoolean() ? end : any(ends)).act();
            }
            mayBeCalled = true;
        }
    }

    /** Both transcripts are of the wire, with its length prefixes. */
    private final class End {
        final NettyNetwork network;
        final Wire wire;
        final Link link;
        final ByteArrayOutputStream said = new ByteArrayOutputStream();
        final ByteArrayOutputStream heard = new ByteArrayOutputStream();
        End peer;
        byte[] restOfFrame = {};
        boolean paused;
        boolean closed;
        boolean closeHeard;

        End(NettyNetwork network, Wire wire, Link link) {
            this.network = network;
            this.wire = wire;
            this.link = link;
        }

        void act() {
            int dice = random.nextInt(1_000);
            if (dice < 550) {
                say(random.nextInt(1 << random.nextInt(dice < 50 ? 20 : 10)));
            } else if (dice < 850) {
                link.flush();
            } else if (dice < 996) {
                pause(dice < 900);
            } else if (closes++ < MAX_CLOSES) {
                close();
            }
        }

        void fillTheSocket() {
            peer.pause(true);
            while (link.queuedBytes() < 5 * FLOOD_FRAME_BYTES) {
                say(FLOOD_FRAME_BYTES);
                link.flush();
            }
        }

        void say(int length) {
            byte[] body = new byte[length];
            random.nextBytes(body);
            byte[] framed = ByteBuffer.allocate(Integer.BYTES + length)
                    .put(prefix(length))
                    .put(body)
                    .array();
            said.writeBytes(framed);
            if (wire == Wire.PEER) {
                send(body);
                return;
            }
            int cut = random.nextInt(random.nextBoolean() ? framed.length : Integer.BYTES);
            send(restOfFrame);
            send(Arrays.copyOf(framed, cut));
            restOfFrame = Arrays.copyOfRange(framed, cut, framed.length);
        }

        void pause(boolean pause) {
            paused = pause;
            link.pauseReading(pause);
        }

        void close() {
            closed = true;
            link.close();
        }

        void finishSpeaking() {
            if (wire == Wire.RAW) {
                send(restOfFrame);
            }
            link.flush();
            pause(false);
        }

        boolean isSettled() {
            return closed || peer.closed ? closeHeard : heard.size() >= peer.said.size() && link.queuedBytes() == 0;
        }

        /** A close may cost the end of what was said, and nothing else. */
        void checkWhatItHeard() {
            int firstDifference = Arrays.mismatch(heard.toByteArray(), peer.said.toByteArray());
            assertThat(firstDifference).isIn(-1, closed || peer.closed ? heard.size() : -1);
        }

        private void send(byte[] bytes) {
            link.send(new UnsafeBuffer(bytes), 0, bytes.length);
        }
    }
}
