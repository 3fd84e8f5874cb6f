package meridian.operator;

import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import meridian.history.HistoryRole;
import meridian.operator.cluster.Await;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.config.DatabaseFile;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;

/** What a running history node says of how far behind it is. */
class HistoryLagTest extends HistoryScene {
    private final AtomicLong aheadNanos = new AtomicLong(Duration.ofDays(1).toNanos());

    @Test
    void itsOwnWallClockHasNoSay() throws SQLException {
        create(layout());
        form();
        cluster.process(HISTORY).kill();
        try (LiveNode node = LiveNode.embedded(cluster.config(), HISTORY)) {
            HistoryRole.start(withWrongClock(node), DatabaseFile.beside(cluster.clusterFile()));
            Await.until("a ready history", PATIENCE, () -> status(HISTORY).whyNotReady());

            aheadNanos.set(-aheadNanos.get());
            cluster.process("relay-1").kill();
            awaitComplaint("s behind");
        }
    }

    @Test
    void itSaysWhenTheRecordsThatItNeedsHaveExpired() {
        create(layout().set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 1_000)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 5_000));
        form();
        cluster.process(HISTORY).pause();
        cluster.process("relay-1").stop(); // Otherwise its sockets would fill with the next records.
        cluster.start("relay-1");
        expireAllRecords();

        cluster.process(HISTORY).resume();
        awaitComplaint("the stream now starts at");
    }

    private Node withWrongClock(Node node) {
        Clock wrong = new Clock() {
            @Override
            public long nanoTime() {
                return Clock.SYSTEM.nanoTime();
            }

            @Override
            public long epochNanos() {
                return Clock.SYSTEM.epochNanos() + aheadNanos.get();
            }
        };
        return (Node) Proxy.newProxyInstance(
                Node.class.getClassLoader(),
                new Class<?>[] {Node.class},
                (proxy, method, arguments) ->
                        method.getName().equals("clock") ? wrong : method.invoke(node, arguments));
    }
}
