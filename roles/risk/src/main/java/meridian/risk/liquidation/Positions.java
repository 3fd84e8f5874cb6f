package meridian.risk.liquidation;

import java.util.Arrays;
import meridian.core.Core;

/**
 * Every account's positions, and a cursor over those of one account. Each account has a hash table of its own, so that changing
 * a position reads one cache line however many it has. An empty slot reads as no position on instrument 0.
 */
final class Positions {
    /** The exposure, above the instrument's ID. */
    private static final int KEY = 0;

    private static final int SIZE = 1;
    private static final int COST = 2;
    private static final int PAID = 3;
    private static final int WORDS = 4;

    private static final int ID_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(Core.MAX_INSTRUMENT_ID);
    private static final int GOLDEN_RATIO = 0x9E37_79B9;

    private static final int COUNT_SHIFT = 32;
    private static final int SLOTS_SHIFT = 48;

    private final Blocks blocks = new Blocks(WORDS);
    /** An account's place is its block, and how many positions and slots that has. It is 0 if there are none. */
    private final AccountRows accounts;

    private int accountId;
    private int count;
    private int slots;
    private long[] chunk;
    private int start;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    Positions(AccountRows accounts) {
        this.accounts = accounts;
    }

    static long exposureOf(long key) {
        return key >>> ID_BITS;
    }

    static long key(int instrumentId, long exposure) {
        return (exposure << ID_BITS) | instrumentId;
    }

    static int instrumentIdOf(long key) {
        return (int) key & ((1 << ID_BITS) - 1);
    }

    /** Returns how many slots it has. */
    int moveTo(int account) {
        accountId = account;
        long place = accounts.place(account);
        count = (short) (place >>> COUNT_SHIFT);
        slots = (int) (place >>> SLOTS_SHIFT);
        chunk = blocks.chunk((int) place);
        start = blocks.firstWord((int) place);
        return slots;
    }

    int count() {
        return count;
    }

    /** As {@link #moveTo}, for one who will read them all. The waits for memory overlap here, as they would not in a longer loop. */
    int fetch(int account) {
        long sum = 0;
        for (int slot = moveTo(account) - 1; slot >= 0; slot -= 2) {
            sum += chunk[start + slot * WORDS];
        }
        touched = sum;
        return slots;
    }

    /** Starts to bring a position into the cache, or with instrument 0 the first slot. It leaves the cursor alone, and returns nothing of use. */
    long touch(int account, int instrumentId) {
        long place = accounts.place(account);
        int word = blocks.firstWord((int) place) + WORDS * home(instrumentId, (int) (place >>> SLOTS_SHIFT));
        return place == 0 ? 0 : blocks.chunk((int) place)[word];
    }

    /** Is -1 if there is none. */
    int slotOf(int instrumentId) {
        int slot = home(instrumentId, slots);
        for (int left = slots; left > 0 && instrumentId(slot) != 0; left--, slot = after(slot)) {
            if (instrumentId(slot) == instrumentId) {
                return slot;
            }
        }
        return -1;
    }

    int instrumentId(int slot) {
        return instrumentIdOf(chunk[start + slot * WORDS + KEY]);
    }

    long size(int slot) {
        return chunk[start + slot * WORDS + SIZE];
    }

    long cost(int slot) {
        return chunk[start + slot * WORDS + COST];
    }

    long paidFundingIndex(int slot) {
        return chunk[start + slot * WORDS + PAID];
    }

    long exposure(int slot) {
        return exposureOf(chunk[start + slot * WORDS + KEY]);
    }

    /** A {@link #key} with no exposure removes the position. The slot is that which {@link #slotOf} gave. */
    void put(int found, long key, long size, long cost, long paidFundingIndex) {
        int slot = found;
        if (exposureOf(key) == 0) {
            if (slot >= 0) {
                remove(slot);
            }
            return;
        }
        if (slot < 0) {
            resize(count + 1);
            slot = emptySlotFor(instrumentIdOf(key));
        }
        int row = start + slot * WORDS;
        chunk[row + KEY] = key;
        chunk[row + SIZE] = size;
        chunk[row + COST] = cost;
        chunk[row + PAID] = paidFundingIndex;
    }

    void clear() {
        if (count > 0) {
            resize(0);
        }
    }

    /** Those that were placed beyond it move up, so that no search stops short of them. */
    private void remove(int slot) {
        int gap = slot;
        empty(gap, 1);
        for (int next = after(gap); instrumentId(next) != 0; next = after(next)) {
            if (((next - home(instrumentId(next), slots)) & (slots - 1)) >= ((next - gap) & (slots - 1))) {
                System.arraycopy(chunk, start + next * WORDS, chunk, start + gap * WORDS, WORDS);
                gap = next;
                empty(gap, 1);
            }
        }
        resize(count - 1);
    }

    /** They move to another block when this one is over three quarters full, or seven eighths empty. */
    private void resize(int newCount) {
        if (fit(newCount, slots) && 8 * newCount > slots) {
            accounts.setPlace(accountId, accounts.place(accountId) + ((long) (newCount - count) << COUNT_SHIFT));
            count = newCount;
            return;
        }
        int oldBlock = (int) accounts.place(accountId);
        int oldSlots = slots;
        accounts.setPlace(accountId, newCount == 0 ? 0 : newPlace(newCount));
        if (moveTo(accountId) > 0) {
            empty(0, slots);
            copyFrom(blocks.chunk(oldBlock), blocks.firstWord(oldBlock), oldSlots);
        }
        if (oldSlots > 0) {
            blocks.give(oldBlock, Integer.numberOfTrailingZeros(oldSlots));
        }
    }

    private long newPlace(int positions) {
        int bits = 0;
        while (!fit(positions, 1 << bits)) {
            bits++;
        }
        return blocks.take(bits) | ((long) positions << COUNT_SHIFT) | (1L << (bits + SLOTS_SHIFT));
    }

    private void copyFrom(long[] oldChunk, int oldStart, int oldSlots) {
        for (int row = oldStart; row < oldStart + oldSlots * WORDS; row += WORDS) {
            if (oldChunk[row + KEY] != 0) {
                int slot = emptySlotFor(instrumentIdOf(oldChunk[row + KEY]));
                System.arraycopy(oldChunk, row, chunk, start + slot * WORDS, WORDS);
            }
        }
    }

    private int emptySlotFor(int instrumentId) {
        int slot = home(instrumentId, slots);
        while (instrumentId(slot) != 0) {
            slot = after(slot);
        }
        return slot;
    }

    private void empty(int firstSlot, int number) {
        Arrays.fill(chunk, start + firstSlot * WORDS, start + (firstSlot + number) * WORDS, 0);
    }

    private int after(int slot) {
        return (slot + 1) & (slots - 1);
    }

    private static boolean fit(int positions, int slots) {
        return positions <= slots - slots / 4;
    }

    private static int home(int instrumentId, int slots) {
        return (int) ((Integer.toUnsignedLong(instrumentId * GOLDEN_RATIO) * slots) >>> Integer.SIZE);
    }
}
