package meridian.harness.watch;

import meridian.platform.NodeConfig;

/** What a fault can do to a node's process, wherever that runs. Each throws if it cannot be done. */
public interface NodeProcesses {
    void start(NodeConfig node);

    void kill(NodeConfig node);

    /** Empties the disk of one that has been killed. */
    void wipe(NodeConfig node);

    void pause(NodeConfig node);

    void resume(NodeConfig node);
}
