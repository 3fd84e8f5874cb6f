package meridian.sequencer.raft;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.channels.FileChannel;
import java.util.concurrent.ExecutorService;
import java.util.function.UnaryOperator;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;

/**
 * The four places where we reach past Ratis's API. Each changes which thread runs a step or what it costs, never the step, and
 * has no setting. They are looked up as the class loads, so another version of Ratis fails at the start.
 */
final class RatisInternals {
    private static final Field SERVER_EXECUTOR;
    private static final Field LOG_WORKER;
    private static final Field AFTER_FLUSH;
    private static final Field OPEN_SEGMENT;
    private static final Field SEGMENT_BUFFER;
    private static final Field SEGMENT_FILE;
    private static final Method UPDATE_COMMIT;

    static {
        try {
            String server = "org.apache.ratis.server.";
            SERVER_EXECUTOR = Class.forName(server + "impl.RaftServerImpl").getDeclaredField("serverExecutor");
            LOG_WORKER =
                    Class.forName(server + "raftlog.segmented.SegmentedRaftLog").getDeclaredField("fileLogWorker");
            AFTER_FLUSH = LOG_WORKER.getType().getDeclaredField("submitUpdateCommitEvent");
            OPEN_SEGMENT = LOG_WORKER.getType().getDeclaredField("out");
            SEGMENT_BUFFER = OPEN_SEGMENT.getType().getDeclaredField("out");
            SEGMENT_FILE = SEGMENT_BUFFER.getType().getDeclaredField("fileChannel");
            UPDATE_COMMIT = Class.forName(server + "impl.LeaderStateImpl").getDeclaredMethod("updateCommit");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this is not the version of Ratis that the sequencer was written for", e);
        }
        Field.setAccessible(
                new Field[] {SERVER_EXECUTOR, LOG_WORKER, AFTER_FLUSH, OPEN_SEGMENT, SEGMENT_BUFFER, SEGMENT_FILE},
                true);
        UPDATE_COMMIT.setAccessible(true);
    }

    private RatisInternals() {}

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

    /** Replaces what the log's thread does after each fsync, which is to wake the leader's commit thread. */
    static void afterFlush(RaftLog log, UnaryOperator<Runnable> replacement) {
        replace(AFTER_FLUSH, read(LOG_WORKER, log), replacement);
    }

    /** The file under the open segment, which there must be. Only for the log's own thread. */
    static FileChannel segmentFile(RaftLog log) {
        return (FileChannel) read(SEGMENT_FILE, segmentBuffer(log));
    }

    /** Ratis uses a segment's name as that of its buffer, unless it is carrying on from an earlier start. */
    static String segmentName(RaftLog log) {
        return segmentBuffer(log).toString();
    }

    static void replaceSegmentFile(RaftLog log, FileChannel file) {
        replace(SEGMENT_FILE, segmentBuffer(log), old -> file);
    }

    private static Object segmentBuffer(RaftLog log) {
        return read(SEGMENT_BUFFER, read(OPEN_SEGMENT, read(LOG_WORKER, log)));
    }

    /** What that commit thread would do. The caller holds the division's lock, as it would. */
    static void updateCommit(LeaderState leader) {
        try {
            UPDATE_COMMIT.invoke(leader);
        } catch (IllegalAccessException | InvocationTargetException e) {
            throw new IllegalStateException("Ratis failed to commit", e);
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
