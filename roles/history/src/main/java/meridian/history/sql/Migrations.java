package meridian.history.sql;

import java.sql.SQLException;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;

final class Migrations {
    private Migrations() {}

    /** @param patient is used only if there is something to apply, which may take as long as the tables are large */
    static void apply(DataSource prompt, DataSource patient, String... folders) throws SQLException {
        try {
            Flyway check = flyway(prompt, folders);
            (check.info().pending().length == 0 ? check : flyway(patient, folders)).migrate();
        } catch (FlywayException e) {
            throw new SQLException(e.getMessage(), e);
        }
    }

    private static Flyway flyway(DataSource source, String... folders) {
        return Flyway.configure()
                .dataSource(source)
                .group(true) // No table is ever there without its guard.
                .locations(Stream.of(folders)
                        .map(folder -> "meridian/history/migrations/" + folder)
                        .toArray(String[]::new))
                .load();
    }
}
