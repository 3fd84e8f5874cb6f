package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** For each order that has had several tags, the row of the last. Only that one knows how the order ended. The key is the order ID. */
final class LatestTags extends KeyedTable {
    private static final Layout LAYOUT = Layout.chained("latestTag", 4);
    private static final Column TAG = LAYOUT.derived("tag", Layout.ROW_BITS);

    LatestTags(Store store) {
        super(store, LAYOUT);
    }

    int getOrDefault(long orderId, int tag) {
        int row = find(orderId);
        return row == NONE ? tag : getInt(row, TAG);
    }

    void put(long orderId, int tag) {
        int row = find(orderId);
        set(row == NONE ? insert(orderId) : row, TAG, tag);
    }

    void onForgotten(long orderId, int tag) {
        int row = find(orderId);
        if (row != NONE && getInt(row, TAG) == tag) {
            remove(row);
        }
    }
}
