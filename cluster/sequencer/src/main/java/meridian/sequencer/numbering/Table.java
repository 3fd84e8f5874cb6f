package meridian.sequencer.numbering;

import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.collections.Long2LongHashMap;

/**
 * Rows of a key and three values in one flat array, so that a checkpoint costs one copy. A running sum of the rows'
 * hashes follows every change; damage behind its back shows when the sum is taken from scratch.
 */
final class Table {
    static final int ABSENT = -1;
    static final int CELLS_PER_ROW = 4;

    /** Session IDs are small and dense. An array of them stays in the cache, where a hash table did not. */
    private static final int SMALL_KEYS = 1 << 20;

    private final Long2LongHashMap rowByLargeKey = new Long2LongHashMap(ABSENT);
    private int[] rowBySmallKey = {};
    private long[] cells;
    private int rows;
    private long hash;
    private long touched; // Only keeps the compiler from dropping the loads.

    Table(long[] savedCells) {
        cells = Arrays.copyOf(savedCells, savedCells.length + 1024 * CELLS_PER_ROW);
        rows = savedCells.length / CELLS_PER_ROW;
        hash = hashOf(savedCells);
        for (int row = 0; row < rows; row++) {
            index(cells[row * CELLS_PER_ROW], row);
        }
    }

    int find(long key) {
        return key >= 0 && key < rowBySmallKey.length ? rowBySmallKey[(int) key] : (int) rowByLargeKey.get(key);
    }

    /** Starts bringing the key's row into the cache. */
    void touch(long key) {
        touched += first(Math.max(0, find(key)));
    }

    private void index(long key, int row) {
        if (key >= 0 && key < SMALL_KEYS) {
            int known = rowBySmallKey.length;
            if (key >= known) {
                rowBySmallKey = Arrays.copyOf(rowBySmallKey, BitUtil.findNextPositivePowerOfTwo((int) key + 1));
                Arrays.fill(rowBySmallKey, known, rowBySmallKey.length, ABSENT);
            }
            rowBySmallKey[(int) key] = row;
        } else if (row == ABSENT) {
            rowByLargeKey.remove(key);
        } else {
            rowByLargeKey.put(key, row);
        }
    }

    int rows() {
        return rows;
    }

    long key(int row) {
        return cells[row * CELLS_PER_ROW];
    }

    long first(int row) {
        return cells[row * CELLS_PER_ROW + 1];
    }

    long second(int row) {
        return cells[row * CELLS_PER_ROW + 2];
    }

    long third(int row) {
        return cells[row * CELLS_PER_ROW + 3];
    }

    /** The new row's values are 0. */
    int add(long key) {
        if (rows * CELLS_PER_ROW == cells.length) {
            cells = Arrays.copyOf(cells, cells.length * 2);
        }
        cells[rows * CELLS_PER_ROW] = key;
        hash += hashOfRow(cells, rows);
        index(key, rows);
        return rows++;
    }

    void set(int row, long first, long second) {
        set(row, first, second, third(row));
    }

    void set(int row, long first, long second, long third) {
        hash -= hashOfRow(cells, row);
        cells[row * CELLS_PER_ROW + 1] = first;
        cells[row * CELLS_PER_ROW + 2] = second;
        cells[row * CELLS_PER_ROW + 3] = third;
        hash += hashOfRow(cells, row);
    }

    /** Gives the row to another key. */
    void rekey(int row, long key) {
        hash -= hashOfRow(cells, row);
        index(cells[row * CELLS_PER_ROW], ABSENT);
        cells[row * CELLS_PER_ROW] = key;
        index(key, row);
        hash += hashOfRow(cells, row);
    }

    long hash() {
        return hash;
    }

    long[] copyOfCells() {
        return Arrays.copyOf(cells, rows * CELLS_PER_ROW);
    }

    /** For fault injection. */
    void damageEveryRow() {
        for (int row = 0; row < rows; row++) {
            cells[row * CELLS_PER_ROW + 2]++;
        }
    }

    static long hashOf(long[] cells) {
        long sum = 0;
        for (int row = 0; row < cells.length / CELLS_PER_ROW; row++) {
            sum += hashOfRow(cells, row);
        }
        return sum;
    }

    private static long hashOfRow(long[] cells, int row) {
        int at = row * CELLS_PER_ROW;
        return mix(mix(mix(mix(1, cells[at]), cells[at + 1]), cells[at + 2]), cells[at + 3]);
    }

    /** Folds a value into a hash with the finaliser of SplitMix64. */
    static long mix(long hash, long value) {
        long mixed = hash * 0x9E37_79B9_7F4A_7C15L + value;
        mixed = (mixed ^ mixed >>> 30) * 0xBF58_476D_1CE4_E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D0_49BB_1331_11EBL;
        return mixed ^ mixed >>> 31;
    }
}
