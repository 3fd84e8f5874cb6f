package meridian.history.sql;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import meridian.platform.config.DatabaseFile;
import org.agrona.CloseHelper;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.ds.PGSimpleDataSource;

final class PostgresDatabase implements Database {

    private static final int SERVING_SECONDS = 5;

    /** The server works on one piece while the next is written. */
    private static final int PIECE_CHARS = 64 << 10;

    private final DatabaseFile.Server server;
    private final int patienceSeconds;

    PostgresDatabase(DatabaseFile.Server server, int patienceSeconds) {
        this.patienceSeconds = patienceSeconds;
        this.server = server;
    }

    @Override
    public void migrate() throws SQLException {
        Migrations.apply(promptSource(), roleSource(), "common", "postgresql");
    }

    @Override
    public Sql connectToAppend() throws SQLException {
        return new Sql(leavingNoLocks(promptSource()).getConnection());
    }

    private PGSimpleDataSource leavingNoLocks(PGSimpleDataSource source) {
        source.setOptions(source.getOptions() + " -c idle_in_transaction_session_timeout=" + patienceSeconds
                + "s -c tcp_keepalives_idle=30 -c tcp_keepalives_interval=5");
        return source;
    }

    private PGSimpleDataSource promptSource() {
        PGSimpleDataSource source = roleSource();
        source.setSocketTimeout(patienceSeconds);
        return source;
    }

    /** The server gives up on a lock too, or each of the role's attempts would leave a process waiting there. */
    private PGSimpleDataSource roleSource() {
        PGSimpleDataSource source = source();
        source.setOptions("-c lock_timeout=" + patienceSeconds + "s");
        return source;
    }

    @Override
    public Sql connectToRead() throws SQLException {
        return reading(ServerWatch.connect(roleSource()));
    }

    @Override
    public Sql connectToServe() throws SQLException {
        PGSimpleDataSource source = source();
        source.setSocketTimeout(2 * SERVING_SECONDS);
        // The planner misjudges large accounts, and would read all their rows, or everybody's, for one page.
        source.setOptions("-c enable_seqscan=off -c enable_bitmapscan=off -c jit=off -c statement_timeout="
                + SERVING_SECONDS + "s");
        return reading(source.getConnection());
    }

    private Sql reading(Connection connection) throws SQLException {
        connection.setReadOnly(true);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        Sql sql = new Sql(connection);
        try {
            requireWhole(sql);
            sql.commit();
            return sql;
        } catch (SQLException e) {
            CloseHelper.quietClose(sql);
            throw e;
        }
    }

    @Override
    public Sql connectToMaintain() throws SQLException {
        return new Sql(ServerWatch.connect(leavingNoLocks(roleSource())));
    }

    /** Every table has an index, which a dump makes only after it has loaded the rows. */
    @Override
    public void requireWhole(Sql sql) throws SQLException {
        String[] tables = Stream.concat(
                        Stream.of("progress", "candles", "mark_candles"),
                        Stream.of(Table.values()).map(Table::label))
                .toArray(String[]::new);
        List<String> unfinished = sql.list("""
                select name from unnest(?) as name
                where to_regclass(name) is not null and not exists (select from pg_index where indrelid = to_regclass(name))""", row -> row.getString(1), (Object) tables);
        if (!unfinished.isEmpty()) {
            throw new SQLException(
                    "a dump has not been loaded to its end, since the table " + unfinished.get(0) + " has no index");
        }
    }

    @Override
    public String rowId() {
        return "ctid";
    }

    @Override
    public void insert(Sql sql, Table table, Rows rows) throws SQLException {
        CopyIn copy = sql.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("copy " + table.label() + " (" + String.join(", ", table.columns())
                        + ") from stdin (format csv)");
        StringBuilder piece = new StringBuilder();
        int[] order = byAccount(table, rows);
        for (int place = 0; place < order.length; place++) {
            appendLine(piece, rows, order[place]);
            if (piece.length() >= PIECE_CHARS || place == order.length - 1) {
                byte[] bytes = piece.toString().getBytes(StandardCharsets.UTF_8);
                copy.writeToCopy(bytes, 0, bytes.length);
                piece.setLength(0);
            }
        }
        copy.endCopy();
    }

    /** The server spends most of its time in the indexes, which begin with the account, and is quicker going through them in order. */
    private static int[] byAccount(Table table, Rows rows) {
        int column = table.columns().indexOf("account_id");
        return IntStream.range(0, rows.count())
                .mapToLong(row -> column < 0 ? row : (rows.number(row, column) << Integer.SIZE) + row)
                .sorted()
                .mapToInt(key -> (int) key)
                .toArray();
    }

    private static void appendLine(StringBuilder csv, Rows rows, int row) {
        for (int column = 0; column < rows.width(); column++) {
            String text = rows.text(row, column);
            if (text != null) {
                csv.append('"').append(text.replace("\"", "\"\"")).append('"');
            } else if (rows.number(row, column) != Rows.NULL) {
                csv.append(rows.number(row, column));
            }
            csv.append(column == rows.width() - 1 ? '\n' : ',');
        }
    }

    private PGSimpleDataSource source() {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setServerNames(new String[] {server.host()});
        source.setPortNumbers(new int[] {server.port()});
        source.setDatabaseName(server.database());
        source.setUser(server.user());
        source.setPassword(server.password());
        source.setApplicationName("meridian");
        source.setTcpKeepAlive(true);
        source.setLoginTimeout(patienceSeconds);
        source.setSocketFactory(TimedSockets.class.getName());
        source.setSslMode(server.authority().isPresent() ? "verify-full" : "disable");
        server.authority().ifPresent(file -> source.setSslRootCert(file.toString()));
        return source;
    }

    @Override
    public String toString() {
        return server.toString();
    }
}
