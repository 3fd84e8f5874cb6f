package meridian.replica;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.platform.Admin;
import meridian.protocol.Channel;
import meridian.replica.certify.ChainHistory;
import meridian.replica.output.RecentOutput;

/** A replica's admin actions and injected faults. Each runs on the replica's thread while the caller waits. */
final class ReplicaActions {
    private static final long PATIENCE_SECONDS = 10;

    private ReplicaActions() {}

    static void register(
            Admin admin,
            Executor replicaThread,
            Supplier<Follower> follower,
            ChainHistory chains,
            RecentOutput recent,
            Announcer announcer) {
        Function<Function<Map<String, String>, Object>, Admin.Action> onReplicaThread = action -> parameters -> {
            try {
                return CompletableFuture.supplyAsync(() -> action.apply(parameters), replicaThread)
                        .get(PATIENCE_SECONDS, TimeUnit.SECONDS);
            } catch (ExecutionException e) {
                throw new IllegalStateException(e.getCause().getMessage(), e.getCause());
            }
        };
        admin.action("hash", onReplicaThread.apply(parameters -> {
            long certified = follower.get().certifier().certified();
            long at = number(parameters, "at", certified);
            return Map.of("sequence", at, "chain", ReplicaStatus.hex(chains.at(at)), "certified", at <= certified);
        }));
        admin.action("snapshot", onReplicaThread.apply(parameters -> {
            long previous = follower.get().core().control().lastMarker();
            announcer.markSnapshot(previous);
            return Map.of("previous_marker", previous);
        }));
        admin.fault("corrupt", onReplicaThread.apply(parameters -> {
            if (parameters.containsKey("record")) {
                return Map.of(
                        "damaged", follower.get().core().corrupt(parameters.get("record"), parameters.get("field")));
            }
            if (!"output".equals(parameters.get("what"))) {
                return Map.of("damaged", follower.get().core().corrupt(number(parameters, "seed", chains.newest())));
            }
            int session = (int) number(parameters, "session", 1);
            if (!recent.corrupt(Channel.RESPONSE, session)) {
                throw new IllegalStateException("no response of session " + session + " is in memory");
            }
            return Map.of("damaged", "the newest response of session " + session);
        }));
        admin.fault("switch_offset", onReplicaThread.apply(parameters -> {
            int by = (int) number(parameters, "by", 1);
            follower.get().core().misplaceNextSwitch(by);
            return Map.of("by", by);
        }));
    }

    private static long number(Map<String, String> parameters, String name, long otherwise) {
        return parameters.containsKey(name) ? Long.parseLong(parameters.get(name)) : otherwise;
    }
}
