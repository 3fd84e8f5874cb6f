package meridian.core.snapshot;

import static meridian.core.store.Invariant.invariant;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import meridian.core.UnknownVersionException;
import meridian.core.store.Column;
import meridian.core.store.Records;
import meridian.core.store.Store;
import meridian.core.store.Table;
import meridian.protocol.version.ClusterVersions;

/**
 * The saved state: a header, then for each table of the active cluster version its name, its logical columns' names and its records, each a key and its
 * values, ended by a key of 0. Links, levels and indexes are rebuilt on loading.
 */
public final class Snapshot {
    private static final String MAGIC = "meridian snapshot";
    private static final int FORMAT = 6;

    private Snapshot() {}

    public static void write(Store store, SavedColumns saved, long chain, OutputStream out) throws IOException {
        write(store.savedTables(), saved, store.hash(), chain, out);
    }

    static void write(List<? extends Records> tables, SavedColumns saved, long stateHash, long chain, OutputStream out)
            throws IOException {
        invariant(saved.cover(tables), "the state has nothing of a version that is not active");
        NumberWriter writer = new NumberWriter(out);
        try {
            writer.text(MAGIC);
            writer.number(FORMAT);
            writer.number(saved.version());
            writer.number(chain);
            long hash = 0;
            for (Records table : tables) {
                List<Column> columns = saved.of(table);
                if (!columns.isEmpty()) {
                    hash += writeTable(table, columns, writer);
                }
            }
            invariant(hash == stateHash, "the records add up to the state hash");
            writer.number(hash);
            writer.flush();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Fills an empty store, and returns the chain value. */
    public static long read(Store store, ClusterVersions known, InputStream in) throws IOException {
        NumberReader reader = new NumberReader(in);
        reader.expect(MAGIC);
        long format = reader.number();
        if (format != FORMAT) {
            throw new IOException("the snapshot has format " + format + ", but this binary reads format " + FORMAT);
        }
        long version = reader.number();
        if (version < ClusterVersions.FIRST || version > Character.MAX_VALUE) {
            throw new IOException("the snapshot names no cluster version");
        }
        if (version > known.newest()) {
            throw new UnknownVersionException((int) version, known.newest());
        }
        SavedColumns saved = new SavedColumns(known, (int) version);
        long chain = reader.number();
        for (Table table : store.savedTables()) {
            List<Column> columns = saved.of(table);
            if (!columns.isEmpty()) {
                readTable(table, columns, reader);
            }
        }
        if (reader.number() != store.hash()) {
            throw new IOException("the snapshot's records do not add up to its state hash");
        }
        return chain;
    }

    /** Returns the table's share of the hash. */
    private static long writeTable(Records table, List<Column> columns, NumberWriter writer) {
        long[] hash = {0};
        writer.text(heading(table, columns));
        table.forEach(row -> {
            if (!table.isBlank(row)) {
                hash[0] += table.hash(row);
                writer.number(table.key(row));
                for (int index = 0; index < columns.size(); index++) {
                    writer.number(table.get(row, columns.get(index)));
                }
            }
        });
        writer.number(0);
        return hash[0];
    }

    /** The columns of later versions stay 0. */
    private static void readTable(Table table, List<Column> columns, NumberReader reader) throws IOException {
        reader.expect(heading(table, columns));
        int[] places = columns.stream().mapToInt(table.columns()::indexOf).toArray();
        long[] values = new long[table.columns().size()];
        for (long key = reader.number(); key != 0; key = reader.number()) {
            for (int place : places) {
                values[place] = reader.number();
            }
            table.restore(key, values);
        }
        table.finishRestoring();
    }

    private static String heading(Records table, List<Column> columns) {
        return table.name() + columns.stream().map(Column::name).toList();
    }
}
