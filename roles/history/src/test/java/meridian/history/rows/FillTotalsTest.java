package meridian.history.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Sql;
import meridian.history.sql.Upkeep;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One order that is filled over and over. Each record has one of its fills. */
class FillTotalsTest {
    private static final long CLUSTER = 1;
    private static final int ACCOUNT = 11;
    private static final OrderState.Id ORDER = new OrderState.Id(12, 3);
    private static final int FILLS = 20_000;
    private static final int FEW = 1_000;

    private Database database;
    private long sequence;
    private long nowNanos;
    private int rowsRead;

    @BeforeEach
    void placeTheOrder(@TempDir Path directory) throws SQLException {
        database = Database.of(new DatabaseFile.Embedded(directory.resolve("history.db")));
        Batch opening = new Batch(Batch.NOTHING);
        opening.extendThrough(0, 0);
        append(opening);
        change(
                "insert into order_events (sequence, time_nanos, account_id, session_id, order_ref, quantity, price, instrument_id, event, side,"
                        + " order_type, time_in_force) values (0, 0, 11, 12, 3, 1000000, 7, 1, 'Accepted', 'Buy', 'Limit', 'PostOnly')");
        fill(FILLS, 1);
    }

    @Test
    void anOrderIsReadFromFewRowsHoweverManyFillsItHas() throws SQLException {
        assertThat(quantityValueAndFees()).isEqualTo(sums());
        assertThat(rowsRead).isLessThan(FEW);
    }

    @Test
    void evenIfOneBatchHasTheOrderWhole() throws SQLException {
        change("delete from order_events", "delete from fills", "delete from fill_totals");
        Batch batch = new Batch(sequence);
        batch.extendThrough(++sequence, 0);
        batch.row(Table.ORDER_EVENTS)
                .add(ACCOUNT)
                .add(ORDER.sessionId())
                .add(ORDER.orderRef())
                .add("Accepted")
                .add(1_000_000)
                .add(7)
                .add(1)
                .add("Buy")
                .add("Limit")
                .add("PostOnly")
                .addNulls(6);
        addFills(batch, 1);
        append(batch);

        assertThat(quantityValueAndFees()).isEqualTo(sums());
        assertThat(rowsRead).isOne();
    }

    @Test
    void evenIfAnEarlierReleaseWroteThem() throws SQLException {
        change(
                "drop table fill_totals",
                "drop index fills_by_order",
                "drop index last_fills_by_account",
                "drop trigger forget_totals",
                "delete from flyway_schema_history where version > '6'");
        assertThat(quantityValueAndFees())
                .as("before the history node has been upgraded")
                .isEqualTo(sums());

        database.migrate();

        assertThat(quantityValueAndFees()).isEqualTo(sums());
        assertThat(rowsRead).isOne();
    }

    @Test
    void aRewindLeavesNoTotalOfFillsThatWereUndone() throws SQLException {
        change("update progress set abandoned_after = " + FEW);
        try (Sql sql = database.connectToMaintain()) {
            Upkeep.rewind(sql, CLUSTER);
        }
        assertThat(quantityValueAndFees()).isEqualTo(sums());

        sequence = FEW;
        fill(FILLS, 2);

        assertThat(quantityValueAndFees()).isEqualTo(sums());
        assertThat(rowsRead).isLessThan(FEW);
    }

    @Test
    void norDoesAMendingLeaveOneOfFillsThatWereWrong() throws SQLException {
        change("insert into mendings values (1, 4, 5, 0, 1)", "delete from fills where sequence = 5");

        assertThat(quantityValueAndFees()).isEqualTo(sums());
    }

    private void fill(int count, long quantity) throws SQLException {
        for (int batches = 0; batches < count / FEW; batches++) {
            Batch batch = new Batch(sequence);
            addFills(batch, quantity);
            append(batch);
        }
    }

    private void addFills(Batch batch, long quantity) {
        for (int fills = 0; fills < FEW; fills++) {
            batch.extendThrough(++sequence, ++nowNanos / 3); // Records share their times.
            batch.row(Table.FILLS)
                    .add(sequence)
                    .add(ACCOUNT)
                    .add(ORDER.sessionId())
                    .add(ORDER.orderRef())
                    .add(1)
                    .add("Buy")
                    .add("Maker")
                    .add(7)
                    .add(quantity)
                    .add(1)
                    .add(1)
                    .add(-7 * quantity)
                    .add(0)
                    .add(sequence % 5)
                    .add(2)
                    .add(quantity)
                    .add(7 * quantity);
        }
    }

    private void append(Batch batch) throws SQLException {
        try (HistoryWriter writer = new HistoryWriter(database, CLUSTER)) {
            assertThat(writer.append(batch)).isTrue();
        }
    }

    private void change(String... statements) throws SQLException {
        try (Sql sql = database.connectToMaintain()) {
            for (String statement : statements) {
                sql.update(statement);
            }
            sql.commit();
        }
    }

    private List<Long> quantityValueAndFees() throws SQLException {
        rowsRead = 0;
        try (Sql sql = database.connectToRead()) {
            OrderState order = new AccountHistory(sql, ACCOUNT, fill -> {
                        rowsRead++;
                        return BigDecimal.valueOf(fill.notional());
                    })
                    .order(ORDER)
                    .orElseThrow();
            return List.of(order.filledQuantity(), order.filledValue().longValueExact(), order.fees());
        }
    }

    private List<Long> sums() throws SQLException {
        try (Sql sql = database.connectToRead()) {
            return sql.list(
                            "select sum(quantity), sum(notional), sum(fee) from fills",
                            row -> List.of(row.getLong(1), row.getLong(2), row.getLong(3)))
                    .get(0);
        }
    }
}
