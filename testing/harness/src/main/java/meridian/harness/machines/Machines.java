package meridian.harness.machines;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.harness.watch.RemoteProcesses;
import meridian.operator.OperatorException;
import meridian.platform.NodeConfig;
import org.agrona.CloseHelper;

/** The machines of a run, while they run their shares of a {@link Bundle}. */
public final class Machines implements RemoteProcesses, AutoCloseable {
    private final Map<String, Machine> byHost = new LinkedHashMap<>();

    /** Each machine's processes write to one file in {@code logs}. */
    public void start(Bundle bundle, Path logs) throws IOException, InterruptedException {
        Path archive = bundle.directory().resolveSibling("bundle.tar");
        Process tar = new ProcessBuilder(
                        "tar",
                        "-cf",
                        archive.toString(),
                        "-C",
                        bundle.directory().toString(),
                        ".")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (tar.waitFor() != 0) {
            throw new OperatorException("could not pack " + bundle.directory());
        }
        for (String host : bundle.machines().hosts()) {
            byHost.put(host, new Machine(bundle.machines(), host, Files.size(archive), logs));
        }
        byHost.values().parallelStream().forEach(machine -> machine.send(archive));
    }

    public void requireConnected() {
        byHost.values().forEach(Machine::requireConnected);
    }

    @Override
    public void start(NodeConfig node) {
        order("start", node);
    }

    @Override
    public void kill(NodeConfig node) {
        order("kill", node);
    }

    @Override
    public void wipe(NodeConfig node) {
        order("wipe", node);
    }

    @Override
    public void pause(NodeConfig node) {
        order("pause", node);
    }

    @Override
    public void resume(NodeConfig node) {
        order("resume", node);
    }

    @Override
    public void replace(NodeConfig node, boolean forward) {
        order(verbOfRoll(forward), node);
    }

    static String verbOfRoll(boolean forward) {
        return forward ? "upgrade" : "downgrade";
    }

    private void order(String verb, NodeConfig node) {
        byHost.get(node.host()).order(verb, node.name());
    }

    @Override
    public void close() {
        byHost.values().forEach(machine -> CloseHelper.quietClose(machine::dismiss));
        byHost.values().forEach(Machine::awaitEnd);
    }
}
