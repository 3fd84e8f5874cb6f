package meridian.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.backup.place.Place;
import meridian.operator.cluster.Await;
import meridian.platform.config.FreePorts;

/** A SeaweedFS server of a test's own on loopback, which takes only one key, and makes a bucket when that is first written to. */
final class Seaweed implements AutoCloseable {
    private static final List<String> PORTS = List.of(
            "s3.port",
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");
    private static final String KEY = "test-key";
    private static final String SECRET = "test/secret+";

    private final String program =
            Tools.findOrSkip("weed", "backups in an object store").getPath();
    private final int firstPort = FreePorts.next();
    private final Path directory;
    private Process server;

    Seaweed(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(KEY, SECRET));
    }

    Map<String, String> environment() {
        return Map.of(
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + firstPort,
                "AWS_REGION",
                "us-east-1",
                "AWS_ACCESS_KEY_ID",
                KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET);
    }

    void start() throws IOException {
        List<String> command = new ArrayList<>(List.of(
                program,
                "-logtostderr",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=100",
                "-volume.max=30",
                "-volume.minFreeSpace=1MiB",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0"));
        PORTS.forEach(port -> command.add("-" + port + "=" + (firstPort + PORTS.indexOf(port))));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("log").toFile()));
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        server = builder.start();
        try (Place place = Place.named("s3://backups/probe", environment())) {
            Await.until("the object store", Duration.ofMinutes(2), () -> whyNotWritable(place));
        }
    }

    private static Optional<String> whyNotWritable(Place place) {
        try {
            place.write("probe", new byte[10_000]);
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e.getMessage());
        }
    }

    @Override
    public void close() {
        if (server != null) {
            server.destroyForcibly().onExit().join();
        }
    }
}
