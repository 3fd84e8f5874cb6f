package meridian.platform.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.Duty;
import meridian.platform.LoginTickets;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;
import meridian.platform.admin.AdminClient;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.admin.AdminServer;
import meridian.platform.disk.DiskRoom;
import meridian.platform.disk.OwnerOnly;
import meridian.platform.memory.Heap;
import meridian.platform.memory.SerialHeap;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.NodeKeys;
import meridian.platform.net.Tls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node with real threads, sockets and time. Closing it stops everything that its role started. */
public final class LiveNode implements Node, AutoCloseable {
    /** The exit status of a halted process. */
    public static final int HALT_STATUS = 70;

    private static final Logger LOG = LoggerFactory.getLogger(LiveNode.class);
    private static final long BACKGROUND_STOP_TIMEOUT_SECONDS = 10;
    private static final long KEYS_PERIOD_MILLIS = 500;

    private final ClusterConfig cluster;
    private final NodeConfig config;
    private final boolean ownsProcess;
    private final boolean faultInjection;
    private final int incarnation = new SecureRandom().nextInt(Integer.MAX_VALUE) + 1;
    private final int startSecret = new SecureRandom().nextInt() | Integer.MIN_VALUE;
    private final Optional<NodeKeys> keys;
    private final Tls tls;
    private final Forwarding forwarding;
    private final AdminRegistry admin;
    private final AdminServer adminServer;
    private final DiskRoom diskRoom;
    private final ExecutorService background;
    private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
    private final CompletableFuture<String> haltReason = new CompletableFuture<>();
    private final NodeIdentity identity;
    private final LeadingSite leadingSite;
    private volatile boolean siteStranded;
    private final ClusterConfig site;
    private volatile Supplier<CompletableFuture<Boolean>> admission = NettyNetwork.ADMIT_ALL;
    private volatile boolean isolated;
    private volatile boolean started;
    private volatile boolean stopping;

    /** One of several in a JVM, as in a test: faults can be injected, and a halt stops only this node. */
    public static LiveNode embedded(ClusterConfig cluster, String name) {
        return sharingItsProcess(cluster, name, true);
    }

    /** The same inside a real node's process, where nobody may be offered faults. */
    public static LiveNode scratch(ClusterConfig cluster, String name) {
        return sharingItsProcess(cluster, name, false);
    }

    private static LiveNode sharingItsProcess(ClusterConfig cluster, String name, boolean faultInjection) {
        NodeConfig config = cluster.node(name).orElseThrow(() -> new IllegalArgumentException("no node " + name));
        LiveNode node = new LiveNode(cluster, config, faultInjection, false);
        node.markStarted();
        return node;
    }

    /** The only one in its process, which a halt ends. It is not ready before {@link #markStarted}. */
    public static LiveNode standalone(ClusterConfig cluster, NodeConfig config, boolean faultInjection) {
        return new LiveNode(cluster, config, faultInjection, true);
    }

