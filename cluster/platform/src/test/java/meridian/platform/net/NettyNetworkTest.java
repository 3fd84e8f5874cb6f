package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.platform.config.FreePorts;
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;
import org.agrona.LangUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
@ParameterizedClass
@MethodSource("transports")
class NettyNetworkTest {
    @Parameter
    Transport transport;

    private final InetSocketAddress address = new InetSocketAddress("127.0.0.1", FreePorts.next());
    private final Recorder server = new Recorder();
    private final Recorder client = new Recorder();
    private NettyNetwork serverSide;
    private NettyNetwork clientSide;
    private boolean clientIsolated;

    static List<Transport> transports() {
        return List.of(Transport.best(), Transport.NIO);
    }

    @BeforeEach
    void createNetworks() {
        serverSide = new NettyNetwork(transport, Tls.NONE, () -> false, address -> address, any -> false);
        clientSide = new NettyNetwork(transport, Tls.NONE, () -> clientIsolated, address -> address, any -> false);
    }

    @AfterEach
    void closeNetworks() {
        serverSide.close();
        clientSide.close();
    }

    @Test
    void framesOfEverySizeArriveWholeAndInOrder() {
        connect(Wire.PEER, Wire.PEER);
        Random random = new Random(1);
        List<String> frames = new ArrayList<>(List.of("", "x".repeat(16 << 20)));
        for (int i = 0; i < 2_000; i++) {
            frames.add(i + "y".repeat(random.nextInt(1 << random.nextInt(17))));
        }

        client.say(frames.toArray(String[]::new));

        assertThat(client.link.queuedBytes()).isPositive();
        pollUntil(() -> server.heard.size() > frames.size());
        assertThat(server.heard.subList(1, server.heard.size()).equals(frames)).isTrue();
        assertThat(client.link.queuedBytes()).isZero();
    }

    @Test
    void betweenMachinesLargeFramesAreCompressedAndStillArriveWhole() {
        serverSide.onThisMachine = any -> false;
        connect(Wire.PEER, Wire.PEER);
        client.say("after its hello");
        pollUntil(() -> server.heard.contains("after its hello"));
        Random random = new Random(1);
        List<String> frames = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            String rest = random.ints(random.nextInt(1 << random.nextInt(15)), 0, 9)
                    .boxed()
                    .toList()
                    .toString();
            frames.addAll(List.of("a" + rest + "y", "b" + rest + "y", "b" + rest + "z"));
        }
        client.heard.clear();

        frames.forEach(frame ->
                server.link.send(new UnsafeBuffer(frame.getBytes(StandardCharsets.US_ASCII)), 0, frame.length()));

