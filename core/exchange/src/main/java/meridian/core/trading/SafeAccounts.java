package meridian.core.trading;

import meridian.core.state.AccountSet;
import meridian.core.state.Drift;
import meridian.core.state.State;
import meridian.core.store.SummedSlabs;

/** Accounts that cannot be bankrupt before the drift's lead has passed a limit. The 64 IDs of a word share the lowest of theirs. */
final class SafeAccounts {
    private final Drift drift;
    private final AccountSet members;
    /** Each is kept as its distance from {@link Long#MAX_VALUE}, so that a new word has no limit. */
    private final SummedSlabs limits;

    SafeAccounts(State state) {
        drift = state.drift;
        members = new AccountSet(state.store);
        limits = new SummedSlabs(state.store);
    }

    void want(int account) {
        members.wantWord(account / Long.SIZE);
        limits.wantWord(account / Long.SIZE);
    }

    boolean contains(int account) {
        return members.contains(account);
    }

    void add(int account, long limit) {
        members.add(account);
        if (limit != Long.MAX_VALUE && drift.ofMarksAlone(limit) < limitOf(account / Long.SIZE)) {
            limits.setLong(account / Long.SIZE, Long.MAX_VALUE - drift.ofMarksAlone(limit));
        }
    }

    void remove(int account) {
        members.remove(account);
    }

    /** Returns a bit for each member of the word if that lead passes its limit. Each must then be added again, or removed. */
    long takeDue(int word, long lead) {
        if (drift.ofMarksAlone(lead) <= limitOf(word)) {
            return 0;
        }
        limits.setLong(word, 0);
        return members.getLong(word);
    }

    private long limitOf(int word) {
        return Long.MAX_VALUE - limits.getLong(word);
    }
}
