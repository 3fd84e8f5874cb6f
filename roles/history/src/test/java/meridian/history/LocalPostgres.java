package meridian.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;
import meridian.platform.config.FreePorts;
import org.agrona.IoUtil;

/** One PostgreSQL server for a class of tests, each of which makes databases of its own. */
final class LocalPostgres implements AutoCloseable {
    private final Path programs = Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
            .flatMap(Stream::of)
            .map(version -> version.toPath().resolve("bin"))
            .max(Comparator.naturalOrder())
            .orElseGet(() -> abort("Skipping a test of the history: it needs PostgreSQL, which .ci/run installs."));
    private final Path directory = Files.createTempDirectory("postgres");
    private final int port = FreePorts.next();
    private int databases;

    LocalPostgres() throws IOException, InterruptedException {
        assertThat(directory.toFile().setWritable(true, false)
                        && directory.toFile().setExecutable(true, false)
                        && directory.toFile().setReadable(true, false))
                .isTrue();
        run("initdb", "-D", "data", "-U", "postgres", "--auth=trust", "--no-sync", "--no-locale");
        run(
                "pg_ctl",
                "-D",
                "data",
                "-l",
                "log",
                "-t",
                "600",
                "-o",
                "-h 127.0.0.1 -k '' -F --autovacuum=off -p " + port,
                "start");
        client("psql", "postgres", "-c", "create user meridian; create user web");
    }

    /** Returns its name. Its owner is {@code meridian}, who is no superuser. */
    String create() throws IOException, InterruptedException {
        String name = "history" + ++databases;
        client("psql", "postgres", "-c", "create database " + name + " owner meridian");
        return name;
    }

    Database as(String user, String name) {
        return Database.of(new DatabaseFile.Server("127.0.0.1", port, name, user, "", Optional.empty()), 600);
    }

    /** Files are named from the server's directory. */
    void client(String program, String name, String... arguments) throws IOException, InterruptedException {
        Stream<String> place = Stream.of("-d", "host=127.0.0.1 user=postgres port=" + port + " dbname=" + name);
        run(program, Stream.concat(place, Stream.of(arguments)).toArray(String[]::new));
    }

    static void execute(Database database, String... statements) throws SQLException {
        try (Sql sql = database.connectToMaintain()) {
            for (String statement : statements) {
                sql.update(statement);
            }
            sql.commit();
        }
    }

    private void run(String program, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) { // PostgreSQL does not run as root.
            command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
        }
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        File output = directory.resolve("output").toFile();
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output)
                .start();
        assertThat(process.waitFor()).as(Files.readString(output.toPath())).isZero();
    }

    @Override
    public void close() throws IOException {
        try {
            run("pg_ctl", "-D", "data", "-t", "600", "-m", "immediate", "stop");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        IoUtil.delete(directory.toFile(), false);
    }
}
