package meridian.harness.fault;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.platform.config.TextFile;

/** The files in which somebody notes the times of faults: words divided by blanks, and comments after {@code #}. */
final class TimesFile {
    private TimesFile() {}

    /** The words of each line that has any. */
    static List<List<String>> read(Path file) {
        try {
            return TextFile.read(file)
                    .lines()
                    .map(line ->
                            line.replaceFirst("#.*", "").replaceAll("\\h+", " ").strip())
                    .filter(line -> !line.isEmpty())
                    .map(line -> List.of(line.split(" ", -1)))
                    .toList();
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }

    static long nanos(String seconds) {
        if (!seconds.matches("[0-8]?[0-9]{1,9}(\\.[0-9]+)?")) {
            throw new OperatorException(
                    "'" + seconds + "' is not a time in seconds since the Unix epoch, such as 1800000000.25");
        }
        return new BigDecimal(seconds).movePointRight(9).longValue();
    }
}
