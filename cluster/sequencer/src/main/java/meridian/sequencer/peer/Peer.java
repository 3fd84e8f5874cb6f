package meridian.sequencer.peer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.links.GreetedDecoder;
import meridian.protocol.links.RaftAppendedDecoder;
import meridian.stream.block.HistoryEnd;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link on which this member asks things of one other. For the consensus thread only. */
public final class Peer implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    /** Surveys keep a healthy link busy. TCP's own backoff after a partition would take far longer. */
    private static final long SILENCE_NANOS = 1_000_000_000;

    private static final long REDIAL_NANOS = 25_000_000;

    private final int id;
    private final InetSocketAddress address;
    private final Network network;
    private final Roll roll;
    private final Map<Long, CompletableFuture<Answer>> calls = new HashMap<>();

    private final LinkMessages messages = new LinkMessages();

    private Peers.InPlaceHandler onAppended = (link, message, frame) -> {};
    private Link link;

    /** The lives at the two ends of the link, once the peer has answered the greeting. */
    private long life = Lives.NO_LIFE;

    private long ownLife;

    /** The life in which the peer last greeted, if its disk ended in records that this member's history has given up. */
    private long outdatedLife = Lives.NO_LIFE;

    private volatile HistoryEnd history = HistoryEnd.NONE;
    private volatile boolean hasAnotherHistory;
    private volatile boolean greeted;
    private long lastCall;
    private long nowNanos;
    private long heardNanos;

    /** Since the last cycle began, which is long ago if the thread was held up in it. */
    private boolean justHeard;

    /** @param link one link is one life of the peer: it closes them all when it might have forgotten something */
    public record Answer(Link link, PeerFrame frame) {}

    Peer(int id, InetSocketAddress address, Network network, Roll roll, long nowNanos) {
        this.id = id;
        this.address = address;
        this.network = network;
        this.roll = roll;
        heardNanos = nowNanos - REDIAL_NANOS;
    }

    public int id() {
        return id;
    }

    /** Null unless it is open, and joins this member's present life to the peer's. */
    public Link link() {
        return link != null && link.isOpen() && joinsPresentLives() && !hasAnotherHistory() ? link : null;
    }

    /** As of its last greeting. For any thread. */
    public boolean hasAnotherHistory() {
        return hasAnotherHistory;
    }

    /** For any thread. */
    boolean hasGreeted() {
        return greeted;
    }

    /** As of its last greeting. For any thread. */
    public HistoryEnd history() {
        return history;
    }

    /** Whether its present life is on a disk that ends in records which this member's history has given up. */
    boolean isOnAnOutdatedDisk() {
        return roll.isCurrent(id, outdatedLife);
    }

    private boolean joinsPresentLives() {
        return roll.isCurrent(id, life) && ownLife == roll.ownLife();
    }

    /** When anything last came over the {@link #link()}. */
    public long heardNanos() {
        return heardNanos;
    }

    public void onAppended(Peers.InPlaceHandler handler) {
        onAppended = handler;
    }

    /** Completes on the consensus thread, or fails there when the link closes. */
    public CompletableFuture<Answer> call(PeerFrame request) {
        if (link() == null) {
            return CompletableFuture.failedFuture(new IOException("sequencer " + id + " cannot be reached"));
        }
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        calls.put(++lastCall, answer);
        request.numbered(lastCall).sendOn(link);
        return answer;
    }

    /** The handler hears only of an answer. If it throws, the link is closed. */
    public void ask(PeerFrame request, Consumer<Answer> handler) {
        var unused = call(request).thenAccept(answer -> {
            try {
                handler.accept(answer);
            } catch (RuntimeException e) {
                refuseAnswer(e);
            }
        });
    }

    private void refuseAnswer(RuntimeException cause) {
        LOG.warn("closing the link to sequencer {}: {}", id, cause.toString());
        hangUp("its answer makes no sense");
    }

    public void tell(PeerFrame request) {
        if (link() != null) {
            request.sendOn(link);
        }
    }

    void maintain(long newNowNanos) {
        // A member that was itself asleep cannot say that the peer was silent.
        boolean slept = link != null && newNowNanos - nowNanos > SILENCE_NANOS / 2;
        heardNanos += slept ? newNowNanos - nowNanos - SILENCE_NANOS / 2 : 0;
        nowNanos = newNowNanos;
        if (justHeard) {
            justHeard = false;
            heardNanos = nowNanos;
        }
        if (link == null && nowNanos - heardNanos >= REDIAL_NANOS) {
            link = network.connect(address, Wire.PEER, this);
            heardNanos = nowNanos;
        } else if (link != null && link.isOverdue(nowNanos - heardNanos, SILENCE_NANOS)) {
            hangUp("silent");
        } else if (isOutdated()) {
            hangUp("outbid");
        }
    }

    private boolean isOutdated() {
        return life != Lives.NO_LIFE && !joinsPresentLives();
    }

    void hangUp(String reason) {
        life = Lives.NO_LIFE;
        if (link != null) {
            link.close();
            link = null;
        }
        heardNanos = nowNanos;
        List<CompletableFuture<Answer>> unanswered = List.copyOf(calls.values());
        calls.clear();
        unanswered.forEach(call -> call.completeExceptionally(new IOException("sequencer " + id + ": " + reason)));
    }

    @Override
    public void onOpen(Link opened) {
        if (opened == link) {
            justHeard = true;
            ownLife = roll.ownLife();
            roll.greeting().numbered(++lastCall).sendOn(link);
        }
    }

    private void onGreeted(PeerFrame answer) {
        ByteBuffer body = ByteBuffer.wrap(answer.body());
        Lives theirs = Lives.decode(body);
        history = HistoryEnd.decode(body, answer.as(new GreetedDecoder()).lastSequence());
        hasAnotherHistory = roll.history().forksFrom(history);
        greeted = true;
        outdatedLife =
                hasAnotherHistory && roll.history().timelines().hasGivenUp(history) ? theirs.of(id) : Lives.NO_LIFE;
        if (hasAnotherHistory()) {
            roll.learn(Lives.UNKNOWN.with(id, outdatedLife));
            return; // Nothing more is said on this link, so it is given up as silent and dialled again.
        }
        life = theirs.of(id);
        if (life == Lives.NO_LIFE) {
            hangUp("between two lives");
        } else {
            roll.learn(theirs);
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
        justHeard = true;
        if (messages.read(buffer, offset, length) == RaftAppendedDecoder.TEMPLATE_ID && from == link()) {
            try {
                onAppended.onMessage(from, messages, buffer);
            } catch (IllegalArgumentException garbled) {
                refuseAnswer(garbled);
            }
            return;
        }
        PeerFrame frame = PeerFrame.read(messages, buffer, offset, length);
        if (frame == null || isOutdated()) {
            return;
        }
        if (life == Lives.NO_LIFE) {
            if (frame.template() == GreetedDecoder.TEMPLATE_ID) {
                onGreeted(frame);
            }
        } else if (frame.template() != RaftAppendedDecoder.TEMPLATE_ID && calls.containsKey(frame.call())) {
            calls.remove(frame.call()).complete(new Answer(from, frame));
        }
    }

    @Override
    public void onClose(Link closed, String reason) {
        if (closed == link) {
            hangUp(reason);
        }
    }
}
