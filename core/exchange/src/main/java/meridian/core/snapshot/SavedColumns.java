package meridian.core.snapshot;

import java.util.List;
import java.util.function.Predicate;
import meridian.core.store.Column;
import meridian.core.store.Records;
import meridian.protocol.version.ClusterVersions;

/** The tables and columns that one cluster version has, and that its snapshots therefore hold. */
public record SavedColumns(ClusterVersions known, int version) {
    /** Empty if the version lacks the table. */
    List<Column> of(Records table) {
        return table.columns().stream().filter(column -> has(table, column)).toList();
    }

    /** Whether all else is 0, so that a snapshot would hold the whole state. It visits only tables that later versions have changed. */
    public boolean cover(List<? extends Records> tables) {
        return coverAllBut(column -> false, tables);
    }

    public boolean coverAllBut(Predicate<Column> exempt, List<? extends Records> tables) {
        boolean[] covered = {true};
        for (Records table : tables) {
            Column[] later = table.columns().stream()
                    .filter(column -> !has(table, column) && !exempt.test(column))
                    .toArray(Column[]::new);
            if (later.length > 0) {
                table.forEach(row -> {
                    for (Column column : later) {
                        covered[0] &= table.get(row, column) == 0;
                    }
                });
            }
        }
        return covered[0];
    }

    public boolean has(Records table, Column column) {
        return known.hasState(version, table.name()) && known.hasState(version, table.name() + "." + column.name());
    }
}
