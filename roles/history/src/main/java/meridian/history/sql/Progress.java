package meridian.history.sql;

import java.sql.SQLException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import meridian.history.HistoryException;
import meridian.stream.block.Timelines;

/**
 * Whose history a database holds, and how much of it.
 *
 * @param openedAt the record as of which it has opening balances; 0 if it began with the venue
 * @param abandonedAfter present once the role has found that the venue has given up the records after this
 */
public record Progress(
        long clusterId,
        long openedAt,
        long openedNanos,
        long sequence,
        long timeNanos,
        OptionalLong abandonedAfter,
        Timelines timelines) {
    /** Empty for a new database. */
    public static Optional<Progress> read(Sql sql) throws SQLException {
        Timelines timelines = new Timelines(sql.list(
                "select timeline_id, sequence, time_nanos from timelines order by sequence",
                row -> new Timelines.Timeline(row.getLong(1), row.getLong(2), row.getLong(3))));
        return sql
                .list(
                        "select * from progress",
                        row -> new Progress(
                                row.getLong("cluster_id"),
                                row.getLong("opened_at"),
                                row.getLong("opened_nanos"),
                                row.getLong("sequence"),
                                row.getLong("time_nanos"),
                                row.getObject("abandoned_after") == null
                                        ? OptionalLong.empty()
                                        : OptionalLong.of(row.getLong("abandoned_after")),
                                timelines))
                .stream()
                .findFirst();
    }

    /** Also keeps out every other writer until the transaction ends. */
    static Optional<Progress> lock(Sql sql) throws SQLException {
        sql.update("update progress set singleton = 1");
        return read(sql);
    }

    public void requireCluster(long id) {
        if (clusterId != id) {
            throw new HistoryException("the database holds the history of cluster %016x, and this is cluster %016x"
                    .formatted(clusterId, id));
        }
    }

    /** The last record that is also the venue's. */
    public long sharedThrough(Timelines venue) {
        return Stream.concat(timelines.all().stream(), venue.all().stream())
                .mapToLong(Timelines.Timeline::firstSequence)
                .filter(first -> timelines.idAt(first) != venue.idAt(first))
                .map(first -> first - 1)
                .reduce(sequence, Math::min);
    }

    public HistoryException abandoned(long after) {
        return new HistoryException(
                "the database holds the records %d to %d, which the venue has given up; 'meridian rewind-history' sets them aside"
                        .formatted(after + 1, sequence));
    }
}
