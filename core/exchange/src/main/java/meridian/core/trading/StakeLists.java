package meridian.core.trading;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Footprint;
import meridian.core.state.State;
import meridian.core.store.RowLists;
import meridian.core.store.SummedSlabs;

/**
 * The memory of {@link Stakes}. A list is a set of pages of slots, whose keys lie side by side so that a search is quick. Each account's
 * slots are chained too.
 */
final class StakeLists {
    static final int PAGE_SLOTS = Long.SIZE;

    private static final int WORDS = 4;
    private static final long PAGE_BYTES = (long) PAGE_SLOTS * (WORDS + 1) * Long.BYTES;
    private static final long FULL = -1;

    // The halves of a slot's last word.
    private static final int ACCOUNT = 2 * WORDS - 2;
    private static final int NEXT_OF_ACCOUNT = 2 * WORDS - 1;

    private static final int FREE_PAGES = 0;

    private final Footprint footprint;
    private final SummedSlabs keys;
    private final SummedSlabs slots;
    private final SummedSlabs firstByPlace;

    /** For each page, a bit for each slot that is in use, and then its list. */
    private final SummedSlabs pages;

    /** Each list has two of these: its pages that have room, and its full ones. */
    private final RowLists shelves;

    private int pagesMade;
    private int pagesInUse;

    StakeLists(State state) {
        footprint = state.footprint;
        keys = new SummedSlabs(state.store);
        slots = new SummedSlabs(state.store);
        firstByPlace = new SummedSlabs(state.store);
        pages = new SummedSlabs(state.store);
        shelves = new RowLists(state.store);
        state.accounts.places.follow(place -> firstByPlace.reserve(place / 2));
    }

    boolean haveRoomFor(int stakes) {
        return (pagesInUse + stakes) * PAGE_BYTES <= footprint.bytesForStakes();
    }

    private static int shelf(int list, long used) {
        return 2 * list + (used == FULL ? 2 : 1);
    }

    /** This and the next give {@code NONE} at the end. */
    int firstPage(int list) {
        int page = shelves.first(shelf(list, 0));
        return page != NONE ? page : shelves.first(shelf(list, FULL));
    }

    int pageAfter(int page) {
        int next = shelves.after(page);
        return next != NONE || used(page) == FULL ? next : shelves.first(shelf(listOf(page), FULL));
    }

    long used(int page) {
        return pages.getLong(2 * page);
    }

    int listOf(int page) {
        return (int) pages.getLong(2 * page + 1);
    }

    long key(int slot) {
        return keys.getLong(slot);
    }

    int account(int slot) {
        return slots.getInt(2 * WORDS * slot + ACCOUNT);
    }

    /** The word is from 0 to 2. */
    long get(int slot, int word) {
        return slots.getLong(WORDS * slot + word);
    }

    void set(int slot, int word, long value) {
        slots.setLong(WORDS * slot + word, value);
    }

    /** The first slot of the account that has this place. */
    int firstOf(int place) {
        return firstByPlace.getInt(place);
    }

    /** For reading ahead: the step before {@link #wantSlot}. */
    void wantFirst(int place) {
        firstByPlace.wantWord(place / 2);
    }

    void wantSlot(int place) {
        keys.wantWord(firstOf(place));
        slots.wantWord(WORDS * firstOf(place));
        pages.wantWord(firstOf(place) / PAGE_SLOTS * 2);
    }

    /** Returns the slot. */
    int add(int list, int account, int place, long key) {
        int page = shelves.first(shelf(list, 0));
        if (page == NONE) {
            page = newPage(list);
        }
        int slot = page * PAGE_SLOTS + Long.numberOfTrailingZeros(~used(page));
        flip(slot);
        keys.setLong(slot, key);
        slots.setInt(2 * WORDS * slot + ACCOUNT, account);
        slots.setInt(2 * WORDS * slot + NEXT_OF_ACCOUNT, firstOf(place));
        firstByPlace.setInt(place, slot);
        return slot;
    }

    void removeFirstOf(int account, int place) {
        int slot = firstOf(place);
        invariant(account(slot) == account, "a stake belongs to its account");
        firstByPlace.setInt(place, slots.getInt(2 * WORDS * slot + NEXT_OF_ACCOUNT));
        flip(slot);
    }

    private int newPage(int list) {
        int page = shelves.first(FREE_PAGES);
        if (page == NONE) {
            page = ++pagesMade;
        } else {
            shelves.remove(FREE_PAGES, page);
        }
        pages.setLong(2 * page + 1, list);
        shelves.append(shelf(list, 0), page);
        pagesInUse++;
        return page;
    }

    private void flip(int slot) {
        int page = slot / PAGE_SLOTS;
        long before = used(page);
        long after = before ^ (1L << slot);
        pages.setLong(2 * page, after);
        if (before == FULL || after == FULL || after == 0) {
            shelves.remove(shelf(listOf(page), before), page);
            shelves.append(after == 0 ? FREE_PAGES : shelf(listOf(page), after), page);
            pagesInUse -= after == 0 ? 1 : 0;
        }
    }
}
