package meridian.core.store;

import java.util.List;
import java.util.function.IntConsumer;

/** What a snapshot needs of a {@link Table}, or of its {@link FrozenTable frozen copy}. */
public interface Records {
    String name();

    List<Column> columns();

    /** Visits the records' rows in an order that depends only on logical content. */
    void forEach(IntConsumer visitor);

    long key(int row);

    long get(int row, Column column);

    boolean isBlank(int row);

    long hash(int row);
}
