package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.BitSet;

/**
 * Many small hash tables, each in a block of its own. An <i>entry</i> is a word: a key, an ID and a row. The key is a hash and a
 * kind. Two records may share one, so the caller checks the row that it is led to.
 *
 * <p>A <i>bucket</i> is one cache line. Its first word has a byte of each entry's hash, so that all six are compared at once, and
 * counts the entries that have overflowed to later buckets. Its last word makes all eight add up to 0. That sum is checked before
 * an entry is taken to be absent, and is all that the scrubber needs.
 */
public final class Buckets extends Blocks {
    private static final int ID_SHIFT = 28;
    private static final int KIND_SHIFT = ID_SHIFT + Layout.SHORT_ID_BITS;
    private static final int HASH_SHIFT = KIND_SHIFT + 1;
    private static final int ID_ONES = (1 << Layout.SHORT_ID_BITS) - 1;

    private static final int SLOTS = 6;
    private static final int SUM = SLOTS + 1;
    private static final long EACH_BYTE = 0x0101_0101_0101L;
    private static final long IN_USE = 0x80 * EACH_BYTE;
    private static final int OVERFLOW_SHIFT = SLOTS * Byte.SIZE;
    private static final int FETCHED_TO_RESIZE = 256;
    private static final String WHOLE = "an index loses no entry";

    /** Is told when its block has been moved, to fill a gap. */
    @FunctionalInterface
    public interface Owners {
        void onMoved(int owner, long from, long to);
    }

    private final Owners owners;
    private final Table rowsOfOwners;
    private final WantedLines wanted;

    public Buckets(Store store, Table rowsOfOwners, Owners owners) {
        super(store);
        this.rowsOfOwners = rowsOfOwners;
        this.wanted = store.wanted;
        this.owners = owners;
    }

    /** It takes the top of the hash, and a kind of 0 or 1. */
    public static long key(long hash, int kind) {
        return (hash & (-1L << HASH_SHIFT)) | ((long) kind << KIND_SHIFT);
    }

    public static int kind(long key) {
        return (int) (key >>> KIND_SHIFT) & 1;
    }

    /** Makes an ID part of a hash, so that different IDs have different keys. */
    public static long withId(long hash, int id) {
        return (hash & (-1L << (HASH_SHIFT + Layout.SHORT_ID_BITS))) | ((long) id << HASH_SHIFT);
    }

    public static long entry(long key, int id, int row) {
        return key | ((long) id << ID_SHIFT) | row;
    }

    /** The row of the first entry with this key, or {@code NONE}. */
    public int find(long block, long key) {
        int bucket = home(block, key);
        long[] slab = anySlab(bucket >>> BITS);
        long found = matches(Words.load(slab, offset(bucket), 0), key);
        long entry = Words.load(slab, offset(bucket), word(found) & SUM);
        return found != 0 && (entry ^ key) >>> KIND_SHIFT == 0 ? row(entry) : find(block, key, 0);
    }

    /** The row of the entry with this key that comes after so many others with it, or {@code NONE}. */
    public int find(long block, long key, int others) {
        int toPass = others;
        int bucket = home(block, key);
        do {
            long[] slab = slabOrAbsent(bucket >>> BITS);
            long start = offset(bucket);
            long head = Words.load(slab, start, 0);
            for (long found = matches(head, key); found != 0; found &= found - 1) {
                long entry = Words.load(slab, start, word(found));
                if ((entry ^ key) >>> KIND_SHIFT == 0 && toPass-- == 0) {
                    return row(entry);
                }
            }
            check(slab, start);
            if (head >>> OVERFLOW_SHIFT == 0) {
                return NONE;
            }
            bucket = next(block, bucket);
        } while (bucket != home(block, key));
        return NONE;
    }

    /** For reading ahead: a guess at {@link #find}, without a branch, from the key's {@link #home}. */
    public int peek(int bucket, long key) {
        long[] slab = anySlab(bucket >>> BITS);
        long found = matches(Words.load(slab, offset(bucket), 0), key);
        return row(Words.load(slab, offset(bucket), word(found) & SUM) & (-found >> (Long.SIZE - 1)));
    }

    /** The index of the word at which a search begins. */
    public static int home(long block, long key) {
        return start(block) + ((int) (key >>> 1 >>> ~bits(block)) & -Words.PER_LINE);
    }

    public void add(long block, long entry) {
        int bucket = home(block, entry);
        while (true) {
            long[] slab = slab(bucket >>> BITS);
            long free = ~Words.load(slab, offset(bucket), 0) & IN_USE;
            if (free != 0) {
                change(slab, offset(bucket), free, entry, 1);
                return;
            }
            addToWord(slab, offset(bucket), 0, 1L << OVERFLOW_SHIFT);
            bucket = next(block, bucket);
            invariant(bucket != home(block, entry), "an index has room");
        }
    }

