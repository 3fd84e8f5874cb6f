package meridian.operator.venue;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import meridian.operator.cluster.Cluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminRegistry;

/**
 * A machine's turn at a session, which the first sequencer keeps in its memory, or else the second. It only spares commands a collision, so one
 * that cannot ask goes on without it. It lapses, in case its command is killed.
 */
public final class TurnsAcrossMachines implements AutoCloseable {
    private static final String ACTION = "session-turn";
    private static final Duration ANSWER_TIME = Duration.ofMillis(500);

    private final Cluster cluster;
    private final int sessionId;
    private final String machine;
    private Optional<NodeConfig> keeper = Optional.empty();

    private record Turn(String machine, long sinceNanos) {}

    TurnsAcrossMachines(Cluster cluster, int sessionId, String machine) {
        this.cluster = cluster;
        this.sessionId = sessionId;
        this.machine = machine;
    }

    public static void serve(AdminRegistry admin) {
        Map<Integer, Turn> turns = new ConcurrentHashMap<>();
        admin.action(ACTION, asked -> {
            Turn wanted = new Turn(asked.getOrDefault("by", ""), System.nanoTime());
            Turn next = Boolean.parseBoolean(asked.get("on")) ? wanted : null;
            turns.values().removeIf(turn -> wanted.sinceNanos - turn.sinceNanos > SessionTurn.LONGEST_WAIT.toNanos());
            Turn now = turns.compute(
                    Integer.valueOf(asked.get("session")),
                    (session, held) -> held == null || held.machine.equals(wanted.machine) ? next : held);
            return Map.of("granted", wanted.equals(now));
        });
    }

    /** False while another machine has the turn. */
    boolean tryTake() {
        for (NodeConfig sequencer :
                cluster.config().nodes(NodeRole.SEQUENCER).stream().limit(2).toList()) {
            Optional<Boolean> granted = ask(sequencer, true);
            if (granted.isPresent()) {
                keeper = Optional.of(sequencer);
                return granted.get();
            }
        }
        return keeper.isEmpty(); // A late answer does not undo an earlier refusal.
    }

    private Optional<Boolean> ask(NodeConfig sequencer, boolean on) {
        return cluster.quickAction(
                        sequencer, ACTION, Map.of("session", sessionId, "by", machine, "on", on), ANSWER_TIME)
                .map(answer -> answer.path("granted").asBoolean());
    }

    @Override
    public void close() {
        keeper.ifPresent(sequencer -> ask(sequencer, false));
    }
}
