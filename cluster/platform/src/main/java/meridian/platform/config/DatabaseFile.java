package meridian.platform.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Says where the history's database is. It is apart from the cluster file, since most machines must not have its password. */
public final class DatabaseFile {
    private static final int POSTGRES_PORT = 5432;
    private static final String RETENTION = "keep_unfilled_orders_days";
    private static final int MOST_DAYS = 36_500;
    private static final Set<String> LOOPBACK = Set.of("127.0.0.1", "localhost", "::1", "[::1]");

    public sealed interface Settings {}

    public record Embedded(Path file) implements Settings {}

    /** @param authority the certificate that the server's must be signed with; empty for plain TCP */
    public record Server(String host, int port, String database, String user, String password, Optional<Path> authority)
            implements Settings {
        @Override
        public String toString() {
            return "postgresql://" + user + "@" + host + ":" + port + "/" + database;
        }
    }

    private DatabaseFile() {}

    public static Path beside(Path clusterFile) {
        return clusterFile.resolveSibling("history.toml");
    }

    /** @throws ConfigException if the file is missing or wrong */
    public static Settings read(Path file) {
        TomlTable table = new TomlTable(file.toString(), parse(file));
        if (table.has("file")) {
            table.allowOnly(List.of("file", RETENTION));
            return new Embedded(file.resolveSibling(table.path("file", "history.db")));
        }
        table.allowOnly(List.of("host", "port", "database", "user", "password", "authority", RETENTION));
        if (table.content().path("host").asText().matches("(?s).*[/@=].*")) {
            throw table.refusal("host", "must be a name or an address alone"); // A URL may hold the password.
        }
        String host = table.host("host", "10.0.0.9");
        if (!table.has("authority") && !LOOPBACK.contains(host)) {
            throw table.refusal(
                    "authority",
                    "is missing. A server on another machine is reached only over TLS, so name the certificate that vouches for it");
        }
        if (!table.content().path("password").isTextual()) {
            throw table.refusal("password", "is missing, or is not in quotes");
        }
        return new Server(
                host,
                table.has("port") ? (int) table.number("port", 1, 65_535) : POSTGRES_PORT,
                table.text("database", "meridian"),
                table.text("user", "meridian"),
                table.text("password", ""),
                table.has("authority")
                        ? Optional.of(file.resolveSibling(table.path("authority", "postgres.pem")))
                        : Optional.empty());
    }

    /** How long orders that never traded are kept after their cancels; empty for ever. */
    public static Optional<Duration> retention(Path file) {
        TomlTable table = new TomlTable(file.toString(), parse(file));
        return table.has(RETENTION)
                ? Optional.of(Duration.ofDays(table.number(RETENTION, 1, MOST_DAYS)))
                : Optional.empty();
    }

    private static JsonNode parse(Path file) {
        try {
            return new TomlMapper().readTree(TextFile.read(file));
        } catch (JacksonException mayQuoteThePassword) {
            var place = mayQuoteThePassword.getLocation();
            throw new ConfigException(
                    file + (place == null ? "" : ", line " + place.getLineNr()) + " is not valid TOML");
        } catch (IOException e) {
            throw new ConfigException(
                    "the file that names the history's database (docs/history.md): " + e.getMessage());
        }
    }
}
