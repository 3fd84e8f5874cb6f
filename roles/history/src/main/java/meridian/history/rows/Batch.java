package meridian.history.rows;

import java.util.EnumMap;
import java.util.Map;
import meridian.core.Core;

/** The rows of a run of records, which go into the database in one transaction. */
public final class Batch {
    /** What the first batch of a database comes after. */
    public static final long NOTHING = -1;

    private final long after;
    private final Map<Table, Rows> tables = new EnumMap<>(Table.class);
    private final Candles candles = new Candles();
    private final Candles marks = new Candles();
    private long through;
    private long timeNanos;
    private int rowCount;
    private int finalVersion;

    Batch(long after) {
        this.after = after;
        through = after;
    }

    void extendThrough(long sequence, long recordNanos) {
        through = sequence;
        timeNanos = recordNanos;
    }

    Batch endedAt(Core core) {
        finalVersion = core.control().version().finalised();
        return this;
    }

    /** Begins a row of the last record. */
    Rows row(Table table) {
        return row(table, through, timeNanos);
    }

    Rows row(Table table, long sequence, long recordNanos) {
        rowCount++;
        return tables.computeIfAbsent(table, Rows::new).add(sequence).add(recordNanos);
    }

    /** Leaves the reference to be added. */
    Rows transfer(String kind, int fromAccountId, int toAccountId, int assetId, long amount) {
        return row(Table.TRANSFERS)
                .add(kind)
                .add(fromAccountId)
                .add(toAccountId)
                .add(assetId)
                .add(amount);
    }

    /** Lets later batches use the memory of its rows, which nobody may read afterwards. It is optional. */
    public void release() {
        tables.values().forEach(Rows::release);
    }

    public long after() {
        return after;
    }

    public long through() {
        return through;
    }

    public long timeNanos() {
        return timeNanos;
    }

    /** The cluster version that was final at its end. */
    public int finalVersion() {
        return finalVersion;
    }

    public int rowCount() {
        return rowCount;
    }

    /** Only those that have rows. */
    public Map<Table, Rows> tables() {
        return tables;
    }

    public Candles candles() {
        return candles;
    }

    public Candles marks() {
        return marks;
    }
}
