package meridian.platform.net;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLSocketFactory;
import javax.security.auth.x500.X500Principal;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.LoginTickets;
import meridian.platform.NodeConfig;
import meridian.platform.config.ConfigException;

/** A node's keys, which follow their files: renewing or revoking one, or changing an authority, needs no restart. */
public final class NodeKeys {
    /** Who is calling at the admin port. */
    public enum Rank {
        STRANGER,
        /** The operator called {@code monitor}, or a node that faces no strangers. It may read all of the status. */
        READER,
        OPERATOR
    }

    private static final X500Principal MONITOR = new X500Principal("CN=monitor");
    private static final int MOST_COMPLAINTS = 256;

    private final Keys keys;
    private final ClusterConfig original;
    private final NodeConfig self;
    private final BiConsumer<String, String> events;
    private final Set<String> complaints = ConcurrentHashMap.newKeySet();
    /** It only grows, so a list that is lost, or read while it is being copied, lets nobody back in. */
    private final Set<BigInteger> revoked = new HashSet<>();

    private Map<X500Principal, NodeConfig> members;
    private List<ByteBuffer> filesInUse = List.of();
    private KeyRing ring;
    private volatile ClusterConfig newest;
    private volatile LoginTickets tickets = LoginTickets.WITHOUT_KEYS;
    private volatile NodeTrust trust;

    /** @param events takes the kind and the detail of what an operator should hear */
    public NodeKeys(ClusterConfig cluster, NodeConfig self, BiConsumer<String, String> events) {
        this.keys = cluster.keys().orElseThrow();
        this.original = cluster;
        this.self = self;
        this.events = events;
        try {
            ClusterTls.readable(keys.node(self.name()).privateKey());
            ClusterTls.readable(keys.revocations());
            revoked.addAll(keys.revoked());
            readRing();
        } catch (IllegalArgumentException | IOException e) {
            throw new ConfigException(e.getMessage() + "; copy it to this machine again");
        }
        follow(cluster);
    }

    public Tls tls() {
        return new Tls(() -> trust);
    }

    /** For a tool, which has no thread to call {@link #refresh}, and may block. */
    Tls tlsThatRefreshesItself() {
        AtomicLong readNanos = new AtomicLong(System.nanoTime());
        return new Tls(() -> {
            if (System.nanoTime() - readNanos.get() >= TimeUnit.SECONDS.toNanos(1)) {
                readNanos.set(System.nanoTime());
                refresh();
            }
            return trust;
        });
    }

    public SslContext forAdminPort() {
        return trust.ring().acceptingAtAdminPort();
    }

    /** For asking other nodes' admin ports in this node's name. */
    public SSLSocketFactory forOthersAdminPorts() {
        return trust.ring().connectingToAdminPorts().context().getSocketFactory();
    }

    /** @param caller null if it has shown no certificate */
    public Rank rankOf(X509Certificate caller) {
        NodeTrust now = trust;
        if (!mayCount(caller, now)) {
            return Rank.STRANGER;
        }
        if (now.trustsSignerOf(caller)) {
            NodeConfig node = now.members().get(caller.getSubjectX500Principal());
            return node == null || node.isFrontEnd() ? Rank.STRANGER : Rank.READER;
        }
        if (!KeyRing.isFrom(now.ring().operatorAuthorities(), caller)) {
            return Rank.STRANGER;
        }
        return caller.getSubjectX500Principal().equals(MONITOR) ? Rank.READER : Rank.OPERATOR;
    }

    /** The node whose key this is, if it is a node's and still good. */
    public Optional<NodeConfig> nodeOf(X509Certificate caller) {
        NodeTrust now = trust;
        return mayCount(caller, now) && now.trustsSignerOf(caller)
                ? Optional.ofNullable(now.members().get(caller.getSubjectX500Principal()))
                : Optional.empty();
    }

    /** The list is read each time, so that a revocation holds at once. One that cannot be read lets nobody in. */
    private boolean mayCount(X509Certificate caller, NodeTrust now) {
        try {
            return caller != null
                    && !now.revoked().contains(caller.getSerialNumber())
                    && !keys.revoked().contains(caller.getSerialNumber());
        } catch (IOException e) {
            complain("keys_not_taken", e.toString());
            return false;
        }
    }

    public LoginTickets tickets() {
        return tickets;
    }

    public Instant expiry() {
        return trust.ring().expiry();
    }

    public int revokedKeys() {
        return trust.revoked().size();
    }

    public Optional<NodeConfig> member(int id) {
        return newest.node(id);
    }

    /** Admits the nodes of a newer cluster file, and no others. Those that have moved are still dialled as they were. */
    public synchronized void follow(ClusterConfig newer) {
        Map<X500Principal, NodeConfig> bySubject = new HashMap<>();
        for (NodeConfig node : newer.nodes()) {
            bySubject.put(
                    new X500Principal("CN=" + Rdn.escapeValue(node.name())),
                    original.node(node.id()).orElse(node));
        }
        members = bySubject;
        newest = newer;
        publish();
    }

    /** Blocks on the disk. Files that cannot be used leave the keys as they were. */
    public synchronized void refresh() {
        try {
            if (revoked.addAll(keys.revoked())) {
                publish();
                events.accept("keys_revoked", revoked.size() + " keys are now revoked");
            }
        } catch (IOException e) {
            complain("keys_not_taken", e.toString());
        }
        try {
            if (readRing()) {
                publish();
                complaints.clear();
                events.accept("keys_changed", "its keys now last until " + expiry());
            }
        } catch (IllegalArgumentException | ConfigException | IOException | UncheckedIOException e) {
            complain("keys_not_taken", e.getMessage() + "; the earlier keys stay in use");
        }
    }

    /** Returns whether any file has changed. */
    private boolean readRing() throws IOException {
        List<Path> files = new ArrayList<>(List.of(
                keys.node(self.name()).privateKey(),
                keys.node(self.name()).certificate(),
                keys.nodeAuthority().certificate(),
                keys.operatorAuthority().certificate()));
        if (LoginTickets.areNeededBy(self)) {
            files.add(keys.ticketSecrets(self.name()));
        }
        List<ByteBuffer> contents = new ArrayList<>();
        for (Path file : files) {
            contents.add(ByteBuffer.wrap(Files.readAllBytes(ClusterTls.readable(file))));
        }
        if (contents.equals(filesInUse)) {
            return false;
        }
        KeyRing read = KeyRing.read(keys, self.name());
        if (ring != null && !read.trustsItself()) {
            throw new IllegalArgumentException(files.get(1) + " is not signed by an authority of " + files.get(2));
        }
        if (LoginTickets.areNeededBy(self)) {
            tickets = LoginTickets.read(keys.ticketSecrets(self.name()));
        }
        ring = read;
        filesInUse = contents;
        return true;
    }

    private void publish() {
        trust = new NodeTrust(self, ring, Set.copyOf(revoked), members, reason -> complain("key_refused", reason));
    }

    /** Once each, since a node that is refused calls again many times a second. */
    private void complain(String kind, String detail) {
        if (complaints.size() < MOST_COMPLAINTS && complaints.add(detail)) {
            events.accept(kind, detail);
        }
    }
}
