package meridian.history.sql;

import java.sql.SQLException;
import java.time.YearMonth;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.history.rows.Batch;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.agrona.CloseHelper;

/** The role's connection to the database. After an {@link SQLException} any call may be made again. */
public final class HistoryWriter implements AutoCloseable {
    private static final long CHANGE_AGAIN_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Database database;
    private final long clusterId;
    private final Consumer<String> onSetback;
    private Sql sql;

    /** Null unless the database is known to be packed. */
    private Parts parts;

    /** Null unless its partitions are known to exist. */
    private YearMonth month;

    /** In venue time. */
    private long nextChangeNanos;

    public HistoryWriter(Database database, long clusterId) {
        this(database, clusterId, reason -> {});
    }

    /** @param onSetback is told why the layout could not be changed. The rows are then written all the same, more slowly */
    public HistoryWriter(Database database, long clusterId, Consumer<String> onSetback) {
        this.onSetback = onSetback;
        this.database = database;
        this.clusterId = clusterId;
    }

    /** Empty for a new database. */
    public Optional<Progress> progress() throws SQLException {
        return inTransaction(this::readProgress);
    }

    /** Returns false, and writes nothing, if the database is neither just before the batch nor just after it. */
    public boolean append(Batch batch) throws SQLException {
        if (database.canPack() && batch.after() != Batch.NOTHING) {
            prepareLayout(batch);
        }
        return inTransaction(() -> {
            if (!claim(batch)) {
                // A commit can succeed although its answer is lost.
                return readProgress()
                        .filter(progress -> progress.sequence() == batch.through())
                        .isPresent();
            }
            if (parts != null) {
                parts.start(sql, batch, isWithinMonth(batch) ? PackedLayout.suffix(month) : "");
            }
            for (Map.Entry<Table, Rows> table : batch.tables().entrySet()) {
                if (parts == null || !Parts.take(table.getKey())) {
                    database.insert(sql, table.getKey(), table.getValue());
                }
            }
            CandleTable.merge(sql, batch);
            FillTotals totals = new FillTotals(batch);
            if (parts != null) {
                parts.finish(sql, batch);
            }
            totals.update(sql);
            return true;
        });
    }

    /** Whether it has been writing the packed layout since it last connected. */
    public boolean packs() {
        return parts != null;
    }

    private void prepareLayout(Batch batch) throws SQLException {
        YearMonth needed = PackedLayout.monthOf(batch.timeNanos());
        if (needed.equals(month)
                || batch.finalVersion() < PackedLayout.VERSION
                || batch.timeNanos() < nextChangeNanos) {
            return;
        }
        if (progress().filter(found -> found.sequence() == batch.after()).isEmpty()) {
            return;
        }
        try {
            PackedLayout.adopt(sql);
            PackedLayout.addMonth(sql, needed);
            month = needed;
        } catch (SQLException e) {
            close();
            nextChangeNanos = batch.timeNanos() + CHANGE_AGAIN_NANOS;
            onSetback.accept(e.getMessage());
        }
    }

    /** Any other batch goes into the tables that the months inherit from. */
    private boolean isWithinMonth(Batch batch) {
        int time = Table.FILLS.columns().indexOf("time_nanos");
        return PackedLayout.monthOf(batch.timeNanos()).equals(month)
                && batch.tables().values().stream()
                        .allMatch(rows ->
                                PackedLayout.monthOf(rows.number(0, time)).equals(month));
    }

    /** So that readers are refused until an operator has rewound it. Returns false if it has moved since. */
    public boolean markAbandoned(Progress found, long after) throws SQLException {
        return inTransaction(() ->
                sql.update("update progress set abandoned_after = ? where sequence = ?", after, found.sequence()) == 1);
    }

    /** Advances, once whatever a failed batch has left behind is gone. */
    private boolean claim(Batch batch) throws SQLException {
        while (advance(batch)) {
            if (parts == null && PackedLayout.isOf(sql)) {
                parts = new Parts(database, PackedLayout.codes(sql));
            }
            if (parts == null || !Parts.areUnfinished(sql, batch.after())) {
                return true;
            }
            sql.connection().rollback();
            Parts.dropUnfinished(sql);
            sql.commit();
        }
        return false;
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
        CloseHelper.quietClose(parts);
        sql = null;
        parts = null;
        month = null;
    }
}
