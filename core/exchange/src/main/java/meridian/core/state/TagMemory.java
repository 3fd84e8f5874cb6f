package meridian.core.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import meridian.core.state.TagPages.Kind;
import meridian.core.store.HashIndex;
import meridian.core.store.Layout;
import meridian.core.store.Table;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;

/**
 * What became of the tags that no open order has, and the references of moves of funds, as entries on {@link TagPages}.
 *
 * <p>An entry has a <i>fingerprint</i> of 72 bits in place of its tag's text. That fills its first word and begins the second, where its
 * form follows. Only an account's own tags are compared, so nobody gains by finding two with one fingerprint.
 */
public final class TagMemory implements TagPages.Entries {
    private static final Hasher64 FIRST_HASH = Hashing.komihash5_0(1);
    private static final Hasher64 SECOND_HASH = Hashing.komihash5_0(2);

    // The forms. Stored state has their numbers, and the places of their fields.
    private static final int REJECTED = 0;
    private static final int RENAMED = 1;
    private static final int UNTRADED = 2;
    private static final int MOVE = 3;
    /** An order that has traded or been renamed, or whose numbers are too great for the short form. */
    private static final int WHOLE = 4;
    /** A rejection, and then the words of the tag that its request named. */
    private static final int REJECTED_REPLACE = 5;

    private static final int SHORT_WORDS = 4;
    private static final int WHOLE_WORDS = 7;

    /** Some bits of one of an entry's words. It is a record because the compiler trusts a record's fields to be constant. */
    private record Field(int word, int shift, int bits) {
        Field next(int nextBits) {
            return new Field(word, shift + bits, nextBits);
        }

        long pack(long value) {
            return (value & (-1L >>> -bits)) << shift;
        }

        long pack(boolean flag) {
            return pack(flag ? 1 : 0);
        }
    }

    private static final Field PRINT_END = new Field(1, 0, 8);
    private static final Field FORM = PRINT_END.next(3);

    private static final Field INSTRUMENT = FORM.next(Layout.SHORT_ID_BITS);
    private static final Field SELLS = INSTRUMENT.next(1);
    private static final Field AT_MARKET = SELLS.next(1);
    private static final Field REDUCE_ONLY = AT_MARKET.next(1);
    private static final Field PRICE = REDUCE_ONLY.next(Layout.AMOUNT_BITS);
    private static final Field CANCELLED = new Field(2, 0, Layout.AMOUNT_BITS);
    private static final Field REF_LOW = CANCELLED.next(24);
    private static final Field ID_LOW = new Field(3, 0, 48);
    private static final Field TIME_IN_FORCE = ID_LOW.next(Layout.ENUM_BITS);
    private static final Field REF_MIDDLE = TIME_IN_FORCE.next(13);
    private static final Field FILLED = new Field(4, 0, Layout.AMOUNT_BITS);
    private static final Field WAS_RENAMED = FILLED.next(1);
    private static final Field ID_HIGH = new Field(6, 0, 16);
    private static final Field REF_HIGH = ID_HIGH.next(27);
    private static final int SHORT_REF_BITS = REF_LOW.bits + REF_MIDDLE.bits;

    private static final Field REASON = FORM.next(Byte.SIZE);
    private static final Field DETAIL = REASON.next(1);
    private static final Field FAULTY_TAG = DETAIL.next(Short.SIZE);

    private static final Field FROM = FORM.next(Layout.ID_BITS);
    private static final Field TO = FROM.next(Layout.ID_BITS);
    private static final Field ASSET = TO.next(Layout.SHORT_ID_BITS);

    final TagPages pages;

    private final State state;
    private final HashIndex index;
    private final Account owner;
    private final Order open;
    private int count;

    // The fingerprint in hand.
    private long print;
    private long printEnd;

    TagMemory(State state) {
        this.state = state;
        pages = state.store.add(new TagPages(state, this));
        index = new HashIndex(state.store);
        owner = new Account(state.accounts);
        open = new Order(state.orders);
    }

    /** Of tags and references. */
    public int count() {
        return count;
    }

    public long bytes() {
        return Footprint.TAG_PAGE_BYTES * pages.count();
    }

    public long percentQueued() {
        return pages.percentQueued();
    }

    /** Whether the account may take one more tag or reference, which will then be remembered for five minutes whatever else comes. */
    public boolean hasPlace(int account, boolean closes) {
        return pages.hasPlace(account, closes);
    }

    /** The account must not have the tag, or only for the same rejection without a place. */
    public void addRejection(Session session, Tag tag, TagOutcome outcome) {
        takePrint(session.account(), tag);
        long fields = REASON.pack(outcome.rejection.value())
                | DETAIL.pack(outcome.detail)
                | FAULTY_TAG.pack(outcome.faultyTag);
        Kind kind = outcome.isUnplaced ? Kind.UNPLACED : Kind.UNTRADED;
        int form = outcome.original.isEmpty() ? REJECTED : REJECTED_REPLACE;
        int at = begin(session.id(), kind, form, fields, outcome.allowed, outcome.actual);
        for (int word = SHORT_WORDS; word < wordsOf(form); word++) {
            pages.write(at + word, outcome.original.words[word - SHORT_WORDS]);
        }
        finish(at);
    }

