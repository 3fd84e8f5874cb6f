package meridian.history.sql;

import java.sql.SQLException;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;

final class Migrations {
    private Migrations() {}

    static void apply(DataSource source, String... folders) throws SQLException {
        try {
            Flyway.configure()
                    .dataSource(source)
                    .group(true) // No table is ever there without its guard.
                    .locations(Stream.of(folders)
                            .map(folder -> "meridian/history/migrations/" + folder)
                            .toArray(String[]::new))
                    .load()
                    .migrate();
        } catch (FlywayException e) {
            throw new SQLException(e.getMessage(), e);
        }
    }
}
