package meridian.history.sql;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import meridian.history.rows.Batch;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.agrona.CloseHelper;

/** The role's connection to the database. After an {@link SQLException} any call may be made again. */
public final class HistoryWriter implements AutoCloseable {
    private final Database database;
    private final long clusterId;
    private Sql sql;

    public HistoryWriter(Database database, long clusterId) {
        this.database = database;
        this.clusterId = clusterId;
    }

    /** Empty for a new database. */
    public Optional<Progress> progress() throws SQLException {
        return inTransaction(this::readProgress);
    }

    /** Returns false, and writes nothing, if the database is neither just before the batch nor just after it. */
    public boolean append(Batch batch) throws SQLException {
        return inTransaction(() -> {
            if (!advance(batch)) {
                // A commit can succeed although its answer is lost.
                return readProgress()
                        .filter(progress -> progress.sequence() == batch.through())
                        .isPresent();
            }
            for (Map.Entry<Table, Rows> table : batch.tables().entrySet()) {
                database.insert(sql, table.getKey(), table.getValue());
            }
            if (batch.tables().containsKey(Table.FILLS)) {
                FillTotals.update(sql, batch.tables().get(Table.FILLS));
            }
            CandleTable.merge(sql, batch);
            return true;
        });
    }

    /** So that readers are refused until an operator has rewound it. Returns false if it has moved since. */
    public boolean markAbandoned(Progress found, long after) throws SQLException {
        return inTransaction(() ->
                sql.update("update progress set abandoned_after = ? where sequence = ?", after, found.sequence()) == 1);
    }

    /** It comes first, since its lock keeps out any other writer. */
    private boolean advance(Batch batch) throws SQLException {
        long changed = batch.after() == Batch.NOTHING
                ? sql.update(
                        "insert into progress values (1, ?, ?, ?, ?, ?, null) on conflict do nothing",
                        clusterId,
                        batch.through(),
                        batch.timeNanos(),
                        batch.through(),
                        batch.timeNanos())
                : sql.update(
                        "update progress set sequence = ?, time_nanos = ?, abandoned_after = null where sequence = ? and cluster_id = ?",
                        batch.through(),
                        batch.timeNanos(),
                        batch.after(),
                        clusterId);
        return changed == 1;
    }

    private Optional<Progress> readProgress() throws SQLException {
        Optional<Progress> progress = Progress.read(sql);
        progress.ifPresent(found -> found.requireCluster(clusterId));
        return progress;
    }

    private <T> T inTransaction(SqlCall<T> work) throws SQLException {
        try {
            boolean isNew = sql == null;
            if (isNew) {
                sql = database.connectToAppend();
            }
            database.requireWhole(sql);
            if (isNew) {
                database.migrate();
            }
            T result = work.call();
            sql.commit();
            return result;
        } catch (SQLException | RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(sql);
        sql = null;
    }
}
