package meridian.core.state;

import org.agrona.collections.IntArrayList;

/** The accounts whose equity may have changed, other than by the marks, since the cover last examined them. */
public final class ChangedAccounts {
    private final IntArrayList members = new IntArrayList(4_096, 0);

    ChangedAccounts() {}

    public void add(Account account) {
        if (!account.isNotedAsChanged()) {
            account.setNotedAsChanged(true);
            members.addInt(account.id());
        }
    }

    public int size() {
        return members.size();
    }

    /** The newest, which must then be {@link #onExamined examined}. */
    public int take() {
        return members.removeAt(members.size() - 1);
    }

    public void onExamined(Account account) {
        account.setNotedAsChanged(false);
    }
}