    public void remove(long block, long entry) {
        for (int bucket = home(block, entry); ; bucket = next(block, bucket)) {
            long[] slab = slab(bucket >>> BITS);
            long start = offset(bucket);
            long head = Words.load(slab, start, 0);
            for (long found = matches(head, entry); found != 0; found &= found - 1) {
                if (Words.load(slab, start, word(found)) == entry) {
                    change(slab, start, found, entry, -1);
                    return;
                }
            }
            invariant(head >>> OVERFLOW_SHIFT != 0, WHOLE);
            addToWord(slab, start, 0, -1L << OVERFLOW_SHIFT);
        }
    }

    /** Whether a table has from one to three and a half of these entries for each bucket, or holds them in its only one. */
    public static boolean suits(long block, int entries) {
        int buckets = (1 << bits(block)) / Words.PER_LINE;
        return entries + 1 >= buckets && 2 * entries <= 7 * buckets + 5 && block != 0;
    }

    /** Moves a table that does not {@link #suits suit} so many entries to a block of twice or half the length, and returns that. */
    public long resize(long old, int entries, int owner) {
        if (old == 0) {
            return take(SMALLEST_BITS, owner);
        }
        long block = take(bits(old) + (entries * Words.PER_LINE > 1 << bits(old) ? 1 : -1), owner);
        long last = last(bits(old));
        wantFirst(old, FETCHED_TO_RESIZE);
        wantFirst(block, FETCHED_TO_RESIZE);
        wantFirst(last, FETCHED_TO_RESIZE);
        rowsOfOwners.want(lastOwner(bits(old)));
        wanted.fetch();
        for (int bucket = start(old); bucket < end(old); bucket += Words.PER_LINE) {
            check(slab(bucket >>> BITS), offset(bucket));
            for (long used = getLong(bucket) & IN_USE; used != 0; used &= used - 1) {
                add(block, getLong(bucket + word(used)));
            }
        }
        int moved = give(old);
        if (moved != NOBODY) {
            owners.onMoved(moved, last, old);
        }
        return block;
    }

    /** For reading ahead: wants a table's first so many buckets. */
    public void wantFirst(long block, int buckets) {
        for (int bucket = start(block);
                bucket < Math.min(end(block), start(block) + buckets * Words.PER_LINE);
                bucket += Words.PER_LINE) {
            wantWord(bucket);
        }
    }

    /** Then wants the rows that those buckets' entries of kind 1 lead to. */
    public void wantRowsOfFirst(long block, int buckets, Table table) {
        for (int bucket = start(block);
                bucket < Math.min(end(block), start(block) + buckets * Words.PER_LINE);
                bucket += Words.PER_LINE) {
            for (int word = 1; word <= SLOTS; word++) {
                long entry = peekLong(bucket + word);
                table.wantIf(kind(entry), row(entry));
            }
        }
    }

    /** Starts bringing all of a table's lines into the cache at once. */
    public void touchWhole(long block) {
        long sum = 0;
        for (int bucket = start(block); bucket < end(block); bucket += Words.PER_LINE) {
            sum = Loads.keep(sum, peekLong(bucket));
        }
        touched = sum;
    }

    /** Lists the rows of one kind, in no order that may reach an output. It reads the whole table. */
    public void list(long block, int kind, Numbers rows) {
        int[] values = rows.values;
        int size = 0;
        for (int bucket = start(block); bucket < end(block); bucket += Words.PER_LINE) {
            long[] slab = slabOrAbsent(bucket >>> BITS);
            check(slab, offset(bucket));
            for (int word = 1; word <= SLOTS; word++) {
                long entry = Words.load(slab, offset(bucket), word);
                values[size] = row(entry);
                size += isOfKind(entry, kind);
            }
        }
        rows.size = size;
    }

    /** The same, with each row's ID at the same place of an array. */
    public void list(long block, int kind, Numbers rows, int[] ids) {
        int[] values = rows.values;
        int size = 0;
        for (int bucket = start(block); bucket < end(block); bucket += Words.PER_LINE) {
            long[] slab = slabOrAbsent(bucket >>> BITS);
            long start = offset(bucket);
            long head = Words.load(slab, start, 0);
            check(slab, start);
            for (long used = head & IN_USE; used != 0; used &= used - 1) {
                long entry = Words.load(slab, start, word(used));
                values[size] = row(entry);
                ids[size] = kindAndId(entry) & ID_ONES;
                size += 1 ^ kind ^ kind(entry);
            }
        }
        rows.size = size;
    }

