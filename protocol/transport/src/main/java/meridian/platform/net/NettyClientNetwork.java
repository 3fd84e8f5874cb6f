package meridian.platform.net;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.ServerChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.agrona.LangUtil;

/**
 * Real sockets, on an event loop that runs only inside {@link #poll}. The first thread to poll it owns it from then on,
 * and is the one to close it. An exception from a handler comes out of {@code poll}, and closes that link.
 */
public class NettyClientNetwork implements ClientNetwork {
    static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    /** With the largest read, this bounds what one busy link can take from a poll. */
    static final int READS_PER_POLL = 4;

    private static final long ISOLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    static {
        // Netty's leak detector names the code that forgot to release a buffer. It is off because it takes a stack
        // trace for one buffer in 128, on the order path. That cost was not measured, and no journal entry weighs it
        // (journal/030 has the order path's use of Netty). Set this property to "paranoid" in a test if direct memory
        // keeps growing.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final Transport transport;
    private final Tls tls;
    private final BooleanSupplier isolated;
    private final UnaryOperator<InetSocketAddress> forwarding;
    private final ManualIoEventLoop loop;
    private final boolean usesPlainSockets;
    private final ReadAhead.Budget readAheadBudget = new ReadAhead.Budget();
    private final Buffers buffers = new Buffers();
    private final Set<FramedLink> links = new HashSet<>();
    private final Queue<FramedLink> toConnect = new ArrayDeque<>();
    private final HandshakePace handshakes = new HandshakePace();
    private final Queue<FramedLink> toReport = new ArrayDeque<>();
    private final Set<FramedLink> heldBack = new LinkedHashSet<>();
    private final CrowdPace crowd = new CrowdPace();
    private final RetiredLinks retired = new RetiredLinks();
    private final AtomicBoolean wakeUpQueued = new AtomicBoolean();
    private final Runnable wakeUpTask = () -> wakeUpQueued.set(false);

    /** Tests have only one machine, so they narrow this. */
    Predicate<InetAddress> onThisMachine = InetAddress::isLoopbackAddress;

    private volatile Thread owner;
    private volatile boolean parked;
    private Trust checkedAgainst;

    private int channels;
    private long lookedNanos;
    private long waitingSinceNanos;
    private boolean waiting;
    private boolean polling;
    private boolean insideLoop;
    private boolean mayReport;
    private boolean closed;
    private Throwable handlerFailure;

    public NettyClientNetwork() {
        this(Tls.NONE);
    }

    public NettyClientNetwork(Tls tls) {
        this(Transport.best(), tls, () -> false, UnaryOperator.identity());
    }

    NettyClientNetwork(
            Transport transport, Tls tls, BooleanSupplier isolated, UnaryOperator<InetSocketAddress> forwarding) {
        this.forwarding = forwarding;
        this.tls = tls;
        this.transport = transport;
        this.isolated = isolated;
        this.loop = new ManualIoEventLoop(null, transport.ioHandlers());
        usesPlainSockets = transport == Transport.EPOLL && Buffers.haveAddresses();
    }

    /** For channels of other protocols. Their handlers run inside {@link #poll}, and they close with this network. */
    public EventLoop eventLoop() {
        return loop;
    }

    /** Those that come and go, on the polling thread. They count towards a crowd, as links do. */
    public void countChannels(int change) {
        channels += change;
    }

    /** For each read from one of those. It takes what it returned for that channel's last. */
    public long onChannelRead(long lastReadNanos) {
        endWait();
        return crowd.onRead(lastReadNanos);
    }

    /** A listening socket for those, which has yet to be registered. */
    public ServerChannel bind(InetSocketAddress address) throws IOException {
        return transport.bind(address, false);
    }

    /** Any thread can poll, but Netty's buffer caches are fastest on one of these. */
    public static Thread newPollingThread(String name, Runnable body) {
        return new FastThreadLocalThread(body, name);
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        FramedLink link = newLink(wire, handler, address, forwarding.apply(address), false);
        toConnect.add(link);
        if (tls.isOn()) {
            handshakes.onDialled(link);
        }
        return link;
    }

    @Override
    public void requireSafe(InetSocketAddress server) {
        if (!server.isUnresolved() && isRemote(server) && tls.isOnlyForLoopback()) {
            throw new InsecureConnectionException(server);
        }
    }

    boolean isRemote(InetSocketAddress resolved) {
        return !onThisMachine.test(resolved.getAddress());
    }

    @Override
    public boolean isBusyWithHandshakes() {
        return handshakes.isBusy(System.nanoTime());
    }

    @Override
    public void onSpareLinkCrowdedOut() {
        handshakes.onCrowdedOut(System.nanoTime());
    }

    @Override
    public boolean isEncrypted() {
        return tls.isOn();
    }

    @Override
    public int poll(long maxWaitNanos) {
        claim();
        if (closed) {
            return 0;
        }
        if (polling) {
            // All links are read into one buffer, which still holds the frames after the one being handled.
            throw new IllegalStateException(
                    "a listener cannot poll its own network: give a QueryClient that it calls another");
        }
        polling = true;
        try {
            return pollOnce(maxWaitNanos);
        } finally {
            polling = false;
        }
    }

    private int pollOnce(long maxWaitNanos) {
        checkPeers();
        int work = isolated.getAsBoolean() ? pollInIsolation(maxWaitNanos) : pollSockets(maxWaitNanos);
        for (int due = toReport.size(); due > 0 && !toReport.isEmpty(); due--, work++) {
            toReport.remove().report();
        }
        return work;
    }

    private void checkPeers() {
        if (tls.trust() != checkedAgainst) {
            checkedAgainst = tls.trust();
            for (FramedLink link : List.copyOf(links)) {
                link.checkPeer();
                if (link.wire == Wire.PEER && link.hasRetiredKey()) {
                    retired.add(link, System.nanoTime());
                }
            }
        }
        retired.poll();
    }

    private int pollSockets(long maxWaitNanos) {
        if (!heldBack.isEmpty()) {
            List<FramedLink> released = List.copyOf(heldBack);
            heldBack.clear();
            released.forEach(FramedLink::pushToSocket);
        }
        while (!toConnect.isEmpty()) {
            FramedLink link = toConnect.remove();
            if (!link.hasEnded()) {
                link.startConnecting();
            }
        }
        insideLoop = true;
        mayReport = true;
        int work = runLoop(toReport.isEmpty() ? maxWaitNanos : 0);
        mayReport = false;
        insideLoop = false;
        if (closed) {
            endLoop();
        }
        if (handlerFailure != null) {
            Throwable failure = handlerFailure;
            handlerFailure = null;
            LangUtil.rethrowUnchecked(failure);
        }
        return work;
    }

    private int runLoop(long maxWaitNanos) {
        if (!CrowdPace.isCrowd(links.size() + channels)) {
            return blockAndLook(maxWaitNanos);
        }
        long nowNanos = System.nanoTime();
        long paceNanos = crowd.paceNanos(nowNanos);
        // The wait ends inside the loop, which calls the handlers straight afterwards.
        waitingSinceNanos = nowNanos;
        waiting = true;
        int work = paceNanos > 0
                ? napAndLook(Math.min(maxWaitNanos, lookedNanos + paceNanos - nowNanos))
                : blockAndLook(maxWaitNanos);
        endWait();
        return work;
    }

    private long taskBudgetNanos() {
        return CrowdPace.isCrowd(links.size() + channels) ? crowd.taskBudgetNanos() : CrowdPace.LEAST_TASK_BUDGET_NANOS;
    }

    private void endWait() {
        if (waiting) {
            waiting = false;
            crowd.onIdle(System.nanoTime() - waitingSinceNanos);
        }
    }

    private int blockAndLook(long maxWaitNanos) {
        if (maxWaitNanos >= transport.shortestWaitNanos()) {
            return loop.run(maxWaitNanos, taskBudgetNanos());
        }
        int work = loop.runNow(taskBudgetNanos());
        return work > 0 || maxWaitNanos <= 0 ? work : napAndLook(maxWaitNanos);
    }

    /** Only {@link #wakeUp} cuts a nap short; a socket does not. */
    private int napAndLook(long napNanos) {
        if (napNanos > 0) {
            parked = true;
            if (!wakeUpQueued.get()) {
                LockSupport.parkNanos(napNanos);
            }
            parked = false;
        }
        lookedNanos = System.nanoTime();
        return loop.runNow(taskBudgetNanos());
    }

    private int pollInIsolation(long maxWaitNanos) {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(CONNECT_TIMEOUT_MILLIS);
        while (!toConnect.isEmpty() && System.nanoTime() - toConnect.element().createdNanos() > timeoutNanos) {
            toConnect.remove().end("connection timed out");
        }
        if (toReport.isEmpty()) {
            LockSupport.parkNanos(Math.min(maxWaitNanos, ISOLATION_CHECK_NANOS));
        }
        return 0;
    }

    @Override
    public void wakeUp() {
        // Netty's own wakeup() is lost unless the loop is waiting at that moment. A queued task is not.
        if (!wakeUpQueued.get() && wakeUpQueued.compareAndSet(false, true)) {
            post(wakeUpTask);
            if (parked) {
                LockSupport.unpark(owner);
            }
        }
    }

    /** From any thread. The task runs inside a poll, unless the network closes first. */
    void post(Runnable task) {
        synchronized (wakeUpTask) {
            if (!closed) {
                loop.execute(task);
            }
        }
    }

    /** Closes every link and listener. Their handlers are not told. */
    @Override
    public void close() {
        synchronized (wakeUpTask) {
            if (closed) {
                return;
            }
            claim();
            closed = true;
        }
        closeListeners();
        List.copyOf(links).forEach(FramedLink::abandon);
        heldBack.forEach(FramedLink::abandon);
        toReport.clear();
        // Below a handler, the loop has yet to go through the rest of its events, in memory that ending it would free.
        if (!insideLoop) {
            endLoop();
        }
    }

    /** A client has none. */
    void closeListeners() {}

    private void endLoop() {
        loop.shutdownGracefully(0, 0, TimeUnit.NANOSECONDS);
        while (!loop.isTerminated()) {
            loop.runNow();
        }
        buffers.release();
    }

    private void claim() {
        Thread caller = Thread.currentThread();
        if (owner == null) {
            owner = caller;
            loop.setOwningThread(caller);
        } else if (owner != caller) {
            throw new IllegalStateException("this network belongs to " + owner.getName() + ", which polled it first");
        }
    }

    /** @param port the address that was dialled, by either end, before any forwarding */
    FramedLink newLink(
            Wire wire, LinkHandler handler, InetSocketAddress port, InetSocketAddress remoteAddress, boolean accepted) {
        FramedLink link = usesPlainSockets
                ? new SocketLink(this, wire, handler, port, remoteAddress, accepted)
                : new ChannelLink(this, wire, handler, port, remoteAddress, accepted);
        links.add(link);
        return link;
    }

    /** Straight from the read, while the bytes are in the cache, unless that would enter one handler from another. */
    void reportNow(FramedLink link) {
        endWait();
        if (!mayReport || handlerFailure != null) {
            reportSoon(link);
            return;
        }
        mayReport = false;
        try {
            link.report();
        } catch (Throwable failure) {
            handlerFailure = failure; // Netty would log it and carry on.
        }
        mayReport = true;
    }

    void reportSoon(FramedLink link) {
        if (!closed) {
            toReport.add(link);
        }
    }

    boolean isIsolated() {
        return isolated.getAsBoolean();
    }

    boolean holdsBack(FramedLink link) {
        if (closed || !isolated.getAsBoolean()) {
            return closed;
        }
        heldBack.add(link);
        return true;
    }

    void forget(FramedLink link) {
        links.remove(link);
    }

    ReadAhead.Budget readAheadBudget() {
        return readAheadBudget;
    }

    HandshakePace handshakes() {
        return handshakes;
    }

    CrowdPace crowd() {
        return crowd;
    }

    Buffers buffers() {
        return buffers;
    }

    ManualIoEventLoop loop() {
        return loop;
    }

    Transport transport() {
        return transport;
    }

    Tls tls() {
        return tls;
    }
}
