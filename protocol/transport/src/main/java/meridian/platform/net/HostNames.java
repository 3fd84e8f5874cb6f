package meridian.platform.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The addresses of hosts, for threads that must not wait for a name server. Only the first question about a name waits, and a
 * node asks about all of its cluster's as it starts. After that a name is looked up in the background, and keeps its last address
 * for as long as no other is to be had.
 */
public final class HostNames {
    public static final HostNames OF_THIS_PROCESS = new HostNames(
            host -> new InetSocketAddress(host, 0).getAddress(), HostNames::onNewThread, System::nanoTime);

    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Entry {
        final AtomicBoolean asking = new AtomicBoolean();
        volatile InetAddress address;
        volatile long askedNanos;
        volatile boolean isNumeric;
    }

    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    private final Function<String, InetAddress> nameServer;
    private final Executor background;
    private final LongSupplier nanoTime;

    /** @param nameServer may block, and gives null if it has no answer */
    HostNames(Function<String, InetAddress> nameServer, Executor background, LongSupplier nanoTime) {
        this.nameServer = nameServer;
        this.background = background;
        this.nanoTime = nanoTime;
    }

    /** Unresolved if the name has never had an address. */
    public InetSocketAddress address(String host, int port) {
        Entry entry = entries.get(host);
        if (entry == null) {
            lookUp(host);
            entry = entries.get(host);
        }
        InetAddress known = entry.address;
        boolean due = nanoTime.getAsLong() - entry.askedNanos > (known == null ? RETRY_NANOS : FRESH_NANOS);
        if (due && !entry.isNumeric && entry.asking.compareAndSet(false, true)) {
            background.execute(() -> lookUp(host));
        }
        return known == null ? InetSocketAddress.createUnresolved(host, port) : new InetSocketAddress(known, port);
    }

    /** Blocks on the name server, and returns whether it had an answer. */
    public boolean lookUp(String host) {
        InetAddress found = nameServer.apply(host);
        entries.compute(host, (name, old) -> {
            Entry entry = old == null ? new Entry() : old;
            if (found != null) {
                entry.address = found;
                entry.isNumeric = host.equals(found.getHostAddress());
            }
            entry.askedNanos = nanoTime.getAsLong();
            entry.asking.set(false);
            return entry;
        });
        return found != null;
    }

    private static void onNewThread(Runnable lookUp) {
        Thread thread = new Thread(lookUp, "host-names");
        thread.setDaemon(true);
        thread.start();
    }
}
