package meridian.history.sql;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteDataSource;
import org.sqlite.SQLiteOpenMode;

/** For a local cluster. With a write-ahead log, commands can read the file while the role writes it. */
final class SqliteDatabase implements Database {
    private static final int PATIENCE_MILLIS = 30_000;

    private final Path file;

    SqliteDatabase(Path file) {
        this.file = file;
    }

    @Override
    public void migrate() throws SQLException {
        Migrations.apply(source(new SQLiteConfig()), "common");
    }

    @Override
    public Sql connectToAppend() throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.setJournalMode(SQLiteConfig.JournalMode.WAL);
        config.setSynchronous(SQLiteConfig.SynchronousMode.NORMAL); // What a power cut takes is written again.
        return new Sql(source(config).getConnection());
    }

    @Override
    public Sql connectToRead() throws SQLException {
        return connectToMaintain();
    }

    @Override
    public Sql connectToMaintain() throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.resetOpenMode(SQLiteOpenMode.CREATE);
        return new Sql(source(config).getConnection());
    }

    @Override
    public void insert(Sql sql, Table table, Rows rows) throws SQLException {
        String statement = "insert into %s (%s) values (%s)"
                .formatted(table.label(), String.join(", ", table.columns()), "?" + ", ?".repeat(rows.width() - 1));
        sql.updateForEach(statement, IntStream.range(0, rows.count()).mapToObj(row -> values(rows, row)));
    }

    private static Object[] values(Rows rows, int row) {
        Object[] values = new Object[rows.width()];
        for (int column = 0; column < values.length; column++) {
            values[column] = rows.text(row, column);
            if (values[column] == null && rows.number(row, column) != Rows.NULL) {
                values[column] = rows.number(row, column);
            }
        }
        return values;
    }

    private DataSource source(SQLiteConfig config) throws SQLException {
        Path directory = file.toAbsolutePath().getParent();
        if (directory != null && !Files.isDirectory(directory)) {
            throw new SQLException("there is no directory " + directory);
        }
        config.setBusyTimeout(PATIENCE_MILLIS);
        config.setGetGeneratedKeys(false);
        SQLiteDataSource source = new SQLiteDataSource(config);
        source.setUrl("jdbc:sqlite:" + file.toUri());
        return source;
    }

    @Override
    public String toString() {
        return file.toString();
    }
}
