package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Blocks;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/**
 * Each account's open orders, in a small hash table of its own. One entry serves a cancel, which names the order, and
 * every kind of mass cancel, which reads the table from end to end. So an order comes and goes without touching another.
 *
 * <p>An entry is a word: the top of the hash of session and reference, the instrument, and the order's row. A table is at
 * most a third full, and a collision moves on to the next slot. The account's sealed row holds the sum of its entries.
 */
final class OrderIndex {
    static final int ALL_INSTRUMENTS = 0;

    private static final int HASH_SHIFT = Layout.ROW_BITS + Layout.SHORT_ID_BITS;
    private static final int FEWEST_SLOTS_PER_ORDER = 3;
    private static final int MOST_SLOTS_PER_ORDER = 32;
    private static final String WHOLE = "an index loses no entry";

    final Blocks blocks;

    OrderIndex(Store store) {
        blocks = new Blocks(store);
    }

    static long hash(int session, long orderRef) {
        return (session * 0xD6E8FEB86659FD93L + orderRef) * 0x9E3779B97F4A7C15L & -1L << HASH_SHIFT;
    }

    /** Moves the cursor to the order, if it is open. */
    boolean find(Account account, int session, long orderRef, Order order) {
        long block = account.indexBlock();
        long hash = hash(session, orderRef);
        for (int slot = home(block, hash); blocks.getLong(place(block, slot)) != 0; slot++) {
            long entry = blocks.getLong(place(block, slot));
            if ((entry ^ hash) >>> HASH_SHIFT == 0) {
                if (order.moveTo(row(entry)).orderRef() == orderRef && order.session() == session) {
                    return true;
                }
                invariant(entry(order) == entry, "an index leads to the record that it names");
            }
        }
        return false;
    }

    void add(Account account, Order order) {
        int bits = Blocks.bits(account.indexBlock());
        if (FEWEST_SLOTS_PER_ORDER * (account.openOrders() + 1) > 1 << bits) {
            resize(account, Math.max(Blocks.SMALLEST_BITS, bits + 1));
        }
        long entry = entry(order);
        put(account.indexBlock(), entry);
        account.countIndexEntry(entry, 1);
    }

    void remove(Account account, Order order) {
        long block = account.indexBlock();
        long entry = entry(order);
        int slot = home(block, entry);
        for (; blocks.getLong(place(block, slot)) != entry; slot++) {
            invariant(blocks.getLong(place(block, slot)) != 0, WHOLE);
        }
        closeGap(block, slot);
        account.countIndexEntry(entry, -1);
        if (MOST_SLOTS_PER_ORDER * (account.openOrders() + 1) < 1 << Blocks.bits(block)) {
            resize(account, Blocks.bits(block) - 1);
        }
    }

    /** Offers the account's orders on one instrument, or on {@link #ALL_INSTRUMENTS}, in no order that means anything. */
    void select(Account account, int instrument, Selection selection) {
        long block = account.indexBlock();
        long sum = 0;
        for (int place = Blocks.start(block); place < Blocks.end(block); place++) {
            long entry = blocks.getLong(place);
            sum += entry;
            if (instrument == ALL_INSTRUMENTS ? entry != 0 : instrument(entry) == instrument) {
                selection.offer(row(entry));
            }
        }
        invariant(sum == account.indexSum(), WHOLE);
    }

    /** For reading ahead: the entry in the slot where a search starts. */
    long peekHome(long block, long hash) {
        return blocks.getLong(place(block, home(block, hash)));
    }

    /** For reading ahead: a guess at the row of the order with this hash. */
    int peekRow(long block, long hash, long homeEntry) {
        long entry = homeEntry;
        for (int step = 1; (entry ^ hash) >>> HASH_SHIFT != 0 && entry != 0 && step < 4; step++) {
            entry = blocks.getLong(place(block, home(block, hash) + step));
        }
        return row(entry);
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
        long block = blocks.take(bits);
        account.setIndexBlock(block);
        if (old == 0) {
            return;
        }
        long sum = 0;
        for (int place = Blocks.start(old); place < Blocks.end(old); place++) {
            sum += blocks.getLong(place);
            if (blocks.getLong(place) != 0) {
                put(block, blocks.getLong(place));
            }
        }
        invariant(sum == account.indexSum(), WHOLE);
        blocks.give(old);
    }

    private static long entry(Order order) {
        return hash(order.session(), order.orderRef()) | (long) order.instrument() << Layout.ROW_BITS | order.row();
    }

    private static int instrument(long entry) {
        return (int) (entry >>> Layout.ROW_BITS) & Instruments.MAX_ID;
    }

    private static int row(long entry) {
        return (int) entry & Integer.MAX_VALUE;
    }

    private static int home(long block, long hash) {
        return (int) (hash >>> -Blocks.bits(block));
    }

    /** Slots wrap round. */
    private static int place(long block, int slot) {
        return Blocks.start(block) + (slot & lastSlot(block));
    }

    private static int lastSlot(long block) {
        return (1 << Blocks.bits(block)) - 1;
    }
}
