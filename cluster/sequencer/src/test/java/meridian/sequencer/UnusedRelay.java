package meridian.sequencer;

import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.node.LiveNode;
import meridian.stream.log.StreamLog;
import meridian.stream.relay.Relay;
import org.agrona.IoUtil;
import org.slf4j.LoggerFactory;

/**
 * The operator of a lone relay that is in the cluster file, and that the test has never started. It is named as lost in a command,
 * and runs empty for as long as members wait for it.
 */
final class UnusedRelay implements AutoCloseable {
    private final ClusterConfig withoutSequencers;
    private final NodeConfig relay;
    private final Collection<LiveNode> members;
    private final ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor();
    private LiveNode running;

    UnusedRelay(ClusterConfig file, String clusterName, Collection<LiveNode> members) {
        List<NodeConfig> relays = file.nodes(NodeRole.RELAY);
        this.members = members;
        relay = relays.get(0);
        withoutSequencers = new ClusterConfig(clusterName, "", relays, file.settings());
        if (relays.size() == 1) {
            var unused = watcher.scheduleWithFixedDelay(this::reviewOrLog, 20, 20, TimeUnit.MILLISECONDS);
        } else {
            watcher.shutdown();
        }
    }

    synchronized Map<String, String> namedAsLostAt(LiveNode member, String path, Map<String, String> parameters) {
        Map<String, String> all = new HashMap<>(parameters);
        if (path.equals("/admin/override")
                && isUnused()
                && member.cluster().node(relay.name()).isPresent()) {
            all.merge("lost", relay.name(), (given, own) -> given.isEmpty() ? own : given);
        }
        return all;
    }

    private boolean isUnused() {
        return !watcher.isShutdown() && (running != null || Files.notExists(StreamLog.directoryIn(relay.directory())));
    }

    /** The executor would drop an exception, and never review again. */
    private void reviewOrLog() {
        try {
            review();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(UnusedRelay.class).error("the unused relay could not be started or stopped", e);
        }
    }

    private synchronized void review() {
        if (members.stream().anyMatch(UnusedRelay::waitsForIt)) {
            if (running == null && isUnused()) {
                running = LiveNode.embedded(withoutSequencers, relay.name());
                Relay.start(running);
            }
        } else if (members.isEmpty()
                || members.stream()
                        .anyMatch(member -> member.admin().reasonsNotReady().isEmpty())) {
            stop();
        }
    }

    private static boolean waitsForIt(LiveNode member) {
        return String.join("; ", member.admin().reasonsNotReady())
                .matches(".*(every relay to answer|(abandoned timeline|may be an old one).*no answer from).*");
    }

    private void stop() {
        if (running != null) {
            running.close();
            running = null;
            IoUtil.delete(relay.directory().toFile(), false);
        }
    }

    @Override
    public synchronized void close() {
        watcher.shutdown();
        stop();
    }
}
