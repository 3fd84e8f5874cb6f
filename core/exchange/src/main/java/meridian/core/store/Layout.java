package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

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
    private final IntArrayList usedBits = new IntArrayList();

    public Layout(String name, int width) {
        invariant(width >= 4 && width <= Words.MAX_WIDTH && Integer.bitCount(width) == 1, "rows can be aligned");
        this.name = name;
        this.width = width;
        for (int word = 0; word < Words.FIRST_FIELD; word++) {
            usedBits.addInt(Long.SIZE);
        }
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
        return logical(column, bits, true);
    }

    public Column unsigned(String column, int bits) {
        return logical(column, bits, false);
    }

    public Column[] numbers(String column, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> number(column + index))
                .toArray(Column[]::new);
    }

    public Column derived(String column, int bits) {
        return place(column, bits, false, 0);
    }

    private Column logical(String column, int bits, boolean signed) {
        long weight = Hashing.komihash5_0().hashCharsToLong(name + "." + column) | 1;
        Column placed = place(column, bits, signed, weight);
        logical.add(placed);
        return placed;
    }

    private Column place(String column, int bits, boolean signed, long weight) {
        int word = 0;
        while (word < usedBits.size() && usedBits.getInt(word) + bits > Long.SIZE) {
            word++;
        }
        if (word == usedBits.size()) {
            invariant(word < width, name + " has room for " + column);
            usedBits.addInt(0);
        }
        int shift = usedBits.setInt(word, usedBits.getInt(word) + bits);
        return new Column(column, width, word, shift, -1L >>> -bits, signed ? Long.SIZE - bits : 0, weight);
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
