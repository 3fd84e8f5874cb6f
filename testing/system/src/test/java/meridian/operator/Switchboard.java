package meridian.operator;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import meridian.operator.local.LocalCluster;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.FreePorts;
import org.agrona.CloseHelper;

/**
 * Stands between commands and a cluster, and counts their steps, which are actions on admin ports and requests to the venue. To the
 * cluster, a command that is cut off after a step looks just like one that was killed there.
 */
final class Switchboard implements AutoCloseable {
    /** Besides its own name, an admin port answers to this one. */
    private static final String TUNNEL = "127.0.0.1";

    private static final Pattern ACTION = Pattern.compile("POST (?!/admin/session-turn)");
    private static final Pattern REQUEST = Pattern.compile("(?s)..U");

    private final ExecutorService threads = Executors.newCachedThreadPool(new Daemons("switchboard"));
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Set<Socket> callers = ConcurrentHashMap.newKeySet();
    private final AtomicInteger stepsLeft = new AtomicInteger(Integer.MAX_VALUE);
    private final Path clusterFile;

    Switchboard(LocalCluster cluster) throws IOException {
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeConfig node : cluster.config().nodes()) {
            String host = node.adminHost().replace("127.0.0.", "127.0.1.");
            int port = FreePorts.next();
            nodes.add(new NodeConfig(
                    node.id(),
                    node.name(),
                    node.roles(),
                    host,
                    TUNNEL,
                    host,
                    port,
                    node.directory(),
                    node.zone(),
                    node.site()));
            for (InetSocketAddress address : node.addresses()) {
                InetAddress own = InetAddress.getAllByName(address.equals(node.adminAddress()) ? TUNNEL : host)[0];
                ServerSocket listener = new ServerSocket(port + address.getPort() - node.port(), 0, own);
                listeners.add(listener);
                Pattern step = cluster.cluster().addresses(NodeRole.GATEWAY).contains(address) ? REQUEST : ACTION;
                threads.execute(() -> serve(listener, address, step));
            }
        }
        clusterFile = cluster.directory().resolve("switchboard.toml");
        ClusterFile.write(cluster.config().withNodes(nodes), clusterFile);
    }

    /** Lets so many steps through, and withholds the answer to the last. Returns false if the command had fewer. */
    boolean killAfter(int steps, String command) throws InterruptedException {
        stepsLeft.set(steps);
        Thread running = new Daemons("killed-command").newThread(() -> Shell.on(clusterFile, command));
        for (running.start(); running.isAlive(); running.join(10)) {
            if (isCut()) {
                CloseHelper.quietCloseAll(callers);
                running.interrupt();
            }
        }
        return stepsLeft.getAndSet(Integer.MAX_VALUE) <= 0;
    }

    private boolean isCut() {
        return stepsLeft.get() <= 0;
    }

    private void serve(ServerSocket listener, InetSocketAddress address, Pattern step) {
        while (!listener.isClosed()) {
            Socket accepted = null;
            try {
                accepted = listener.accept();
                Socket caller = accepted;
                Socket node = new Socket(address.getAddress(), address.getPort());
                callers.add(caller);
                threads.execute(() -> pass(caller, node, step));
                threads.execute(() -> pass(node, caller, step));
            } catch (IOException closedOrDown) {
                CloseHelper.quietClose(accepted);
            }
        }
    }

    private void pass(Socket from, Socket to, Pattern step) {
        byte[] bytes = new byte[1 << 14];
        try (from;
                to) {
            to.setTcpNoDelay(true);

            for (int length; (length = from.getInputStream().read(bytes)) > 0 && !isCut(); ) {
                String text = new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
                boolean isStep = callers.contains(from) && step.matcher(text).lookingAt();
                if (isStep && stepsLeft.decrementAndGet() < 0) {
                    return;
                }

                to.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException ended) {
            return;
        } finally {
            callers.remove(from);
        }
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(listeners);
        CloseHelper.quietCloseAll(callers);
        threads.shutdownNow();
    }
}
