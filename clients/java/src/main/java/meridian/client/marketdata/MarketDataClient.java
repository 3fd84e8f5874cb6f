package meridian.client.marketdata;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.client.connection.SoupReplicaConnection;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.ConflatedLevelsDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.SnapshotEndDecoder;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.protocol.sbe.SubscribeEncoder;
import meridian.protocol.sbe.SubscribedDecoder;
import meridian.protocol.sbe.SubscriptionRefusedDecoder;
import meridian.protocol.sbe.UnsubscribeEncoder;
import meridian.protocol.sbe.UnsubscribedDecoder;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A subscriber that outlives its connections: at another front end it resumes each instrument from its next number. It
 * has no thread. Poll its network and call {@link #doWork} in turn, and make all other calls from that thread.
 */
public final class MarketDataClient extends SoupReplicaConnection {
    public static final long FROM_SNAPSHOT = 0;

    // Every numbered message has these two in the same place.
    private static final int INSTRUMENT_OFFSET =
            Envelope.HEADER_BYTES + SnapshotEndDecoder.instrumentIdEncodingOffset();
    private static final int NUMBER_OFFSET = Envelope.HEADER_BYTES + SnapshotEndDecoder.numberEncodingOffset();

    private static final class Subscription {
        final int instrumentId;
        final BookView view;
        final FeedRecord held = new FeedRecord();
        long next;
        long nextToPassOn;
        /** In which that number was last accepted. */
        long timeline;

        Subscription(int instrumentId, BookView view, long next, long timeline) {
            this.instrumentId = instrumentId;
            this.timeline = timeline;
            this.view = view;
            this.next = nextToPassOn = next;
        }
    }

    private final MarketDataListener listener;
    private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();

    /** Until an Unsubscribe is answered, what comes for its instrument belongs to the old subscription. */
    private final Int2IntCounterMap unsubscribing = new Int2IntCounterMap(0);

    /** Those that have had a message on this connection since it last said that all are whole. */
    private final Set<Subscription> inRecord = new LinkedHashSet<>();

    private boolean goesByRecord;

    public MarketDataClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> replicas,
            int sessionId,
            String password,
            MarketDataListener listener) {
        super(network, clock, replicas, sessionId, password, listener);
        this.listener = listener;
    }

    /**
     * Before it connects. It then keeps a record's messages until they have all come, so that between two polls of the network a book is as it
     * really stood. That adds no delay, except up to half a second on a quiet book at a front end of release 0.5.0.
     */
    public MarketDataClient byRecord() {
        goesByRecord = true;
        return this;
    }

    /** @param fromNumber the first message wanted, or {@link #FROM_SNAPSHOT}; in the conflated view, the lowest number wanted */
    public void subscribe(int instrumentId, BookView view, long fromNumber) {
        subscribe(instrumentId, view, fromNumber, "");
    }

    /** For a program that has restarted, and has kept {@link #nextNumber} and {@link #timeline}. */
    public void subscribe(int instrumentId, BookView view, long fromNumber, String timeline) {
        if (instrumentId != (short) instrumentId || subscriptions.containsKey(instrumentId)) {
            throw new IllegalArgumentException("instrument " + instrumentId + " is out of range or subscribed to");
        }
        Subscription subscription = new Subscription(
                instrumentId, view, fromNumber, TimelineName.parse(TimelineName.requireValid(timeline)));
        subscriptions.put(instrumentId, subscription);
        if (connected()) {
            sendSubscribe(instrumentId, subscription);
        }
    }

    public void unsubscribe(int instrumentId) {
        if (subscriptions.remove(instrumentId) != null && connected()) {
            unsubscribing.incrementAndGet(instrumentId);
            send(request(new UnsubscribeEncoder()).instrumentId((short) instrumentId));
        }
    }

    /** The number that the instrument's next message will have, or 0 without a subscription or a whole snapshot. */
    public long nextNumber(int instrumentId) {
        Subscription subscription = subscriptions.get(instrumentId);
        return subscription == null ? 0 : subscription.nextToPassOn;
    }

    /** The timeline that {@link #nextNumber} counts in, or an empty text if that is unknown. */
    public String timeline(int instrumentId) {
        Subscription subscription = subscriptions.get(instrumentId);
        return subscription == null || subscription.timeline == TimelineName.NONE
                ? ""
                : TimelineName.format(subscription.timeline);
    }

    @Override
    protected void sendClock(long millis) {
        DirectBuffer packet = new Notice(Notice.Code.AS_OF, millis, "").encode();
        sendFrame(packet, 0, packet.capacity());
    }

    @Override
    protected void resume() {
        unsubscribing.clear();
        inRecord.clear();
        if (goesByRecord) {
            DirectBuffer packet = new Notice(Notice.Code.WHOLE, 0, "").encode();
            sendFrame(packet, 0, packet.capacity());
        }
        subscriptions.forEachInt(this::sendSubscribe);
    }

    @Override
    protected void onWhole() {
        List<Subscription> whole = List.copyOf(inRecord);
        inRecord.clear();
        whole.forEach(this::release);
    }

    /** It also ends a record whose last message came on an earlier connection, or while other feeds were still catching up. */
    @Override
    protected void onProof() {
        if (goesByRecord) {
            for (Subscription subscription : List.copyOf(subscriptions.values())) {
                if (upToDateAsOfNanos() - subscription.held.receivedNanos() > 0) {
                    release(subscription);
                }
            }
        }
    }

    private void take(Subscription subscription, int templateId, DirectBuffer message, int offset, int length) {
        if (!goesByRecord || isWholeByItself(templateId)) {
            subscription.nextToPassOn = subscription.next;
            listener.onMessage(subscription.instrumentId, message, offset, length);
            return;
        }
        try {
            if (subscription.held.sequence() != Envelope.sequence(message, offset)) {
                release(subscription);
            }
        } finally {
            subscription.held.add(message, offset, length, clock.nanoTime());
            inRecord.add(subscription);
        }
    }

    /** A book is not complete during a snapshot. */
    private static boolean isWholeByItself(int templateId) {
        return templateId == SnapshotStartDecoder.TEMPLATE_ID
                || templateId == SnapshotEntryDecoder.TEMPLATE_ID
                || templateId == SnapshotEndDecoder.TEMPLATE_ID
                || templateId == ConflatedLevelsDecoder.TEMPLATE_ID;
    }

    private void release(Subscription subscription) {
        try {
            if (subscription.held.count() > 0 && subscription.equals(subscriptions.get(subscription.instrumentId))) {
                subscription.nextToPassOn += subscription.held.count();
                listener.onRecord(subscription.instrumentId, subscription.held);
            }
        } finally {
            subscription.held.clear();
        }
    }

    @Override
    protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
        listener.onReceived(replica(), message, offset, length);
        int instrumentId = instrumentOf(templateId, message, offset);
        Subscription subscription = subscriptions.get(instrumentId);
        if (templateId == UnsubscribedDecoder.TEMPLATE_ID) {
            unsubscribing.decrementAndGet(instrumentId);
        } else if (!hasLink() || subscription == null || unsubscribing.get(instrumentId) > 0) {
            return;
        } else if (templateId == SubscriptionRefusedDecoder.TEMPLATE_ID) {
            var refusal =
                    new SubscriptionRefusedDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder());
            subscriptions.remove(instrumentId);
            listener.onRefused(instrumentId, refusal.reason(), refusal.oldestNumber());
        } else if (templateId == SubscribedDecoder.TEMPLATE_ID) {
            subscription.timeline = connectedTimeline();
        } else {
            if (advance(subscription, templateId, message, offset)) {
                take(subscription, templateId, message, offset, length);
            } else {
                moveOn("instrument " + instrumentId + " did not continue with number " + subscription.next);
            }
        }
    }

    private static boolean advance(Subscription subscription, int templateId, DirectBuffer message, int offset) {
        if (templateId == SnapshotStartDecoder.TEMPLATE_ID || templateId == SnapshotEntryDecoder.TEMPLATE_ID) {
            return subscription.next == FROM_SNAPSHOT;
        }
        long number = message.getLong(offset + NUMBER_OFFSET, LITTLE_ENDIAN);
        boolean inTurn = switch (templateId) {
            case SnapshotEndDecoder.TEMPLATE_ID -> subscription.next == FROM_SNAPSHOT;
            case ConflatedLevelsDecoder.TEMPLATE_ID -> subscription.next <= number;
            default -> subscription.next == number;
        };
        if (inTurn) {
            subscription.next = number + 1;
        }
        return inTurn;
    }

    private static int instrumentOf(int templateId, DirectBuffer message, int offset) {
        return switch (templateId) {
            case SubscribedDecoder.TEMPLATE_ID,
                    UnsubscribedDecoder.TEMPLATE_ID,
                    SubscriptionRefusedDecoder.TEMPLATE_ID,
                    SnapshotEntryDecoder.TEMPLATE_ID -> message.getShort(offset + Envelope.HEADER_BYTES, LITTLE_ENDIAN);
            default -> message.getShort(offset + INSTRUMENT_OFFSET, LITTLE_ENDIAN);
        };
    }

    private void sendSubscribe(int instrumentId, Subscription subscription) {
        send(request(new SubscribeEncoder())
                .instrumentId((short) instrumentId)
                .view(subscription.view)
                .fromNumber(subscription.next)
                .timeline(subscription.timeline));
    }
}
