package meridian.operator.office.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.platform.config.TextFile;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A CSV file as a spreadsheet saves it. Its header is the first row that names the required columns, and that also shows its separator. */
public final class Sheet {
    private static final int MOST_MEGABYTES = 100;
    private static final int MOST_ROWS = 1_000_000;
    private static final int MOST_ROWS_ABOVE_HEADER = 20;
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final Pattern EDGE_BLANKS = Pattern.compile("^[\\h\\v]++|(?<![\\h\\v])[\\h\\v]++$");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\h\\v_-]+");
    private static final Pattern WHOLE_NUMBER = Pattern.compile("[0-9]{1,9}");
    private static final Pattern UNPRINTABLE = Pattern.compile("\\p{C}");
    private static final int MOST_QUOTED = 140;

    /** One row. Its methods throw {@code IllegalArgumentException} for a cell that is wrong. */
    final class Cells {
        private final long number;
        private final String[] values;

        private Cells(CSVRecord row) {
            this(row.getRecordNumber(), row.values());
        }

        private Cells(long number, String[] values) {
            this.number = number;
            this.values = values;
        }

        /** The row as it would be if the separator after that column's cell were part of it. Empty if a required cell would then be missing. */
        Optional<Cells> joinedAfter(String column) {
            int index = columns.indexOf(column);
            if (index + 1 >= values.length) {
                return Optional.empty();
            }
            List<String> joined = new ArrayList<>(List.of(values));
            joined.remove(index + 1);
            joined.set(index, values[index] + separator + values[index + 1]);
            return Optional.of(new Cells(number, joined.toArray(String[]::new)))
                    .filter(row -> required.stream()
                            .noneMatch(name -> strip(row.raw(name)).isEmpty()));
        }

        boolean isWhole(String column) {
            return WHOLE_NUMBER.matcher(strip(raw(column))).matches();
        }

        /** As a spreadsheet shows it. */
        long number() {
            return number;
        }

        /** Empty if the row or the file lacks it. */
        String raw(String column) {
            int index = columns.indexOf(column);
            return index < 0 || index >= values.length ? "" : values[index];
        }

        String text(String column) {
            String text = strip(raw(column));
            if (text.isEmpty()) {
                throw new IllegalArgumentException("it has no " + column);
            }
            return text;
        }

        int whole(String column) {
            String text = text(column);
            if (!isWhole(column)) {
                throw new IllegalArgumentException("the " + column + " " + quote(text)
                        + " must be a whole number of up to 9 digits, without a point or separators");
            }
            return Integer.parseInt(text);
        }

        OptionalInt optionalWhole(String column) {
            return strip(raw(column)).isEmpty() ? OptionalInt.empty() : OptionalInt.of(whole(column));
        }
    }

    private final char separator;
    private final List<String> columns;
    private final List<String> required;
    private final Set<String> known;
    private final List<Cells> aboveHeader = new ArrayList<>();
    private final List<Cells> rows = new ArrayList<>();
    private final SortedMap<Long, String> faults = new TreeMap<>();

    private Sheet(char separator, List<String> columns, List<String> required, Set<String> known) {
        this.separator = separator;
        this.columns = columns;
        this.required = required;
        this.known = known;
    }

    /** @param known includes the required ones */
    static Sheet read(Path file, List<String> required, Set<String> known) {
        if (file.toFile().length() > MOST_MEGABYTES * 1_000_000L) {
            throw new OperatorException(file + " has over " + MOST_MEGABYTES + " MB; split it");
        }
        try {
            String text = TextFile.read(file);
            for (char separator : SEPARATORS) {
                long header = headerRow(text, separator, required);
                if (header > 0) {
                    return parse(text, separator, header, required, known);
                }
            }
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        } catch (UncheckedIOException e) {
            throw new OperatorException(
                    file + " has a quote out of place: " + e.getCause().getMessage(), e);
        }
        throw new OperatorException(file + " needs a header among its first " + MOST_ROWS_ABOVE_HEADER
                + " rows, with the columns " + String.join(", ", required));
    }

    /** Returns 0 if there is none. */
    private static long headerRow(String text, char separator, List<String> required) throws IOException {
        // With the wrong separator, quotes seem out of place.
        CSVFormat lenient =
                format(separator).setTrailingData(true).setLenientEof(true).get();
        try (CSVParser parser = CSVParser.parse(text, lenient)) {
            return parser.stream()
                    .limit(MOST_ROWS_ABOVE_HEADER)
                    .filter(row -> namesIn(row).containsAll(required))
                    .mapToLong(CSVRecord::getRecordNumber)
                    .findFirst()
                    .orElse(0);
        }
    }

    private static Sheet parse(String text, char separator, long header, List<String> required, Set<String> known)
            throws IOException {
        try (CSVParser parser = CSVParser.parse(text, format(separator).get())) {
            var records = parser.iterator();
            List<CSVRecord> titles =
                    Stream.generate(records::next).limit(header - 1).toList();
            Sheet sheet = new Sheet(separator, namesIn(records.next()), required, known);
            titles.forEach(title -> sheet.aboveHeader.add(sheet.new Cells(title)));
            for (String column : known) {
                if (sheet.columns.indexOf(column) != sheet.columns.lastIndexOf(column)) {
                    throw new OperatorException("row " + header + " has the column " + column + " twice");
                }
            }
            records.forEachRemaining(sheet::add);
            return sheet;
        }
    }

    private static CSVFormat.Builder format(char separator) {
        return CSVFormat.EXCEL
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .setTrailingData(false)
                .setLenientEof(false);
    }

    private static List<String> namesIn(CSVRecord row) {
        return row.stream()
                .map(name -> BETWEEN_WORDS.matcher(strip(name)).replaceAll("_").toLowerCase(Locale.ROOT))
                .toList();
    }

    private void add(CSVRecord row) {
        if (row.stream().allMatch(cell -> strip(cell).isEmpty())) {
            return;
        }
        if (rows.size() + faults.size() == MOST_ROWS) {
            throw new OperatorException("the file has over " + MOST_ROWS + " rows; split it");
        }
        // Even an empty cell too many may have come of a separator inside an amount, which shifts the rest.
        if (row.size() > columns.size()) {
            faults.put(
                    row.getRecordNumber(),
                    "it has " + row.size() + " cells, and the header " + columns.size()
                            + ". Put quotes around a cell that holds the separator");
        } else {
            rows.add(new Cells(row));
        }
    }

    /** A sheet that is sorted together with its header has rows above it, which must not be skipped as titles. */
    void refuseAboveHeader(Predicate<Cells> isData) {
        aboveHeader.stream()
                .filter(isData)
                .forEach(row -> faults.put(
                        row.number(), "it stands above the header. Move it below, or delete it if it is a title"));
    }

    /** A row for which the reader throws {@code IllegalArgumentException} or {@code OperatorException} becomes a fault. */
    void forEach(Consumer<Cells> reader) {
        for (Cells row : rows) {
            try {
                reader.accept(row);
            } catch (IllegalArgumentException | OperatorException e) {
                faults.put(row.number(), UNPRINTABLE.matcher(e.getMessage()).replaceAll("?"));
            }
        }
    }

    List<String> column(String name) {
        return rows.stream().map(row -> strip(row.raw(name))).toList();
    }

    boolean hasRow(Predicate<Cells> condition) {
        return rows.stream().anyMatch(condition);
    }

    /** What is wrong with rows, by their numbers. */
    public SortedMap<Long, String> faults() {
        return faults;
    }

    public List<String> unreadColumns() {
        return columns.stream()
                .filter(name -> !name.isEmpty() && !known.contains(name))
                .map(Sheet::quote)
                .toList();
    }

    /** Safe for a terminal. */
    static String quote(String text) {
        String start = text.length() > MOST_QUOTED ? text.substring(0, MOST_QUOTED) + "..." : text;
        return "'" + UNPRINTABLE.matcher(start).replaceAll("?") + "'";
    }

    private static String strip(String text) {
        return EDGE_BLANKS.matcher(text).replaceAll("");
    }
}
