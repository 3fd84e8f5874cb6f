package meridian.frontend.orders;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import meridian.platform.Clock;
import meridian.protocol.RecordKind;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A list that admits records by the rules that {@link Ingress} states. */
final class PlainSequence {
    record Entry(long timeNanos, RecordKind kind, int writerId, DirectBuffer payload) {}

    private static final class Writer {
        int epoch;
        boolean loggedIn;
        long nextId = 1;
    }

    final List<Entry> entries = new ArrayList<>();

    /** If not 0, all that is offered waits in one queue, of which so much is committed each millisecond. */
    int recordsPerMilli;

    /** For elections of under a second, after which a real submitter would first count a silent leader as lost. */
    boolean leaderFallsSilent;

    private final Queue<Runnable> uncommitted = new ArrayDeque<>();
    private final Clock clock;
    private final Map<Integer, Writer> writers = new HashMap<>();

    PlainSequence(Clock clock) {
        this.clock = clock;
    }

    void append(RecordKind kind, int writerId, DirectBuffer payload) {
        entries.add(new Entry(clock.epochNanos(), kind, writerId, payload));
    }

    void commitSome() {
        for (int left = recordsPerMilli; left > 0 && !uncommitted.isEmpty(); left--) {
            uncommitted.remove().run();
        }
    }

    private void offer(RecordKind kind, int sessionId, int epoch, long clientOrderId, DirectBuffer payload) {
        Writer writer = writers.computeIfAbsent(sessionId, id -> new Writer());
        if (epoch != writer.epoch) {
            return;
        }
        if (kind == RecordKind.LOGIN) {
            writer.epoch++;
            writer.loggedIn = true;
        } else if (kind == RecordKind.LOGOUT && writer.loggedIn) {
            writer.loggedIn = false;
        } else if (kind == RecordKind.REQUEST && writer.loggedIn && clientOrderId == writer.nextId) {
            writer.nextId++;
        } else {
            return;
        }
        append(kind, sessionId, payload);
    }

    final class Entrance implements Ingress {
        int mostPerPoll = Integer.MAX_VALUE;

        private final int nodeId;
        private final BooleanSupplier connected;
        private final Queue<Runnable> pending = new ArrayDeque<>();
        private int queued;
        private boolean wasConnected;
        private long term;

        Entrance(int nodeId, BooleanSupplier connected) {
            this.nodeId = nodeId;
            this.connected = connected;
        }

        @Override
        public void request(int sessionId, int epoch, long id, DirectBuffer payload, int offset, int length) {
            DirectBuffer copy = copy(payload, offset, length);
            pending.add(() -> offer(RecordKind.REQUEST, sessionId, epoch, id, copy));
        }

        @Override
        public void login(int sessionId, int replacedEpoch, DirectBuffer payload, int offset, int length) {
            DirectBuffer copy = copy(payload, offset, length);
            pending.add(() -> offer(RecordKind.LOGIN, sessionId, replacedEpoch, 0, copy));
        }

        @Override
        public void logout(int sessionId, int epoch) {
            logout(sessionId, epoch, new UnsafeBuffer(new byte[0]), 0);
        }

        @Override
        public void logout(int sessionId, int epoch, DirectBuffer payload, int length) {
            DirectBuffer copy = copy(payload, 0, length);
            pending.add(() -> offer(RecordKind.LOGOUT, sessionId, epoch, 0, copy));
        }

        @Override
        public void service(DirectBuffer payload, int offset, int length) {
            DirectBuffer copy = copy(payload, offset, length);
            pending.add(() -> append(RecordKind.SERVICE, nodeId, copy));
        }

        @Override
        public void releaseHistoryBefore(long sequence) {}

        @Override
        public int poll(long nowNanos) {
            boolean isConnected = connected.getAsBoolean();
            term += isConnected && !wasConnected ? 1 : 0;
            wasConnected = isConnected;
            for (int left = mostPerPoll; left > 0 && isConnected && !pending.isEmpty(); left--) {
                if (recordsPerMilli == 0) {
                    pending.remove().run();
                } else {
                    Runnable input = pending.remove();
                    queued++;
                    uncommitted.add(() -> {
                        queued--;
                        input.run();
                    });
                }
            }
            return 0;
        }

        @Override
        public long pendingBytes() {
            return 64L * (pending.size() + queued); // About what a request takes in a batch.
        }

        @Override
        public boolean available() {
            return leaderFallsSilent || connected.getAsBoolean();
        }

        @Override
        public long leaderTerm() {
            return term;
        }

        @Override
        public void close() {}

        private DirectBuffer copy(DirectBuffer payload, int offset, int length) {
            byte[] bytes = new byte[length];
            payload.getBytes(offset, bytes);
            return new UnsafeBuffer(bytes);
        }
    }
}