    /** Null unless the account has made a move with this one's reference. */
    public RejectReason whyUsed(int account, MoveFundsDecoder move) {
        takePrint(account, move.reference(), 0, 0, 0);
        int at = find(account, true, 0);
        if (at == HashIndex.NONE) {
            return null;
        }
        boolean isSame = get(at, FROM) == move.fromAccountId()
                && get(at, TO) == move.toAccountId()
                && get(at, ASSET) == move.assetId()
                && pages.read(at + 2) == move.amount();
        return isSame ? RejectReason.DuplicateReference : RejectReason.ReferenceConflict;
    }

    public void addMove(Session session, MoveFundsDecoder move) {
        takePrint(session.account(), move.reference(), 0, 0, 0);
        long fields = FROM.pack(move.fromAccountId()) | TO.pack(move.toAccountId()) | ASSET.pack(move.assetId());
        finish(begin(session.id(), Kind.MOVES, MOVE, fields, move.amount(), 0));
    }

    /** For the tag that an order has had until now, and goes on without. */
    void addRenamed(Order order, Tag tag) {
        takePrint(order.account(), tag);
        finish(begin(order.session(), kind(order.filled()), RENAMED, 0, order.orderRef(), 0));
    }

    /** Another tag for an order that has ended. The account must not have it. */
    public void addName(int account, Tag tag, TagOutcome order) {
        addEnded(account, tag, order, false);
    }

    void addEnded(int account, Tag tag, TagOutcome order, boolean wasRenamed) {
        takePrint(account, tag);
        long idHigh = order.orderId >>> ID_LOW.bits;
        long refHigh = order.orderRef >>> SHORT_REF_BITS;
        boolean isWhole = wasRenamed || (order.filled | idHigh | refHigh) != 0;
        int at = begin(
                order.session,
                kind(order.filled),
                isWhole ? WHOLE : UNTRADED,
                INSTRUMENT.pack(order.instrument)
                        | SELLS.pack(order.sells)
                        | AT_MARKET.pack(order.type == OrderType.Market)
                        | REDUCE_ONLY.pack(order.reduceOnly)
                        | PRICE.pack(order.price),
                CANCELLED.pack(order.cancelled) | REF_LOW.pack(order.orderRef),
                ID_LOW.pack(order.orderId)
                        | TIME_IN_FORCE.pack(order.timeInForce.value())
                        | REF_MIDDLE.pack(order.orderRef >>> REF_LOW.bits));
        if (isWhole) {
            pages.write(at + 4, FILLED.pack(order.filled) | WAS_RENAMED.pack(wasRenamed));
            pages.write(at + 5, order.filledValue);
            pages.write(at + 6, ID_HIGH.pack(idHigh) | REF_HIGH.pack(refHigh));
        }
        finish(at);
    }

    /** Returns whether the account has the tag. An order's earlier tags count only for as long as the order is known. */
    boolean lookUp(int account, Tag tag, TagOutcome into) {
        takePrint(account, tag);
        boolean isKnown = false;
        for (int others = 0; ; others++) {
            int at = find(account, false, others);
            if (at == HashIndex.NONE) {
                return isKnown;
            }
            if (get(at, FORM) == REJECTED || get(at, FORM) == REJECTED_REPLACE) {
                RejectReason reason = RejectReason.get((short) get(at, REASON));
                into.setRejection(
                        reason, get(at, DETAIL), pages.read(at + 2), pages.read(at + 3), (int) get(at, FAULTY_TAG));
                for (int word = SHORT_WORDS; word < words(at); word++) {
                    into.original.words[word - SHORT_WORDS] = pages.read(at + word);
                }
                into.isUnplaced = pages.isUnplacedAt(at);
                if (!into.isUnplaced) {
                    return true;
                }
                isKnown = true; // It may have been given a place since.
            } else if (get(at, FORM) != RENAMED) {
                readEnded(at, into);
                return true;
            } else if (follow(account, pages.sessionAt(at), pages.read(at + 2), into)) {
                return true;
            }
        }
    }

    /** For reading ahead. */
    void want(int account, Tag tag) {
        index.want(HashIndex.hash(startOfPrint(account, tag.words[0], tag.words[1], tag.words[2], tag.words[3])));
    }

    void onTick() {
        pages.onTick();
    }

    @Override
    public void onArrived(int from, int to) {
        fetchPlaces(from, to);
        for (int at = from; at < to; at += words(at)) {
            finish(at);
        }
    }

    @Override
    public void onLeaving(int from, int to) {
        fetchPlaces(from, to);
        for (int at = from; at < to; at += words(at)) {
            count--;
            index.remove(HashIndex.hash(pages.read(at)), at);
            if (wasRenamed(at)) {
                index.remove(hashOfOrder(pages.sessionAt(at), orderRef(at)), at);
            }
        }
    }

