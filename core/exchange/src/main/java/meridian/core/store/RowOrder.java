package meridian.core.store;

/** The order of {@link Table#forEach}, found from the rows alone, since a {@link FrozenTable} has no indexes. */
public interface RowOrder {
    /** For a record that is reached by {@link #next}. */
    long FOLLOWS_ANOTHER = -1;

    /** Lower ranks come first. */
    long rank(Records records, int row);

    /** The row that comes straight after this one whatever the ranks are, or {@link Table#NONE}. */
    default int next(Records records, int row) {
        return Table.NONE;
    }
}
