package meridian.sequencer.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.links.CallDeclinedEncoder;
import meridian.protocol.links.GreetingDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links to and from the cluster file's other sequencers, and other threads' way onto the consensus thread. */
public final class Peers implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

    private final Network network;
    private final Roll roll;
    private final List<Peer> all;
    private final Forks forks;
    private final List<Link> incoming = new ArrayList<>();
    private final Int2ObjectHashMap<Handler> handlers = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<InPlaceHandler> inPlaceHandlers = new Int2ObjectHashMap<>();
    private final LinkMessages messages = new LinkMessages();

    /** Bounded by what is in flight: each task answers or makes one call. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private volatile Thread thread;

    @FunctionalInterface
    public interface Handler {
        /** An exception closes the link, and the peer tries again on another. */
        void onRequest(Link link, PeerFrame request) throws IOException;
    }

    /** For the messages that every entry brings, which are not copied. */
    @FunctionalInterface
    public interface InPlaceHandler {
        /**
         * An exception closes the link.
         *
         * @param message it has just read the frame
         */
        void onMessage(Link link, LinkMessages message, DirectBuffer frame);
    }

    public Peers(Node node, Network network) {
        this(node, network, Lives.NO_LIFE);
    }

    /** @param lastLife that of a process which this one carries on */
    public Peers(Node node, Network network, long lastLife) {
        this.network = network;
        roll = new Roll(node, lastLife);
        handle(GreetingDecoder.TEMPLATE_ID, roll::onGreeting);
        long nowNanos = node.clock().nanoTime();
        all = node.cluster().nodes(NodeRole.SEQUENCER).stream()
                .filter(sequencer -> sequencer.id() != node.config().id())
                .map(sequencer -> new Peer(sequencer.id(), sequencer.extraAddress(), network, roll, nowNanos))
                .toList();
        forks = new Forks(
                roll,
                peersAt(node.site()),
                node.cluster().places().stream()
                        .filter(place -> !place.equals(node.config().site()))
                        .map(place -> peersAt(node.cluster().site(place)))
                        .toList());
        network.listen(node.config().extraAddress(), Wire.PEER, this);
    }

    private List<Peer> peersAt(ClusterConfig place) {
        return all.stream().filter(peer -> place.node(peer.id()).isPresent()).toList();
    }

    public void handle(int template, Handler handler) {
        handlers.put(template, handler);
    }

    public void handleInPlace(int template, InPlaceHandler handler) {
        inPlaceHandlers.put(template, handler);
    }

    public static void decline(Link link, PeerFrame request) {
        request.answer(link, PeerFrame.of(new CallDeclinedEncoder(), noFields -> {}));
    }

    public Roll roll() {
        return roll;
    }

    public List<Peer> all() {
        return all;
    }

    public Forks forks() {
        return forks;
    }

    public Optional<Peer> find(int id) {
        return all.stream().filter(peer -> peer.id() == id).findFirst();
    }

    /** From any thread. Tasks run in order. */
    public void post(Runnable task) {
        tasks.add(task);
        wakeUp();
    }

    /** From any thread. */
    public CompletableFuture<Peer.Answer> call(int id, PeerFrame request) {
        return CompletableFuture.supplyAsync(() -> find(id).orElseThrow().call(request), this::post)
                .thenCompose(answer -> answer);
    }

    /** From any thread: has the consensus duty run another cycle soon. */
    public void wakeUp() {
        if (Thread.currentThread() != thread) {
            network.wakeUp();
        }
    }

    public int runTasks() {
        int work = 0;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll(), work++) {
            task.run();
        }
        return work;
    }

    public void maintain(long nowNanos) {
        thread = Thread.currentThread();
        for (int i = 0; i < all.size(); i++) {
            all.get(i).maintain(nowNanos);
        }
    }

    /** From any thread. The links of the peer whose secret this is end as if its sockets had closed. */
    public void onDeathNotice(long secret) {
        roll.takeDeathNotice(secret).ifPresent(id -> post(() -> hangUpOn(id)));
    }

    private void hangUpOn(int id) {
        for (Link link : incoming) {
            if (Roll.isFrom(id, link)) {
                link.close();
            }
        }
        for (Peer peer : all) {
            if (peer.id() == id) {
                peer.hangUp("it has died");
            }
        }
    }

    /** Ends every conversation, so that nothing said before can be mistaken for something said after. */
    public void hangUpAll() {
        incoming.forEach(Link::close);
        all.forEach(peer -> peer.hangUp("this member is starting again"));
    }

    @Override
    public void onOpen(Link link) {
        incoming.add(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        InPlaceHandler inPlace = inPlaceHandlers.get(messages.read(buffer, offset, length));
        try {
            if (inPlace != null) {
                inPlace.onMessage(link, messages, buffer);
            } else {
                onRequest(link, PeerFrame.read(messages, buffer, offset, length));
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("closing the link from {}: {}", link.remoteAddress(), e.toString());
            link.close();
        }
    }

    private void onRequest(Link link, PeerFrame request) throws IOException {
        Handler handler = request == null ? null : handlers.get(request.template());
        if (handler != null) {
            handler.onRequest(link, request);
        } else if (request != null && request.call() != PeerFrame.NO_ANSWER) {
            decline(link, request); // It is from a newer binary, which must be able to do without.
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        incoming.remove(link);
    }
}
