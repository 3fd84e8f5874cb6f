package meridian.history.sql;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** PostgreSQL's quick way in for many rows. */
final class Copy {
    /** The server works on one piece while the next is written. */
    private static final int PIECE_CHARS = 64 << 10;

    private Copy() {}

    /** @param chosen which rows, in order */
    static void in(Sql sql, String table, List<String> columns, Rows rows, int[] chosen) throws SQLException {
        if (chosen.length == 0) {
            return;
        }
        CopyIn copy = sql.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("copy " + table + " (" + String.join(", ", columns) + ") from stdin (format csv)");
        StringBuilder piece = new StringBuilder();
        for (int place = 0; place < chosen.length; place++) {
            appendLine(piece, rows, chosen[place]);
            if (piece.length() >= PIECE_CHARS || place == chosen.length - 1) {
                byte[] bytes = piece.toString().getBytes(StandardCharsets.UTF_8);
                copy.writeToCopy(bytes, 0, bytes.length);
                piece.setLength(0);
            }
        }
        copy.endCopy();
    }

    /** The server spends most of its time in the indexes, and is quicker going through them in order. */
    static int[] sortedBy(String name, Table table, Rows rows) {
        int column = table.columns().indexOf(name);
        long[] keys = new long[rows.count()];
        Arrays.setAll(keys, row -> column < 0 ? row : (rows.number(row, column) << Integer.SIZE) + row);
        Arrays.sort(keys);
        int[] order = new int[keys.length];
        Arrays.setAll(order, place -> (int) keys[place]);
        return order;
    }

    private static void appendLine(StringBuilder csv, Rows rows, int row) {
        for (int column = 0; column < rows.width(); column++) {
            String text = rows.text(row, column);
            if (text != null) {
                csv.append('"').append(text.replace("\"", "\"\"")).append('"');
            } else if (rows.number(row, column) != Rows.NULL) {
                csv.append(rows.number(row, column));
            }
            csv.append(column == rows.width() - 1 ? '\n' : ',');
        }
    }
}
