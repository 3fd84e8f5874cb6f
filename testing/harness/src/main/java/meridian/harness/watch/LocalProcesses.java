package meridian.harness.watch;

import java.time.Duration;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.platform.NodeConfig;

/** The processes of a cluster on this machine. */
record LocalProcesses(LocalCluster cluster) implements NodeProcesses {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(5);

    @Override
    public void start(NodeConfig node) {
        cluster.start(node.name());
    }

    @Override
    public void kill(NodeConfig node) {
        running(node).kill();
    }

    @Override
    public void wipe(NodeConfig node) {
        cluster.wipe(node.name());
    }

    /**
     * A signal takes effect only once the process is next given a core, so that is waited for. Waiting for a missed
     * answer instead would prove nothing: sooner or later a busy process misses one.
     */
    @Override
    public void pause(NodeConfig node) {
        LocalProcess process = running(node);
        process.pause();
        Await.until(node.name() + " to stop", STOP_PATIENCE, () -> Await.unless(!process.isKnownToRun(), "it runs"));
    }

    @Override
    public void resume(NodeConfig node) {
        running(node).resume();
    }

    private LocalProcess running(NodeConfig node) {
        LocalProcess process = cluster.process(node.name());
        if (!process.isAlive()) {
            throw new OperatorException(node.name() + " is not running");
        }
        return process;
    }
}
