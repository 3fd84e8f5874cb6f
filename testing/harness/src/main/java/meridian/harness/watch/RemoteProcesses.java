package meridian.harness.watch;

import meridian.platform.NodeConfig;

/** The processes of a cluster that the benchmark has started on other machines. */
public interface RemoteProcesses extends NodeProcesses {
    /** Stops a node, and starts it on this build or else on the older one. */
    void replace(NodeConfig node, boolean forward);
}
