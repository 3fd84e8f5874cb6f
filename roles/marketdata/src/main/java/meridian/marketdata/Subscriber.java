package meridian.marketdata;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import meridian.core.Core;
import meridian.marketdata.snapshot.Snapshot;
import meridian.marketdata.snapshot.Snapshots;
import meridian.platform.net.Link;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SubscribeDecoder;
import meridian.protocol.sbe.SubscribedEncoder;
import meridian.protocol.sbe.SubscriptionRefusedEncoder;
import meridian.protocol.sbe.UnsubscribeDecoder;
import meridian.protocol.sbe.UnsubscribedEncoder;
import meridian.protocol.soup.MalformedPacketException;
import meridian.replica.serve.Answer;
import meridian.replica.serve.ClientServer;
import meridian.replica.serve.SoupConnection;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.sbe.MessageEncoderFlyweight;

/** One market data connection and its subscriptions. */
final class Subscriber extends SoupConnection {
    private static final int REPLAYS_PER_CYCLE = 8;

    private final Publisher publisher;
    private final Snapshots snapshots;
    private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();
    private final Queue<Subscription> behind = new ArrayDeque<>();
    private final LevelFeed levelFeed = new LevelFeed(this);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
    private CompletableFuture<Snapshot> awaited;
    private Runnable afterSnapshot;

    Subscriber(ClientServer server, Link link, Publisher publisher, Snapshots snapshots) {
        super(server, link);
        this.publisher = publisher;
        this.snapshots = snapshots;
    }

    @Override
    protected boolean onRequest(int templateId, DirectBuffer request, long nowNanos) throws MalformedPacketException {
        return switch (templateId) {
            case SubscribeDecoder.TEMPLATE_ID -> subscribe(decode(new SubscribeDecoder(), request));
            case UnsubscribeDecoder.TEMPLATE_ID -> unsubscribe(decode(new UnsubscribeDecoder(), request));
            default -> throw new MalformedPacketException("market data takes only Subscribe and Unsubscribe");
        };
    }

    @Override
    protected void onAnswered() {
        if (afterSnapshot != null) {
            afterSnapshot.run();
            afterSnapshot = null;
        }
    }

    @Override
    protected int catchUp(long nowNanos) {
        int replays = 0;
        for (int left = behind.size(); left > 0 && replays < REPLAYS_PER_CYCLE && hasRoom(); left--) {
            replays += behind.remove().catchUp(nowNanos);
        }
        return replays;
    }

    @Override
    protected void onClosed() {
        List.copyOf(subscriptions.values()).forEach(this::end);
    }

    void awaitCatchUp(Subscription subscription) {
        behind.add(subscription);
    }

    void send(BookView view, DirectBuffer feedMessage, int offset, int length) {
        if (view == BookView.Orders) {
            send(feedMessage, offset, length);
        } else {
            levelFeed.send(feedMessage, offset, length);
        }
    }

    void onGone(Subscription subscription, long oldestRetained) {
        end(subscription);
        refuse(subscription.instrumentId(), RefusalReason.NoLongerRetained, oldestRetained);
    }

    private boolean subscribe(SubscribeDecoder request) {
        int instrumentId = request.instrumentId();
        BookView view = request.view();
        long from = request.fromNumber();
        boolean knownView = view == BookView.Orders || view == BookView.Levels;
        if (instrumentId < 1 || instrumentId > Core.MAX_INSTRUMENT_ID || !knownView || from < 0) {
            refuse(instrumentId, RefusalReason.InvalidField, 0);
        } else if (subscriptions.containsKey(instrumentId)) {
            refuse(instrumentId, RefusalReason.AlreadySubscribed, 0);
        } else if (from > 0) {
            accept(instrumentId, view, from).start(from);
        } else if (replica.core().instrument(instrumentId) == null) {
            Answer refusal = new Answer(replica);
            refusal.add(new SubscriptionRefusedEncoder())
                    .instrumentId((short) instrumentId)
                    .reason(RefusalReason.UnknownInstrument);
            answer(refusal);
        } else {
            return subscribeFromSnapshot(instrumentId, view);
        }
        return true;
    }

    private boolean subscribeFromSnapshot(int instrumentId, BookView view) {
        if (awaited == null) {
            awaited = snapshots.of(instrumentId, view);
        }
        if (!awaited.isDone()) {
            return false;
        }
        Snapshot snapshot = awaited.join();
        awaited = null;
        Subscription subscription = accept(instrumentId, view, 0);
        afterSnapshot = () -> subscription.start(snapshot.number() + 1);
        answer(snapshot.messages());
        return true;
    }

    private Subscription accept(int instrumentId, BookView view, long from) {
        Subscription subscription = new Subscription(this, instrumentId, view);
        subscriptions.put(instrumentId, subscription);
        publisher.add(subscription);
        reply(new SubscribedEncoder()
                .wrapAndApplyHeader(reply, 0, header)
                .instrumentId((short) instrumentId)
                .view(view)
                .fromNumber(from));
        return subscription;
    }

    private boolean unsubscribe(UnsubscribeDecoder request) {
        Subscription subscription = subscriptions.get(request.instrumentId());
        if (subscription != null) {
            end(subscription);
        }
        reply(new UnsubscribedEncoder().wrapAndApplyHeader(reply, 0, header).instrumentId(request.instrumentId()));
        return true;
    }

    private void end(Subscription subscription) {
        subscription.stop();
        subscriptions.remove(subscription.instrumentId());
        publisher.remove(subscription);
    }

    private void refuse(int instrumentId, RefusalReason reason, long oldestNumber) {
        reply(new SubscriptionRefusedEncoder()
                .wrapAndApplyHeader(reply, 0, header)
                .instrumentId((short) instrumentId)
                .reason(reason)
                .oldestNumber(oldestNumber));
    }

    private void reply(MessageEncoderFlyweight message) {
        send(reply, 0, MessageHeaderEncoder.ENCODED_LENGTH + message.encodedLength());
    }
}
