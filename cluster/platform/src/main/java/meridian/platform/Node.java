package meridian.platform;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import meridian.platform.memory.Heap;
import meridian.platform.net.Network;
import meridian.protocol.version.ClusterVersions;

/** What a running process offers to the role inside it. */
public interface Node {
    /** So many that no leader of a superseded site has a later term than the new site's first. */
    long TERMS_PER_PROMOTION = 1_000_000_000L;

    ClusterConfig cluster();

    /** The nodes that this one works with. It depends on none at another site, so a standby cannot hold the venue up. */
    default ClusterConfig site() {
        return cluster().site(config().site());
    }

    /** Whether the cluster has two sites, and the leader is not known to be at this node's. For any thread. */
    default boolean standsBy() {
        return false;
    }

    /** For whichever thread hears a sequencer say that it leads. */
    default void onLeaderHeard(NodeConfig leader, long term) {}

    /**
     * Whether this front end hears neither a leader nor the other site, in a cluster with a third place. The venue may then be trading
     * without its site. For any thread.
     */
    default boolean isSiteStranded() {
        return false;
    }

    /** For the thread that watches the sites. */
    default void setSiteStranded(boolean stranded) {}

    NodeConfig config();

    Clock clock();

    Admin admin();

    /** A random non-zero number that tells this start of the node from every other. */
    int incarnation();

    /**
     * A random negative number of this start, by which a front end names itself in the sequence. No front end can read it
     * there, so it tells this process from any other that has the same key. It must not be shown anywhere else.
     */
    int startSecret();

    /** A node of the newest cluster file that this one has been given. */
    default Optional<NodeConfig> member(int id) {
        return cluster().node(id);
    }

    /** To be asked for at each use, since the secrets may change. */
    default LoginTickets tickets() {
        return LoginTickets.WITHOUT_KEYS;
    }

    /** The latest cluster version that this node knows to be final. It decides the formats of what the node sends to others and writes. */
    default int finalVersion() {
        return ClusterVersions.FIRST;
    }

    /** For a node that reads this in the certified sequence or the committed log. Others hear of it through their links. */
    default void onVersionFinal(int version) {}

    /** A network for one duty; pass both to {@link #run}. */
    Network newNetwork();

    /** Gives the duty a thread that polls the network between cycles. An exception from it stops the process. */
    void run(String name, Network network, Duty duty);

    /** For slow work, such as fsync or reading a snapshot, that must not hold up a duty. */
    Executor background();

    /** The room left on a directory's disk, or the largest number if that cannot be told. It blocks. */
    default long freeBytes(Path directory) {
        File disk = directory.toFile();
        return disk.getTotalSpace() > 0 ? disk.getUsableSpace() : Long.MAX_VALUE;
    }

    default Heap heap() {
        return Heap.LEFT_ALONE;
    }

    /** Whether it belongs to a venue for tests: one that injects faults, or that lives inside another program. */
    default boolean isOnTrial() {
        return false;
    }

    /** True while an injected fault cuts this node off. Networks obey by themselves; shared-memory readers must ask. */
    boolean isolated();

    /** Closed, in reverse order, when the process is asked to stop. */
    void onStop(AutoCloseable resource);

    /** Stops the process with a non-zero status and this explanation. For when carrying on could be wrong. */
    void halt(String reason);
}
