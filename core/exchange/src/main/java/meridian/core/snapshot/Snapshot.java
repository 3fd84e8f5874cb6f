package meridian.core.snapshot;

import static meridian.core.store.Invariant.invariant;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import meridian.core.store.Column;
import meridian.core.store.Records;
import meridian.core.store.Store;
import meridian.core.store.Table;

/**
 * The saved state: a header, then for each table its name, its logical columns' names and its records, each a key and its
 * values, ended by a key of 0. Links, levels and indexes are rebuilt on loading.
 */
public final class Snapshot {
    private static final String MAGIC = "meridian snapshot";
    private static final int FORMAT = 5;

    private Snapshot() {}

    public static void write(Store store, long chain, OutputStream out) throws IOException {
        write(store.savedTables(), store.hash(), chain, out);
    }

    static void write(List<? extends Records> tables, long stateHash, long chain, OutputStream out) throws IOException {
        NumberWriter writer = new NumberWriter(out);
        try {
            writer.text(MAGIC);
            writer.number(FORMAT);
            writer.number(chain);
            long hash = 0;
            for (Records table : tables) {
                hash += writeTable(table, writer);
            }
            invariant(hash == stateHash, "the records add up to the state hash");
            writer.number(hash);
            writer.flush();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Fills an empty store, and returns the chain value. */
    public static long read(Store store, InputStream in) throws IOException {
        NumberReader reader = new NumberReader(in);
        reader.expect(MAGIC);
        long format = reader.number();
        if (format != FORMAT) {
            throw new IOException("the snapshot has format " + format + ", but this binary reads format " + FORMAT);
        }
        long chain = reader.number();
        for (Table table : store.savedTables()) {
            readTable(table, reader);
        }
        if (reader.number() != store.hash()) {
            throw new IOException("the snapshot's records do not add up to its state hash");
        }
        return chain;
    }

    /** Returns the table's share of the hash. */
    private static long writeTable(Records table, NumberWriter writer) {
        List<Column> columns = table.columns();
        long[] hash = {0};
        writer.text(heading(table));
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

    private static void readTable(Table table, NumberReader reader) throws IOException {
        reader.expect(heading(table));
        long[] values = new long[table.columns().size()];
        for (long key = reader.number(); key != 0; key = reader.number()) {
            for (int index = 0; index < values.length; index++) {
                values[index] = reader.number();
            }
            table.restore(key, values);
        }
        table.finishRestoring();
    }

    private static String heading(Records table) {
        return table.name() + table.columns().stream().map(Column::name).toList();
    }
}
