package meridian.sequencer.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import meridian.platform.config.ConfigException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.MemoizedSupplier;
import org.apache.ratis.util.Timestamp;

/**
 * The places where we reach past Ratis's API. One gives it our {@link DiskLog}, and three change which thread runs a step; {@code journal/137}
 * and {@code 350} say why. Two let a member vote where Raft does and Ratis would not ({@code docs/sequencer.md}). Two leave it to us to judge whether a leader is cut off. The rest are
 * the steps of an {@link Election}.
 */
final class RatisInternals {
    /** We also rely on its locks, and on what it asks of a log, which no lookup can check. Read them again before changing this. */
    private static final String VERSION = "3.2.2";

    private static final String VERSION_FILE = "/META-INF/maven/org.apache.ratis/ratis-server/pom.properties";
    private static final String IMPL = "org.apache.ratis.server.impl.";

    /** How the Ratis on the class path differs from what the lookups below expect. */
    private static final List<String> DIFFERENCES = new ArrayList<>();

    private static final Field SERVER_EXECUTOR =
            field(IMPL + "RaftServerImpl", "serverExecutor", ExecutorService.class.getName());
    private static final Field LOG = field(IMPL + "ServerState", "log", MemoizedSupplier.class.getName());
    private static final Method SET_MEMBERS = method(IMPL + "ServerState", "setRaftConf", LogEntryProto.class);
    private static final Method UPDATE_COMMIT_SOON = method(IMPL + "RaftServerImpl", "submitUpdateCommitEvent");
    private static final Method UPDATE_COMMIT = method(IMPL + "LeaderStateImpl", "updateCommit");

    private static final Field PAUSE_MONITOR =
            field(IMPL + "RaftServerProxy", "pauseMonitor", JvmPauseMonitor.class.getName());
    private static final Field LAST_ANSWER =
            field(IMPL + "FollowerInfoImpl", "lastRpcResponseTime", AtomicReference.class.getName());

