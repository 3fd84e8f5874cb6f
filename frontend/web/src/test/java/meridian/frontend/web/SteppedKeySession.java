package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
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

/** A key's session in stepped time, with a front end that carries out every request. */
final class SteppedKeySession implements ClientNetwork, Clock {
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
    private Runnable opening = () -> {};

    long venueMillis = 1_800_000_000_000L;
    long nowNanos;
    int ordersReceived;

    /** For so long after it has been dialled, the front end sends only heartbeats. */
    long loginNanos;

    private long dialledNanos;

    CompletableFuture<Response> submit(UnsafeBuffer request) {
        CompletableFuture<Response> outcome = new CompletableFuture<>();
        session.submit(request, TimelineName.NONE, nowNanos, KeySessions.completing(outcome));
        return outcome;
    }

    /** Lets time pass until it has its outcome. */
    CompletableFuture<Response> settle(CompletableFuture<Response> outcome) {
        for (; !outcome.isDone(); nowNanos += MILLISECONDS.toNanos(1)) {
            session.doWork(nowNanos);
            poll(0);
        }
        return outcome;
    }

    void heartbeat() {
        handler.onFrame(link, new UnsafeBuffer(new byte[] {Soup.SERVER_HEARTBEAT}), 0, 1);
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
        dialledNanos = nowNanos;
        arrivals.clear();
        opening = () -> handler.onOpen(link);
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
        opening.run();
        opening = () -> {};
        if (handler != null && nowNanos - dialledNanos < loginNanos) {
            heartbeat();
            return 0;
        }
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
