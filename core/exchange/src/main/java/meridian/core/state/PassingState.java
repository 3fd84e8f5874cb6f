package meridian.core.state;

import java.util.ArrayList;
import java.util.List;
import meridian.core.store.Column;
import meridian.core.store.Table;

/** Columns that a rollback to a version without them may simply clear, since no order or money depends on them. */
public final class PassingState {
    private record Field(Table table, Column column) {}

    private final List<Field> fields = new ArrayList<>();

    public void add(Table table, Column... columns) {
        for (Column column : columns) {
            fields.add(new Field(table, column));
        }
    }

    public boolean contains(Column column) {
        return fields.stream().anyMatch(field -> field.column().equals(column));
    }

    /** Clears those that the active version lacks. */
    public void clearFor(Version version) {
        for (Field field : fields) {
            Table table = field.table();
            if (!version.savedColumns(version.active()).has(table, field.column())) {
                table.forEach(row -> table.set(row, field.column(), 0));
            }
        }
    }
}
