package meridian.core.store;

/** Cache lines of one table or index that are about to be needed. They need not exist. */
public final class WantedLines {
    private final Slabs memory;
    private final int wordsPerRow;
    private final int[] words;
    private int size;

    /** @param capacity a power of two; what is wanted beyond that many is forgotten */
    public WantedLines(Slabs memory, int capacity) {
        this.memory = memory;
        this.wordsPerRow = memory instanceof Rows rows ? rows.width : 1;
        this.words = new int[capacity];
    }

    public void word(int index) {
        words[size++ & words.length - 1] = index;
    }

    /** Counts in halves of words. */
    public void half(int index) {
        word(index >>> 1);
    }

    /** Its first line. */
    public void row(int row) {
        word(row * wordsPerRow);
    }

    /** Only if {@code wanted} is 1 and not if it is 0, without a branch, since that is often a coin toss. */
    public void rowIf(int wanted, int row) {
        words[size & words.length - 1] = row * wordsPerRow;
        size += wanted;
    }

    /** Likewise. */
    public void secondLineIf(int wanted, int row) {
        words[size & words.length - 1] = row * wordsPerRow + Words.PER_LINE;
        size += wanted;
    }

    /** Starts bringing them all into the cache, and forgets them. */
    public void fetch() {
        if (size > 0) {
            memory.touchWords(words, Math.min(size, words.length), 1);
            size = 0;
        }
    }
}
