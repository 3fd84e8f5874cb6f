package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Numbers the accounts from 1 with no gaps, so that what is kept for each costs the same whatever their IDs are. Copies of the
 * state number them differently, so a place must never reach an output.
 */
public final class Places {
    private final SummedSlabs byAccount;
    private final SummedSlabs accounts;
    private final List<IntConsumer> followers = new ArrayList<>();
    private int count;

    public Places(Store store) {
        byAccount = new SummedSlabs(store);
        accounts = new SummedSlabs(store);
    }

    public void add(int account) {
        byAccount.setInt(account, ++count);
        accounts.setInt(count, account);
        for (int index = 0; index < followers.size(); index++) {
            followers.get(index).accept(count);
        }
    }

    /** It is told of each new place, so that what is kept by place can grow with the accounts. */
    public void follow(IntConsumer follower) {
        followers.add(follower);
    }

    public int count() {
        return count;
    }

    /** Is 0 if there is no such account. */
    public int of(int account) {
        int place = peek(account);
        invariant(place == 0 || accountAt(place) == account, "an account has its own place");
        return place;
    }

    /** Unchecked. It takes any number at all. */
    int peek(int account) {
        return byAccount.getInt(account);
    }

    /** For reading ahead: the step before {@link #wantOf}. */
    public void want(int account) {
        byAccount.wantWord(account / 2);
    }

    /** Returns its place, unchecked. */
    public int wantOf(int account) {
        accounts.wantWord(peek(account) / 2);
        return peek(account);
    }

    public int accountAt(int place) {
        return accounts.getInt(place);
    }
}
