package meridian.history.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import meridian.platform.config.DatabaseFile;
import org.agrona.CloseHelper;
import org.postgresql.ds.PGSimpleDataSource;

final class PostgresDatabase implements Database {

    private static final int SERVING_SECONDS = 5;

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
        PGSimpleDataSource source = leavingNoLocks(promptSource());
        // A plan that is made while a month is still empty would go on reading all of it.
        source.setOptions(source.getOptions() + " -c enable_seqscan=off -c enable_bitmapscan=off -c jit=off");
        return new Sql(source.getConnection());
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
        // Its transactions must see what its other connections commit meanwhile, whatever the server's default is.
        source.setOptions("-c default_transaction_isolation=read\\ committed -c lock_timeout=" + patienceSeconds + "s");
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
                        Stream.of(
                                "progress",
                                "candles",
                                "mark_candles",
                                PackedLayout.FILLS,
                                PackedLayout.PACKS,
                                PackedLayout.EVENT_ROWS,
                                "order_pruning",
                                "unfinished_parts"),
                        Stream.of(Table.values()).map(Table::label))
                .toArray(String[]::new);
        List<String> unfinished = sql.list("""
                with named as (select to_regclass(name) as id from unnest(?) as name)
                select relname from pg_class
                where oid = any (array(select id from named union all select inhrelid from pg_inherits join named on inhparent = id))
                    and relkind <> 'v' and not exists (select from pg_index where indrelid = pg_class.oid)""", row -> row.getString(1), (Object) tables);
        if (!unfinished.isEmpty()) {
            throw new SQLException(
                    "a dump has not been loaded to its end, since the table " + unfinished.get(0) + " has no index");
        }
        if (!sql.list("""
                select 1 where to_regclass('order_packs') is not null and (
                    obj_description(to_regclass('flyway_schema_history'), 'pg_class') is distinct from 'packed'
                    or not exists (select from pg_index where indrelid = to_regclass('stored_fills') and indisprimary))""", row -> true).isEmpty()) {
            throw new SQLException("a dump has not been loaded to its end, or into a database that was not empty");
        }
    }

    @Override
    public boolean canPack() {
        return true;
    }

    @Override
    public String rowId() {
        return "tableoid, ctid";
    }

    @Override
    public void insert(Sql sql, Table table, Rows rows) throws SQLException {
        new Copy(sql, table.label(), table.columns()).in(rows, Copy.sortedBy("account_id", table, rows));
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
