package meridian.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.history.sql.Database;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
    private static final long DAY_NANOS = Duration.ofDays(1).toNanos();

    @Test
    void ordersGoOnlyOnceTheirTimeIsUpAndItLooksOnceADay(@TempDir Path directory) throws SQLException {
        Database database = Database.of(new DatabaseFile.Embedded(directory.resolve("history.db")));
        Core core = LedgerTest.write(new GeneratedVenue(2, 3_000), database, 0, 3_000);
        List<String> events = new ArrayList<>();
        Retention retention =
                new Retention(database, Duration.ofDays(30), Runnable::run, (kind, text) -> events.add(kind));
        List<String> all = LedgerTest.select(database, "select * from order_events");

        retention.onWritten(3_000, core.timeNanos() + 28 * DAY_NANOS);
        retention.onWritten(3_000, core.timeNanos() + 29 * DAY_NANOS - 1);
        assertThat(events).containsExactly("history_pruned");
        assertThat(LedgerTest.select(database, "select * from order_events")).isEqualTo(all);

        retention.onWritten(3_000, core.timeNanos() + 30 * DAY_NANOS + 1);
        assertThat(LedgerTest.select(database, "select * from order_events"))
                .isNotEmpty()
                .hasSizeLessThan(all.size());
    }
}
