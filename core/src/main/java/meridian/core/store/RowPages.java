package meridian.core.store;

import static meridian.core.store.Table.NONE;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** A large array of row numbers, all {@code NONE} at first, in pages of 4 MB that are laid out like {@link Slabs}. */
final class RowPages {
    static final int PAGE_BITS = 20;

    private static final int PAGE_PLACES = 1 << PAGE_BITS;
    /** With the array's header, this fills a cache line. */
    private static final int PADDING = 12;

    private static final int FIRST_PLACES = 64;
    private static final long FIRST_PLACE_OFFSET = UnsafeApi.arrayBaseOffset(int[].class) + PADDING * Integer.BYTES;

    private final int spare;
    private int[][] pages = {};
    private int[] sizes = {};

    /** @param spare the last places of each page, which the caller never uses, and which make room for the header */
    RowPages(int spare) {
        this.spare = spare;
    }

    /** Takes any index at all. */
    int get(int index) {
        int page = index >>> PAGE_BITS;
        int place = index & PAGE_PLACES - 1;
        return page < sizes.length && place < sizes[page] ? UnsafeApi.getInt(page(page), offset(place)) : NONE;
    }

    void set(int index, int row) {
        int page = index >>> PAGE_BITS;
        int place = index & PAGE_PLACES - 1;
        if (page >= sizes.length || place >= sizes[page]) {
            grow(page, place);
        }
        UnsafeApi.putInt(page(page), offset(place), row);
    }

    private void grow(int page, int place) {
        if (page >= sizes.length) {
            pages = Arrays.copyOf(pages, page + 1);
            sizes = Arrays.copyOf(sizes, page + 1);
        }
        int size = Math.max(FIRST_PLACES, 2 * Integer.highestOneBit(place + spare)) - spare;
        pages[page] = pages[page] == null ? new int[PADDING + size] : Arrays.copyOf(pages[page], PADDING + size);
        sizes[page] = size;
    }

    private int[] page(int page) {
        return Objects.requireNonNull(pages[page]);
    }

    private static long offset(int place) {
        return FIRST_PLACE_OFFSET + (long) Integer.BYTES * place;
    }
}
