package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import meridian.delivery.HomeAddresses;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.protocol.soup.Notice.Code;
import org.junit.jupiter.api.Test;

/** Here a write takes 10 µs, and 2,000 connections have something to be written. */
class ConnectionsTest implements Clock {
    private final Connections connections =
            new Connections(new DeskStatus(), 10_000, false, new HomeAddresses(), () -> null, List.of(), 0);
    private final List<Connection> all =
            Stream.generate(() -> connections.add(link())).limit(2_000).toList();

    private long nowNanos;
    private int writes;

    ConnectionsTest() {
        tellAll();
    }

    @Test
    void aDeskTurnsToItsOtherWorkAfterAMillisecondOfWrites() {
        assertThat(connections.flush(this)).isTrue();

        assertThat(writes).isBetween(100, 116);
    }

    @Test
    void thoseThatWaitAreWrittenOnceForAllThatHasComeMeanwhile() {
        connections.flush(this);
        int first = writes;
        tellAll();
        nowNanos += MILLISECONDS.toNanos(20);

        assertThat(connections.flush(this))
                .as("writes have as long as the other work took")
                .isFalse();
        assertThat(writes).isEqualTo(first + all.size());
    }

    private void tellAll() {
        all.forEach(connection -> connection.tell(Code.AVAILABLE, 0, "any packet"));
    }

    private Link link() {
        return (Link) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Link.class}, (link, method, arguments) -> {
                    if (method.getName().equals("flush")) {
                        writes++;
                        nowNanos += MICROSECONDS.toNanos(10);
                    }
                    return switch (method.getName()) {
                        case "remoteAddress" -> new InetSocketAddress("10.0.0.1", 1);
                        case "queuedBytes" -> 0L;
                        default -> null;
                    };
                });
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return nowNanos;
    }
}
