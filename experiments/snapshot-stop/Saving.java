package meridian.core.snapshot;

import static meridian.core.store.Invariant.invariant;

import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import meridian.core.store.Column;
import meridian.core.store.Store;
import meridian.core.store.Table;

/**
 * Writes one {@link Snapshot}. Following the links from record to record waits for memory, and takes about as long as encoding
 * them, so the two can be given a thread each. The bytes are the same either way.
 */
final class Saving {
    private static final int ROWS_PER_BATCH = 1024;

    private final Store store;
    private final Executor encoder;
    private CompletableFuture<Void> encoded = CompletableFuture.completedFuture(null);
    private int[] batch = new int[ROWS_PER_BATCH];
    private int batched;

    // For the encoder's tasks, which run one after another.
    private final NumberWriter writer;
    private Table tableBegun;
    private long hash;

    Saving(Store store, OutputStream out, Executor encoder) {
        this.store = store;
        this.encoder = encoder;
        writer = new NumberWriter(out);
    }

    /** However the result completes, neither the store nor the stream is touched after that. */
    CompletableFuture<Void> run(long chain) {
        try {
            writer.text(Snapshot.MAGIC);
            writer.number(Snapshot.FORMAT);
            writer.number(chain);
            for (Table table : store.savedTables()) {
                table.forEach(row -> add(table, row));
                handOver(table, true);
            }
        } catch (RuntimeException damage) {
            return encoded.thenCompose(done -> CompletableFuture.failedFuture(damage));
        }
        return encoded.thenRun(() -> {
            invariant(hash == store.hash(), "the records add up to the state hash");
            writer.number(hash);
            writer.flush();
        });
    }

    private void add(Table table, int row) {
        batch[batched++] = row;
        if (batched == ROWS_PER_BATCH) {
            handOver(table, false);
        }
    }

    private void handOver(Table table, boolean last) {
        int[] rows = batch;
        int count = batched;
        encoded = encoded.thenRunAsync(() -> encode(table, rows, count, last), encoder);
        batch = new int[ROWS_PER_BATCH];
        batched = 0;
    }

    private void encode(Table table, int[] rows, int count, boolean last) {
        if (tableBegun != table) {
            tableBegun = table;
            writer.text(Snapshot.heading(table));
        }
        Column[] columns = table.columns().toArray(Column[]::new);
        // Locals, since this object's cache line is written all the time by the other thread.
        NumberWriter out = writer;
        long sum = 0;
        long[] keys = new long[count];
        // By themselves, so that the waits for the rows overlap.
        for (int index = 0; index < count; index++) {
            keys[index] = table.key(rows[index]);
        }
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            if (!table.isBlank(row)) {
                sum += table.hash(row);
                out.number(keys[index]);
                for (Column column : columns) {
                    out.number(table.get(row, column));
                }
            }
        }
        hash += sum;
        if (last) {
            writer.number(0);
        }
    }
}
