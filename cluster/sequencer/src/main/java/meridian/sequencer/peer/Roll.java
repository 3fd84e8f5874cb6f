package meridian.sequencer.peer;

import static meridian.sequencer.peer.Lives.NO_LIFE;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.protocol.links.GreetedEncoder;
import meridian.protocol.links.GreetingDecoder;
import meridian.protocol.links.GreetingEncoder;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/**
 * Keeps this member's {@link Lives}. It learns only from those whom it has dialled, so a process that nobody finds at
 * its node's address is never believed. For the consensus thread only.
 */
public final class Roll {
    private static final int SALT_MASK = (1 << 20) - 1;

    private final int self;

    /** Keeps apart two processes that outbid the same life. */
    private final int salt;

    private volatile Supplier<HistoryEnd> history = () -> HistoryEnd.NONE;

    /** By the ID of the peer that has greeted with it. */
    private final Map<Integer, Long> deathNotices = new ConcurrentHashMap<>();

    private long ownDeathNotice = DeathNotices.NO_SECRET;
    private Lives lives;
    private long rivalLife = NO_LIFE;
    private Runnable onOutbid = this::outbid;

    /** Who was at each end of an incoming link when it opened. */
    private record Greeted(int callerId, long callerLife, boolean hasAnotherHistory, long ownLife) {}

    /**
     * The clock only saves a round of outbidding. Nothing depends on its being right.
     *
     * @param lastLife that of a process which this one carries on, or none. A new life would outbid its own replacement
     */
    Roll(Node node, long lastLife) {
        self = node.config().id();

        salt = node.incarnation() & SALT_MASK;
        lives = Lives.UNKNOWN.with(
                self, lastLife != NO_LIFE ? lastLife : Math.max(1, node.clock().epochNanos()) + salt);
    }

    /** To be called before the first greeting. Any thread may ask the supplier. */
    public void historyIs(Supplier<HistoryEnd> own) {
        history = own;
    }

    /** To be called before the first greeting. */
    public void deathNoticeIs(long secret) {
        ownDeathNotice = secret;
    }

    /** The peer whose notice this is, if it has not come before. For any thread. */
    OptionalInt takeDeathNotice(long secret) {
        for (int id : deathNotices.keySet()) {
            if (secret != DeathNotices.NO_SECRET && deathNotices.remove(id, secret)) {
                return OptionalInt.of(id);
            }
        }
        return OptionalInt.empty();
    }

    static boolean isFrom(int id, Link link) {
        return link.attachment() instanceof Greeted greeted && greeted.callerId() == id;
    }

    HistoryEnd history() {
        return history.get();
    }

    /** The same object until something changes. */
    public Lives lives() {
        return lives;
    }

    /** The handler must call {@link #outbid} once nothing that the member did in its old life is still under way. */
    public void onOutbid(Runnable handler) {
        onOutbid = handler;
    }

    /** Begins a life above any that has been heard of. Until then, after being outbid, the member has none. */
    public void outbid() {
        lives = lives.with(self, rivalLife + 1 + salt);
    }

    /** @param heard from a peer that this member has dialled */
    public void learn(Lives heard) {
        for (Map.Entry<Integer, Long> entry : heard.byId().entrySet()) {
            if (entry.getKey() != self && entry.getValue() > lives.of(entry.getKey())) {
                lives = lives.with(entry.getKey(), entry.getValue());
            }
        }
        long own = lives.of(self);
        rivalLife = Math.max(rivalLife, heard.of(self));
        if (own != NO_LIFE && own < rivalLife) {
            lives = lives.with(self, NO_LIFE);
            onOutbid.run();
        }
    }

    boolean isCurrent(int id, long life) {
        return life != NO_LIFE && life == lives.of(id);
    }

    long ownLife() {
        return lives.of(self);
    }

    PeerFrame greeting() {
        HistoryEnd own = history();
        Timelines timelines = own.timelines();
        return PeerFrame.of(
                new GreetingEncoder(),
                greeting -> greeting.sequencerId(self)
                        .life(ownLife())
                        .lastSequence(own.sequence())
                        .deathNotice(ownDeathNotice),
                timelines.encode(ByteBuffer.allocate(timelines.encodedBytes())).array());
    }

    void onGreeting(Link link, PeerFrame request) {
        GreetingDecoder greeting = request.as(new GreetingDecoder());
        if (!link.maySpeakFor(greeting.sequencerId())) {
            throw new IllegalArgumentException("node " + link.peerId() + " greets under another's ID");
        }
        HistoryEnd own = history();
        HistoryEnd theirs = HistoryEnd.decode(ByteBuffer.wrap(request.body()), greeting.lastSequence());
        if (greeting.deathNotice() != DeathNotices.NO_SECRET) {
            deathNotices.put(greeting.sequencerId(), greeting.deathNotice());
        }
        link.attach(new Greeted(greeting.sequencerId(), greeting.life(), own.forksFrom(theirs), ownLife()));
        ByteBuffer body =
                ByteBuffer.allocate(lives.encodedBytes() + own.timelines().encodedBytes());
        own.timelines().encode(lives.encode(body));
        request.answer(
                link, PeerFrame.of(new GreetedEncoder(), answer -> answer.lastSequence(own.sequence()), body.array()));
    }

    /** Whether either end of an incoming link has been outbid since the greeting, or the caller never counted, or has another history. */
    public boolean shutsOut(Link link) {
        return link.attachment() instanceof Greeted greeted
                && (greeted.hasAnotherHistory()
                        || !isCurrent(greeted.callerId(), greeted.callerLife())
                        || !isCurrent(self, greeted.ownLife()));
    }
}
