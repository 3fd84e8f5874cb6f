package meridian.history.sql;

import java.util.Arrays;
import meridian.history.rows.Batch;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;

/** One table's rows of a batch, of which several threads take a piece at a time. The pieces shrink, so that all threads end together. */
final class Pieces {
    static final int LEAST_ROWS = 2_000;

    private static final int SHARE_OF_THE_REST = 16;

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

    int rowCount() {
        return rows == null ? 0 : rows.count();
    }

    /** Empty once all have been taken. The first thread to ask sorts them. */
    synchronized int[] next() {
        if (order == null) {
            order = rows == null ? new int[0] : Copy.sortedBy(sortedBy, table, rows);
        }
        int from = taken;
        taken = Math.min(order.length, from + Math.max(LEAST_ROWS, (order.length - from) / SHARE_OF_THE_REST));
        return Arrays.copyOfRange(order, from, taken);
    }
}
