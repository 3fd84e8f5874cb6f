package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.List;
import meridian.core.view.MarginVisitor;
import meridian.core.view.PerpetualView;

/** Carries what one look has read to the role's thread. It is used again and again, so that it makes no garbage. */
final class News implements MarginVisitor {
    private static final int WORDS = 5;
    /** So many entries' cache misses overlap. */
    private static final int GROUP_WORDS = 32 * WORDS;

    // Each entry's first word has an ID, and these marks above it.
    private static final long OF_ACCOUNT = 1L << 32;
    private static final long HAS_ORDERS = 1L << 33;
    private static final long WHOLE = 1L << 34;

    /** Empty unless they were asked for. */
    List<PerpetualView> perpetuals;

    /** On its way to the core it asks how deep the books are, by {@link BookSide}. An array this long would not be collected young. */
    final long[] wanted = new long[BookSide.COUNT];

    boolean complete;
    long sequence;
    long timeNanos;
    int accounts;

    private long[] words = new long[16 * WORDS];
    private int end;

    @Override
    public void onAccount(int accountId, long cash, boolean hasOrders, long liquidationCount, boolean whole) {
        add(accountId | OF_ACCOUNT | (hasOrders ? HAS_ORDERS : 0) | (whole ? WHOLE : 0), cash, liquidationCount, 0, 0);
    }

    @Override
    public void onPosition(int instrumentId, long size, long cost, long paidFundingIndex, long exposure) {
        add(instrumentId, size, cost, paidFundingIndex, exposure);
    }

    /** It is empty afterwards. */
    void passOn(Holdings holdings) {
        for (int at = 0, touched = 0; at < end; at += WORDS) {
            long head = words[at];
            if ((head & OF_ACCOUNT) != 0) {
                touched = at < touched ? touched : readAhead(holdings, at);
                holdings.onAccount(
                        (int) head, words[at + 1], (head & HAS_ORDERS) != 0, words[at + 2], (head & WHOLE) != 0);
            } else {
                holdings.onPosition((int) head, words[at + 1], words[at + 2], words[at + 3], words[at + 4]);
            }
        }
        end = 0;
    }

    /** Only between accounts. Returns how far it has got. */
    private int readAhead(Holdings holdings, int from) {
        int to = Math.min(end, from + GROUP_WORDS);
        for (int at = from; at < to; at += WORDS) {
            if ((words[at] & OF_ACCOUNT) != 0) {
                holdings.touch((int) words[at]);
            }
        }
        return to;
    }

    private void add(long head, long first, long second, long third, long fourth) {
        if (end == words.length) {
            words = Arrays.copyOf(words, 2 * end);
        }
        words[end] = head;
        words[end + 1] = first;
        words[end + 2] = second;
        words[end + 3] = third;
        words[end + 4] = fourth;
        end += WORDS;
    }
}
