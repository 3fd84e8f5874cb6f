package meridian.core.stages;

import meridian.core.store.Numbers;
import meridian.core.wire.Chain;
import meridian.core.wire.Outlet;
import meridian.core.wire.Sink;

/**
 * One lane's outputs from the {@link BookStage}, record by record, in the order in which one thread would have sent them.
 * Each item begins with a word that gives its kind. A response is only a note of the lane that numbers it.
 */
final class BookOutputs implements Sink {
    /** The message follows, with its stream and number. */
    static final int FEED = 0;

    static final int RESPONSE = 1;
    /** The message follows, and the account's lane knows its stream. */
    static final int REPORT = 2;
    /**
     * The record's time follows, and this lane's shares of its state hash and its contents. If there were executions, so do
     * their number with the fees' asset, the fees, and the unmatched funding.
     */
    static final int END = 3;

    static final int END_WITH_EXECUTIONS = 4;

    private static final int CAPACITY_BYTES = 1 << 20;

    final Mailbox items = new Mailbox(CAPACITY_BYTES);
    /** For each record that had executions: its index and their number. */
    final Numbers executions = new Numbers(2 * Run.CAPACITY);

    private final Chain chain;
    /** For each of those records, the place of its share of the contents. */
    private final Numbers contentsPlaces = new Numbers(Run.CAPACITY);
    /** A word for each message that lacks the earlier records' executions: that record, its place and its ID's offset. */
    private final Mailbox unnumbered = new Mailbox(CAPACITY_BYTES / 8);

    BookOutputs(Chain chain) {
        this.chain = chain;
    }

    static int kind(long item) {
        return (int) item & 0xFF;
    }

    /** For the end of a record, it is a bit for each lane that was posted to. */
    static int lane(long item) {
        return (int) item >>> Byte.SIZE;
    }

    static int length(long item) {
        return (int) (item >>> Integer.SIZE);
    }

    void clear() {
        items.clear();
        executions.clear();
        contentsPlaces.clear();
        unnumbered.clear();
    }

    /** Takes feed messages, which are all that a book numbers itself. */
    @Override
    public void accept(Outlet<?> message, int key, long number) {
        add(FEED, 0, message);
        if (message.executionIdAt() == 0) {
            chain.cover(message.bytes(), 0, message.bytes().length);
        }
    }

    void addResponse(int lane) {
        items.add(item(RESPONSE, lane, 0));
    }

    void addReport(int lane, Outlet<?> fill) {
        add(REPORT, lane, fill);
    }

    void endRecord(int index, long timeNanos, int lanesPostedTo, long hash, CollectedTotals totals) {
        items.add(item(totals.executions == 0 ? END : END_WITH_EXECUTIONS, lanesPostedTo, 0), timeNanos);
        items.add(hash, chain.contents());
        if (totals.executions != 0) {
            contentsPlaces.add(items.end() - Long.BYTES);
            executions.add(index);
            executions.add(totals.executions);
            items.add((long) totals.feeAsset << Integer.SIZE | totals.executions, totals.fees);
            items.add(totals.unmatched);
        }
    }

    /** Gives each execution its true ID, and only then hashes the trades. */
    void numberExecutions(long[] executionsBefore) {
        for (int next = 0; next < unnumbered.end(); next += Long.BYTES) {
            long note = unnumbered.get(next);
            int record = (int) note >>> Short.SIZE;
            int at = (int) (note >>> Integer.SIZE);
            int idAt = at + (short) note;
            items.set(idAt, items.get(idAt) + executionsBefore[executions.values[2 * record]]);
            long item = items.get(at - Long.BYTES);
            if (kind(item) == FEED) {
                chain.begin();
                chain.cover(items.bytes, at, length(item));
                int contentsAt = contentsPlaces.values[record];
                items.set(contentsAt, items.get(contentsAt) + chain.contents());
            }
        }
    }

    private void add(int kind, int lane, Outlet<?> message) {
        int length = message.bytes().length;
        int at = items.add(item(kind, lane, length), message.bytes(), 0, length);
        if (message.executionIdAt() != 0) {
            unnumbered.add((long) at << Integer.SIZE | contentsPlaces.size << Short.SIZE | message.executionIdAt());
        }
    }

    private static long item(int kind, int lane, int length) {
        return (long) length << Integer.SIZE | lane << Byte.SIZE | kind;
    }
}
