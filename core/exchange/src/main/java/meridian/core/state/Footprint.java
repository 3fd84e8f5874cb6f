package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/**
 * The most memory that the state can have taken, and the room that the replicas have for it. Both follow from the sequence alone,
 * so every replica refuses the same request. Rows are used again but never given back, so what counts is the most there have been.
 */
public final class Footprint extends DenseTable {
    /** With a page of levels and a path through the ladder to itself. */
    private static final long ORDER_BYTES = 650;

    /** A row of each kind, since neither can serve as the other, and an entry in the index. */
    private static final long HOLDING_BYTES = 160;
    /** And as much again for each spelling of its reference that is kept. */
    private static final long TRANSFER_BYTES = 96;

    /** Its balance in the margin asset, and the least that its indexes take. */
    private static final long ACCOUNT_BYTES = 256;

    /** Its row, and its places in the index, the queue and the list of free rows. */
    private static final long TAG_BYTES = 160;

    /** Its row, its links, and its entries' places in the index. */
    static final long TAG_PAGE_BYTES = 384;

    /** Its trigger, its count, both records of a pair, and their indexes. */
    private static final long STOP_BYTES = 320;

    private static final long REQUEST_END_BYTES = 32;
    private static final long ACCOUNT_ID_BYTES = 168;
    private static final long SESSION_ID_BYTES = 256;
    /** From version 5: a sub-account's row. */
    private static final long MORE_ACCOUNT_ID_BYTES = 32;
    /** From version 5: its rows for FIX, its horizon of nonces and its newest request end. */
    private static final long MORE_SESSION_ID_BYTES = 352;
    /** From version 6: its row of receipts. */
    private static final long RECEIPT_BYTES = 64;

    private static final long SLAB_BYTES = 131_072;
    /** For the tables that are only begun. Each asset and each perpetual adds one. */
    private static final long OTHER_SLABS = 96;
    /** With more room, a table could outgrow its row numbers. */
    private static final int LARGEST_HEAP_MEGABYTES = 32_768;

    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("footprint", 8);
    /** 0 until a replica has said. */
    private static final Column HEAP = LAYOUT.unsigned("heapMegabytes", Integer.SIZE);

    private static final Column MOST_ORDERS = LAYOUT.unsigned("mostOrders", Integer.SIZE);
    private static final Column MOST_HOLDINGS = LAYOUT.unsigned("mostHoldings", Integer.SIZE);
    private static final Column MOST_TAGS = LAYOUT.unsigned("mostTags", Integer.SIZE);
    private static final Column MOST_WAITING = LAYOUT.unsigned("mostWaiting", Integer.SIZE);
    private static final Column ASSETS = LAYOUT.unsigned("assets", Short.SIZE);
    private static final Column PERPETUALS = LAYOUT.unsigned("perpetuals", Short.SIZE);

    private final State state;

    // Copies, which every record reads.
    private long mostOrders;
    private long mostHoldings;
    private long activeVersion;

    Footprint(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        insert(ROW);
        state.passing.add(this, MOST_WAITING);
    }

    void onVersion(int active) {
        activeVersion = active;
    }

    public void onAnnouncement() {
        Nodes nodes = state.nodes;
        int least = 0;
        for (int node = 1; node <= nodes.highestRow(); node++) {
            boolean counts = nodes.isWitness(node) || nodes.isLive(node, state.venue.nowNanos());
            int heap = counts ? Math.min(nodes.heapMegabytes(node), LARGEST_HEAP_MEGABYTES) : 0;
            least = heap > 0 && (least == 0 || heap < least) ? heap : least;
        }
        if (least > 0) {
            set(check(ROW), HEAP, least);
        }
    }

    /** Whether one more order or holding would be more than there have ever been. If not, any order fits. */
    public boolean mayGrow() {
        return state.openOrders.count() >= mostOrders || promisedHoldings() >= mostHoldings;
    }

    /** Traders leave a sixteenth to the operator, or they could stop all withdrawals. Large accounts leave another to the small. */
    public boolean fitsOrder(boolean largeAccount, boolean mayRest, boolean newHolding) {
        long more = (mayRest && state.openOrders.count() >= mostOrders ? ORDER_BYTES : 0)
                + (newHolding ? bytesOfNextHolding() : 0);
        return fitsForTrader(largeAccount, more);
    }

    /** For an order that has its position, and is not yet on the book. */
    public void countOrder(Ticket ticket, boolean mayRest) {
        if (state.openOrders.count() >= mostOrders && mayRest) {
            raise(MOST_ORDERS, state.openOrders.count() + 1);
        }
        if (promisedHoldings() < mostHoldings) {
            return;
        }
        if (ticket.side().mayBringBalance()) {
            countNextHolding();
        } else {
            boolean newPosition = ticket.instrument().isPerpetual() && ticket.position.exposure() == 0;
            raise(MOST_HOLDINGS, newPosition ? promisedHoldings() : holdings());
        }
    }

