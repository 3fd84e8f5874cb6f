package meridian.harness.fault;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.platform.config.TextFile;
import meridian.reference.check.Evidence.Outage;

/**
 * The times at which somebody else's faults took away the quorum. Whoever caused them writes them down: were they
 * taken from the nodes' own status, a venue that stalled for no reason would excuse itself.
 *
 * @param file null if there are none
 */
public record DeclaredOutages(Path file) {
    public List<Outage> read() throws IOException {
        return lines().filter(words -> words.length == 2)
                .map(DeclaredOutages::time)
                .toList();
    }

    /** A line that also names a node is no outage. It excuses only that node's own lag. */
    List<Absence> absences() throws IOException {
        return lines().filter(words -> words.length == 3)
                .map(words -> new Absence(words[2], time(words)))
                .toList();
    }

    private Stream<String[]> lines() throws IOException {
        return file == null
                ? Stream.empty()
                : TextFile.read(file).lines().filter(line -> !line.isBlank()).map(this::words);
    }

    private String[] words(String line) {
        if (!line.matches("\\s*[0-9]+(\\.[0-9]+)?\\s+[0-9]+(\\.[0-9]+)?(\\s+\\S+)?\\s*")) {
            throw new OperatorException(file + ": '" + line + "' is not two times in seconds, and perhaps a node");
        }
        return line.strip().split("\\s+");
    }

    private static Outage time(String[] words) {
        return new Outage(nanos(words[0]), nanos(words[1]));
    }

    static long nanos(String seconds) {
        return new BigDecimal(seconds).movePointRight(9).longValue();
    }
}
