package meridian.replica.archive;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.links.ArchiveReplyDecoder;
import meridian.replica.History;
import meridian.stream.net.Connection;
import org.agrona.DirectBuffer;

/**
 * Reads output that has left a replica's memory, asking the snapshotters in turn. It is gone only when each of them has
 * said so. One that is out of reach may have it, however long it has been away.
 */
public final class ArchiveClient implements AutoCloseable {
    /** An archive that does not say how many unanswered questions it takes hangs up beyond these. */
    private static final int LEAST_QUESTIONS = 32;

    private static final int MAX_WAITING = 1 << 17;
    /** A search may take any time, but one that opens no chunk for this long has a stuck disk. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Snapshotter[] snapshotters;
    /** Reads that need a snapshotter. Readers are called from {@link #poll} and the network, never from a read. */
    private final Queue<Read> waiting = new ArrayDeque<>();

    private final Clock clock;
    private final LinkMessages messages = new LinkMessages();
    private final ArchiveReplyDecoder reply = new ArchiveReplyDecoder();

    private int preferred;
    private boolean closed;

    public ArchiveClient(Node node, Network network) {
        clock = node.clock();
        snapshotters = node.site().nodes(NodeRole.SNAPSHOTTER).stream()
                .map(config -> new Snapshotter(node, network, config))
                .toArray(Snapshotter[]::new);
        preferred = node.config().id();
    }

    /**
     * As {@link History#read}.
     *
     * @param producedBy whatever the caller does not have in memory came from this record or an earlier one
     * @param oldestInMemory where the caller's own memory of the stream begins
     */
    public void read(
            Channel channel,
            int key,
            long from,
            int limit,
            long producedBy,
            long oldestInMemory,
            History.Reader reader) {
        if (limit < 1 || waiting.size() >= MAX_WAITING) {
            reader.onEnd();
            return;
        }
        ArchiveQuestion question = new ArchiveQuestion(StreamId.of(channel, key), from, limit, producedBy);
        waiting.add(new Read(channel, key, question, reader, oldestInMemory));
    }

    /** Whether there are archives, and none answers. */
    public boolean allAreAway() {
        for (Snapshotter snapshotter : snapshotters) {
            if (snapshotter.answering) {
                return false;
            }
        }
        return snapshotters.length > 0;
    }

    /** Call it in every duty cycle. Returns the work done. */
    public int poll(long nowNanos) {
        for (int i = 0; i < snapshotters.length && !closed; i++) {
            snapshotters[i].upkeep(nowNanos);
        }
        int work = 0;
        for (int left = Math.min(waiting.size(), ArchiveServer.MAX_QUESTIONS);
                left > 0 && !closed && dispatch(nowNanos);
                left--) {
            work++;
        }
        for (int i = 0; i < snapshotters.length && work > 0; i++) {
            snapshotters[i].flush();
        }
        return work;
    }

    /** Sends on or ends the first waiting read. False if it must wait for answers to others. */
    private boolean dispatch(long nowNanos) {
        Read read = waiting.element();
        if (!read.reader.isWanted()) {
            waiting.remove().reader.onEnd();
            return true;
        }
        if (read.asked == 0) {
            read.first = leastBusy();
        }
        for (; read.asked < snapshotters.length; read.asked++) {
            Snapshotter snapshotter = snapshotters[(read.first + read.asked) % snapshotters.length];
            if (!snapshotter.answering) {
                read.uncertain = true;
            } else if (snapshotter.inFlight.size() >= snapshotter.maxQuestions) {
                return false;
            } else {
                snapshotter.ask(waiting.remove(), nowNanos);
                return true;
            }
        }
        waiting.remove();
        if (read.uncertain && read.droppedByOne) {
            read.reader.onLikelyGone(read.oldest);
        } else if (read.uncertain) {
            read.reader.onEnd();
        } else {
            read.reader.onGone(read.oldest);
        }
        return true;
    }

    /** The one that answered last, unless it has a queue. It searches for one link's questions one at a time. */
    private int leastBusy() {
        int best = preferred;
        for (int index = 0; index < snapshotters.length; index++) {
            int queued = snapshotters[best % snapshotters.length].inFlight.size();
            if (snapshotters[index].answering
                    && queued >= LEAST_QUESTIONS
                    && snapshotters[index].inFlight.size() < queued) {
                best = index;
            }
        }
        return best;
    }