    /** For a balance that a trader is about to be given. Counts it if it fits, and returns whether it did. */
    public boolean addHolding() {
        boolean fits = fitsForTrader(false, bytesOfNextHolding());
        if (fits) {
            countNextHolding();
        }
        return fits;
    }

    public boolean fitsStop(boolean largeAccount, BookSide side) {
        long more = (state.openOrders.count() >= mostOrders ? ORDER_BYTES : 0)
                + (state.stops.count() >= get(ROW, MOST_WAITING) ? STOP_BYTES : 0)
                + (reservesBalances() && side.mayBringBalance() ? bytesOfNextHolding() : 0);
        return fitsForTrader(largeAccount, more);
    }

    /** For one that is not yet waiting. */
    public void countStop(BookSide side) {
        if (reservesBalances() && side.mayBringBalance()) {
            countNextHolding();
        }
        raise(MOST_ORDERS, state.openOrders.count() + 1);
        raise(MOST_WAITING, state.stops.count() + 1);
    }

    /** For what no order needs. It has the share of the room that a large account's orders have. */
    boolean fitsExtra(long more) {
        return fitsForTrader(true, more);
    }

    private boolean fitsForTrader(boolean largeAccount, long more) {
        return more == 0 || bytes() + more <= roomForTraders(largeAccount ? 14 : 15);
    }

    /** The pages in the queue of tags cannot give their room back. */
    private long roomForTraders(int sixteenths) {
        return Math.min(room() * sixteenths / 16, room() - TAG_PAGE_BYTES * state.tagMemory.pages.queued());
    }

    /** For the end of each record. */
    public void countHoldings() {
        if (holdings() > mostHoldings) {
            raise(MOST_HOLDINGS, holdings());
        }
    }

    private long bytesOfNextHolding() {
        long more = Math.max(0, promisedHoldings() + 1 - mostHoldings);
        return HOLDING_BYTES * (reservesBalances() ? more : Math.min(1, more));
    }

    private void countNextHolding() {
        raise(MOST_HOLDINGS, promisedHoldings() + 1);
    }

    /** A fill cannot be refused, so an open order keeps a place for the balance that it may bring. */
    private int promisedHoldings() {
        return holdings() + (reservesBalances() ? state.openOrders.bringingBalances() : 0);
    }

    private boolean reservesBalances() {
        return activeVersion >= 5;
    }

    private int holdings() {
        return state.positions.count() + state.balances.inOtherAssets();
    }

    /** A tag that keeps its row after its order gets only two fifths of the room. As that fills, whoever has most is refused first. */
    public boolean fitsQueuedTag(int ofAccount) {
        long places = room() / (state.version.finalised() >= 5 ? TAG_BYTES * 5 / 2 : TAG_BYTES * 4);
        return ofAccount < 3 * (places - state.tags.count()) && fitsTagRow();
    }

    public boolean fitsTagRow() {
        return state.tags.count() < get(checkUnlessTrusting(ROW), MOST_TAGS)
                || bytes() + TAG_BYTES <= roomForTraders(14);
    }

    /** For those that are full. They are not counted, but use room that nothing else does, and the kept ones give it back when something wants it. */
    long placesForTagPages(int openPages) {
        return Math.max(0, Math.min(room() / 2, room() - bytes()) / TAG_PAGE_BYTES - openPages);
    }

    /** On a full venue these come out of the fifth of the heap that is not room. */
    long leastPlacesForTagPages() {
        return room() / 32 / TAG_PAGE_BYTES;
    }

    /** Like nonces, they are not counted, and come out of the fifth of the heap that is not room. They take under 4% of the room's size. */
    long placesForKeptTags() {
        return room() / 4_096;
    }

    /** The cover's copies of positions come out of that fifth too. */
    public long bytesForStakes() {
        return room() / 32;
    }

    public void countTags() {
        raise(MOST_TAGS, state.tags.count());
    }

    public boolean fitsTransfer(int spellings) {
        return bytes() + TRANSFER_BYTES * (1 + spellings) <= room();
    }

    /** They may take half of what traders must leave, so no trader can deny them room, and they cannot stop withdrawals. */
    boolean fitsRequestEnd() {
        return bytes() + REQUEST_END_BYTES <= room() * 31 / 32;
    }

    public boolean fitsCapacity(int orders) {
        return bytesAtCapacity(orders) <= room();
    }

