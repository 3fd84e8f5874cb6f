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
        DataSource source = source(new SQLiteConfig());
        Migrations.apply(source, source, "common", "sqlite");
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
        sql.updateForEach(
                table.insertion(table.label()), IntStream.range(0, rows.count()).mapToObj(rows::values));
    }

    /** A file is restored whole. */
    @Override
    public void requireWhole(Sql sql) {}

    @Override
    public String rowId() {
        return "rowid";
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
