package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Response;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.DoneEncoder;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

/** A key's session hears of a step of venue time only in a response. */
class ClockStepTest implements ClientNetwork, Clock {
    private static final long STEP_MILLIS = 8_000;

    private final Queue<Runnable> arrivals = new ArrayDeque<>();
    private final KeySession session = new KeySession(
            new Key(new ApiKey(7, 1), new MasterKey(new byte[MasterKey.BYTES]), 1),
            this,
            this,
            List.of(InetSocketAddress.createUnresolved("orders", 1)),
            () -> {},
            () -> {});
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (proxy, method, arguments) -> {
                if (method.getName().equals("send")) {
                    answer((DirectBuffer) arguments[0]);
                }
                return MethodHandles.zero(method.getReturnType()).invoke();
            });
    private LinkHandler handler;
    private long venueMillis = 1_800_000_000_000L;
    private long nowNanos;
    private int ordersReceived;

    @Test
    void anOrderThatAgreesWithTheNewTimeIsSent() {
        assertThat(orderSignedAt(venueMillis)).isCompleted();
        venueMillis += STEP_MILLIS;
        assertThat(orderSignedAt(venueMillis)).isCompleted();
        assertThat(ordersReceived).isEqualTo(2);
    }

    @Test
    void oneFromAServerThatAloneHasSteppedIsNot() {
        assertThat(orderSignedAt(venueMillis + STEP_MILLIS))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("far ahead");
        assertThat(ordersReceived).isZero();
    }

    private CompletableFuture<Response> orderSignedAt(long millis) {
        CompletableFuture<Response> outcome = new CompletableFuture<>();
        Keyring.Signed signed = new Keyring.Signed(null, "0123456789abcdef", millis);
        session.submit(
                OrderRequests.once(signed, WrongClockTest.order()),
                TimelineName.NONE,
                nowNanos,
                KeySessions.completing(outcome));
        for (; !outcome.isDone(); nowNanos += MILLISECONDS.toNanos(1)) {
            session.doWork(nowNanos);
            poll(0);
        }
        return outcome;
    }

    private void answer(DirectBuffer packet) {
        if (packet.getByte(0) == Soup.UNSEQUENCED_DATA) {
            ordersReceived +=
                    new MessageHeaderDecoder().wrap(packet, 1).blockLength() > OnceEncoder.BLOCK_LENGTH ? 1 : 0;
            respond(
                    new DoneEncoder(),
                    done -> done.time(MILLISECONDS.toNanos(venueMillis)).clientOrderId(Envelope.requestId(packet, 1)));
        }
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler linkHandler) {
        handler = linkHandler;
        arrivals.add(() -> handler.onOpen(link));
        receive(new LoginAccepted(OrderEntry.SESSION_NAME, 1).encode());
        receive(new Notice(Notice.Code.LOGGED_IN, 1, "epoch").encode());
        respond(
                new LoggedInEncoder(),
                login -> login.time(MILLISECONDS.toNanos(venueMillis)).epoch(1).nextClientOrderId(1));
        return link;
    }

    private <E extends MessageEncoderFlyweight> void respond(E encoder, Consumer<E> fields) {
        UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + encoder.sbeBlockLength()]);
        packet.putByte(0, Soup.SEQUENCED_DATA);
        fields.accept(Envelope.begin(encoder, new MessageHeaderEncoder(), packet, 1));
        receive(packet);
    }

    private void receive(DirectBuffer packet) {
        arrivals.add(() -> handler.onFrame(link, packet, 0, packet.capacity()));
    }

    @Override
    public int poll(long maxWaitNanos) {
        while (!arrivals.isEmpty()) {
            arrivals.remove().run();
        }
        return 0;
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return nowNanos;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
}
