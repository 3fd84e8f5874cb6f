package meridian.replica;

import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.replica.archive.ArchiveClient;
import meridian.replica.output.RecentOutput;
import meridian.stream.ingress.Ingress;

/** A role while it is open, and the replica as that role sees it. */
final class Serving implements ReplicaContext, History, AutoCloseable {
    private final Node node;
    private final Network network;
    private final Ingress ingress;
    private final Follower follower;
    private final RecentOutput recent;
    private final ArchiveClient archive;
    private final Role role;
    private long certified;
    private boolean current = true;

    Serving(Node node, Network network, Ingress ingress, Follower follower, RecentOutput recent, RoleFactory roles) {
        this.node = node;
        this.network = network;
        this.ingress = ingress;
        this.follower = follower;
        this.recent = recent;
        certified = follower.certifier().certified();
        archive = roles.channels().isEmpty() ? null : new ArchiveClient(node, network);
        role = roles.open(this);
    }

    int poll(long nowNanos, boolean isCurrent) {
        long newlyCertified = follower.certifier().certified();
        int work = recent.release(newlyCertified, role);
        certified = newlyCertified;
        current = isCurrent;
        work += archive == null ? 0 : archive.poll(nowNanos);
        return work + role.poll(nowNanos);
    }

    @Override
    public void read(Channel channel, int key, long from, int limit, Reader reader) {
        long next = follower.core().lastNumber(channel, key) + 1;
        long heldFrom = from >= next ? RecentOutput.ANSWERED : recent.read(channel, key, from, limit, reader);
        if (heldFrom == RecentOutput.ANSWERED) {
            reader.onEnd();
            return;
        }
        // The archive may be ahead of this replica, so it is asked only for what memory lacks.
        long oldestInMemory = Math.min(heldFrom, next);
        int lacking = (int) Math.min(limit, oldestInMemory - from);
        archive.read(channel, key, from, lacking, recent.forgottenThrough(), oldestInMemory, reader);
    }

    @Override
    public Node node() {
        return node;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Ingress ingress() {
        return ingress;
    }

    @Override
    public Core core() {
        return follower.core();
    }

    @Override
    public long certified() {
        return certified;
    }

    @Override
    public boolean current() {
        return current;
    }

    @Override
    public History history() {
        return this;
    }

    @Override
    public void close() {
        role.close();
        if (archive != null) {
            archive.close();
        }
    }
}
