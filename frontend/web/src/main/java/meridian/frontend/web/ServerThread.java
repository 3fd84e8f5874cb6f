package meridian.frontend.web;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import meridian.client.shared.DutyLoop;
import meridian.client.shared.SharingNetwork;
import meridian.platform.Clock;
import meridian.platform.net.NettyClientNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves some of the clients' connections, and holds the sessions and streams of the keys that were first used on those. Both wait on one event
 * loop, so an order and its outcome usually stay on one thread (journal/1300). It never blocks.
 */
final class ServerThread implements Runnable, Executor {
    private static final Logger LOG = LoggerFactory.getLogger(ServerThread.class);
    private static final FastThreadLocal<ServerThread> CURRENT = new FastThreadLocal<>();

    final NettyClientNetwork network;
    final DutyLoop duties;
    final EventLoop sockets;
    final Streams topics;
    final Backlog backlog = new Backlog(Clock.SYSTEM);
    final Map<Key, AccountStream> streams = new HashMap<>();

    ServerThread(NettyClientNetwork network, Endpoints endpoints) {
        this.network = network;
        duties = new DutyLoop(new SharingNetwork(network, Clock.SYSTEM));
        sockets = network.eventLoop();
        topics = new Streams(endpoints, sockets);
    }

    /** Null on any other thread. */
    static ServerThread current() {
        return CURRENT.get();
    }

    @Override
    public void run() {
        CURRENT.set(this);
        duties.run();
    }

    /** For any thread. Tasks run in the order in which they were given, and never inside the caller. */
    @Override
    public void execute(Runnable task) {
        duties.execute(() -> runForClient(task));
    }

    /** At once if this is the caller's thread. */
    void call(Runnable task) {
        if (current() == this) {
            runForClient(task);
        } else {
            execute(task);
        }
    }

    /** One client's trouble must not end the server. */
    private static void runForClient(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("an answer has failed", e);
        }
    }

    /** Hands a result or a refusal over on this thread. One of the two is null. */
    @SuppressWarnings("FutureReturnValueIgnored")
    <T> void await(CompletableFuture<T> answer, BiConsumer<T, Refusal> then) {
        answer.whenComplete(
                (result, failure) -> call(() -> then.accept(result, failure == null ? null : Refusal.of(failure))));
    }
}
