package meridian.core.store;

import static meridian.core.store.Table.NONE;

import java.util.Arrays;

/** A large array of row numbers, all {@code NONE} at first, in pages of 4 MB that are laid out like {@link Slabs}. */
final class RowPages {
    static final int PAGE_BITS = 20;

    private static final int PAGE_PLACES = 1 << PAGE_BITS;
    /** With the array's header, this fills a cache line. */
    private static final int PADDING = 12;

    private static final int FIRST_PLACES = 64;

    private final int spare;
    private int[][] pages = {};

    /** @param spare the last places of each page, which the caller never uses, and which make room for the header */
    RowPages(int spare) {
        this.spare = spare;
    }

    /** Takes any index at all. */
    int get(int index) {
        int page = index >>> PAGE_BITS;
        return page < pages.length && place(index) < pages[page].length ? pages[page][place(index)] : NONE;
    }

    void set(int index, int row) {
        int page = index >>> PAGE_BITS;
        if (page >= pages.length || place(index) >= pages[page].length) {
            grow(page, place(index) - PADDING);
        }
        pages[page][place(index)] = row;
    }

    private void grow(int page, int place) {
        int before = pages.length;
        if (page >= before) {
            pages = Arrays.copyOf(pages, page + 1);
            Arrays.fill(pages, before, page + 1, new int[0]);
        }
        int places = Math.max(FIRST_PLACES, 2 * Integer.highestOneBit(place + spare)) - spare;
        pages[page] = Arrays.copyOf(pages[page], PADDING + places);
    }

    private static int place(int index) {
        return PADDING + (index & PAGE_PLACES - 1);
    }
}
