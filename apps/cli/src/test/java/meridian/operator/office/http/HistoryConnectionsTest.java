package meridian.operator.office.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.history.sql.Database;
import meridian.operator.cluster.Await;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryConnectionsTest {
    @Test
    void manyReadersShareAFew(@TempDir Path directory) throws Exception {
        Database database = Database.of(new DatabaseFile.Embedded(directory.resolve("history.db")));
        database.migrate();
        HistoryConnections connections = new HistoryConnections(database);
        AtomicInteger inUse = new AtomicInteger();
        Callable<Integer> reader = () -> connections.ask(sql -> {
            int together = inUse.incrementAndGet();
            Await.pause(Duration.ofMillis(10));
            inUse.decrementAndGet();
            return together;
        });

        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Integer> together : threads.invokeAll(Collections.nCopies(40, reader))) {
                assertThat(together.get()).isLessThanOrEqualTo(HistoryConnections.MOST);
            }
        } finally {
            threads.shutdown();
            connections.closeIdle();
        }
    }
}