    public boolean fitsSession(int id) {
        return fitsId(bytesOfIds(0, Math.max(0, id - state.sessions.highestRow())));
    }

    public boolean fitsAccount(int id) {
        return fitsId(ACCOUNT_BYTES + bytesOfIds(Math.max(0, id - state.accounts.highestRow()), 0));
    }

    /** The highest ID never falls, so one that is far above the others must not take the room that traders need. */
    private boolean fitsId(long more) {
        boolean leaps = activeVersion >= 5 && more > room() / 64;
        return bytes() + more <= (leaps ? room() * 3 / 4 : room());
    }

    /** Counts one more if it fits, and returns whether it did. */
    public boolean addAsset() {
        return bytes(1, 0) <= room() && add(ROW, ASSETS, 1) > 0;
    }

    /** Likewise. A spot book takes nothing that is counted. */
    public boolean addInstrument(boolean perpetual) {
        int more = perpetual ? 1 : 0;
        return bytes(0, more) <= room() && add(ROW, PERPETUALS, more) >= 0;
    }

    /** The heap that leaves traders room for a venue filled to its capacity. */
    public long heapNeededBytes() {
        return bytesAtCapacity(state.venue.checked().capacity()) * 16 / 15 * 5 / 2;
    }

    public long bytes() {
        return bytes(0, 0);
    }

    /** A fenced replica holds two states for a while, and a fifth of the heap is for all else. */
    public long room() {
        long megabytes = get(checkUnlessTrusting(ROW), HEAP);
        return ((megabytes == 0 ? LARGEST_HEAP_MEGABYTES : megabytes) << 20) * 2 / 5;
    }

    private long bytesAtCapacity(int orders) {
        return bytes() + ORDER_BYTES * Math.max(0, orders - get(ROW, MOST_ORDERS));
    }

    private long bytes(int moreAssets, int morePerpetuals) {
        long assets = get(checkUnlessTrusting(ROW), ASSETS) + moreAssets;
        long slabs = OTHER_SLABS + assets + get(ROW, PERPETUALS) + morePerpetuals;
        return ORDER_BYTES * get(ROW, MOST_ORDERS)
                + HOLDING_BYTES * get(ROW, MOST_HOLDINGS)
                + TRANSFER_BYTES
                        * ((long) state.transfers.highestRow()
                                + state.similarTransfers.highestRow()
                                + state.debts.highestRow())
                + TAG_BYTES * get(ROW, MOST_TAGS)
                + STOP_BYTES * get(ROW, MOST_WAITING)
                + state.safeguardRows.bytes()
                + state.choices.bytesOfEach() * state.choices.highestRow()
                + BorneLosses.BYTES * state.losses.count()
                + REQUEST_END_BYTES * state.requestEnds.highestRow()
                + ACCOUNT_BYTES * state.accounts.places.count()
                + SLAB_BYTES * slabs
                + bytesOfIds(state.accounts.highestRow(), state.sessions.highestRow());
    }

    private long bytesOfIds(int accounts, int sessions) {
        return ACCOUNT_ID_BYTES * accounts
                + SESSION_ID_BYTES * sessions
                + (activeVersion >= 5 ? moreBytesOfIds(accounts, sessions) : 0)
                + (activeVersion >= 6 ? RECEIPT_BYTES * sessions : 0);
    }

    private static long moreBytesOfIds(int accounts, int sessions) {
        return MORE_ACCOUNT_ID_BYTES * accounts + MORE_SESSION_ID_BYTES * sessions;
    }

    /** Version 5 counts more for the same state. This says whether every account could still place an order under it. */
    public boolean fitsVersionFive() {
        long claims = Math.max(0, holdings() + state.openOrders.bringingBalances() - mostHoldings);
        long ofIds = moreBytesOfIds(state.accounts.highestRow(), state.sessions.highestRow());
        return fitsForTrader(true, ofIds + HOLDING_BYTES * claims);
    }

    private void raise(Column most, int count) {
        if (count > get(ROW, most)) {
            set(checkUnlessTrusting(ROW), most, count);
            derive(ROW);
        }
    }

    @Override
    protected void derive(int row) {
        mostOrders = get(ROW, MOST_ORDERS);
        mostHoldings = get(ROW, MOST_HOLDINGS);
    }

    @Override
    protected void checkCopies(int from, int to) {
        invariant(
                to <= ROW || mostOrders == get(check(ROW), MOST_ORDERS) && mostHoldings == get(ROW, MOST_HOLDINGS),
                "the footprint's copies match its row");
        invariant(activeVersion == state.version.active(), "the footprint knows the active version");
    }
}
