package meridian.frontend.feeds;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import meridian.frontend.common.ClientQueries;
import meridian.frontend.common.Cursor;
import meridian.frontend.common.SoupConnection;
import meridian.frontend.feeds.snapshot.Snapshot;
import meridian.frontend.feeds.snapshot.Snapshots;
import meridian.platform.net.Link;
import meridian.protocol.Envelope;
import meridian.protocol.StreamHistory;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SubscribeDecoder;
import meridian.protocol.sbe.SubscribedEncoder;
import meridian.protocol.sbe.SubscriptionRefusedEncoder;
import meridian.protocol.sbe.UnsubscribeDecoder;
import meridian.protocol.sbe.UnsubscribedEncoder;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** One market data connection and its subscriptions. */
final class Subscriber extends SoupConnection {
    private static final int TURNS_PER_CYCLE = 512;

    private final Feeds feeds;
    private final ClientQueries queries;
    private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();
    private final Queue<Subscription> withNews = new ArrayDeque<>(1);

    // What the oldest request waits for. Later ones wait behind it, so a connection costs one copy of a book at a time.
    private Snapshots.Claim awaitedSnapshot;
    private ConflatedBook awaitedBook;
    private FullSubscription newest;
    private boolean awaitsListing;
    private boolean followsConflated;
    private boolean hasSentSinceCaughtUp;

    Subscriber(Feeds feeds, Link link) {
        super(feeds, link);
        this.feeds = feeds;
        queries = new ClientQueries(this, feeds);
    }

    @Override
    protected boolean onRequest(int templateId, DirectBuffer request, long nowNanos) throws MalformedPacketException {
        if ((newest != null && newest.isInSnapshot()) || queries.awaitsAnswer()) {
            return false;
        }
        boolean served = switch (templateId) {
            case SubscribeDecoder.TEMPLATE_ID ->
                subscribe(decode(new SubscribeDecoder(), request, SubscribeDecoder.timelineEncodingOffset()));
            case UnsubscribeDecoder.TEMPLATE_ID -> unsubscribe(decode(new UnsubscribeDecoder(), request));
            default -> queries.ask(templateId, request, nowNanos);
        };
        awaitsListing &= !served;
        return served;
    }

    @Override
    protected int catchUp(long nowNanos) {
        int work = 0;
        // A busy book has turn after turn, so that what it is sent in a second does not depend on the number of cycles.
        for (int turns = 0, before = -1; work > before && turns < TURNS_PER_CYCLE; ) {
            before = work;
            for (int left = withNews.size(); left > 0 && turns++ < TURNS_PER_CYCLE && makeRoom(); left--) {
                work += withNews.remove().takeTurn(nowNanos) ? 1 : 0;
            }
        }
        hasSentSinceCaughtUp |= work > 0;
        if (!withNews.isEmpty()) {
            serveSoon();
        } else if (hasSentSinceCaughtUp) {
            hasSentSinceCaughtUp = false;
            onEndOfRecords(); // Each feed was sent all that was here, and clients are served between records.
        }
        return work;
    }

    @Override
    protected long oldestUnsentNanos() {
        long oldest = hasWaitingRequest(Subscriber::resumesAFeed) ? Cursor.UNKNOWN_AGE : Cursor.NOTHING_UNSENT;
        for (Subscription subscription : withNews) {
            oldest = Math.min(oldest, subscription.oldestUnsentNanos());
        }
        return followsConflated ? Math.min(oldest, feeds.conflation().oldestUntoldNanos()) : oldest;
    }

    private static boolean resumesAFeed(DirectBuffer request) {
        int fromNumber = Envelope.HEADER_BYTES + SubscribeDecoder.fromNumberEncodingOffset();
        return Envelope.templateId(request, 0) == SubscribeDecoder.TEMPLATE_ID
                && request.capacity() >= fromNumber + Long.BYTES
                && request.getLong(fromNumber) != 0;
    }

    @Override
    protected void onClosed() {
        subscriptions.values().forEach(Subscription::end);
        if (awaitedBook != null) {
            feeds.conflation().release(awaitedBook, owner());
        }
        if (awaitedSnapshot != null) {
            awaitedSnapshot.release();
        }
    }

    long venueNanos() {
        return feeds.replicas().venueNanos();
    }

    int account() {
        return owner();
    }

    /** Returns whether there was nothing else to send. */
    boolean awaitTurn(Subscription subscription) {
        withNews.add(subscription);
        serveSoon();
        return withNews.size() == 1;
    }

    void end(int instrumentId) {
        Subscription subscription = subscriptions.remove(instrumentId);
        if (subscription != null) {
            subscription.end();
        }
    }

    void refuse(int instrumentId, RefusalReason reason, long oldestNumber) {
        Packets reply = new Packets(Packets.sizeOf(SubscriptionRefusedEncoder.BLOCK_LENGTH));
        reply.add(new SubscriptionRefusedEncoder())
                .instrumentId((short) instrumentId)
                .reason(reason)
                .oldestNumber(oldestNumber);
        send(reply);
    }

