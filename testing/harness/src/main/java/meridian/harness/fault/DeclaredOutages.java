package meridian.harness.fault;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.reference.check.Evidence.Outage;

/**
 * The times at which somebody else's faults took away the quorum. Whoever caused them writes them down: were they
 * taken from the nodes' own status, a venue that stalled for no reason would excuse itself.
 *
 * @param file null if there are none
 */
public record DeclaredOutages(Path file) {
    public List<Outage> read() {
        return lines().filter(words -> words.size() == 2).map(this::time).toList();
    }

    /** A line that also names a node is no outage. It excuses only that node's own lag. */
    List<Absence> absences() {
        return lines().filter(words -> words.size() != 2).map(this::absence).toList();
    }

    private Stream<List<String>> lines() {
        return file == null ? Stream.empty() : TimesFile.read(file).stream();
    }

    private Absence absence(List<String> words) {
        if (words.size() != 3) {
            throw refusal(words, "it needs two times, and may have a node after them");
        }
        return new Absence(words.get(2), time(words));
    }

    private Outage time(List<String> words) {
        try {
            long fromNanos = TimesFile.nanos(words.get(0));
            long toNanos = TimesFile.nanos(words.get(1));
            if (toNanos < fromNanos) {
                throw new OperatorException("it ends before it begins");
            }
            return new Outage(fromNanos, toNanos);
        } catch (OperatorException e) {
            throw refusal(words, e.getMessage());
        }
    }

    private OperatorException refusal(List<String> words, String cause) {
        return new OperatorException(file + ", in '" + String.join(" ", words) + "': " + cause);
    }
}
