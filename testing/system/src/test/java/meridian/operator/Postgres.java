package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.operator.local.Directories;
import meridian.platform.Keys;
import meridian.platform.config.FreePorts;

/** A PostgreSQL server of a test's own, which takes only TLS and a password. */
final class Postgres implements AutoCloseable {
    static final String PASSWORD = "it's a s3cret&";

    private final Path programs;
    private final Path directory;
    private final int port = FreePorts.next();
    private Process server;

    /** @param identity a certificate for 127.0.0.1, and its key */
    Postgres(Keys.Identity identity) throws IOException, InterruptedException {
        programs = Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
                .flatMap(Stream::of)
                .map(version -> version.toPath().resolve("bin"))
                .filter(bin -> Files.isExecutable(bin.resolve("postgres")))
                .max(Comparator.naturalOrder())
                .orElseGet(
                        () -> abort("Skipping the test of the history: it needs PostgreSQL, which .ci/run installs."));
        directory = Files.createTempDirectory("postgres");
        Files.writeString(directory.resolve("password"), PASSWORD);
        Files.copy(identity.certificate(), directory.resolve("server.crt"));
        Files.setPosixFilePermissions(
                Files.copy(identity.privateKey(), directory.resolve("server.key")),
                PosixFilePermissions.fromString("rw-------"));
        if (isRoot()) {
            assertThat(new ProcessBuilder("chown", "-R", "nobody", directory.toString())
                            .start()
                            .waitFor())
                    .isZero();
        }
        assertThat(launch("initdb", "-D", "data", "-U", "meridian", "--pwfile=password", "--no-sync", "--no-locale")
                        .waitFor())
                .isZero();
        Files.writeString(directory.resolve("data/pg_hba.conf"), "hostssl all all 127.0.0.1/32 scram-sha-256\n");
    }

    String settings(Path authority) {
        return "host = \"127.0.0.1\"%nport = %d%ndatabase = \"postgres\"%nuser = \"meridian\"%npassword = \"%s\"%nauthority = \"%s\"%n"
                .formatted(port, PASSWORD, authority);
    }

    void start() throws IOException {
        server = launch(
                "postgres",
                "-D",
                "data",
                "-h",
                "127.0.0.1",
                "-p",
                Integer.toString(port),
                "-k",
                "",
                "--ssl=on",
                "--ssl_cert_file=../server.crt",
                "--ssl_key_file=../server.key");
    }

    /** Runs one of its client programs. Files are named from its own directory. */
    void client(String program, String... arguments) throws IOException, InterruptedException {
        String connection = "host=127.0.0.1 port=%d dbname=postgres user=meridian sslcert=none password='%s'"
                .formatted(port, PASSWORD.replace("'", "\\'"));
        assertThat(launch(
                                program,
                                Stream.concat(Stream.of("-d", connection), Stream.of(arguments))
                                        .toArray(String[]::new))
                        .waitFor())
                .isZero();
    }

    /** Signals the server first, so that it starts no more processes. */
    void signal(String name) throws IOException, InterruptedException {
        send("STOP", Stream.of(server.toHandle()));
        List<ProcessHandle> all = Stream.concat(server.descendants(), Stream.of(server.toHandle()))
                .toList();
        send(name, all.stream());
    }

    void kill() throws IOException, InterruptedException {
        signal("KILL");
        server.waitFor();
    }

    private static void send(String signal, Stream<ProcessHandle> processes) throws IOException, InterruptedException {
        String ids = processes.map(process -> Long.toString(process.pid())).collect(Collectors.joining(" "));
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + ids).start().waitFor();
    }

    private Process launch(String program, String... arguments) throws IOException {
        // PostgreSQL does not run as root.
        List<String> command = new ArrayList<>(
                isRoot() ? List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups") : List.of());
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("log").toFile()))
                .start();
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }

    @Override
    public void close() throws IOException {
        try {
            if (server != null && server.isAlive()) {
                signal("CONT");
                send("QUIT", Stream.of(server.toHandle()));
                server.waitFor();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        System.out.println(Files.readString(directory.resolve("log")));
        Directories.delete(directory);
    }
}
