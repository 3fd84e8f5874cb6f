package meridian.history.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import meridian.platform.Daemons;
import org.postgresql.util.PSQLState;

/** A command's statement may rightly take hours, so it has no deadline. It is given up once the server answers nobody else either. */
final class ServerWatch {
    private ServerWatch() {}

    /** @param server it must have a timeout for logins */
    static Connection connect(DataSource server) throws SQLException {
        Connection connection = server.getConnection();
        new Daemons("server-watch").newThread(() -> watch(connection, server)).start();
        return connection;
    }

    private static void watch(Connection connection, DataSource server) {
        try {
            do {
                TimeUnit.SECONDS.sleep(server.getLoginTimeout());
            } while (!connection.isClosed() && answers(server));
            connection.abort(Runnable::run);
        } catch (SQLException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A refusal is an answer, as when the server has no room for another connection. */
    private static boolean answers(DataSource server) {
        try {
            server.getConnection().close();
            return true;
        } catch (SQLException e) {
            return !PSQLState.isConnectionError(e.getSQLState());
        }
    }
}
