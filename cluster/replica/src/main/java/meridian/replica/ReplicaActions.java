package meridian.replica;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.platform.Admin;
import meridian.protocol.Channel;
import meridian.replica.host.RoleHost;

/** A replica's admin actions and injected faults. Each runs on the thread that owns what it touches, while the caller waits. */
final class ReplicaActions {
    private static final long PATIENCE_SECONDS = 10;

    private ReplicaActions() {}

    static void register(
            Admin admin, Executor replicaThread, Supplier<Follower> follower, LongConsumer askForMarkerAfter) {
        admin.action(
                "hash",
                parameters -> on(replicaThread, () -> {
                    long certified = follower.get().certifier().certified();
                    long at = number(parameters, "at", certified);
                    String chain = ReplicaStatus.hex(follower.get().chains().at(at));
                    return Map.of("sequence", at, "chain", chain, "certified", at <= certified);
                }));
        admin.action(
                "snapshot",
                parameters -> on(replicaThread, () -> {
                    long previous = follower.get().summary().lastMarker();
                    askForMarkerAfter.accept(previous);
                    return Map.of("previous_marker", previous);
                }));
    }

    static void registerRejection(Admin admin, Executor replicaThread, LongConsumer voteToReject) {
        admin.action(
                "reject-record",
                parameters -> on(replicaThread, () -> {
                    if (parameters.getOrDefault("reason", "").isBlank()) {
                        throw new IllegalArgumentException("give a reason, for the audit trail");
                    }
                    voteToReject.accept(number(parameters, "sequence", 0));
                    return Map.of();
                }));
    }

    static void registerLookUps(Admin admin, Executor coreThread, Supplier<Core> core) {
        admin.view(
                "session-kind",
                parameters -> on(coreThread, () -> {
                    SessionView session = core.get().session(Math.toIntExact(number(parameters, "session", 0)));
                    if (session == null) {
                        throw new IllegalArgumentException("it knows no such session");
                    }
                    return Map.of("kind", session.kind());
                }));
    }

    static void registerFaults(Admin admin, Executor coreThread, Supplier<Core> core, List<RoleHost> roles) {
        admin.fault(
                "corrupt",
                parameters -> Map.of(
                        "damaged",
                        "output".equals(parameters.get("what"))
                                ? corruptResponse(roles, (int) number(parameters, "session", 1))
                                : on(coreThread, () -> corrupt(core.get(), parameters))));
        admin.fault(
                "switch_offset",
                parameters -> on(coreThread, () -> {
                    int by = (int) number(parameters, "by", 1);
                    core.get().misplaceNextSwitch(by);
                    return Map.of("by", by);
                }));
    }

    private static String corrupt(Core core, Map<String, String> parameters) {
        return parameters.containsKey("record")
                ? core.corrupt(parameters.get("record"), parameters.get("field"))
                : core.corrupt(number(parameters, "seed", core.sequence()));
    }

    private static String corruptResponse(List<RoleHost> roles, int session)
            throws InterruptedException, TimeoutException {
        for (RoleHost role : roles) {
            if (role.keeps(Channel.RESPONSE) && on(role.mailbox(), () -> role.corrupt(Channel.RESPONSE, session))) {
                return "the newest response of session " + session;
            }
        }
        throw new IllegalStateException("no response of session " + session + " is in memory");
    }

    private static <T> T on(Executor thread, Supplier<T> action) throws InterruptedException, TimeoutException {
        try {
            return CompletableFuture.supplyAsync(action, thread).get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause().getMessage(), e.getCause());
        }
    }

    private static long number(Map<String, String> parameters, String name, long otherwise) {
        return parameters.containsKey(name) ? Long.parseLong(parameters.get(name)) : otherwise;
    }
}
