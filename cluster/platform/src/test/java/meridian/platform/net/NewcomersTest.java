package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import meridian.platform.net.Newcomers.Place;
import meridian.platform.net.Newcomers.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class NewcomersTest {
    private static final int PLACES = 8;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<String> heard = new ArrayList<>();
    /** It has no threads, so a handshake waits for ever. */
    private final Newcomers newcomers = new Newcomers(channel.eventLoop(), PLACES, new HandshakeThreads(0));

    @Test
    void aFloodDisplacesNeitherAnotherAddressNorAHandshakeFromItsOwn() {
        arrive("10.0.0.1", "elsewhere");
        arrive("10.6.6.6", "neighbour").reach(Stage.ANSWERED);
        for (int count = 0; count < 100; count++) {
            arrive("10.6.6.6", "flood");
        }

        assertThat(heard).hasSize(102 - PLACES).containsOnly("flood");
    }

    @Test
    void strangersWithAnAddressEachDoNotDisplaceAKnownFirm() {
        InetAddress firm = InetAddress.getLoopbackAddress();
        PortLimits port = PortLimits.forClients(channel.eventLoop(), () -> 0, firm::equals);
        for (int count = 0; count < 5_000; count++) {
            port.arrive(
                    new InetSocketAddress("10.6." + count / 250 + "." + count % 250, 0).getAddress(),
                    () -> heard.add("flood"));
            if (count % 10 == 0) {
                port.arrive(firm, () -> heard.add("firm"));
            }
        }

        assertThat(heard).containsOnly("flood");
    }

    @Test
    void anIpv6NetworkIsOneAddress() {
        arrive("2001:db8:0:1::1", "elsewhere");
        for (int count = 0; count < 100; count++) {
            arrive("2001:db8:0:2::" + count, "flood");
        }

        assertThat(heard).containsOnly("flood");
    }

    @Test
    void aCrowdThatTheRoleHasRoomForDoesNotDisplaceItself() {
        PortLimits port = PortLimits.forClients(channel.eventLoop(), () -> 16_000, source -> false);
        for (int count = 0; count < 16_000 + 1_024; count++) {
            port.arrive(InetAddress.getLoopbackAddress(), () -> heard.add("displaced"))
                    .reach(Stage.WAITING);
        }
        assertThat(heard).isEmpty();

        port.arrive(InetAddress.getLoopbackAddress(), () -> heard.add("displaced"));
        assertThat(heard).hasSize(1);
        port.onListenerClosed();
        assertThat(heard).hasSize(16_000 + 1_024 + 1);
    }

    @Test
    void aClientsHandshakeIsNotGivenUpForHavingWaitedItsTurn() {
        channel.freezeTime();
        PortLimits port = PortLimits.forClients(channel.eventLoop(), () -> 0, source -> false);
        port.arrive(InetAddress.getLoopbackAddress(), () -> heard.add("silent"));
        port.arrive(InetAddress.getLoopbackAddress(), () -> heard.add("begun")).reach(Stage.WAITING);

        letSecondsPass(5);
        assertThat(heard).containsExactly("silent");
        letSecondsPass(24);
        assertThat(heard).containsExactly("silent");
        letSecondsPass(1);
        assertThat(heard).containsExactly("silent", "begun");
    }

    private void letSecondsPass(int seconds) {
        channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();
    }

    @Test
    void aHandshakeDoesNotWaitBehindAFloodOfThem() throws InterruptedException {
        assertThat(handshakesAheadOfAPeer(count -> "flood", false)).isOne();
    }

    @Test
    void norDoesAKnownClientsBehindAFloodFromManyAddresses() throws InterruptedException {
        assertThat(handshakesAheadOfAPeer(count -> "stranger " + count, true)).isLessThanOrEqualTo(1);
    }

    @Test
    @ExpectedToFail(
            value = "X33: before its handshake, only the address tells a client from a flood",
            withExceptions = AssertionError.class)
    void norDoesANewClients() throws InterruptedException {
        assertThat(handshakesAheadOfAPeer(count -> "stranger " + count, false)).isLessThanOrEqualTo(1);
    }

    private int handshakesAheadOfAPeer(IntFunction<String> flood, boolean isKnown) throws InterruptedException {
        HandshakeThreads threads = new HandshakeThreads(1);
        Semaphore allHaveCome = new Semaphore(0);
        CountDownLatch done = new CountDownLatch(101);
        threads.submit("first", false, allHaveCome::acquireUninterruptibly);
        for (int count = 0; count < 101; count++) {
            String caller = count == 50 ? "peer" : flood.apply(count);
            threads.submit(caller, isKnown && count == 50, () -> {
                heard.add(caller);
                done.countDown();
            });
        }
        allHaveCome.release();
        done.await();

        return heard.indexOf("peer");
    }

    @Test
    void whileItsHandshakeIsOnAnotherThreadAConnectionIsNotReadAndItsEngineIsLeftAlone() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        AtomicReference<Executor> handshakes = new AtomicReference<>();
        var acceptor = new TlsAcceptor(
                threads -> {
                    handshakes.set(threads);
                    return new SslHandler(engine, threads);
                },
                arrive("10.6.6.6", "stranger"),
                () -> false);
        channel.pipeline().addLast(new NoteReads(), acceptor);
        assertThat(handshakes).as("TLS for a silent connection").hasNullValue();
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {22}));
        heard.clear();

        handshakes.get().execute(() -> {});
        channel.read();
        assertThat(heard).isEmpty();
        assertThat(channel.config().isAutoRead()).isFalse();

        Tls.drop(channel);
        channel.runPendingTasks();
        assertThat(engine.isOutboundDone()).isFalse();
    }

    private Place arrive(String address, String name) {
        return newcomers.add(new InetSocketAddress(address, 0).getAddress(), () -> heard.add(name));
    }

    private final class NoteReads extends ChannelOutboundHandlerAdapter {
        @Override
        public void read(ChannelHandlerContext context) {
            heard.add("read");
        }
    }
}
