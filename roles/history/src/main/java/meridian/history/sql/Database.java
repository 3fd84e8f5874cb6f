package meridian.history.sql;

import java.sql.SQLException;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import meridian.platform.config.DatabaseFile;

/** What differs between the two kinds of database. Its {@code toString} says where it is, and holds no password. */
public interface Database {
    static Database of(DatabaseFile.Settings settings) {
        return of(settings, 60);
    }

    /** @param patienceSeconds for a PostgreSQL server that does nothing */
    static Database of(DatabaseFile.Settings settings, int patienceSeconds) {
        return settings instanceof DatabaseFile.Server server
                ? new PostgresDatabase(server, patienceSeconds)
                : new SqliteDatabase(((DatabaseFile.Embedded) settings).file());
    }

    /** Creates the tables, or brings them up to date. */
    void migrate() throws SQLException;

    /** For the role. It fails rather than wait for ever, and leaves no lock behind if its machine dies. */
    Sql connectToAppend() throws SQLException;

    /** For a command. It sees one moment of the history, however long it takes. */
    Sql connectToRead() throws SQLException;

    /** The same for a server, which gives up on a question after a few seconds. */
    default Sql connectToServe() throws SQLException {
        return connectToRead();
    }

    /** For a command that deletes or moves rows. */
    Sql connectToMaintain() throws SQLException;

    /** Fails while a dump is being loaded, when its tables could be taken for those of a new database. */
    void requireWhole(Sql sql) throws SQLException;

    /** Whether it can have the {@link PackedLayout}. */
    default boolean canPack() {
        return false;
    }

    /** The hidden columns that tell two equal rows apart. */
    String rowId();

    void insert(Sql sql, Table table, Rows rows) throws SQLException;
}
