package meridian.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.history.rows.Table;
import meridian.history.sql.Database;
import meridian.platform.config.DatabaseFile;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An empty PostgreSQL database, and one of SQLite to hold it against, which has only plain tables and one connection. */
abstract class PackedScene {
    static final int RECORDS = 24_000;

    /** A batch of {@link LedgerTest#write} ends here. */
    static final int HALF = 12_004;

    /** Version 6 is final from its start. */
    static final GeneratedVenue VENUE =
            new GeneratedVenue(SequenceGenerator.VERSION_SIX + 8, RECORDS, true, Feature.values());

    static LocalPostgres server;

    @TempDir
    Path directory;

    String name;
    Database packed;
    Database plain;

    @BeforeAll
    static void startServer() throws IOException, InterruptedException {
        server = new LocalPostgres();
    }

    @AfterAll
    static void stopServer() throws IOException {
        if (server != null) {
            server.close();
        }
    }

    @BeforeEach
    void makeDatabases() throws IOException, InterruptedException {
        name = server.create();
        packed = server.as("meridian", name);
        plain = Database.of(new DatabaseFile.Embedded(directory.resolve("plain.db")));
    }

    void writeBoth(long through) throws SQLException {
        LedgerTest.write(VENUE, packed, 0, through);
        LedgerTest.write(VENUE, plain, 0, through);
    }

    /** The same database, for a writer that keeps to the layout of release 0.5.0. */
    Database asBefore() {
        return (Database) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Database.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("canPack")) {
                        return false;
                    }
                    try {
                        return method.invoke(packed, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    void assertSameRows() throws SQLException {
        assertThat(rows(packed)).isEqualTo(rows(plain));
    }

    static List<String> rows(Database database) throws SQLException {
        List<String> rows = new ArrayList<>();
        for (Table table : Table.values()) {
            rows.addAll(sorted(database, "select * from " + table.label()));
        }
        return rows;
    }

    static List<String> sorted(Database database, String query) throws SQLException {
        List<String> rows = LedgerTest.select(database, query);
        Collections.sort(rows);
        return rows;
    }

    long count(String from) throws SQLException {
        return Long.parseLong(
                LedgerTest.select(packed, "select count(*) from " + from).get(0));
    }
}
