package meridian.history.sql;

import java.sql.SQLException;

@FunctionalInterface
public interface SqlCall<T> {
    T call() throws SQLException;
}