    private boolean subscribe(SubscribeDecoder request) {
        int instrumentId = request.instrumentId();
        BookView view = request.view();
        long from = request.fromNumber();
        boolean knownView = view == BookView.Orders || view == BookView.Levels || view == BookView.Conflated;
        if (instrumentId < 1 || instrumentId > Feeds.MAX_INSTRUMENT_ID || !knownView || from < 0) {
            refuse(instrumentId, RefusalReason.InvalidField, 0);
        } else if (subscriptions.containsKey(instrumentId)) {
            refuse(instrumentId, RefusalReason.AlreadySubscribed, 0);
        } else if (awaitsListing
                && !feeds.book(instrumentId).isKnownToBeListed()
                && !feeds.isUpToDateAsOf(requestReceivedNanos())) {
            return false;
        } else {
            long named = request.timeline() == TimelineName.NONE ? requestedTimeline() : request.timeline();
            boolean mayHoldLostMessages = from > 1 && named != timeline();
            return mayHoldLostMessages ? resume(instrumentId, view, from, named) : start(instrumentId, view, from);
        }
        return true;
    }

    /** For a subscriber whose numbers are from another timeline, or that does not say. */
    private boolean resume(int instrumentId, BookView view, long from, long named) {
        Book book = feeds.book(instrumentId);
        StreamHistory history = book.history(instrumentId, feeds.replicas());
        if (history == null) {
            return false;
        }
        boolean unnamedAndAhead = named == TimelineName.NONE
                && !history.isInDoubt(named, from)
                && from > book.lastNumber() + 1
                && !history.ends().isEmpty();
        OptionalLong lostAfter =
                unnamedAndAhead ? OptionalLong.of(history.lastBeforeTimeline()) : history.lostAfter(named, from);
        if (lostAfter.isEmpty()) {
            return start(instrumentId, view, from);
        }
        if (book.lastNumber() < 0 || !feeds.isUpToDateAsOf(requestReceivedNanos())) {
            return false; // The subscriber may only be ahead of this front end.
        }
        boolean cannotTell = history.cannotTell(named, from, book.lastNumber());
        tell(new Notice(
                cannotTell ? Notice.Code.TIMELINE_REQUIRED : Notice.Code.HISTORY_LOST,
                lostAfter.getAsLong(),
                (cannotTell ? "no timeline is named" : "history was lost") + ": the venue cannot vouch for message "
                        + (from - 1) + " of instrument " + instrumentId + ". Start again from a snapshot"));
        // One that knows nothing of timelines knows how to recover from the older reason.
        refuse(
                instrumentId,
                named == TimelineName.NONE ? RefusalReason.NoLongerRetained : RefusalReason.HistoryLost,
                0);
        return true;
    }

    private boolean start(int instrumentId, BookView view, long from) {
        if (view == BookView.Conflated) {
            return subscribeConflated(instrumentId, from);
        } else if (from == 0) {
            return subscribeFromSnapshot(instrumentId, view);
        } else {
            accept(new FullSubscription(this, instrumentId, feeds.book(instrumentId), view, null, from), view, from);
        }
        return true;
    }

    private boolean subscribeFromSnapshot(int instrumentId, BookView view) {
        if (awaitedSnapshot == null) {
            awaitedSnapshot = feeds.snapshots().claim(instrumentId, view, owner(), this::dropAsTooSlow);
        }
        Snapshot snapshot = awaitedSnapshot.snapshot();
        if (snapshot == null) {
            return false;
        }
        Snapshots.Claim claim = awaitedSnapshot;
        awaitedSnapshot = null;
        if (snapshot.refusal() != null) {
            claim.release();
            if (snapshot.refusal() == RefusalReason.UnknownInstrument) {
                return refuseAsUnknown(instrumentId);
            }
            refuse(instrumentId, snapshot.refusal(), 0);
        } else {
            Book book = feeds.book(instrumentId);
            newest = new FullSubscription(this, instrumentId, book, view, claim, snapshot.number() + 1);
            accept(newest, view, 0);
        }
        return true;
    }

    private boolean subscribeConflated(int instrumentId, long from) {
        if (awaitedBook == null) {
            awaitedBook = feeds.conflation().take(instrumentId, owner());
        }
        ConflatedBook book = awaitedBook;
        if (!book.isLoaded()) {
            return false;
        }
        awaitedBook = null;
        if (book.number() == 0 && from == 0) {
            feeds.conflation().release(book, owner());
            return refuseAsUnknown(instrumentId);
        }
        followsConflated = true;
        accept(new ConflatedSubscription(this, feeds.conflation(), book, from), BookView.Conflated, from);
        return true;
    }

    /** A refusal is final, and the listing may be on its way. So the first time, the request waits and is tried again. */
    private boolean refuseAsUnknown(int instrumentId) {
        if (!awaitsListing) {
            awaitsListing = true;
            return false;
        }
        refuse(instrumentId, RefusalReason.UnknownInstrument, 0);
        return true;
    }

    private void accept(Subscription subscription, BookView view, long from) {
        subscriptions.put(subscription.instrumentId, subscription);
        Packets reply = new Packets(Packets.sizeOf(SubscribedEncoder.BLOCK_LENGTH));
        reply.add(new SubscribedEncoder())
                .instrumentId((short) subscription.instrumentId)
                .view(view)
                .fromNumber(from);
        send(reply);
        subscription.onNews();
    }

    private boolean unsubscribe(UnsubscribeDecoder request) {
        end(request.instrumentId());
        Packets reply = new Packets(Packets.sizeOf(UnsubscribedEncoder.BLOCK_LENGTH));
        reply.add(new UnsubscribedEncoder()).instrumentId(request.instrumentId());
        send(reply);
        return true;
    }
}
