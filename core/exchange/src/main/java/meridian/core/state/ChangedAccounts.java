package meridian.core.state;

import meridian.core.store.Numbers;
import meridian.core.store.Store;
import meridian.core.store.WantedLines;

/** The accounts whose equity may have changed, other than by the marks, since the cover was last worked out. */
public final class ChangedAccounts {
    private static final int GROUP = 128;

    private final AccountSet members;
    private final WantedLines wanted;
    /** They join together, so that their cache misses overlap. */
    private final Numbers joining = new Numbers(GROUP);

    ChangedAccounts(Store store) {
        members = new AccountSet(store);
        wanted = store.wanted;
    }

    public void add(Account account) {
        if (!account.isNotedAsChanged()) {
            account.setNotedAsChanged(true);
            joining.add(account.id());
            if (joining.size == GROUP) {
                join();
            }
        }
    }

    /** For one that {@link #word} has just named. */
    public void remove(Account account) {
        account.setNotedAsChanged(false);
        members.remove(account.id());
    }

    /** A bit for each of 64 IDs. */
    public long word(int word) {
        if (joining.size > 0) {
            join();
        }
        return members.getLong(word);
    }

    private void join() {
        for (int index = 0; index < joining.size; index++) {
            members.wantWord(joining.values[index] / Long.SIZE);
        }
        wanted.fetch();
        for (int index = 0; index < joining.size; index++) {
            members.add(joining.values[index]);
        }
        joining.clear();
    }
}
