package meridian.history.read;

import java.sql.ResultSet;
import java.sql.SQLException;

/** SQLite fails if a sum overflows on the way, even if the total fits. So amounts are added up in two halves. */
final class Sums {
    private static final long HALF = 1L << Integer.SIZE;

    private Sums() {}

    /** Two columns, for {@link #read}. */
    static String of(String column) {
        return "sum(%1$s / %2$s) as high_sum, sum(%1$s %% %2$s) as low_sum".formatted(column, HALF);
    }

    static long read(ResultSet row) throws SQLException {
        return row.getLong("high_sum") * HALF + row.getLong("low_sum");
    }
}
