package meridian.simulator;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.net.Network;
import org.agrona.CloseHelper;

/** One life of a node. Its files are real, and stay as they are when its process is killed. */
public final class SimulatedNode implements Node, AutoCloseable {
    private final ClusterConfig cluster;
    private final NodeConfig config;
    private final SimulatedProcess process;
    private final SimulatedAdmin admin;
    private final int incarnation;
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private int finalVersion = Node.super.finalVersion();

    public SimulatedNode(
            ClusterConfig cluster, NodeConfig config, SimulatedProcess process, Trace trace, int incarnation) {
        this.cluster = cluster;
        this.config = config;
        this.process = process;
        this.incarnation = incarnation;
        admin = new SimulatedAdmin(config.name(), trace);
    }

    public SimulatedProcess process() {
        return process;
    }

    /** Before it starts. Simulated links have no handshake through which it could hear of one. */
    public void setFinalVersion(int version) {
        finalVersion = version;
    }

    @Override
    public int finalVersion() {
        return finalVersion;
    }

    @Override
    public ClusterConfig cluster() {
        return cluster;
    }

    @Override
    public NodeConfig config() {
        return config;
    }

    @Override
    public Clock clock() {
        return process;
    }

    @Override
    public SimulatedAdmin admin() {
        return admin;
    }

    @Override
    public int incarnation() {
        return incarnation;
    }

    @Override
    public int startSecret() {
        return incarnation | Integer.MIN_VALUE;
    }

    @Override
    public Network newNetwork() {
        return process.newNetwork();
    }

    @Override
    public void run(String name, Network network, Duty duty) {
        onStop(duty);
        process.run((SimulatedNetwork) network, duty);
    }

    @Override
    public Executor background() {
        return process::inBackground;
    }

    @Override
    public long freeBytes(Path directory) {
        return process.host().freeBytes();
    }

    @Override
    public boolean isolated() {
        return process.host().isIsolated();
    }

    @Override
    public void onStop(AutoCloseable resource) {
        resources.push(resource);
    }

    @Override
    public void halt(String reason) {
        process.fail(new IllegalStateException(reason));
    }

    /** Gives back its files once the run is over. Until then a killed node must not get to tidy up. */
    @Override
    public void close() {
        process.kill();
        resources.forEach(CloseHelper::quietClose);
    }
}
