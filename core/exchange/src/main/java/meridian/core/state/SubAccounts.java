package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** Each sub-account's parent, and each parent's sub-accounts as a list from the newest. Its rows are the accounts' IDs. */
public final class SubAccounts extends DenseTable {
    private static final Layout LAYOUT = new Layout("subAccount", 4);
    private static final Column PARENT = LAYOUT.unsigned("parentId", Layout.ID_BITS);

    /** A parent's newest, or the one that was opened before a sub-account. */
    private static final Column NEXT = LAYOUT.unsigned("nextSubAccountId", Layout.ID_BITS);

    private static final Column BLOCKED_WITH_PARENT = LAYOUT.unsigned("blockedWithParent", Layout.FLAG_BITS);

    SubAccounts(Store store, PassingState passing) {
        super(store, LAYOUT);
        passing.add(this, BLOCKED_WITH_PARENT);
    }

    /** Whether it is blocked only because its parent is. */
    public boolean isBlockedWithParent(int account) {
        return exists(account) && is(account, BLOCKED_WITH_PARENT);
    }

    public void setBlockedWithParent(int account, boolean blocked) {
        if (exists(account)) {
            set(account, BLOCKED_WITH_PARENT, blocked);
        }
    }

    /** 0 if it has none. */
    public int parentOf(int account) {
        return exists(account) ? getInt(account, PARENT) : 0;
    }

    /** Its parent, or itself if it has none. */
    public int headOf(int account) {
        int parent = parentOf(account);
        return parent == 0 ? account : parent;
    }

    public IntStream of(int parent) {
        int newest = exists(parent) && !is(parent, PARENT) ? getInt(parent, NEXT) : 0;
        return IntStream.iterate(newest, account -> account != 0, account -> getInt(check(account), NEXT));
    }

    public void add(int parent, int account) {
        insert(parent);
        set(insert(account), PARENT, parent);
        set(account, NEXT, get(parent, NEXT));
        set(parent, NEXT, account);
    }
}
