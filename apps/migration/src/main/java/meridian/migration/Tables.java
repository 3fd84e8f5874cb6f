package meridian.migration;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import meridian.core.snapshot.NamedTables;

/** A state as plain tables of numbers, which belongs to no release. {@link StateSteps} turns the old one into today's. */
public final class Tables implements NamedTables.Source, NamedTables.Sink {
    private final Map<String, Table> tables = new TreeMap<>();

    public Table get(String name) {
        Table table = tables.get(name);
        if (table == null) {
            throw new IllegalStateException("there is no table '" + name + "'; a new one needs a step in StateSteps");
        }
        return table;
    }

    /** A new table, without rows. */
    public Table add(String name, String... columns) {
        Table table = new Table(name, List.of(columns));
        if (tables.putIfAbsent(name, table) != null) {
            throw new IllegalStateException("there is a table '" + name + "' already");
        }
        return table;
    }

    /** Returns the table, for a step that moves its contents elsewhere. */
    public Table drop(String name) {
        Table dropped = get(name);
        tables.remove(name);
        return dropped;
    }

    @Override
    public NamedTables.RowHandler begin(String name, List<String> columns) {
        return add(name, columns.toArray(String[]::new))::addRow;
    }

    @Override
    public void read(String name, List<String> columns, NamedTables.RowHandler rows) {
        get(name).read(columns, rows);
    }

    /** The first way in which another state differs from this one, if any. */
    Optional<String> differenceFrom(Tables other) {
        if (!tables.keySet().equals(other.tables.keySet())) {
            return Optional.of("the tables " + tables.keySet() + " have become " + other.tables.keySet());
        }
        return tables.keySet().stream()
                .flatMap(name -> get(name).differenceFrom(other.get(name)).stream())
                .findFirst();
    }
}
