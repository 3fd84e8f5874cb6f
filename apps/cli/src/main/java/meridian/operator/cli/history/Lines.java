package meridian.operator.cli.history;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;

/** Prints rows as they come, since there may be millions: as CSV, or in columns of fixed widths. */
final class Lines {
    private static final Pattern FORMULA = Pattern.compile("[-=+@'].*");

    private final PrintWriter out;
    private final boolean csv;
    private final String format;

    /** @param columns each a heading, a colon and a width, which is negative to align it left */
    Lines(PrintWriter out, boolean csv, String... columns) {
        this.out = out;
        this.csv = csv;
        format = Stream.of(columns)
                .map(column -> "%" + column.substring(column.indexOf(':') + 1) + "s")
                .collect(Collectors.joining("  "));
        print(Stream.of(columns)
                .map(column -> column.substring(0, column.indexOf(':')))
                .map(heading -> csv ? heading : heading.toUpperCase(Locale.ROOT))
                .toArray());
    }

    static Lines csv(PrintWriter out, List<String> headings) {
        return new Lines(
                out, true, headings.stream().map(heading -> heading + ":1").toArray(String[]::new));
    }

    /** A null is an empty cell. */
    void print(Object... cells) {
        Object[] texts = Stream.of(cells).map(this::text).toArray();
        out.print(
                csv ? CSVFormat.RFC4180.format(texts) : format.formatted(texts).stripTrailing());
        out.print('\n');
    }

    /** An apostrophe keeps a spreadsheet from running a text as a formula. */
    private String text(Object cell) {
        if (cell instanceof String text && csv && FORMULA.matcher(text).matches()) {
            return "'" + text;
        }
        return cell instanceof BigDecimal number ? number.toPlainString() : Objects.toString(cell, "");
    }
}