    /** Reads under way are never ended. */
    @Override
    public void close() {
        closed = true;
        for (Snapshotter snapshotter : snapshotters) {
            snapshotter.close();
        }
        waiting.clear();
    }

    private static final class Read {
        final Channel channel;
        final int key;
        final ArchiveQuestion question;
        final History.Reader reader;
        long oldest;
        int first;
        int asked;
        boolean uncertain;
        boolean droppedByOne;

        Read(Channel channel, int key, ArchiveQuestion question, History.Reader reader, long oldest) {
            this.channel = channel;
            this.key = key;
            this.question = question;
            this.reader = reader;
            this.oldest = oldest;
        }
    }

    private final class Snapshotter extends Connection {
        private final Queue<Read> inFlight = new ArrayDeque<>();
        /** A frozen process still accepts connections, so only a frame shows that it is there. */
        private boolean answering;

        private int maxQuestions;
        private long chunksOpened;
        private long owingSinceNanos;

        Snapshotter(Node node, Network network, NodeConfig config) {
            super(node.clock(), network, config.extraAddress());
        }

        void upkeep(long nowNanos) {
            keepOpen(nowNanos);
            if (!inFlight.isEmpty() && nowNanos - owingSinceNanos > STUCK_NANOS) {
                close();
            }
        }

        void ask(Read read, long nowNanos) {
            if (inFlight.isEmpty()) {
                owingSinceNanos = nowNanos;
            }
            read.asked++;
            inFlight.add(read);
            read.question.sendTo(messages, link());
        }

        void flush() {
            if (answering) {
                link().flush();
            }
        }

        @Override
        protected void opened(long nowNanos) {}

        @Override
        protected void received(DirectBuffer frame, int offset, int length, long nowNanos) {
            int template = messages.read(frame, offset, length);
            if (template != ArchiveReplyDecoder.TEMPLATE_ID && template != LinkMessages.MALFORMED) {
                return; // It is from a later release.
            }
            if (template == LinkMessages.MALFORMED || !isIntact(frame)) {
                close();
                return;
            }
            answering = true;
            maxQuestions = Math.max(LEAST_QUESTIONS, reply.maxQuestions());
            byte kind = (byte) reply.kind();
            long number = reply.number();
            if (kind == ArchiveAnswer.HEARTBEAT) {
                owingSinceNanos = number == chunksOpened ? owingSinceNanos : nowNanos;
                chunksOpened = number;
                return;
            }
            owingSinceNanos = nowNanos;
            Read read = inFlight.remove();
            if (kind == ArchiveAnswer.MESSAGES) {
                preferred = (read.first + read.asked - 1) % snapshotters.length;
                deliver(read, frame, messages.bodyOffset(), offset + length);
                return;
            }
            if (kind == ArchiveAnswer.GONE) {
                read.oldest = Math.min(read.oldest, number);
                read.droppedByOne = true;
            } else {
                read.uncertain = true;
            }
            waiting.add(read);
        }

        private boolean isIntact(DirectBuffer frame) {
            boolean isHeartbeat = messages.as(reply).kind() == ArchiveAnswer.HEARTBEAT;
            if (!isHeartbeat && inFlight.isEmpty()) {
                return false;
            }
            ArchiveQuestion question = isHeartbeat ? ArchiveAnswer.NO_QUESTION : inFlight.element().question;
            return ArchiveAnswer.isIntact(reply, frame, messages.bodyOffset(), messages.bodyBytes(), question);
        }

        private void deliver(Read read, DirectBuffer frame, int start, int end) {
            long number = read.question.fromNumber();
            for (int at = start; at < end; ) {
                int length = frame.getChar(at, ArchiveAnswer.ORDER);
                read.reader.onOutput(read.channel, read.key, number++, frame, at + Character.BYTES, length);
                at += Character.BYTES + length;
            }
            read.reader.onEnd();
        }

        @Override
        protected void lost() {
            answering = false;
            for (Read read = inFlight.poll(); read != null; read = inFlight.poll()) {
                read.uncertain = true;
                waiting.add(read);
            }
        }
    }
}
