package meridian.risk.liquidation;

import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;

/**
 * The rules treat an isolated pool as an account, and so does all of this package. This gives such a pool an ID, just above those of the
 * accounts, so that arrays by ID stay short. Accounts that would then clash get other IDs too. Until it has seen a pool, it changes none.
 */
final class PoolIds {
    private static final int INSTRUMENT_BITS = 10;

    private final Int2IntHashMap idsByKey = new Int2IntHashMap(0);
    private final IntArrayList keys = new IntArrayList();

    private int highestOwnId;
    private int firstGivenId = Integer.MAX_VALUE;

    int ofCrossPool(int accountId) {
        if (accountId >= firstGivenId) {
            return given(accountId << INSTRUMENT_BITS);
        }
        highestOwnId = Math.max(highestOwnId, accountId);
        return accountId;
    }

    int ofIsolatedPool(int accountId, int instrumentId) {
        firstGivenId = highestOwnId + 1;
        return given((accountId << INSTRUMENT_BITS) | instrumentId);
    }

    /** The pool that a proposal with these names is for, or 0 if it has seen none such. */
    int find(int accountId, int instrumentId) {
        if (accountId <= 0) {
            return 0;
        }
        int isolated = keys.isEmpty() ? 0 : idsByKey.get((accountId << INSTRUMENT_BITS) | instrumentId);
        if (isolated != 0) {
            return isolated;
        }
        return accountId <= highestOwnId ? accountId : idsByKey.get(accountId << INSTRUMENT_BITS);
    }

    /** A number that is no pool's, such as -1, stays as it is. */
    int accountId(int id) {
        return id < firstGivenId ? id : keys.getInt(id - firstGivenId) >>> INSTRUMENT_BITS;
    }

    /** Is 0 unless the pool is isolated. */
    int instrumentId(int id) {
        return id < firstGivenId ? 0 : keys.getInt(id - firstGivenId) & ((1 << INSTRUMENT_BITS) - 1);
    }

    private int given(int key) {
        int id = idsByKey.get(key);
        if (id == 0) {
            id = firstGivenId + keys.size();
            keys.addInt(key);
            idsByKey.put(key, id);
        }
        return id;
    }
}
