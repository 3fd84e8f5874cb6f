package meridian.platform.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.LangUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Real sockets, on an event loop that runs only inside {@link #poll}. The first thread to poll it owns it from then on,
 * and is the one to close it. An exception from a handler comes out of {@code poll}.
 */
public final class NettyNetwork implements Network {
    private static final PooledByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;
    private static final int CROWD_LINKS = 1_000;
    private static final long NAP_NANOS = 60_000;
    private static final int NAPS_BEFORE_BLOCKING = 8;
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final long ISOLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long TASK_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** With the largest read, this bounds what one busy link can take from a poll. */
    private static final int READS_PER_POLL = 4;

    /** Netty's 16 would let a dead gateway's clients overflow the backlog, which costs each of them a second. */
    private static final int ACCEPTS_PER_POLL = 256;

    private static final int LARGEST_READ_BYTES = 128 << 10;

    static {
        // By default Netty takes a stack trace for one buffer in 128, on the order path.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final Transport transport;
    private final Tls tls;
    private final BooleanSupplier isolated;
    private final UnaryOperator<InetSocketAddress> forwarding;
    private final ManualIoEventLoop loop;
    private final RecvByteBufAllocator readSizes =
            new AdaptiveRecvByteBufAllocator(1024, 2048, LARGEST_READ_BYTES).maxMessagesPerRead(READS_PER_POLL);
    private final Set<NettyLink> links = new HashSet<>();
    private final Set<ServerChannel> listeners = new HashSet<>();
    private final Queue<NettyLink> toConnect = new ArrayDeque<>();
    private final Queue<NettyLink> toReport = new ArrayDeque<>();
    private final Set<NettyLink> heldBack = new LinkedHashSet<>();
    private final UnsafeBuffer incomingView = new UnsafeBuffer();
    private final UnsafeBuffer outgoingView = new UnsafeBuffer();
    private final AtomicBoolean wakeUpQueued = new AtomicBoolean();
    private final Runnable wakeUpTask = () -> wakeUpQueued.set(false);

    private volatile Thread owner;
    private volatile boolean parked;
    private int emptyNaps;
    private boolean mayReport;
    private boolean closed;
    private Throwable handlerFailure;

    /** For a client. A node's networks come from {@link meridian.platform.Node#newNetwork}. */
    public NettyNetwork() {
        this(Tls.NONE);
    }

    public NettyNetwork(Tls tls) {
        this(tls, () -> false, UnaryOperator.identity());
    }

    /**
     * @param isolated while it is true no socket is touched; afterwards everything that waited goes through
     * @param forwarding where a connection to an address really goes
     */
    public NettyNetwork(Tls tls, BooleanSupplier isolated, UnaryOperator<InetSocketAddress> forwarding) {
        this(Transport.best(), tls, isolated, forwarding);
    }

    NettyNetwork(Transport transport, Tls tls, BooleanSupplier isolated, UnaryOperator<InetSocketAddress> forwarding) {
        this.forwarding = forwarding;
        this.tls = tls;
        this.transport = transport;
        this.isolated = isolated;
        this.loop = new ManualIoEventLoop(null, transport.ioHandlers());
    }

    /** Any thread can poll, but Netty's buffer caches are fastest on one of these. */
    public static Thread newPollingThread(String name, Runnable body) {
        return new FastThreadLocalThread(body, name);
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        ServerChannel listener;
        try {
            listener = transport.bind(address);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        listeners.add(listener);
        listener.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_POLL));
        EventLoopGroup group = loop;
        listener.pipeline().addLast(new Acceptor(accepted -> {
            if (tls.isOn()) {
                accepted.pipeline().addLast(tls.accepting(wire, ALLOCATOR));
            }
            equip(accepted, newLink(wire, handler, (InetSocketAddress) accepted.remoteAddress(), true));
            group.register(accepted);
        }));
        group.register(listener);
        return () -> {
            if (listeners.remove(listener)) {
                listener.close();
            }
        };
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        NettyLink link = newLink(wire, handler, forwarding.apply(address), false);
        toConnect.add(link);
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        claim();
        if (closed) {
            return 0;
        }
        int work = isolated.getAsBoolean() ? pollInIsolation(maxWaitNanos) : pollSockets(maxWaitNanos);
        for (int due = toReport.size(); due > 0 && !toReport.isEmpty(); due--, work++) {
            toReport.remove().report();
        }
        return work;
    }

    private int pollSockets(long maxWaitNanos) {
        if (!heldBack.isEmpty()) {
            List<NettyLink> released = List.copyOf(heldBack);
            heldBack.clear();
            released.forEach(NettyLink::pushToSocket);
        }
        while (!toConnect.isEmpty()) {
            startConnecting(toConnect.remove());
        }
        mayReport = true;
        int work = runLoop(toReport.isEmpty() ? maxWaitNanos : 0);
        mayReport = false;
        if (handlerFailure != null) {
            Throwable failure = handlerFailure;
            handlerFailure = null;
            LangUtil.rethrowUnchecked(failure);
        }
        return work;
    }

    /**
     * A thread with thousands of busy sockets naps instead of blocking on them. Blocked, it is woken by each sender, and
     * Linux tends to queue it behind that sender on one processor while others idle (journal/006).
     */
    private int runLoop(long maxWaitNanos) {
        if (links.size() < CROWD_LINKS) {
            return maxWaitNanos >= transport.shortestWaitNanos()
                    ? loop.run(maxWaitNanos, TASK_BUDGET_NANOS)
                    : nap(maxWaitNanos);
        }
        boolean blocks = emptyNaps >= NAPS_BEFORE_BLOCKING && maxWaitNanos >= transport.shortestWaitNanos();
        int work = blocks ? loop.run(maxWaitNanos, TASK_BUDGET_NANOS) : nap(Math.min(maxWaitNanos, NAP_NANOS));
        if (work > 0) {
            emptyNaps = 0;
        } else if (maxWaitNanos > 0 && !blocks) {
            emptyNaps = Math.min(emptyNaps + 1, NAPS_BEFORE_BLOCKING);
        }
        return work;
    }

    private int nap(long nanos) {
        int work = loop.runNow(TASK_BUDGET_NANOS);
        if (work > 0 || nanos <= 0) {
            return work;
        }
        park(nanos);
        return loop.runNow(TASK_BUDGET_NANOS);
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

    private void park(long nanos) {
        parked = true;
        if (!wakeUpQueued.get()) {
            LockSupport.parkNanos(nanos);
        }
        parked = false;
    }

    @Override
    public void wakeUp() {
        // Netty's own wakeup() is lost unless the loop is waiting at that moment. A queued task is not.
        if (!wakeUpQueued.get() && wakeUpQueued.compareAndSet(false, true)) {
            synchronized (wakeUpTask) {
                if (!closed) {
                    loop.execute(wakeUpTask);
                }
            }
            if (parked) {
                LockSupport.unpark(owner);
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
        listeners.forEach(Channel::close);
        List.copyOf(links).forEach(NettyLink::abandon);
        heldBack.forEach(NettyLink::abandon);
        toReport.clear();
        loop.shutdownGracefully(0, 0, TimeUnit.NANOSECONDS);
        while (!loop.isTerminated()) {
            loop.runNow();
        }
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

    private NettyLink newLink(Wire wire, LinkHandler handler, InetSocketAddress remoteAddress, boolean accepted) {
        NettyLink link = new NettyLink(this, wire, handler, remoteAddress, accepted);
        links.add(link);
        return link;
    }

    private void startConnecting(NettyLink link) {
        if (link.hasEnded()) {
            return;
        }
        new Bootstrap()
                .group(loop)
                .channelFactory(transport::newChannel)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls.isOn()) {
                            channel.pipeline().addLast(tls.connectingTo(link.remoteAddress(), ALLOCATOR));
                        }
                        equip(channel, link);
                    }
                })
                .connect(link.remoteAddress())
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        link.exceptionCaught(null, attempt.cause());
                    }
                });
    }

    private void equip(Channel channel, NettyLink link) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setAllocator(ALLOCATOR).setRecvByteBufAllocator(readSizes);
        channel.pipeline().addLast(link);
    }

    /** Straight from the read, while the bytes are in the cache, unless that would enter one handler from another. */
    void reportNow(NettyLink link) {
        if (!mayReport || handlerFailure != null) {
            reportSoon(link);
            return;
        }
        mayReport = false;
        try {
            link.report();
        } catch (RuntimeException | Error failure) {
            handlerFailure = failure; // Netty would log it and carry on.
        }
        mayReport = true;
    }

    void reportSoon(NettyLink link) {
        if (!closed) {
            toReport.add(link);
        }
    }

    boolean holdsBack(NettyLink link) {
        if (closed || !isolated.getAsBoolean()) {
            return closed;
        }
        heldBack.add(link);
        return true;
    }

    void forget(NettyLink link) {
        links.remove(link);
    }

    DirectBuffer incomingView() {
        return incomingView;
    }

    MutableDirectBuffer outgoingView() {
        return outgoingView;
    }
}
