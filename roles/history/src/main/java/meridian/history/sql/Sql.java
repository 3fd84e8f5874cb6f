package meridian.history.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** One connection, always in a transaction. Values go in as parameters, and never into a statement's text. */
public final class Sql implements AutoCloseable {
    private static final int ROWS_PER_FETCH = 10_000;

    @FunctionalInterface
    public interface RowHandler {
        void onRow(ResultSet row) throws SQLException;
    }

    @FunctionalInterface
    public interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private final Map<String, Boolean> readable = new HashMap<>();

    Sql(Connection connection) throws SQLException {
        this.connection = connection;
        connection.setAutoCommit(false);
    }

    /** Returns how many rows it has changed. */
    public long update(String text, Object... values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(text)) {
            return bind(statement, values).executeLargeUpdate();
        }
    }

    void updateForEach(String text, Stream<Object[]> rows) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(text)) {
            for (Iterator<Object[]> values = rows.iterator(); values.hasNext(); ) {
                bind(statement, values.next()).addBatch();
            }
            statement.executeBatch();
        }
    }

    /** For a result of any size. */
    public void forEach(String text, RowHandler handler, Object... values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(text)) {
            statement.setFetchSize(ROWS_PER_FETCH);
            try (ResultSet row = bind(statement, values).executeQuery()) {
                while (row.next()) {
                    handler.onRow(row);
                }
            }
        }
    }

    /** For a result that is read beside others. Its statement lasts as long as the connection. */
    ResultSet open(String text, Object... values) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(text);
        statement.setFetchSize(ROWS_PER_FETCH);
        return bind(statement, values).executeQuery();
    }

    public <T> List<T> list(String text, RowReader<T> reader, Object... values) throws SQLException {
        List<T> all = new ArrayList<>();
        forEach(text, row -> all.add(reader.read(row)), values);
        return all;
    }

    /** Whether the table is there, and this user may read it. The answer holds until the next commit. */
    public boolean mayRead(String table) throws SQLException {
        if (!readable.containsKey(table)) {
            String question = connection.isWrapperFor(PGConnection.class)
                    ? "select 1 where has_table_privilege(to_regclass(?), 'select')"
                    : "select 1 from sqlite_master where name = ?";
            readable.put(table, !list(question, row -> true, table).isEmpty());
        }
        return readable.get(table);
    }

    public void commit() throws SQLException {
        readable.clear();
        connection.commit();
    }

    Connection connection() {
        return connection;
    }

    private static PreparedStatement bind(PreparedStatement statement, Object[] values) throws SQLException {
        for (int index = 0; index < values.length; index++) {
            statement.setObject(index + 1, values[index]);
        }
        return statement;
    }

    /** Undoes whatever has not been committed. */
    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
