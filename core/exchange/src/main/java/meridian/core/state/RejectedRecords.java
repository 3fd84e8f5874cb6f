package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** Every record that was rejected because no replica could apply it. A replay must be told of them beforehand. */
public final class RejectedRecords extends DenseTable {
    private static final Layout LAYOUT = new Layout("rejectedRecord", 4);
    private static final Column SEQUENCE = LAYOUT.number("sequence");

    RejectedRecords(Store store) {
        super(store, LAYOUT);
    }

    public void add(long sequence) {
        set(insert(highestRow() + 1L), SEQUENCE, sequence);
    }

    public long[] all() {
        return IntStream.rangeClosed(1, highestRow())
                .mapToLong(row -> get(check(row), SEQUENCE))
                .toArray();
    }

    /** Whether the record that is being applied is one. */
    public boolean includePresent(Venue venue) {
        return highestRow() != 0 && get(check(highestRow()), SEQUENCE) == venue.sequence();
    }
}