        assertThat(server.link.queuedBytes())
                .isLessThan(frames.stream().mapToLong(String::length).sum() * 2 / 3);
        server.link.flush();
        pollUntil(() -> client.heard.size() >= frames.size());
        assertThat(client.heard.equals(frames)).isTrue();
    }

    @Test
    void aNodeOfAnEarlierReleaseIsSentNothingCompressed() {
        serverSide.onThisMachine = any -> false;
        serverSide.listen(address, Wire.PEER, server);
        clientSide.connect(address, Wire.RAW, client);
        pollUntil(() -> client.link != null);
        // It is short, as those without compression were, and names the oldest version that this binary runs beside.
        String version = "%02x00".formatted(KnownVersions.ALL.newest() - 1);
        byte[] oldHello =
                HexFormat.of().parseHex("14000000" + "0c00010008000300" + "0000000000000000" + "0300" + version);
        client.link.send(new UnsafeBuffer(oldHello), 0, oldHello.length);
        client.say("\2\0\0\0hi");
        pollUntil(() -> server.heard.contains("hi"));

        server.link.send(new UnsafeBuffer(new byte[10_000]), 0, 10_000);

        assertThat(server.heard).containsExactly("open", "hi");
        assertThat(server.link.queuedBytes()).isGreaterThan(10_000);
    }

    @Test
    void aCompressedFrameThatIsCutShortEndsItsLink() {
        connect(Wire.PEER, Wire.PEER);
        DirectBuffer whole = new Lz4Frames().compress(new UnsafeBuffer(new byte[10_000]), 0, 10_000);

        client.link.send(whole, 0, whole.capacity() - 1);
        client.say("after the gap");

        pollUntil(() -> server.heard.contains("close"));
        assertThat(server.heard).containsExactly("open", "close");
    }

    @Test
    void neitherEndOfALinkBetweenNodesUsesBbr() throws IOException {
        serverSide.close();
        clientSide.close();
        transport = Transport.EPOLL; // No other can choose.
        createNetworks();
        var socket = io.netty.channel.unix.Socket.newSocketStream();
        assertThat(CongestionControl.choose(socket, "unknown"))
                .as("refused, as CUBIC can be unless we are root")
                .isFalse();
        CongestionControl.choose(socket, "bbr");
        CongestionControl.avoidBbr(socket);
        connect(Wire.PEER, Wire.PEER);

        assertThat(List.of(socket, ((SocketLink) client.link).fd(), ((SocketLink) server.link).fd()))
                .map(fd -> CongestionControl.of((io.netty.channel.unix.Socket) fd))
                .allMatch(name -> !name.isEmpty() && !name.startsWith("bbr"));
        socket.close();
    }

    @Test
    void aPacketThatIsDamagedWhileItWaitsToBeWrittenIsNotPassedOn() throws ReflectiveOperationException {
        connect(Wire.SOUP, Wire.SOUP);
        server.link.send(new UnsafeBuffer("700".getBytes(StandardCharsets.US_ASCII)), 0, 3);
        ByteBuf waiting = batchOf(server.link);
        waiting.setByte(waiting.writerIndex() - 1, '4');
        server.link.flush();

        pollUntil(() -> client.heard.size() > 1);
        assertThat(client.heard).doesNotContain("704");
    }

    @Test
    void norIsOneThatIsDamagedAfterTheSocketHasRefusedItNorAnyAfterIt() throws ReflectiveOperationException {
        connect(Wire.SOUP, Wire.SOUP);
        String filler = "x".repeat(60_000);
        while (server.link.queuedBytes() == 0) {
            server.say(filler);
        }
        server.link.send(new UnsafeBuffer("700".getBytes(StandardCharsets.US_ASCII)), 0, 3);
        ByteBuf waiting = batchOf(server.link);
        int lastDigit = waiting.writerIndex() - 1;
        server.say(Collections.nCopies(10, filler).toArray(String[]::new));
        server.say("after");
        assertThat(batchOf(server.link)).isNotSameAs(waiting);

        waiting.setByte(lastDigit, '4');

        pollUntil(() ->
                client.heard.contains("after") || (client.heard.contains("close") && server.heard.contains("close")));
        assertThat(client.heard.stream().filter(frame -> !frame.equals(filler))).containsExactly("open", "close");
    }

    /** The test carries the bytes from one socket to the other, as the kernels and the wire would. */
    @Test
    void norIsOneThatIsDamagedBeyondTheSocket() {
        beOnTwoMachines(Tls.INSECURE);
        connect(Wire.SOUP, Wire.RAW);
        server.say("700");
        pollUntil(() -> String.join("", client.heard).contains("700"));
        String written = String.join("", client.heard.subList(1, client.heard.size()));
        InetSocketAddress farEnd = new InetSocketAddress("127.0.0.1", FreePorts.next());
        Recorder wire = new Recorder();
        Recorder trader = new Recorder();
        serverSide.listen(farEnd, Wire.RAW, wire);
        clientSide.connect(farEnd, Wire.SOUP, trader);
        pollUntil(() -> wire.link != null && trader.link != null);

        wire.say(written.replace("700", "704"));

        pollUntil(() -> trader.heard.size() > 1);
        assertThat(trader.heard).doesNotContain("704");
    }

    /** The client stands for a proxy, which passes the bytes on to a stock client. */
    @Test
    @ExpectedToFail(
            value = "R3: on plain loopback a stock client gets nothing by which to notice damage",
            withExceptions = AssertionError.class)
    void aStockClientOnLoopbackGetsNoPacketWithoutASum() {
        connect(Wire.SOUP, Wire.RAW);
        server.say("700");
        server.link.close();

        pollUntil(() -> client.heard.contains("close"));
        assertThat(String.join("", client.heard)).matches(heard -> !heard.contains("700") || heard.contains("sum="));
    }

    @Test
    void aClientOnAnotherMachineThatSendsNoSumsIsToldWhyItIsRefused() {
        beOnTwoMachines(Tls.INSECURE);
        connect(Wire.SOUP, Wire.RAW);

        client.say("\0\5order");

        pollUntil(() -> server.heard.size() > 1);
        assertThat(server.heard).containsExactly("open", "close");
        pollUntil(() -> client.heard.contains("close"));
        assertThat(String.join("", client.heard)).contains("+protocol_error 0 ", "TLS or sums");
    }

    @Test
    void aServerOnAnotherMachineThatSendsNoSumsIsNotBelieved() {
        beOnTwoMachines(Tls.INSECURE);
        connect(Wire.RAW, Wire.SOUP);

        server.say("\0\4fill");

        pollUntil(() -> client.heard.size() > 1);
        assertThat(client.heard).containsExactly("open", "close");
    }

    @Test
    void twoMachinesThatUseSumsNeedNoTlsIfTheClientIsToldSo() {
        beOnTwoMachines(Tls.INSECURE);
        connect(Wire.SOUP, Wire.SOUP);

        server.say("notice");
        client.say("order");

        pollUntil(() -> client.heard.size() > 1 && server.heard.size() > 1);
        assertThat(client.heard).containsExactly("open", "notice");
        assertThat(server.heard).containsExactly("open", "order");
    }

    @Test
    void byDefaultAClientDoesNotConnectToAnotherMachineWithoutTls() {
        beOnTwoMachines(Tls.NONE);
        serverSide.listen(address, Wire.RAW, server);

        clientSide.connect(address, Wire.SOUP, client);
        clientSide.connect(InetSocketAddress.createUnresolved("127.0.0.1", address.getPort()), Wire.RAW, client);

        pollUntil(() -> client.heard.size() > 1);
        assertThat(client.heard).containsExactly("close", "close");
        assertThat(server.heard).isEmpty();
    }

    private void beOnTwoMachines(Tls clients) {
        clientSide.close();
        clientSide = new NettyNetwork(transport, clients, () -> false, address -> address, any -> false);
        clientSide.onThisMachine = any -> false;
        serverSide.onThisMachine = any -> false;
    }

    /** A FIX engine sends its Reject once, and hangs up. */
    @Test
    void aFirmsLastWordsAreHeardThoughAWriteToItFailsFirst() throws IOException {
        serverSide.listen(address, Wire.RAW, server);
        try (Socket firm = new Socket(address.getAddress(), address.getPort())) {
            pollUntil(() -> server.link != null);
            firm.getOutputStream().write("rejected".getBytes(StandardCharsets.US_ASCII));
            pollUntil(() -> server.heard.size() > 1);
            firm.getOutputStream().write("rejected too".getBytes(StandardCharsets.US_ASCII));
            firm.setSoLinger(true, 0);
        }
        for (int count = 0; count < 100; count++) {
            server.say("a report");
        }

        pollUntil(() -> server.heard.contains("close"));
        assertThat(server.heard).containsExactly("open", "rejected", "rejected too", "close");
    }

    @Test
    void soupFramesHaveABigEndianLengthAndMayArriveInPieces() {
        connect(Wire.SOUP, Wire.RAW);
        for (String piece : List.of("\0", "\3ab", "c\0\1", "d")) {
            client.say(piece);
            pollForAWhile();
        }
        server.say("ok");
        pollUntil(() -> server.heard.size() == 3 && client.heard.size() == 2);

        assertThat(server.heard).containsExactly("open", "abc", "d");
        assertThat(client.heard).containsExactly("open", "\0\2ok");
    }

    @Test
    void aPollAcceptsSeveralWaitingConnectionsButNotAll() throws IOException {
        serverSide.listen(address, Wire.SOUP, server);
        pollForAWhile();
        for (int count = 0; count < 300; count++) {
            new Socket(address.getAddress(), address.getPort()).close();
        }

        pollUntil(() -> !server.heard.isEmpty());

        assertThat(server.heard).filteredOn("open"::equals).hasSize(256);
    }

    @Test
    void aPortForNodesAcceptsFewer() throws IOException {
        serverSide.listen(address, Wire.PEER, server);
        pollForAWhile();
        for (int count = 0; count < 40; count++) {
            try (Socket peer = new Socket(address.getAddress(), address.getPort())) {
                peer.getOutputStream().write(new byte[Integer.BYTES]); // The greeting.
            }
        }

        pollUntil(() -> !server.heard.isEmpty());

        assertThat(server.heard).filteredOn("open"::equals).hasSize(16);
    }

    @Test
    void anOversizedFirstFrameClosesTheLinkUnheardOf() {
        serverSide.listen(address, Wire.PEER, server);
        clientSide.connect(address, Wire.RAW, client);
        pollUntil(() -> client.link != null);
        client.say("GET / HTTP/1.1");
        pollUntil(() -> client.heard.contains("close"));
        assertThat(server.heard).isEmpty();
    }

    @Test
    void anOversizedFrameClosesTheLink() {
        serverSide.listen(address, Wire.PEER, server);
        clientSide.connect(address, Wire.RAW, client);
        pollUntil(() -> client.link != null);
        client.say("\0\0\0\0", "GET / HTTP/1.1");
        pollUntil(() -> client.heard.contains("close"));
        assertThat(server.heard).containsExactly("open", "close");
    }

    @Test
    void aClientCannotMakeAPortKeepALongUnfinishedPacket() {
        connect(Wire.SOUP, Wire.RAW);
        client.say("\10\0" + "x".repeat(2_048), "\10\1");
        pollUntil(() -> client.heard.contains("close"));
        assertThat(server.heard).containsExactly("open", "x".repeat(2_048), "close");
    }

    @Test
    @ExpectedToFail(value = "O26: a paused link is read only 2 MiB ahead", withExceptions = AssertionError.class)
    void aLogoutIsNoticedBehindAnyBacklog() {
        connect(Wire.SOUP, Wire.SOUP);
        server.link.pauseReading(true);

        client.say(Collections.nCopies(4_000, "U".repeat(1_000)).toArray(String[]::new));
        client.say("O");
        pollForAWhile();

        assertThat(server.link.isEnding()).isTrue();
    }

    @Test
    void aPausedLinkKeepsFramesAlreadyReadEvenAfterThePeerCloses() {
        connect(Wire.SOUP, Wire.SOUP);
        server.afterFrame = link -> link.pauseReading(true);
        client.say("one", "two", "three");
        client.link.close();
        pollUntil(() -> server.heard.size() > 1);
        pollForAWhile();
        assertThat(server.heard).containsExactly("open", "one");
        assertThat(server.link.isEnding() || transport == Transport.NIO).isTrue();

        server.afterFrame = link -> {};
        server.link.pauseReading(false);
        pollUntil(() -> server.heard.contains("close"));
        assertThat(server.heard).containsExactly("open", "one", "two", "three", "close");
    }

    @Test
    void aLogoutIsNoticedBehindAWholeWindowOfRequestsThatMustWait() {
        pauseWithAWindowOfRequestsBehind();
        pollForAWhile();
        assertThat(server.link.isEnding()).isFalse();

        client.say("O");

        pollUntil(server.link::isEnding);
        assertThat(server.heard).hasSize(2);
    }

    @Test
    void soIsTheEndOfTheConnection() {
        pauseWithAWindowOfRequestsBehind();
        pollUntil(() -> client.link.queuedBytes() == 0);

        client.link.close();

        pollUntil(server.link::isEnding);
        assertThat(server.heard).hasSize(2);
    }

    private void pauseWithAWindowOfRequestsBehind() {
        connect(Wire.SOUP, Wire.SOUP);
        server.afterFrame = link -> link.pauseReading(true);
        client.say(Collections.nCopies(32_768, "U" + "\0\1O".repeat(18)).toArray(String[]::new));
        pollUntil(() -> server.heard.size() > 1);
    }

    @Test
    void aClientThatIsReadSlowlyCannotMakeItsLinkHoardWhatItSends() {
        connect(Wire.SOUP, Wire.SOUP);
        server.afterFrame = link -> link.pauseReading(true);
        String[] megabyte = Collections.nCopies(1_000, "x".repeat(1_000)).toArray(String[]::new);
        int megabytes = 0;
        for (int frame = 1; frame <= 1_000; frame++) {
            if (client.link.queuedBytes() == 0) {
                client.say(megabyte);
                megabytes++;
            }
            server.link.pauseReading(false);
            int heard = 1 + frame;
            pollUntil(() -> server.heard.size() == heard);
        }
        assertThat(megabytes)
                .as("one that was delivered, and what the kernel holds")
                .isLessThan(50);
    }

    @Test
    void aPausedLinkKnowsHowMuchWaitsBothInItsBufferAndInTheSocket() {
        connect(Wire.SOUP, Wire.RAW); // A stock client, which adds no sums.
        server.afterFrame = link -> link.pauseReading(true);
        client.say("\0\3one", "\0\3two");
        pollUntil(() -> server.heard.size() > 1);
        client.say("\0\5three");
        pollUntil(() -> server.link.unreadBytes() == 2 * Short.BYTES + "twothree".length());

        server.afterFrame = link -> {};
        server.link.pauseReading(false);
        pollUntil(() -> server.heard.contains("three"));
        assertThat(server.link.unreadBytes()).isZero();
    }

    @Test
    void closingStopsDeliveryAndIsReportedOnceFromPoll() {
        connect(Wire.SOUP, Wire.SOUP);
        server.afterFrame = link -> {
            link.close();
            link.close();
            assertThat(server.heard).doesNotContain("close");
        };
        client.say("one", "two");
        pollUntil(() -> client.heard.contains("close"));
        pollForAWhile();
        assertThat(server.heard).containsExactly("open", "one", "close");
    }

    @Test
    void aHandlerMayCloseItsNetworkWhileOtherLinksAreReady() {
        connect(Wire.PEER, Wire.PEER);
        List<Recorder> callers = Stream.generate(Recorder::new).limit(8).toList();
        callers.forEach(caller -> clientSide.connect(address, Wire.PEER, caller));
        pollUntil(() -> server.heard.size() > callers.size() && callers.stream().allMatch(one -> one.link != null));
        server.heard.clear();
        server.afterFrame = link -> serverSide.close();
        for (Recorder caller : callers) {
            caller.say("one", "two");
            caller.link.close();
        }

        PrintStream log = System.err;
        ByteArrayOutputStream logged = new ByteArrayOutputStream();
        System.setErr(new PrintStream(logged));
        try {
            pollUntil(() -> client.heard.contains("close"));
        } finally {
            System.setErr(log);
        }

        assertThat(server.heard).containsExactly("one");
        assertThat(logged.toString()).as("what Netty caught and logged").doesNotContain("Exception");
    }

    @Test
    void aRefusedConnectionIsOnlyClosed() {
        clientSide.connect(address, Wire.PEER, client);
        pollUntil(() -> !client.heard.isEmpty());
        pollForAWhile();
        assertThat(client.heard).containsExactly("close");
    }

    @Test
    void aPortIsTakenAtOnceAndFreedByClosing() {
        serverSide.listen(address, Wire.PEER, server);
        assertThatThrownBy(() -> clientSide.listen(address, Wire.PEER, client)).hasMessageContaining("cannot listen");
        serverSide.close();
        clientSide.listen(address, Wire.PEER, client);
    }

    @Test
    void isolationHoldsEverythingAndLosesNothing() {
        connect(Wire.PEER, Wire.PEER);
        clientIsolated = true;
        server.say("in");
        client.say("out");
        Recorder second = new Recorder();
        clientSide.connect(address, Wire.PEER, second);
        pollForAWhile();
        assertThat(List.of(server.heard, client.heard)).containsOnly(List.of("open"));
        assertThat(second.heard).isEmpty();

        clientIsolated = false;
        pollUntil(() -> server.heard.size() == 3 && client.heard.contains("in") && second.heard.contains("open"));
        assertThat(server.heard).containsExactlyInAnyOrder("open", "out", "open");

        clientIsolated = true;
        client.link.close();
        pollForAWhile();
        assertThat(server.heard).doesNotContain("close");
        clientIsolated = false;
        pollUntil(() -> server.heard.contains("close"));
    }

    @Test
    void aHandlersExceptionComesOutOfPoll() {
        connect(Wire.SOUP, Wire.SOUP);
        server.afterFrame = link -> {
            throw new IllegalStateException("broken invariant");
        };
        client.say("one");
        assertThatThrownBy(() -> pollUntil(() -> false)).hasMessage("broken invariant");
    }

    @Test
    void andEndsTheLinkSinceTheNextFrameWouldFollowAGap() {
        connect(Wire.SOUP, Wire.SOUP);
        client.afterFrame = link -> {
            client.afterFrame = any -> {};
            throw new IllegalStateException("the disk is full");
        };
        server.say("one", "two");
        assertThatThrownBy(() -> pollUntil(() -> false)).hasMessage("the disk is full");
        server.say("three");

        pollUntil(() -> client.heard.size() > 2);
        assertThat(client.heard).containsExactly("open", "one", "close");
    }

    /** Kotlin, Scala and Groovy throw these from any method. */
    @Test
    void aCheckedExceptionIsNotTakenForABrokenSocket() {
        connect(Wire.SOUP, Wire.SOUP);
        IOException failure = new IOException("the disk is full");
        client.afterFrame = link -> LangUtil.rethrowUnchecked(failure);
        server.say("one", "two");

        assertThatThrownBy(() -> pollUntil(() -> client.heard.size() > 2)).isSameAs(failure);

        pollUntil(() -> client.heard.size() > 2);
        assertThat(client.heard).containsExactly("open", "one", "close");
    }

    /** As when a listener asks a query, whose answer is there at once. */
    @Test
    void aHandlerThatPollsIsRefusedAndLosesNoFrame() {
        connect(Wire.SOUP, Wire.SOUP);
        Link orders = server.link;
        Recorder queries = new Recorder();
        clientSide.connect(address, Wire.SOUP, queries);
        pollUntil(() -> server.link != orders && queries.link != null);
        List<RuntimeException> refusals = new ArrayList<>();
        client.afterFrame = link -> {
            client.afterFrame = any -> {};
            server.say("an answer");
            try {
                pollUntil(() -> queries.heard.contains("an answer"));
            } catch (IllegalStateException refusal) {
                refusals.add(refusal);
            }
        };
        for (byte fill = '1'; fill <= '3'; fill++) {
            orders.send(new UnsafeBuffer(new byte[] {fill}), 0, 1);
        }
        orders.close();

        pollUntil(() -> client.heard.contains("close"));
        assertThat(client.heard).containsExactly("open", "1", "2", "3", "close");
        assertThat(refusals).hasSize(1);
    }

    @Test
    void aWakeUpEndsTheCurrentOrTheNextWait() throws InterruptedException {
        for (int round = 0; round < 200; round++) {
            Thread waker = new Thread(clientSide::wakeUp);
            waker.start();
            if (round % 2 == 0) {
                waker.join();
            }
            while (clientSide.poll(TimeUnit.HOURS.toNanos(1)) == 0) {
                Thread.onSpinWait();
            }
            waker.join();
            clientSide.poll(0);
        }
    }

    private static ByteBuf batchOf(Link link) throws ReflectiveOperationException {
        Field batch = BatchingLink.class.getDeclaredField("batch");
        batch.setAccessible(true);
        return (ByteBuf) batch.get(link);
    }

    private void connect(Wire serverWire, Wire clientWire) {
        serverSide.listen(address, serverWire, server);
        clientSide.connect(address, clientWire, client);
        pollUntil(() -> server.link != null && client.link != null);
    }

    private void pollForAWhile() {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(50);
        pollUntil(() -> System.nanoTime() > endNanos);
    }

    private void pollUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            serverSide.poll(100_000);
            clientSide.poll(100_000);
        }
    }
}