    /** Is 1 or 0. An empty slot has the ID 0, and no kind. */
    private static int isOfKind(long entry, int kind) {
        int id = kindAndId(entry) ^ (kind << Layout.SHORT_ID_BITS);
        return ~((id - 1) | (ID_ONES - id)) >>> (Integer.SIZE - 1);
    }

    /** The same for one ID. Few entries have it, so here a branch is the quicker. */
    public void listWithId(long block, int kind, int id, Numbers rows) {
        long mask = (2L * ID_ONES + 1) << ID_SHIFT;
        long wanted = entry(key(0, kind), id, 0);
        rows.clear();
        for (int bucket = start(block); bucket < end(block); bucket += Words.PER_LINE) {
            long[] slab = slabOrAbsent(bucket >>> BITS);
            long start = offset(bucket);
            long sum = Words.load(slab, start, 0) + Words.load(slab, start, SUM);
            for (int word = 1; word <= SLOTS; word++) {
                long entry = Words.load(slab, start, word);
                sum += entry;
                if ((entry & mask) == wanted) {
                    rows.add(row(entry));
                }
            }
            invariant(sum == 0, WHOLE);
        }
    }

    /** The lowest ID of one kind above this one, or 0. It reads the whole table. */
    public int nextId(long block, int kind, int id) {
        int base = kind << Layout.SHORT_ID_BITS;
        int leastGap = Integer.MAX_VALUE;
        for (int bucket = start(block); bucket < end(block); bucket += Words.PER_LINE) {
            long[] slab = slabOrAbsent(bucket >>> BITS);
            check(slab, offset(bucket));
            for (int word = 1; word <= SLOTS; word++) {
                int gap = kindAndId(Words.load(slab, offset(bucket), word)) - base - id - 1;
                leastGap = Math.min(leastGap, gap & Integer.MAX_VALUE);
            }
        }
        return leastGap < ID_ONES - id ? id + 1 + leastGap : 0;
    }

    /** Whether an entry of one kind has any of these IDs, none of which is 0. It reads the whole table. */
    public boolean hasAny(long block, int kind, BitSet ids) {
        boolean found = false;
        for (int bucket = start(block); bucket < end(block) && block != 0; bucket += Words.PER_LINE) {
            check(slab(bucket >>> BITS), offset(bucket));
            for (int word = 1; word <= SLOTS; word++) {
                found |= ids.get(kindAndId(getLong(bucket + word)) ^ (kind << Layout.SHORT_ID_BITS));
            }
        }
        return found;
    }

    /** Puts an entry into (1), or takes it out of (-1), the slot of the lowest marked byte. */
    private static void change(long[] slab, long start, long marks, long entry, int sign) {
        long moreTags = sign * tag(entry) * (Long.lowestOneBit(marks) >>> (Byte.SIZE - 1));
        Words.store(slab, start, 0, Words.load(slab, start, 0) + moreTags);
        Words.store(slab, start, SUM, Words.load(slab, start, SUM) - moreTags - sign * entry);
        Words.store(slab, start, word(marks), Words.load(slab, start, word(marks)) + sign * entry);
    }

    private static void addToWord(long[] slab, long start, int word, long change) {
        Words.store(slab, start, word, Words.load(slab, start, word) + change);
        Words.store(slab, start, SUM, Words.load(slab, start, SUM) - change);
    }

    private static void check(long[] slab, long start) {
        long sum = 0;
        for (int word = 0; word < Words.PER_LINE; word++) {
            sum += Words.load(slab, start, word);
        }
        invariant(sum == 0, WHOLE);
    }

    /** Marks the top bit of each byte that equals the key's tag, and now and then of another that is in use. */
    private static long matches(long head, long key) {
        long differences = head ^ (tag(key) * EACH_BYTE);
        return (differences - EACH_BYTE) & ~differences & IN_USE;
    }

    private static long tag(long key) {
        return ((key >>> HASH_SHIFT) & 0x7F) | 0x80;
    }

    private static int word(long marks) {
        return 1 + (Long.numberOfTrailingZeros(marks) >>> 3);
    }

    private static int next(long block, int bucket) {
        return bucket + Words.PER_LINE < end(block) ? bucket + Words.PER_LINE : start(block);
    }

    private static int kindAndId(long entry) {
        return (int) (entry >>> ID_SHIFT) & (2 * ID_ONES + 1);
    }

    private static int row(long entry) {
        return (int) entry & ((1 << ID_SHIFT) - 1);
    }
}
