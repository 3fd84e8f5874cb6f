package meridian.history.sql;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.agrona.ExpandableArrayBuffer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** PostgreSQL's quick way in for many rows, in its binary format. */
final class Copy {
    /** The server works on so many bytes while the next are written. */
    private static final int BYTES_PER_MESSAGE = 32 << 10;

    /** The signature, no flags and no extension. */
    private static final byte[] HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

    /** In place of a value's length, or of a row's width. */
    private static final int NONE = -1;

    private final Sql sql;
    private final String statement;
    private final String emptyQuery;
    private final ExpandableArrayBuffer message = new ExpandableArrayBuffer(2 * BYTES_PER_MESSAGE);
    private int[] types;
    private int end;

    Copy(Sql sql, String table, List<String> columns) {
        this.sql = sql;
        String names = String.join(", ", columns);
        statement = "copy " + table + " (" + names + ") from stdin (format binary)";
        emptyQuery = "select " + names + " from only " + table + " where false";
    }

    /** @param chosen which rows, in order */
    void in(Rows rows, int[] chosen) throws SQLException {
        if (chosen.length == 0) {
            return;
        }
        if (types == null) {
            types = askTypes();
        }
        CopyIn copy = sql.connection().unwrap(PGConnection.class).getCopyAPI().copyIn(statement);
        message.putBytes(0, HEADER);
        end = HEADER.length;
        for (int row : chosen) {
            message.putShort(claim(Short.BYTES), (short) types.length, BIG_ENDIAN);
            for (int column = 0; column < types.length; column++) {
                append(rows, row, column);
            }
            if (end >= BYTES_PER_MESSAGE) {
                copy.writeToCopy(message.byteArray(), 0, end);
                end = 0;
            }
        }
        message.putShort(claim(Short.BYTES), (short) NONE, BIG_ENDIAN);
        copy.writeToCopy(message.byteArray(), 0, end);
        copy.endCopy();
    }

    /** The server spends most of its time in the indexes, and is quicker going through them in order. */
    static int[] sortedBy(String name, Table table, Rows rows) {
        int column = table.columns().indexOf(name);
        long[] keys = new long[rows.count()];
        Arrays.parallelSetAll(keys, row -> column < 0 ? row : (rows.number(row, column) << Integer.SIZE) + row);
        Arrays.parallelSort(keys);
        int[] order = new int[keys.length];
        Arrays.setAll(order, place -> (int) keys[place]);
        return order;
    }

    private int[] askTypes() throws SQLException {
        try (PreparedStatement query = sql.connection().prepareStatement(emptyQuery);
                ResultSet none = query.executeQuery()) {
            int[] found = new int[none.getMetaData().getColumnCount()];
            for (int column = 0; column < found.length; column++) {
                found[column] = none.getMetaData().getColumnType(column + 1);
            }
            return found;
        }
    }

    private void append(Rows rows, int row, int column) {
        long number = rows.number(row, column);
        if (number == Rows.NULL) {
            message.putInt(claim(Integer.BYTES), NONE, BIG_ENDIAN);
            return;
        }
        switch (types[column]) {
            case Types.BIGINT -> message.putLong(claimValue(Long.BYTES), number, BIG_ENDIAN);
            case Types.INTEGER -> message.putInt(claimValue(Integer.BYTES), Math.toIntExact(number), BIG_ENDIAN);
            case Types.SMALLINT -> message.putShort(claimValue(Short.BYTES), (short) number, BIG_ENDIAN);
            default -> {
                byte[] bytes = rows.bytes(row, column);
                message.putBytes(claimValue(bytes.length), bytes);
            }
        }
    }

    private int claimValue(int length) {
        message.putInt(claim(Integer.BYTES), length, BIG_ENDIAN);
        return claim(length);
    }

    private int claim(int length) {
        end += length;
        return end - length;
    }
}
