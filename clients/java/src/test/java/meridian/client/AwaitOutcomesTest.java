package meridian.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test is a network on which the first login succeeds, and no request is ever answered. */
class AwaitOutcomesTest implements ClientNetwork {
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (proxy, method, arguments) -> switch (method.getName()) {
                case "isOpen" -> false;
                case "queuedBytes", "unreadBytes" -> 0L;
                default -> null;
            });
    private LinkHandler handler;
    private boolean answered;

    @Test
    void aCallerWhoGivesUpOnItsFutureHasNotGivenTheRequestAnOutcome() {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (TraderClient trader = TraderClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            trader.cancel(1).complete(null);
            assertThatThrownBy(() -> trader.awaitOutcomes(Duration.ofMillis(10)))
                    .hasMessageContaining("still has requests without an outcome");

            trader.cancel(2).completeExceptionally(new TimeoutException());
            assertThatThrownBy(() -> trader.awaitOutcomes(Duration.ofMillis(10)))
                    .hasMessageContaining("still has requests without an outcome");
        }
    }

    @Test
    @Timeout(60)
    void norHasAnOrderThatWasRefusedBehindIt() throws InterruptedException {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (TraderClient trader = TraderClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            CompletableFuture<?> newest;
            do {
                newest = trader.place(Order.limit(1, Side.Buy, 100, 1));
                Thread.sleep(100);
            } while (!newest.isDone());

            assertThatThrownBy(newest::join)
                    .hasCauseInstanceOf(RejectedException.class)
                    .hasMessageContaining("was not sent: Overloaded")
                    .matches(RejectedException::isRefusal);
            assertThatThrownBy(() -> trader.awaitOutcomes(Duration.ofMillis(10)))
                    .hasMessageContaining("still has requests without an outcome");
            assertThat(trader.cancel(1))
                    .failsWithin(Duration.ofMillis(100))
                    .withThrowableOfType(TimeoutException.class);
        }
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler linkHandler) {
        handler = linkHandler;
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        if (handler != null && !answered) {
            answered = true;
            handler.onOpen(link);
            receive(new LoginAccepted(OrderEntry.SESSION_NAME, 1).encode());
            receive(new Notice(Notice.Code.LOGGED_IN, 1, "epoch").encode());
            UnsafeBuffer loggedIn =
                    new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + LoggedInEncoder.BLOCK_LENGTH]);
            loggedIn.putByte(0, Soup.SEQUENCED_DATA);
            new LoggedInEncoder()
                    .wrapAndApplyHeader(loggedIn, 1, new MessageHeaderEncoder())
                    .epoch(1)
                    .nextClientOrderId(1);
            receive(loggedIn);
        }
        LockSupport.parkNanos(maxWaitNanos);
        return 0;
    }

    private void receive(DirectBuffer packet) {
        handler.onFrame(link, packet, 0, packet.capacity());
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
}
