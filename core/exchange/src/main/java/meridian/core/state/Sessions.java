package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.DenseTable;
import meridian.core.store.Store;
import meridian.protocol.sbe.SessionKind;

/** The table of {@link Session}s. */
public final class Sessions extends DenseTable {
    public static final int MAX_ID = 999_999;
    public static final int MAX_ORDERS_PER_SECOND = 1_000_000_000;

    private final Session asked = new Session(this);

    Sessions(Store store) {
        super(store, Session.LAYOUT);
    }

    /** It may look at every session, so it is only for an operator's request. */
    public int[] enabledFeeds() {
        return IntStream.rangeClosed(1, highestRow())
                .filter(id -> isFeed(id) && !asked.isDisabled())
                .toArray();
    }

    public boolean isFeed(int id) {
        return asked.find(id) && asked.kind() == SessionKind.PriceFeed;
    }

    public boolean isClearing(int id) {
        return asked.find(id) && asked.kind() == SessionKind.Clearing;
    }
}