    private static final Field STATE = field(IMPL + "RaftServerImpl", "state", IMPL + "ServerState");
    private static final Method START_AS_PEER = method(IMPL + "RaftServerImpl", "startAsPeer", RaftPeerRole.class);
    private static final Method FOLLOW = method(
            IMPL + "RaftServerImpl", "changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
    private static final Method GRANT_VOTE = method(IMPL + "ServerState", "grantVote", RaftPeerId.class);
    private static final Method SAVE_VOTE = method(IMPL + "ServerState", "persistMetadata");
    private static final Field ROLE = field(IMPL + "RaftServerImpl", "role", IMPL + "RoleInfo");
    private static final Method PAUSE_ELECTIONS = method(IMPL + "RoleInfo", "setLeaderElectionPause", boolean.class);
    private static final Method SET_LEADER = method(IMPL + "ServerState", "setLeader", RaftPeerId.class, Object.class);
    private static final Method RAISE_TERM = method(IMPL + "ServerState", "updateCurrentTerm", long.class);
    private static final Method LEAD = method(IMPL + "RaftServerImpl", "changeToLeader");

    private RatisInternals() {}

    /** To be called before Ratis is given a log, and before any other method here. */
    static void requireKnownRatis() throws IOException {
        List<String> differences = new ArrayList<>(DIFFERENCES);
        String version = version();
        if (!version.equals(VERSION)) {
            differences.add(0, "it is version " + version);
        }
        if (!differences.isEmpty()) {
            throw new ConfigException("the sequencer needs Apache Ratis " + VERSION
                    + ", and the one on its class path differs: " + String.join("; ", differences)
                    + ". Run it with the libraries of its own release");
        }
    }

    /**
     * Ratis gives a follower's append to a thread pool, and its reply again after the fsync. That costs two hand-offs,
     * and lets a later append or a vote see the log without it.
     */
    static void appendOnCallingThread(RaftServer.Division division) {
        replace(SERVER_EXECUTOR, division, (ExecutorService pool) -> {
            pool.shutdown();
            return MoreExecutors.newDirectExecutorService();
        });
    }

    /** To be called before the server starts, which is when the log is made and opened. */
    static void useLog(RaftServer.Division division, Supplier<RaftLog> maker) {
        Object state = read(STATE, division);
        replace(
                LOG,
                state,
                ownLog -> MemoizedSupplier.valueOf(() -> {
                    RaftLog log = maker.get();
                    try {
                        log.open(log.getSnapshotIndex(), entry -> call(SET_MEMBERS, state, entry));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    return log;
                }));
    }

    /** Has a leader's commit thread count the copies. */
    static void updateCommitSoon(RaftServer.Division division) {
        call(UPDATE_COMMIT_SOON, division);
    }

    /** What that thread would do. The caller holds the division's lock, as it would. */
    static void updateCommit(LeaderState leader) {
        call(UPDATE_COMMIT, leader);
    }

    /** It would have a leader step down after a pause, even one of the whole machine. If the others ran on, they have elected anyway. */
    static void stopPauseMonitor(RaftServer server) {
        ((JvmPauseMonitor) read(PAUSE_MONITOR, server)).stop();
    }

    /** Ratis would count the leader's own pause as this follower's silence, and step down. {@link Replication} judges in its place. */
    @SuppressWarnings("unchecked")
    static void neverTakeForSilent(FollowerInfo follower) {
        ((AtomicReference<Timestamp>) read(LAST_ANSWER, follower))
                .set(Timestamp.currentTime().addTimeMs(TimeUnit.DAYS.toMillis(36_500)));
    }

    /** Ratis opens the log of a member that is joining or leaving in a state that refuses every vote until a leader speaks. */
    static void startAsFollower(RaftServer.Division division) {
        call(START_AS_PEER, division, RaftPeerRole.FOLLOWER);
    }

    /** What Ratis does to grant a vote in a term later than its own. The caller holds the division's lock. */
    static void grantVote(RaftServer.Division division, RaftPeerId candidate, long term) {
        Object state = read(STATE, division);
        follow(division, term, "candidate:" + candidate);
        call(GRANT_VOTE, state, candidate);
        call(SAVE_VOTE, state);
    }

    /** The caller holds the division's lock. */
    static void follow(RaftServer.Division division, long term, Object reason) {
        call(FOLLOW, division, term, false, reason);
    }

    /** Ratis then still becomes a candidate, but asks nobody. */
    static void switchOffElections(RaftServer.Division division) {
        call(PAUSE_ELECTIONS, read(ROLE, division), true);
    }

    /** A candidate forgets its leader. In a binding round it also votes for itself in a new term. The caller holds the division's lock. */
    static void beginRound(RaftServer.Division division, boolean binding) {
        Object state = read(STATE, division);
        call(SET_LEADER, state, null, "standing");
        if (binding) {
            call(RAISE_TERM, state, division.getInfo().getCurrentTerm() + 1);
            call(GRANT_VOTE, state, division.getId());
        }
    }

    /** The caller has held the division's lock since the vote was given. */
    static void saveVote(RaftServer.Division division) {
        call(SAVE_VOTE, read(STATE, division));
    }

    /** The caller holds the division's lock, and has seen under it that the candidate is still in the term that it won. */
    static void lead(RaftServer.Division division) {
        call(LEAD, division);
    }

    private static void call(Method method, Object owner, Object... arguments) {
        try {
            method.invoke(owner, arguments);
        } catch (IllegalAccessException | InvocationTargetException e) {
            throw new IllegalStateException("Ratis failed in " + method.getName(), e);
        }
    }

    private static String version() throws IOException {
        Properties properties = new Properties();
        try (InputStream file = RaftServer.class.getResourceAsStream(VERSION_FILE)) {
            if (file != null) {
                properties.load(file);
            }
        }
        return properties.getProperty("version", "unknown");
    }

    private static Field field(String owner, String name, String type) {
        try {
            Field field = Class.forName(owner).getDeclaredField(name);
            if (field.getType() != Class.forName(type)) {
                throw new NoSuchFieldException(name);
            }
            field.setAccessible(true);
            return field;
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            DIFFERENCES.add(owner + " has no field " + name + " of type " + type + " that can be reached");
            return null;
        }
    }

    private static Method method(String owner, String name, Class<?>... parameters) {
        try {
            Method method = Class.forName(owner).getDeclaredMethod(name, parameters);
            method.setAccessible(true);
            return method;
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            DIFFERENCES.add(owner + " has no method " + name + " that can be reached");
            return null;
        }
    }

    @SuppressWarnings("unchecked")
    private static <T> void replace(Field field, Object owner, UnaryOperator<T> replacement) {
        try {
            field.set(owner, replacement.apply((T) read(field, owner)));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object read(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
