package meridian.history.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import meridian.history.read.Events.Cursor;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventsTest {
    private static final long CLUSTER = 7;
    private static final long TIMELINE = -3;

    private Sql sql;

    @BeforeEach
    void write(@TempDir Path directory) throws SQLException {
        Database database = Database.of(new DatabaseFile.Embedded(directory.resolve("history.db")));
        database.migrate();
        sql = database.connectToAppend();
        sql.update("insert into progress values (1, ?, 0, 0, 100, 0, null)", CLUSTER);
        sql.update("insert into timelines values (1, 0, ?, 'Founded')", TIMELINE);
        transfer(10);
        transfer(30);
        fill(20, 12);
        fill(20, 11);
        fill(30, 13);
        sql.update("insert into liquidations values (30, 0, 13, 1, 5, 1, 0)");
        transfer(40);
    }

    @AfterEach
    void close() throws SQLException {
        sql.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 1_000})
    void pagesOfAnySizeGiveEveryEventOnceAndInOrder(int limit) throws SQLException {
        List<String> all = new ArrayList<>();
        for (Cursor cursor = Cursor.START; cursor.sequence() < 100; ) {
            Events.Found page = (Events.Found) after(cursor, limit);
            page.events()
                    .forEach(event ->
                            all.add(event.sequence() + " " + event.getClass().getSimpleName()));
            cursor = Cursor.parse(page.next().toString()).orElseThrow();
        }

        assertThat(all)
                .containsExactly(
                        "10 Transfer", "20 Fill", "20 Fill", "30 Fill", "30 Liquidation", "30 Transfer", "40 Transfer");
    }

    @Test
    void aCursorBeyondTheDatabaseWaits() throws SQLException {
        assertThat(after(new Cursor(TIMELINE, 101, 0), 1)).isInstanceOf(Events.Behind.class);
    }

    @Test
    void aReaderOfRecordsThatWereGivenUpIsSentBackToTheLastThatStands() throws SQLException {
        sql.update("insert into timelines values (25, 0, 4, 'Restored')");

        assertThat(soundAfter(new Cursor(TIMELINE, 30, 0))).isEqualTo(new Cursor(TIMELINE, 24, 0));
        assertThat(soundAfter(new Cursor(TIMELINE, 500, 0))).isEqualTo(new Cursor(TIMELINE, 24, 0));
        assertThat(soundAfter(new Cursor(99, 30, 0))).isEqualTo(Cursor.START);
        assertThat(after(new Cursor(TIMELINE, 24, 0), 1)).isInstanceOf(Events.Found.class);
    }

    @Test
    void aReaderIsSentBackOnceToRowsThatHaveBeenMended() throws SQLException {
        sql.update("insert into mendings values (1, 15, 25, 1, 0)");

        assertThat(soundAfter(new Cursor(TIMELINE, 30, 0))).isEqualTo(new Cursor(TIMELINE, 15, 1));
        assertThat(after(new Cursor(TIMELINE, 30, 1), 1)).isInstanceOf(Events.Found.class);
    }

    @Test
    void aDatabaseThatBeginsLaterDoesNotHideTheGap() throws SQLException {
        sql.update("update progress set opened_at = 10");

        assertThat(soundAfter(new Cursor(TIMELINE, 9, 0))).isEqualTo(Cursor.START);
    }

    private Cursor soundAfter(Cursor cursor) throws SQLException {
        return ((Events.Broken) after(cursor, 1)).sound();
    }

    private Events.Answer after(Cursor cursor, int limit) throws SQLException {
        return new Events(new HistoryReader(sql, CLUSTER)).after(cursor, limit);
    }

    private void transfer(long sequence) throws SQLException {
        sql.update("insert into transfers values (?, 0, 'Deposit', -2, 11, 1, 5, null)", sequence);
    }

    private void fill(long sequence, int accountId) throws SQLException {
        sql.update("""
                insert into fills (sequence, time_nanos, execution_id, account_id, session_id, order_ref, price, quantity,
                    open_quantity, proceeds, funding, fee, quote_asset_id, instrument_id, side, liquidity)
                values (?, 0, ?, ?, 1, 1, 1, 1, 0, 0, 0, 0, 1, 1, 'Buy', 'Taker')""", sequence, sequence, accountId);
    }
}
