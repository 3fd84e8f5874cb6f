package meridian.core.snapshot;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import meridian.core.store.CopyMemory;
import meridian.core.store.FrozenTable;
import meridian.core.store.Store;

/** A copy of the state that any one thread can write as a snapshot while the core goes on. It must be closed. */
public final class FrozenState implements AutoCloseable {
    private final List<FrozenTable> tables = new ArrayList<>();
    private final SavedColumns saved;
    private final long hash;
    private final long chain;

    /** Throws if a small table is damaged. A large one's rows are checked as they are written. */
    public FrozenState(Store store, SavedColumns saved, long chain, CopyMemory memory) {
        this.saved = saved;
        this.hash = store.hash();
        this.chain = chain;
        try {
            store.savedTables().forEach(table -> tables.add(new FrozenTable(table, memory)));
        } catch (RuntimeException | OutOfMemoryError e) {
            close();
            throw e;
        }
    }

    /** Gives the bytes that the core itself would have written at that moment. */
    public void writeSnapshot(OutputStream out) throws IOException {
        try {
            tables.forEach(FrozenTable::copy);
        } catch (OutOfMemoryError e) {
            throw new IOException("there is no memory for a copy of the state: " + e.getMessage(), e);
        }
        Snapshot.write(tables, saved, hash, chain, out);
    }

    @Override
    public void close() {
        tables.forEach(FrozenTable::close);
        tables.clear();
    }
}
