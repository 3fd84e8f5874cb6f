package meridian.core.state;

import meridian.core.store.DenseTable;
import meridian.core.store.Store;

/** The table of {@link ClearingSession}s. A row is made at its first use, and a blank one means the same as none. */
public final class ClearingSessions extends DenseTable {
    ClearingSessions(Store store) {
        super(store, ClearingSession.LAYOUT);
    }
}
