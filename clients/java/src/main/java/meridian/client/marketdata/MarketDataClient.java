package meridian.client.marketdata;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.net.InetSocketAddress;
import java.util.List;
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
        final BookView view;
        long next;
        /** In which that number was last accepted. */
        long timeline;

        Subscription(BookView view, long next, long timeline) {
            this.timeline = timeline;
            this.view = view;
            this.next = next;
        }
    }

    private final MarketDataListener listener;
    private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();

    /** Until an Unsubscribe is answered, what comes for its instrument belongs to the old subscription. */
    private final Int2IntCounterMap unsubscribing = new Int2IntCounterMap(0);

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

    /** @param fromNumber the first message wanted, or {@link #FROM_SNAPSHOT}; in the conflated view, the lowest number wanted */
    public void subscribe(int instrumentId, BookView view, long fromNumber) {
        subscribe(instrumentId, view, fromNumber, "");
    }

    /** For a program that has restarted, and has kept {@link #nextNumber} and {@link #timeline}. */
    public void subscribe(int instrumentId, BookView view, long fromNumber, String timeline) {
        if (instrumentId != (short) instrumentId || subscriptions.containsKey(instrumentId)) {
            throw new IllegalArgumentException("instrument " + instrumentId + " is out of range or subscribed to");
        }
        Subscription subscription =
                new Subscription(view, fromNumber, TimelineName.parse(TimelineName.requireValid(timeline)));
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
        return subscription == null ? 0 : subscription.next;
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
        subscriptions.forEachInt(this::sendSubscribe);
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
                listener.onMessage(instrumentId, message, offset, length);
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
