package meridian.core.state;

import static meridian.core.state.Arithmetic.NANOS_PER_MILLI;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.PackedTable;
import meridian.core.store.RowLists;
import meridian.core.store.SummedSlabs;
import meridian.core.store.Tournament;

/**
 * The pages on which {@link TagMemory} writes, and the choice of which to forget (docs/rules/tags.md, journal/860). A session has a
 * <i>series</i> of pages for each {@link Kind} of entry. The newest page of a series is <i>open</i>. A full one joins the venue's queue,
 * leaves that after five minutes to be <i>kept</i> for its series, and is forgotten when its place is needed. Nothing leaves the queue
 * sooner, so an account may add to it only while it {@link #hasPlace has a place} (journal/1200).
 *
 * <p>A word's <i>address</i> is its page's row and then its number there. A page's key is its place in the queue, or 0 while it is
 * open, and then its series.
 */
final class TagPages extends PackedTable {
    enum Kind {
        UNTRADED(0),
        TRADED(1),
        MOVES(2),
        /** Rejections of an account that has no place. Nothing can hold those back, so their pages do not queue. */
        UNPLACED(3);

        /** Stored keys have it. */
        private final int code;

        Kind(int code) {
            this.code = code;
        }
    }

    /** Whoever knows the addresses of a page's words. */
    interface Entries {
        void onArrived(int from, int to);

        void onLeaving(int from, int to);
    }

    private static final int WIDTH = 32;
    private static final int WORDS = 28;
    private static final int WORDS_PER_LINE = 8;
    private static final int LONGEST_ENTRY = 7;
    private static final int KIND_BITS = 2;
    private static final int SERIES_BITS = Layout.ID_BITS + KIND_BITS;

    private static final long QUEUED_NANOS = 300_000_000_000L;
    private static final int WEIGHT_OF_UNTRADED = 8;
    private static final int MOST_ROUNDS_PER_TICK = 1_000;

    // Sixteenths of the places.
    private static final int QUEUE_SHARE = 14;
    private static final int QUEUE_SHARE_FOR_CLOSES = 15;
    private static final int LEAST_KEPT_SHARE = 1;

    /** How many pages an account may have in the queue for each that is free. So nobody is refused until it has 3/4 of the places. */
    private static final int OWN_PER_FREE = 6;

    private static final int ONLY_LIST = 0;

    private static final Layout LAYOUT = new Layout("tagPage", WIDTH);
    private static final Column USED = LAYOUT.unsigned("usedWords", 5);
    private static final Column KEPT = LAYOUT.unsigned("kept", Layout.FLAG_BITS);
    // Both are of its last entry.
    private static final Column WRITTEN = LAYOUT.signed("writtenAtMillis", 48);
    private static final Column WRITTEN_RUNNING = LAYOUT.number("writtenAtRunningNanos");
    private static final Column[] WORD = LAYOUT.numbers("word", WORDS);

    private final State state;
    private final Entries entries;
    private final Session owner;
    private final SummedSlabs openBySeries;
    private final RowLists queue;
    private final SummedSlabs queuedByAccount;
    private final RowLists keptBySeries;
    private final Tournament heaviestKept;
    private int open;
    private int queued;
    private int kept;

    TagPages(State state, Entries entries) {
        super(state.store, LAYOUT);
        this.state = state;
        this.entries = entries;
        owner = new Session(state.sessions);
        openBySeries = new SummedSlabs(state.store);
        queue = new RowLists(state.store);
        queuedByAccount = new SummedSlabs(state.store);
        keptBySeries = new RowLists(state.store);
        heaviestKept = new Tournament(state.store);
    }

    int count() {
        return open + queued + kept;
    }

    int queued() {
        return queued;
    }

    /** Below 100, everybody has a place. */
    long percentQueued() {
        return 100L * queued / Math.max(1, places() * 3 / 4);
    }

    /** As the queue fills, whoever has most in it is refused first. Most calls need not read the account's count. */
    boolean hasPlace(int account, boolean closes) {
        long mayHave = OWN_PER_FREE * (places() * (closes ? QUEUE_SHARE_FOR_CLOSES : QUEUE_SHARE) / 16 - queued);
        return queued < mayHave || queuedByAccount.getInt(account) < Math.max(1, mayHave);
    }

    /** Returns the address of so many new words, which are 0. Any other address may have changed. */
    int reserve(int session, Kind kind, int words) {
        int series = (session << KIND_BITS) | kind.code;
        int row = openBySeries.getInt(series);
        if (row != NONE && get(checkUnlessTrusting(row), USED) + words > WORDS) {
            close(row);
            makeRoom(2);
            row = NONE;
        }
        if (row == NONE) {
            row = insert(series);
            enter(row);
        }
        int used = getInt(row, USED);
        long nowNanos = state.venue.nowNanos();
        set(row, USED, used + words);
        set(row, WRITTEN, nowNanos / NANOS_PER_MILLI);
        set(row, WRITTEN_RUNNING, state.storage.runningNanos(nowNanos));
        return row * WIDTH + used;
    }

    /** For reading ahead, with any ID at all. Returns the series. */
    int wantSeries(int session, Kind kind) {
        openBySeries.wantWord(session << (KIND_BITS - 1));
        return (session << KIND_BITS) | kind.code;
    }

    /** After that. Returns the page. */
    int wantOpenPage(int series) {
        int row = openBySeries.getInt(series);
        want(row);

        return row;
    }

