package meridian.sequencer.raft;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/** Reads from a log that another thread may compact or close at any moment. */
final class LogReads {
    private LogReads() {}

    /** Looks from the newest entry back. */
    static Optional<ByteBuffer> newestInput(RaftLog log, Predicate<ByteBuffer> wanted) {
        for (long index = log.getNextIndex() - 1; index >= Math.max(0, log.getStartIndex()); index--) {
            LogEntryProto entry = entry(log, index);
            if (entry == null) {
                break;
            }
            ByteBuffer input = Committed.of(entry).input();
            if (input != null && wanted.test(input)) {
                return Optional.of(input);
            }
        }
        return Optional.empty();
    }

    /** 0 if the entry or the log has gone. */
    static long term(RaftLog log, long index) {
        try {
            return Protos.position(log.getTermIndex(index)).term();
        } catch (IllegalStateException e) {
            if (log.isOpened()) {
                throw e;
            }
            return 0;
        }
    }

    /** Null if the entry or the log has gone. Throws if the disk has damaged it, which a restart repairs. */
    static LogEntryProto entry(RaftLog log, long index) {
        try {
            return log.get(index);
        } catch (RaftLogIOException e) {
            if (log.isOpened() && index >= log.getStartIndex()) {
                throw new UncheckedIOException("entry " + index + " of the Raft log cannot be read", e);
            }
            return null;
        } catch (IllegalStateException e) {
            if (log.isOpened()) {
                throw e;
            }
            return null;
        }
    }
}
