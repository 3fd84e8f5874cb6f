package meridian.replica;

import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.replica.peer.PeerClient;
import meridian.replica.poison.PoisonWatch;
import meridian.replica.snapshot.SnapshotKeeper;
import meridian.replica.snapshot.SnapshotLoader;
import meridian.replica.snapshot.SnapshotSources;
import meridian.replica.snapshot.SnapshotStore;
import meridian.replica.snapshot.SnapshotWriter;
import meridian.stream.RelayTail;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;

/** What outlives each of a replica's cores. It only puts them together, and all of it is for the replica's thread. */
final class ReplicaParts {
    /** For attestations and timelines, and for reading beyond a poisoned record. The core's thread has a tail of its own. */
    final RelayTail relays;

    final Ingress ingress;
    final Mailbox mailbox;
    final CoreThread coreThread;
    final CoreOutput output;
    final CoreMemory memory;
    final PeerClient peers;
    final Announcer announcer;
    final PoisonWatch poison;
    final ReplicaStatus status;
    final StorageWatch storage;
    final Fencing fencing;
    final SnapshotStore store;
    final DiskCheck diskCheck;
    final SnapshotLoader loader;
    final SnapshotKeeper keeper;
    final Saving saving;
    /** Null unless this is a snapshotter. */
    final Snapshotting snapshotting;

    ReplicaParts(Node node, Network network, CoreThread coreThread) {
        this.coreThread = coreThread;
        boolean isSnapshotter = node.config().has(NodeRole.SNAPSHOTTER);
        relays = new RelayTail(node, network);
        ingress = new SequencerClient(node, network);
        mailbox = new Mailbox(network);
        output = new CoreOutput((int) node.cluster().bytes(Setting.RECENT_OUTPUT_MB), isSnapshotter);
        memory = new CoreMemory(node);
        peers = new PeerClient(network, node.clock());
        announcer = new Announcer(node, ingress);
        poison = new PoisonWatch(node, relays);
        status = new ReplicaStatus(node);
        storage = new StorageWatch(node.admin());
        fencing = new Fencing(node, peers, announcer, status, mailbox);
        store = new SnapshotStore(node.config().directory().resolve("snapshots"));
        store.deleteDrafts();
        diskCheck = new DiskCheck(node, relays, mailbox);
        SnapshotSources sources = new SnapshotSources(node, store, peers, mailbox, diskCheck::isForeign);
        loader = new SnapshotLoader(node, store, sources);
        keeper = new SnapshotKeeper(node, store, sources, ingress, memory::stateBytes);
        SnapshotWriter writer = new SnapshotWriter(node, store, sources);
        saving = new Saving(writer, keeper.rescue());
        snapshotting = isSnapshotter
                ? new Snapshotting(
                        node,
                        writer,
                        keeper,
                        sources,
                        announcer,
                        storage,
                        peers,
                        mailbox,
                        diskCheck::isCurrent,
                        diskCheck::isForeign)
                : null;
        diskCheck.include(store);
        if (snapshotting != null) {
            snapshotting.stampedFiles().forEach(diskCheck::include);
        }
    }
}
