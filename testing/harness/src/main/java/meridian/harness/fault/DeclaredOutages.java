package meridian.harness.fault;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.reference.check.Evidence.Outage;

/**
 * The times at which somebody else's faults took away the quorum. Whoever caused them writes them down: were they
 * taken from the nodes' own status, a venue that stalled for no reason would excuse itself.
 *
 * @param file null if there are none
 */
public record DeclaredOutages(Path file) {
    public List<Outage> read() throws IOException {
        if (file == null) {
            return List.of();
        }
        return Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank())
                .map(this::parse)
                .toList();
    }

    private Outage parse(String line) {
        if (!line.matches("\\s*[0-9]+(\\.[0-9]+)?\\s+[0-9]+(\\.[0-9]+)?\\s*")) {
            throw new OperatorException(file + ": '" + line + "' is not two times in seconds");
        }
        String[] times = line.strip().split("\\s+");
        return new Outage(nanos(times[0]), nanos(times[1]));
    }

    private static long nanos(String seconds) {
        return new BigDecimal(seconds).movePointRight(9).longValue();
    }
}
