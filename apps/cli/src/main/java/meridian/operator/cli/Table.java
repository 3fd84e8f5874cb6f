package meridian.operator.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Columns as wide as their contents. A heading that starts with {@code >} aligns its column to the right. */
public final class Table {
    private final List<String> headings;
    private final List<List<String>> rows = new ArrayList<>();

    public Table(String... headings) {
        this.headings = List.of(headings);
        rows.add(Stream.of(headings).map(heading -> heading.replace(">", "")).toList());
    }

    public void row(Object... cells) {
        rows.add(Stream.of(cells).map(String::valueOf).toList());
    }

    public void print(PrintWriter out) {
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < headings.size(); column++) {
            format.append(headings.get(column).startsWith(">") ? "%" : "%-")
                    .append(width(column))
                    .append("s  ");
        }
        rows.forEach(
                row -> out.println(format.toString().formatted(row.toArray()).stripTrailing()));
    }

    private int width(int column) {
        return rows.stream().mapToInt(row -> row.get(column).length()).reduce(1, Math::max);
    }
}