    private LiveNode(ClusterConfig cluster, NodeConfig config, boolean faultInjection, boolean ownsProcess) {
        if (Miniature.ON) {
            throw new IllegalStateException("only a simulation may run in miniature");
        }
        this.cluster = cluster;
        this.config = config;
        this.site = cluster.site(config.site());
        this.ownsProcess = ownsProcess;
        this.faultInjection = faultInjection;
        this.forwarding = new Forwarding(cluster);
        admin = new AdminRegistry(config, clock(), faultInjection);
        keys = cluster.keys().map(any -> new NodeKeys(cluster, config, (kind, detail) -> admin.event(kind, 0, detail)));
        tls = keys.map(NodeKeys::tls).orElse(Tls.INSECURE); // Beyond loopback, that took --insecure.
        try {
            OwnerOnly.directory(config.directory());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + config.directory() + ": " + e, e);
        }
        // A stopping node drops new background work: a duty that is still winding down must not fail on it.
        background = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                1,
                TimeUnit.MINUTES,
                new SynchronousQueue<>(),
                this::newBackgroundThread,
                new ThreadPoolExecutor.DiscardPolicy());
        diskRoom = new DiskRoom(config.directory(), admin);
        identity = new NodeIdentity(this);
        leadingSite = new LeadingSite(this);
        describeItself();
        // The admin port doubles as a lock: a second copy of this node fails here, before it touches any file.
        adminServer = new AdminServer(cluster, config, admin, keys, forwarding::isInCluster);
        keys.ifPresent(this::watch);
    }

    private void watch(NodeKeys own) {
        admin.gauge(
                "keys_expire_in_seconds",
                "Until this node's certificate, or an authority's, ends",
                () -> Duration.between(Instant.now(), own.expiry()).toSeconds());
        admin.gauge("keys_revoked", "Certificates that this node knows to be revoked", own::revokedKeys);
        var watcher = Executors.newSingleThreadScheduledExecutor(new Daemons(config.name() + "/keys"));
        watcher.scheduleWithFixedDelay(
                this::readKeysAgain, KEYS_PERIOD_MILLIS, KEYS_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        onStop(watcher::shutdown);
    }

    private void describeItself() {
        admin.readiness(
                "process",
                () -> stopping ? Optional.of("stopping") : started ? Optional.empty() : Optional.of("starting"));
        admin.gauge(
                "up_and_ready",
                "1 when the node is ready",
                () -> admin.reasonsNotReady().isEmpty() ? 1 : 0);
        admin.fact("pid", ProcessHandle.current()::pid);
        admin.view(ProcessorTime.VIEW, parameters -> ProcessorTime.now());
        admin.fact("incarnation", this::incarnation);
        admin.fact("isolated", this::isolated);
        admin.fault("isolate", parameters -> {
            isolate(Boolean.parseBoolean(parameters.getOrDefault("on", "true")));
            return Map.of("isolated", isolated);
        });
    }

    /** For reading other nodes' status. */
    public AdminClient newAdminClient() {
        return keys.map(AdminClient::new).orElseGet(AdminClient::new);
    }

    public DiskRoom diskRoom() {
        return diskRoom;
    }

    /** For the networks that are made from now on. See {@link NettyNetwork#admitting}. */
    public void admitClientsBy(Supplier<CompletableFuture<Boolean>> mayBeServed) {
        admission = mayBeServed;
    }

    /** Says that the role has registered all its conditions of readiness. */
    public void markStarted() {
        started = true;
    }

    /** From now on, connects to other nodes at the hosts and ports that a newer cluster file gives them. */
    public void readdress(ClusterConfig newer) {
        NodeConfig own = newer.node(config.id()).orElse(config);
        if (!own.addresses().equals(config.addresses())) {
            throw new IllegalArgumentException("the file moves this node itself; stop it, and start it there");
        }
        forwarding.follow(newer);
        keys.ifPresent(present -> present.follow(newer));
        adminServer.allowPagesOf(newer);
    }

    /** It also happens by itself, twice a second. */
    public void readKeysAgain() {
        keys.ifPresent(NodeKeys::refresh);
    }

    public void isolate(boolean cutOff) {
        isolated = cutOff;
    }

    /** Completes with the reason if the node halts. */
    public CompletableFuture<String> haltReason() {
        return haltReason;
    }

    @Override
    public ClusterConfig cluster() {
        return cluster;
    }

    @Override
    public ClusterConfig site() {
        return site;
    }

    @Override
    public boolean standsBy() {
        return leadingSite.standsBy();
    }

    @Override
    public void onLeaderHeard(NodeConfig leader, long term) {
        leadingSite.onLeaderHeard(leader, term);
    }

    @Override
    public boolean isSiteStranded() {
        return siteStranded;
    }

    @Override
    public void setSiteStranded(boolean stranded) {
        siteStranded = stranded;
    }

    @Override
    public NodeConfig config() {
        return config;
    }

    @Override
    public Clock clock() {
        return Clock.SYSTEM;
    }

    @Override
    public AdminRegistry admin() {
        return admin;
    }

    @Override
    public int incarnation() {
        return incarnation;
    }

    @Override
    public int startSecret() {
        return startSecret;
    }

    @Override
    public Optional<NodeConfig> member(int id) {
        return keys.map(own -> own.member(id)).orElseGet(() -> cluster.node(id));
    }

    @Override
    public LoginTickets tickets() {
        return keys.map(NodeKeys::tickets).orElse(LoginTickets.WITHOUT_KEYS);
    }

    @Override
    public Network newNetwork() {
        return new NettyNetwork(tls, this::isolated, forwarding, forwarding::isInCluster)
                .of(identity)
                .admitting(admission);
    }

    @Override
    public int finalVersion() {
        return identity.finalVersion();
    }

    @Override
    public void onVersionFinal(int version) {
        identity.onVersionFinal(version);
    }

    @Override
    public void run(String name, Network network, Duty duty) {
        long spinNanos = duty.isOnOrderPath() ? TimeUnit.MICROSECONDS.toNanos(cluster.get(Setting.SPIN_US)) : 0;
        var thread = new DutyThread(config.name() + "/" + name, network, duty, clock(), spinNanos, this::fail);
        onStop(thread);
        thread.start();
    }

    @Override
    public Executor background() {
        return background;
    }

    @Override
    public Heap heap() {
        return ownsProcess ? SerialHeap.ofThisProcess() : Heap.LEFT_ALONE;
    }

    /** A halted node that shares its JVM goes silent at once, like one whose process has ended. */
    @Override
    public boolean isOnTrial() {
        return faultInjection || !ownsProcess;
    }

    @Override
    public boolean isolated() {
        return isolated || haltReason.isDone();
    }

    @Override
    public void onStop(AutoCloseable resource) {
        resources.push(resource);
    }

    @Override
    public void halt(String reason) {
        LOG.error("{} at {} halts: {}", config.name(), admin.sequence(), reason);
        if (ownsProcess) {
            diskRoom.onHalt(reason);
            // No shutdown hooks: a node that cannot be trusted must not write or send anything more.
            Runtime.getRuntime().halt(HALT_STATUS);
        }
        if (haltReason.complete(reason)) {
            new Thread(this::close, config.name() + "/halt").start();
        }
    }

    private void fail(Throwable failure) {
        LOG.error("{} failed", Thread.currentThread().getName(), failure);
        if (!stopping) {
            halt(failure.toString());
        }
    }

    private Thread newBackgroundThread(Runnable task) {
        Thread thread = new Daemons(config.name() + "/background").newThread(task);
        thread.setUncaughtExceptionHandler((failed, failure) -> fail(failure));
        return thread;
    }

    @Override
    public synchronized void close() {
        if (stopping) {
            return;
        }
        stopping = true;
        resources.addLast(this::finishBackgroundWork);
        resources.addLast(adminServer);
        for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("{} did not stop cleanly", config.name(), e);
            }
        }
    }

    private void finishBackgroundWork() throws InterruptedException {
        background.shutdown();
        if (!background.awaitTermination(BACKGROUND_STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            background.shutdownNow();
        }
    }
}
