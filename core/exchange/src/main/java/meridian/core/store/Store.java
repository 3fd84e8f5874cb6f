package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** All the tables, and the hash of their logical content. */
public final class Store {
    public final SpareSlabs spares = new SpareSlabs();
    public final WantedLines wanted = new WantedLines();

    long hash;

    /** Is 0 while rows can be used with no more ado: the store is trusting, and no table is being copied. */
    int cares = 1;

    boolean trusting;

    /** The undo logs that have not ended. */
    private volatile int copies;

    final List<SummedSlabs> indexes = new ArrayList<>();

    final List<Table> tables = new ArrayList<>();

    private final Scrub scrub = new Scrub(this);

    /** A table comes after those that its {@link Table#derive} reads. */
    public <T extends Table> T add(T table) {
        tables.add(table);
        return table;
    }

    /**
     * Until {@link #stopTrusting}, rows are used without a check of their seals. Damage to one can then change the chain, which is
     * never certified, and is still there for the scrubber, a view or a snapshot to find.
     */
    public void trust() {
        trusting = true;
        cares = copies;
    }

    public void stopTrusting() {
        trusting = false;
        cares = 1;
    }

    /** For any thread. */
    synchronized void countCopies(int change) {
        copies += change;
    }

    /** Otherwise every state of this process lies in {@link FlatMemory}. */
    public static boolean liesInHeap() {
        return !Slabs.FLAT;
    }

    public long hash() {
        return hash;
    }

    /** The tables that have logical content. */
    public List<Table> savedTables() {
        return tables.stream().filter(table -> !table.columns().isEmpty()).toList();
    }

    /** The number of steps in which {@link #scrub} comes round again. */
    public long rows() {
        long rows = 0;
        for (int index = 0; index < tables.size(); index++) {
            rows += tables.get(index).highestRow() + 1;
        }
        for (int index = 0; index < indexes.size(); index++) {
            rows += (long) Scrub.STEPS_PER_PIECE * indexes.get(index).slabsUsed();
        }
        return rows;
    }

    /** Checks the next so many. */
    public void scrub(int rows) {
        scrub.plan(rows);
        scrub.check();
    }

    /** Checks every seal, and that the records which the indexes lead to add up to the hash. */
    public void verify() {
        scrub(Math.toIntExact(rows()));
        long[] sum = {0};
        for (Table table : savedTables()) {
            table.forEach(row -> sum[0] += table.hash(row));
        }
        invariant(sum[0] == hash, "the records add up to the state hash");
    }

    /** Goes by the rows themselves and checks nothing, since the states most worth reading are the damaged ones. */
    public void dump(Consumer<String> lines) {
        for (Table table : savedTables()) {
            IntStream.rangeClosed(1, table.highestRow())
                    .filter(row -> table.isAllocated(row) && table.key(row) != 0 && !table.isBlank(row))
                    .boxed()
                    .sorted(Comparator.comparingLong(table::key))
                    .forEach(row -> lines.accept(describe(table, row)));
        }
    }

    private static String describe(Table table, int row) {
        StringBuilder line = new StringBuilder(table.label(row)).append(':');
        long secrets = 0;
        for (Column column : table.columns()) {
            if (table.isSecret(column)) {
                secrets += table.get(row, column) * column.weight();
            } else {
                line.append(' ').append(column.name()).append('=').append(table.get(row, column));
            }
        }
        // It shows that two copies differ, and without the salt no guess at a password can be tested against it.
        if (secrets != 0) {
            line.append(" secretsDigest=").append(secrets);
        }
        return line.toString();
    }
}
