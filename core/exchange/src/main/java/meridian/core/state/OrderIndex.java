package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Blocks;
import meridian.core.store.HashSalt;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.Store;

/**
 * A small hash table for each account, which leads to its open orders: to each by its session and reference, and to the
 * newest of each of its {@link OrderRings}.
 *
 * <p>An entry is a word: a <i>key</i>, which is the top of a hash and a tag that says which kind of ring it is for, if
 * any, and then the order's row. Two orders can share a key, so the caller checks each that it is led to. A table is at
 * most a third full, and a collision moves on to the next slot. The account's sealed row holds a sum of its entries.
 */
final class OrderIndex {
    static final int NO_SLOT = -1;

    private static final int KEY_SHIFT = 30;
    private static final int HASH_SHIFT = KEY_SHIFT + Layout.SHORT_ID_BITS + 1;
    private static final long TAG = (1L << HASH_SHIFT) - (1L << KEY_SHIFT);
    private static final int FEWEST_SLOTS_PER_ENTRY = 3;
    private static final int MOST_SLOTS_PER_ENTRY = 12;
    private static final String WHOLE = "an index loses no entry";

    final Blocks blocks;

    private final Account neighbour;

    OrderIndex(Store store, Accounts accounts) {
        neighbour = new Account(accounts);
        blocks = new Blocks(store);
    }

    static long orderKey(int session, long orderRef) {
        long mixed = (session * 0xD6E8FEB86659FD93L + orderRef + HashSalt.VALUE) * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L & -1L << HASH_SHIFT;
    }

    static long ringKey(int session, int instrument) {
        long tag = (session == 0 ? 1 << Layout.SHORT_ID_BITS : 0) | instrument & Instruments.MAX_ID;
        return orderKey(session, -instrument) | tag << KEY_SHIFT;
    }

    /** The first slot whose entry has this key, or {@link #NO_SLOT}. */
    int first(Account account, long key) {
        return search(account.indexBlock(), key, home(account.indexBlock(), key));
    }

    int next(Account account, long key, int slot) {
        return search(account.indexBlock(), key, slot + 1);
    }

    int row(Account account, int slot) {
        return row(blocks.getLong(place(account.indexBlock(), slot)));
    }

    void add(Account account, long key, int row) {
        int bits = Blocks.bits(account.indexBlock());
        if (FEWEST_SLOTS_PER_ENTRY * (account.indexEntries() + 1) > 1 << bits) {
            resize(account, Math.max(Blocks.SMALLEST_BITS, bits + 1));
        }
        put(account.indexBlock(), key | row);
        account.countIndexEntry(fold(key | row), 1);
    }

    void remove(Account account, long key, int row) {
        long block = account.indexBlock();
        closeGap(block, slotOf(block, key | row));
        account.countIndexEntry(fold(key | row), -1);
        if (MOST_SLOTS_PER_ENTRY * (account.indexEntries() + 1) < 1 << Blocks.bits(block)) {
            resize(account, Blocks.bits(block) - 1);
        }
    }

    /** Makes an entry lead to another row. */
    void move(Account account, long key, int from, int to) {
        long block = account.indexBlock();
        blocks.setLong(place(block, slotOf(block, key | from)), key | to);
        account.countIndexEntry(fold(key | from), -1);
        account.countIndexEntry(fold(key | to), 1);
    }

    /** Lists the row of each of the account's orders, in no order that may reach an output. It reads the whole table. */
    void listOrders(Account account, Numbers rows) {
        long block = account.indexBlock();
        int sum = 0;
        rows.clear();
        for (int place = Blocks.start(block); place < Blocks.end(block); place++) {
            long entry = blocks.getLong(place);
            sum += fold(entry);
            rows.addIf(entry != 0 & (entry & TAG) == 0 & rows.size + 1 < rows.values.length ? 1 : 0, row(entry));
        }
        invariant(sum == account.indexSum() && rows.size == account.openOrders(), WHOLE);
    }

    /** For reading ahead: the entry in the slot where a search starts. */
    long peekHome(long block, long key) {
        return blocks.getLong(place(block, home(block, key)));
    }

    /** For reading ahead: a guess at the row that this key leads to. */
    int peekRow(long block, long key, long homeEntry) {
        long entry = homeEntry;
        for (int step = 1; (entry ^ key) >>> KEY_SHIFT != 0 && entry != 0 && step < 4; step++) {
            entry = blocks.getLong(place(block, home(block, key) + step));
        }
        return row(entry);
    }

    private int search(long block, long key, int from) {
        for (int slot = from; blocks.getLong(place(block, slot)) != 0; slot++) {
            if ((blocks.getLong(place(block, slot)) ^ key) >>> KEY_SHIFT == 0) {
                return slot & lastSlot(block);
            }
        }
        return NO_SLOT;
    }

    private int slotOf(long block, long entry) {
        int slot = home(block, entry);
        for (; blocks.getLong(place(block, slot)) != entry; slot++) {
            invariant(blocks.getLong(place(block, slot)) != 0, WHOLE);
        }
        return slot;
    }

    private void put(long block, long entry) {
        int slot = home(block, entry);
        while (blocks.getLong(place(block, slot)) != 0) {
            slot++;
        }
        blocks.setLong(place(block, slot), entry);
    }

    /** Moves back each later entry that a search would no longer reach across the gap. */
    private void closeGap(long block, int emptied) {
        int gap = emptied;
        for (int slot = gap + 1; blocks.getLong(place(block, slot)) != 0; slot++) {
            long entry = blocks.getLong(place(block, slot));
            if ((slot - home(block, entry) & lastSlot(block)) >= slot - gap) {
                blocks.setLong(place(block, gap), entry);
                gap = slot;
            }
        }
        blocks.setLong(place(block, gap), 0);
    }

    private void resize(Account account, int bits) {
        long old = account.indexBlock();
        long block = blocks.take(bits, account.id());
        account.setIndexBlock(block);
        if (old == 0) {
            return;
        }
        int sum = 0;
        for (int place = Blocks.start(old); place < Blocks.end(old); place++) {
            sum += fold(blocks.getLong(place));
            if (blocks.getLong(place) != 0) {
                put(block, blocks.getLong(place));
            }
        }
        invariant(sum == account.indexSum(), WHOLE);
        long last = blocks.last(Blocks.bits(old));
        int moved = blocks.give(old);
        if (moved != Blocks.NOBODY) {
            invariant(neighbour.moveTo(moved).indexBlock() == last, "a block knows its owner");
            neighbour.setIndexBlock(old);
        }
    }

    private static int fold(long entry) {
        return (int) (entry ^ entry >>> Integer.SIZE);
    }

    private static int row(long entry) {
        return (int) entry & (1 << KEY_SHIFT) - 1;
    }

    private static int home(long block, long key) {
        return (int) (key >>> -Blocks.bits(block));
    }

    /** Slots wrap round. */
    private static int place(long block, int slot) {
        return Blocks.start(block) + (slot & lastSlot(block));
    }

    private static int lastSlot(long block) {
        return (1 << Blocks.bits(block)) - 1;
    }
}
