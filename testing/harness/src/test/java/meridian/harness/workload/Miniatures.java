package meridian.harness.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The shipped workloads with every count and rate a hundredth, a twentieth of the books, and a third of the time. */
public final class Miniatures {
    private Miniatures() {}

    public static String toml(String name) throws IOException {
        String toml = Files.readString(Path.of("../..", "workloads", name + ".toml"));
        toml = divided(
                toml,
                "sessions|makers|accounts|offline_positions|resting_orders|\\w+_subscribers|rate|reconnects_per_s",
                100);
        return divided(divided(toml, "instruments", 20), "seconds|at_s|for_s", 3);
    }

    private static String divided(String toml, String keys, int divisor) {
        return Pattern.compile("(?m)^(" + keys + ") = ([0-9]+)")
                .matcher(toml)
                .replaceAll(line -> line.group(1) + " = " + (Long.parseLong(line.group(2)) + divisor - 1) / divisor);
    }
}
