package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Packs a table's columns into 64-bit words. <i>Logical</i> columns are the state: they are hashed and saved by name,
 * so their order and width can change freely. <i>Derived</i> ones, such as links, can be rebuilt from them.
 */
public final class Layout {
    public static final int FLAG_BITS = 1;
    public static final int ENUM_BITS = 3;
    /** An asset, instrument or node ID. */
    public static final int SHORT_ID_BITS = 10;
    /** An account or session ID. */
    public static final int ID_BITS = 20;

    public static final int ROW_BITS = 31;
    /** A price or quantity, which is at most 10^12. */
    public static final int AMOUNT_BITS = 40;

    private final String name;
    private final int width;
    private final List<Column> logical = new ArrayList<>();
    private final int[] usedBits;
    private final BitSet reserved = new BitSet();
    private int firstWord = Words.FIRST_FIELD;

    public Layout(String name, int width) {
        invariant(width >= 4 && width <= Words.MAX_WIDTH && Integer.bitCount(width) == 1, "rows can be aligned");
        this.name = name;
        this.width = width;
        this.usedBits = new int[width];
    }

    /** For a table that {@link Chains} indexes. */
    public static Layout chained(String name, int width) {
        Layout layout = new Layout(name, width);
        invariant(layout.derived("chain", Long.SIZE).word() == Chains.LINK, "the chain's link is the first field");
        return layout;
    }

    public Column number(String column) {
        return signed(column, Long.SIZE);
    }

    public Column signed(String column, int bits) {
        return logical(column, bits, true, null);
    }

    public Column unsigned(String column, int bits) {
        return logical(column, bits, false, null);
    }

    /** A value that mostly equals an earlier column's, and is never greater. Only a cursor can write it. */
    public Column atMost(String column, Column minuend) {
        return logical(column, Long.bitCount(minuend.ones()), false, minuend);
    }

    /** Keeps these words for columns that are put {@link #inWord in} them. */
    public Layout reserve(int... words) {
        Arrays.stream(words).forEach(reserved::set);
        return this;
    }

    /** Puts the next column in this word, and not in the first that has room. */
    public Layout inWord(int word) {
        firstWord = word;
        reserved.clear(word);
        return this;
    }

    public Column[] numbers(String column, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> number(column + index))
                .toArray(Column[]::new);
    }

    public Column derived(String column, int bits) {
        return place(column, bits, false, 0, null);
    }

    private Column logical(String column, int bits, boolean signed, Column minuend) {
        long weight = Hashing.komihash5_0().hashCharsToLong(name + "." + column) | 1;
        Column placed = place(column, bits, signed, weight, minuend);
        logical.add(placed);
        return placed;
    }

    private Column place(String column, int bits, boolean signed, long weight, Column minuend) {
        int word = firstWord;
        firstWord = Words.FIRST_FIELD;
        while (usedBits[word] + bits > Long.SIZE || reserved.get(word)) {
            invariant(++word < width, name + " has room for " + column);
        }
        int shift = usedBits[word];
        usedBits[word] += bits;
        return new Column(column, width, word, shift, -1L >>> -bits, signed ? Long.SIZE - bits : 0, weight, minuend);
    }

    String name() {
        return name;
    }

    int width() {
        return width;
    }

    Column[] logicalColumns() {
        return logical.toArray(Column[]::new);
    }
}