    /** And after that. A page that has no room left is read whole. */
    void wantNextEntry(int row) {
        int first = WIDTH - WORDS + (int) peek(row, USED);
        int isFull = (WIDTH - LONGEST_ENTRY - first) >>> (Integer.SIZE - 1);
        for (int word = WORDS_PER_LINE; word < WIDTH; word += WORDS_PER_LINE) {
            int isWritten = ((first - word - WORDS_PER_LINE) & (word - first - LONGEST_ENTRY)) >>> (Integer.SIZE - 1);
            wantWordIf(isFull | isWritten, row * WIDTH + word);
        }
        int account = (int) state.sessions.peek((int) peekKey(row, WIDTH) >>> KIND_BITS, Session.ACCOUNT);
        queuedByAccount.wantWordIf(isFull, account >>> 1);
        queue.wantIf(isFull, row);
    }

    /** Likewise: the pages that so many entries may begin. */
    void wantNewPages(int entries) {
        int first = (highestRow() + 1) * WIDTH;
        for (int word = 0; word < entries * LONGEST_ENTRY; word += WORDS_PER_LINE) {
            wantWord(first + word);
        }
    }

    /** Returns the address, if its page is whole. */
    int checked(int address) {
        checkUnlessTrusting(address / WIDTH);
        return address;
    }

    long read(int address) {
        return getWhole(address / WIDTH, WORD[address % WIDTH]);
    }

    void write(int address, long value) {
        setWhole(address / WIDTH, WORD[address % WIDTH], value);
    }

    int sessionAt(int address) {
        return series(address / WIDTH) >>> KIND_BITS;
    }

    boolean isUnplacedAt(int address) {
        return isOf(address / WIDTH, Kind.UNPLACED);
    }

    int accountAt(int address) {
        return owner.moveTo(sessionAt(address)).account();
    }

    void onTick() {
        state.tagLimits.setPlaces(state.footprint.placesForTagPages(open));
        makeRoom(MOST_ROUNDS_PER_TICK);
    }

    /** A snapshot has the pages in the order of their keys, which is that of the queue. */
    @Override
    protected void derive(int row) {
        enter(row);
        entries.onArrived(row * WIDTH, end(row));
    }

    @Override
    protected void onMoved(int from, int to) {
        if (isOpen(to)) {
            openBySeries.setInt(series(to), to);
        } else if (is(to, KEPT)) {
            keptBySeries.replace(series(to), from, to);
        } else {
            queue.replace(ONLY_LIST, from, to);
        }
        entries.onLeaving(from * WIDTH, end(from));
        entries.onArrived(to * WIDTH, end(to));
    }

    private long places() {
        return Math.max(state.tagLimits.places(), state.footprint.leastPlacesForTagPages());
    }

    private void close(int row) {
        open--;
        openBySeries.setInt(series(row), NONE);
        changeKey(row, (state.tagLimits.nextPlaceInQueue() << SERIES_BITS) | series(row));
        set(row, KEPT, isOf(row, Kind.UNPLACED));
        enter(row);
    }

    private void makeRoom(int rounds) {
        long places = places();
        boolean hasChanged = true;
        for (int round = 0; round < rounds && hasChanged; round++) {
            int first = queue.first(ONLY_LIST);
            hasChanged = first != NONE && isDue(checkUnlessTrusting(first));
            if (hasChanged) {
                keep(first);
            }
            if (kept > Math.max(places - queued, places * LEAST_KEPT_SHARE / 16)) {
                forget(keptBySeries.first(heaviestKept.winner()));
                hasChanged = true;
            }
        }
    }

    private boolean isDue(int row) {
        return state.storage.runningNanos(state.venue.nowNanos()) - get(row, WRITTEN_RUNNING) > QUEUED_NANOS;
    }

    private void keep(int row) {
        countQueued(row, -1);
        queue.remove(ONLY_LIST, row);
        set(row, KEPT, true);
        enter(row);
    }

    private void forget(int row) {
        kept--;
        keptBySeries.remove(series(checkUnlessTrusting(row)), row);
        heaviestKept.add(series(row), -weightOfKept(row));
        if (!isOf(row, Kind.MOVES)) {
            state.tagHorizons.raise(accountAt(row * WIDTH), get(row, WRITTEN));
            state.tagLimits.onForgotten(isOf(row, Kind.TRADED), get(row, WRITTEN));
        }
        entries.onLeaving(row * WIDTH, end(row));
        remove(row);
    }

    /** Lists a page as what its row says that it is. */
    private void enter(int row) {
        if (isOpen(row)) {
            open++;
            openBySeries.setInt(series(row), row);
        } else if (is(row, KEPT)) {
            kept++;
            keptBySeries.append(series(row), row);
            heaviestKept.add(series(row), weightOfKept(row));
        } else {
            countQueued(row, 1);
            queue.append(ONLY_LIST, row);
        }
    }

    private void countQueued(int row, int change) {
        int account = accountAt(row * WIDTH);
        queued += change;
        queuedByAccount.setInt(account, queuedByAccount.getInt(account) + change);
    }

    private int weightOfKept(int row) {
        return isOf(row, Kind.UNTRADED) || isOf(row, Kind.UNPLACED) ? WEIGHT_OF_UNTRADED : 1;
    }

    private boolean isOf(int row, Kind kind) {
        return (key(row) & ((1 << KIND_BITS) - 1)) == kind.code;
    }

    private boolean isOpen(int row) {
        return key(row) >>> SERIES_BITS == 0;
    }

    private int series(int row) {
        return (int) key(row) & ((1 << SERIES_BITS) - 1);
    }

    private int end(int row) {
        return row * WIDTH + getInt(row, USED);
    }
}