    /** So that the cache misses of a page's entries overlap. */
    private void fetchPlaces(int from, int to) {
        for (int at = from; at < to; at += words(at)) {
            index.want(HashIndex.hash(pages.read(at)));
        }
        state.store.wanted.fetch();
    }

    private void takePrint(int account, Tag tag) {
        takePrint(account, tag.words[0], tag.words[1], tag.words[2], tag.words[3]);
    }

    private void takePrint(int account, long first, long second, long third, long fourth) {
        print = startOfPrint(account, first, second, third, fourth);
        printEnd = PRINT_END.pack(
                SECOND_HASH.hashLongLongLongToLong(SECOND_HASH.hashLongLongToLong(first, second), third, fourth));
    }

    private static long startOfPrint(int account, long first, long second, long third, long fourth) {
        return FIRST_HASH.hashLongLongLongToLong(
                FIRST_HASH.hashLongLongLongToLong(account, first, second), third, fourth);
    }

    /** The address of the account's entry with the fingerprint in hand that comes after so many others, or {@code NONE}. */
    private int find(int account, boolean isMove, int others) {
        long hash = HashIndex.hash(print);
        int toPass = others;
        for (int tried = 0; ; tried++) {
            int at = index.find(hash, tried);
            if (at == HashIndex.NONE
                    || (pages.read(pages.checked(at)) == print
                            && get(at, PRINT_END) == printEnd
                            && (get(at, FORM) == MOVE) == isMove
                            && pages.accountAt(at) == account
                            && toPass-- == 0)) {
                return at;
            }
        }
    }

    /** Finds an order that has been renamed, be it open or ended. */
    private boolean follow(int account, int session, long orderRef, TagOutcome into) {
        if (state.openOrders.find(owner.moveTo(account), session, orderRef, open)) {
            state.tags.read(open.tag(), into);
            return true;
        }
        for (int tried = 0; ; tried++) {
            int at = index.find(hashOfOrder(session, orderRef), tried);
            if (at == HashIndex.NONE) {
                return false;
            }
            if (wasRenamed(pages.checked(at)) && pages.sessionAt(at) == session && orderRef(at) == orderRef) {
                readEnded(at, into);
                return true;
            }
        }
    }

    private void readEnded(int at, TagOutcome order) {
        boolean isWhole = get(at, FORM) == WHOLE;
        order.rejection = null;
        order.isOpen = false;
        order.textRow = Table.NONE;
        order.orderId = get(at, ID_LOW) | (isWhole ? get(at, ID_HIGH) << ID_LOW.bits : 0);
        order.session = pages.sessionAt(at);
        order.orderRef = orderRef(at);
        order.instrument = (int) get(at, INSTRUMENT);
        order.sells = (int) get(at, SELLS);
        order.type = get(at, AT_MARKET) != 0 ? OrderType.Market : OrderType.Limit;
        order.timeInForce = TimeInForce.get((short) get(at, TIME_IN_FORCE));
        order.reduceOnly = get(at, REDUCE_ONLY) != 0;
        order.price = get(at, PRICE);
        order.cancelled = get(at, CANCELLED);
        order.filled = isWhole ? get(at, FILLED) : 0;
        order.filledValue = isWhole ? pages.read(at + 5) : 0;
    }

    /** Writes an entry's first four words, with the fingerprint in hand, and returns its address. */
    private int begin(int session, Kind kind, int form, long fields, long third, long fourth) {
        int at = pages.reserve(session, kind, wordsOf(form));
        pages.write(at, print);
        pages.write(at + 1, printEnd | FORM.pack(form) | fields);
        pages.write(at + 2, third);
        pages.write(at + 3, fourth);
        return at;
    }

    private void finish(int at) {
        count++;
        index.add(HashIndex.hash(pages.read(at)), at);
        if (wasRenamed(at)) {
            index.add(hashOfOrder(pages.sessionAt(at), orderRef(at)), at);
        }
    }

    private long orderRef(int at) {
        long high = get(at, FORM) == WHOLE ? get(at, REF_HIGH) : 0;
        return get(at, REF_LOW) | (get(at, REF_MIDDLE) << REF_LOW.bits) | (high << SHORT_REF_BITS);
    }

    private boolean wasRenamed(int at) {
        return get(at, FORM) == WHOLE && get(at, WAS_RENAMED) != 0;
    }

    private int words(int at) {
        return wordsOf(get(at, FORM));
    }

    private static int wordsOf(long form) {
        return form == WHOLE ? WHOLE_WORDS : form == REJECTED_REPLACE ? SHORT_WORDS + Tag.WORDS : SHORT_WORDS;
    }

    private long get(int at, Field field) {
        return (pages.read(at + field.word) >>> field.shift) & (-1L >>> -field.bits);
    }

    private static Kind kind(long filled) {
        return filled == 0 ? Kind.UNTRADED : Kind.TRADED;
    }

    private static long hashOfOrder(int session, long orderRef) {
        return HashIndex.hash((orderRef << Layout.ID_BITS) | session);
    }
}
