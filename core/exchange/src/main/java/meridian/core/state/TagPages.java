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
 * leaves that to be <i>kept</i> for its series, and is forgotten when its place is needed.
 *
 * <p>A word's <i>address</i> is its page's row and then its number there. A page's key is its place in the queue, or 0 while it is
 * open, and then its series.
 */
final class TagPages extends PackedTable {
    enum Kind {
        UNTRADED(0),
        TRADED(1),
        MOVES(2);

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
    private static final int KIND_BITS = 2;
    private static final int SERIES_BITS = Layout.ID_BITS + KIND_BITS;

    private static final long QUEUED_NANOS = 300_000_000_000L;
    private static final int WEIGHT_OF_UNTRADED = 8;
    private static final int MOST_ROUNDS_PER_TICK = 1_000;

    // The queue is kept as two lists.
    private static final int OF_UNTRADED = 0;
    private static final int OF_OTHERS = 1;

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
    /** Each series has two: its pages in the queue, and those that are kept. */
    private final RowLists ofSeries;

    private final Tournament mostQueued;
    private final Tournament heaviestKept;
    private int open;
    private int queued;
    private int queuedUntraded;
    private int kept;

    TagPages(State state, Entries entries) {
        super(state.store, LAYOUT);
        this.state = state;
        this.entries = entries;
        owner = new Session(state.sessions);
        openBySeries = new SummedSlabs(state.store);
        queue = new RowLists(state.store);
        ofSeries = new RowLists(state.store);
        mostQueued = new Tournament(state.store);
        heaviestKept = new Tournament(state.store);
    }

    int count() {
        return open + queued + kept;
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

    /** For reading ahead, with any ID at all. */
    void wantSeries(int session) {
        openBySeries.wantWord(session << (KIND_BITS - 1));
    }

    /** After that: the page on which most of the session's entries go. */
    void wantOpenPage(int session) {
        int row = openBySeries.getInt(session << KIND_BITS);
        for (int word = 0; word < WIDTH; word += WORDS_PER_LINE) {
            wantWord(row * WIDTH + word);
        }
    }

    /** Returns the address, if its page is whole. */
    int checked(int address) {
        checkUnlessTrusting(address / WIDTH);
        return address;
    }

    long read(int address) {
        return get(address / WIDTH, WORD[address % WIDTH]);
    }

    void write(int address, long value) {
        set(address / WIDTH, WORD[address % WIDTH], value);
    }

    int sessionAt(int address) {
        return series(address / WIDTH) >>> KIND_BITS;
    }

    int accountAt(int address) {
        return owner.moveTo(sessionAt(address)).account();
    }

    void onTick() {
        state.tagLimits.setPlaces(state.footprint.placesForTagPages(open));
        if (queued + kept > places()) {
            makeRoom(MOST_ROUNDS_PER_TICK);
        }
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
        } else {
            ofSeries.replace(list(to), from, to);
            if (!is(to, KEPT)) {
                queue.replace(part(to), from, to);
            }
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
        enter(row);
    }

    private void makeRoom(int rounds) {
        long places = places();
        for (int round = 0; round < rounds; round++) {
            int first = firstInQueue();
            if (first != NONE && isDue(checkUnlessTrusting(first))) {
                keep(first);
            } else if (4L * queued > 3 * places) {
                keep(firstToLeaveEarly(places));
            }
            if (queued + kept > places) {
                forget(ofSeries.first(2 * heaviestKept.winner() + 1));
            }
        }
    }

    private int firstInQueue() {
        int untraded = queue.first(OF_UNTRADED);
        int other = queue.first(OF_OTHERS);
        return untraded == NONE || (other != NONE && key(other) < key(untraded)) ? other : untraded;
    }

    /** One series can shorten the others' time in the queue by no more than a twelfth, and orders that traded can take half of it. */
    private int firstToLeaveEarly(long places) {
        return 16 * mostQueued.greatest() > places
                ? ofSeries.first(2 * mostQueued.winner())
                : queue.first(2L * queuedUntraded >= queued ? OF_UNTRADED : OF_OTHERS);
    }

    private int part(int row) {
        return isOf(row, Kind.UNTRADED) ? OF_UNTRADED : OF_OTHERS;
    }

    private boolean isDue(int row) {
        return state.storage.runningNanos(state.venue.nowNanos()) - get(row, WRITTEN_RUNNING) > QUEUED_NANOS;
    }

    private void keep(int row) {
        queued--;
        queuedUntraded -= isOf(checkUnlessTrusting(row), Kind.UNTRADED) ? 1 : 0;
        queue.remove(part(row), row);
        ofSeries.remove(list(row), row);
        mostQueued.add(series(row), -1);
        set(row, KEPT, true);
        enter(row);
    }

    private void forget(int row) {
        kept--;
        ofSeries.remove(list(checkUnlessTrusting(row)), row);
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
            return;
        }
        ofSeries.append(list(row), row);
        if (is(row, KEPT)) {
            kept++;
            heaviestKept.add(series(row), weightOfKept(row));
        } else {
            queued++;
            queuedUntraded += isOf(row, Kind.UNTRADED) ? 1 : 0;
            queue.append(part(row), row);
            mostQueued.add(series(row), 1);
        }
    }

    private int weightOfKept(int row) {
        return isOf(row, Kind.UNTRADED) ? WEIGHT_OF_UNTRADED : 1;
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

    private int list(int row) {
        return 2 * series(row) + getInt(row, KEPT);
    }

    private int end(int row) {
        return row * WIDTH + getInt(row, USED);
    }
}
