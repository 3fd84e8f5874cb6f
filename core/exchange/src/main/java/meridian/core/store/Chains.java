package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/**
 * A hash index over one table's rows. A bucket is only a row number; the rows carry the rest of the chain, under their
 * seals, and the newest comes first. It grows by splitting a few buckets at a time (linear hashing), so never pauses.
 *
 * <p>Sixteen consecutive keys share a cache line of buckets, since a book's nearby prices are wanted together.
 * It cannot be iterated, since hash order must never reach an output.
 */
public final class Chains {
    /** The word of a row that holds its key's hash in the upper half, and the next row in the lower. */
    static final int LINK = Words.FIRST_FIELD;

    private static final int BUCKETS_PER_ROW = 4;
    private static final int LINE_BITS = 4;
    private static final int LINE_BUCKETS = 1 << LINE_BITS;

    private static final int SPLITS = 128;
    private static final int TRUSTED_STEPS = 4;

    private final Numbers twins = new Numbers(SPLITS);
    private final Table table;
    private final SummedSlabs heads;

    private int buckets = LINE_BUCKETS;
    /** The highest power of two that is at most that. */
    private int half = LINE_BUCKETS;

    private int rows;

    /** The table's layout must be {@link Layout#chained}. */
    public Chains(Table table) {
        this.table = table;

        this.heads = new SummedSlabs(table.store);
    }

    public static int hash(long key) {
        int line = (int) (HashSalt.mix(key >>> LINE_BITS) >>> 32);
        return line << LINE_BITS | (int) key & LINE_BUCKETS - 1;
    }

    /**
     * The first row that may have a key with this hash, or {@code NONE}. The caller checks each row before going on, and
     * needs a second opinion before it believes that a key is absent.
     */
    public int first(int hash) {
        return heads.getInt(bucket(hash));
    }

    /** For reading ahead: as {@link #next}, for any number at all. */
    public int peekNext(int row) {
        return (int) table.peekLong(row * table.width + LINK);
    }

    /** For reading ahead: as {@link #first}, from the {@link #bucket}. */
    public int peekFirst(int bucket) {
        return heads.getInt(bucket);
    }

    /** For reading ahead: the hash under which any row at all was added. */
    public int peekHash(int row) {
        return (int) (table.peekLong(row * table.width + LINK) >>> Integer.SIZE);
    }

    /** For reading ahead. */
    public void wantRow(int row) {
        table.want(row);
    }

    /** For a row so many steps down its chain. Only the first few may go unchecked, since a damaged link must not make a circle. */
    public int checked(int row, int steps) {
        return steps < TRUSTED_STEPS ? table.checkUnlessTrusting(row) : table.check(row);
    }

    public int next(int row) {
        return (int) table.word(row, LINK);
    }

    public void add(int row, int hash) {
        push(row, hash);
        rows++;
        if (buckets < BUCKETS_PER_ROW * rows) {
            grow();
        }
    }

    public void remove(int row) {
        int bucket = bucket(hashOf(row));
        if (heads.getInt(bucket) == row) {
            heads.setInt(bucket, next(row));
        } else {
            int ahead = ahead(row);
            link(ahead, hashOf(ahead), next(row));
        }
        rows--;
    }

    /** For reading ahead: wants what {@link #first} looks at, and returns the {@link #bucket}. */
    public int wantHead(int hash) {
        int bucket = bucket(hash);
        heads.wantWord(bucket >>> 1);
        return bucket;
    }

    /** By many buckets at a time, so that the cache misses on their rows overlap. */
    private void grow() {
        twins.clear();
        for (int twin = buckets - half; twins.size < SPLITS; twin++) {
            twins.add(heads.getInt(twin));
        }
        table.touch(twins);
        for (int count = 0; count < SPLITS; count++) {
            split();
        }
    }

    private void push(int row, int hash) {
        int bucket = bucket(hash);
        link(row, hash, heads.getInt(bucket));
        heads.setInt(bucket, row);
    }

    private int ahead(int row) {
        int ahead = first(hashOf(row));
        for (int steps = 0; ahead != NONE && next(checked(ahead, steps)) != row; steps++) {
            ahead = next(ahead);
        }
        invariant(ahead != NONE, "an index loses no entry");
        return ahead;
    }

    /** Adds a bucket, and moves to it those rows of its older twin that now belong there. */
    private void split() {
        int twin = buckets - half;
        int twinBits = half - 1;
        int row = first(twin);
        half = Integer.highestOneBit(++buckets);
        heads.setInt(twin, NONE);
        for (int steps = 0; row != NONE; steps++) {
            int next = next(checked(row, steps));
            invariant((hashOf(row) & twinBits) == twin, "a bucket leads to its own chain");
            push(row, hashOf(row));
            row = next;
        }
    }

    /** A bucket that does not exist yet falls back on its twin; by arithmetic, since a branch would be a coin toss. */
    public int bucket(int hash) {
        int bucket = hash & 2 * half - 1;
        return bucket - (half & buckets - 1 - bucket >> 31);
    }

    private int hashOf(int row) {
        return (int) (table.word(row, LINK) >>> Integer.SIZE);
    }

    private void link(int row, int hash, int next) {
        table.setWord(row, LINK, (long) hash << Integer.SIZE | Integer.toUnsignedLong(next));
    }
}
