package meridian.history.sql;

import java.util.Arrays;
import meridian.history.rows.Batch;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;

/** One table's rows of a batch, of which several threads take a piece at a time. So they end together. */
final class Pieces {
    private static final int ROWS = 4_000;

    private final Table table;
    private final Rows rows;
    private final String sortedBy;
    private int[] order;
    private int taken;

    Pieces(Batch batch, Table table, String sortedBy) {
        this.table = table;
        this.sortedBy = sortedBy;
        rows = batch.tables().get(table);
    }

    Rows rows() {
        return rows;
    }

    int count() {
        return rows == null ? 0 : (rows.count() + ROWS - 1) / ROWS;
    }

    /** Empty once all have been taken. The first thread to ask sorts them. */
    synchronized int[] next() {
        if (order == null) {
            order = rows == null ? new int[0] : Copy.sortedBy(sortedBy, table, rows);
        }
        int from = taken;
        taken = Math.min(order.length, from + ROWS);
        return Arrays.copyOfRange(order, from, taken);
    }
}
