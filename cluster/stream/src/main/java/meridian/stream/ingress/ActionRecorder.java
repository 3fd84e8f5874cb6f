package meridian.stream.ingress;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NodeActionDecoder;
import meridian.protocol.sbe.NodeActionEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Puts into the sequence what operators ask of this node, and who asked. No action waits for that, since some are what
 * brings a quorum back: each is kept in a file until it is committed. Each is a submitter of its own, named after its
 * {@code requestedAt}, so numbering drops the copy that is sent after a crash. A node that nobody asks anything has no thread or link for this.
 */
public final class ActionRecorder implements Duty {
    private static final int MESSAGE_BYTES = Envelope.HEADER_BYTES + NodeActionEncoder.BLOCK_LENGTH;
    private static final int MAX_WAITING = 4096;
    private static final long SAVE_PATIENCE_MILLIS = 500;
    private static final long SENDING_IDLE_NANOS = MILLISECONDS.toNanos(10);

    private record Pending(byte[] message, Path file, CompletableFuture<Void> saved) {}

    private final Node node;
    private final Path directory;
    private final BlockingQueue<Pending> waiting = new LinkedBlockingQueue<>(MAX_WAITING);
    private Pending sent;
    private Network network;
    private Ingress ingress;
    private long lastRequestedAtNanos;

    private ActionRecorder(Node node) {
        this.node = node;
        directory = node.config().directory().resolve("actions");
    }

    /** Sends whatever an earlier life of this node left unrecorded. Blocks on the disk. */
    public static ActionRecorder start(Node node) {
        ActionRecorder recorder = new ActionRecorder(node);
        if (Files.isDirectory(recorder.directory)) {
            recorder.tryOnDisk(recorder::resume);
        }
        return recorder;
    }

    /** For any thread that may block. A disk that is full or stuck holds the action up for half a second at most. */
    public void record(String operator, String action) {
        long requestedAtNanos = nextRequestedAtNanos();
        byte[] message = new byte[MESSAGE_BYTES];
        Envelope.begin(new NodeActionEncoder(), new MessageHeaderEncoder(), new UnsafeBuffer(message), 0)
                .requestedAt(requestedAtNanos)
                .requestedBy(shortened(operator, NodeActionEncoder.requestedByLength()))
                .action(shortened(action, NodeActionEncoder.actionLength()));
        Path file = directory.resolve(Long.toString(requestedAtNanos));
        CompletableFuture<Void> saved = new CompletableFuture<>();
        if (enqueue(new Pending(message, file, saved))) {
            node.background().execute(() -> {
                tryOnDisk(() -> save(file, message));
                saved.complete(null);
            });
            saved.copy()
                    .completeOnTimeout(null, SAVE_PATIENCE_MILLIS, MILLISECONDS)
                    .join();
        }
    }

    @Override
    public int doWork(long nowNanos) {
        if (ingress == null) {
            sent = waiting.poll();
            if (sent == null) {
                return 0;
            }
            UnsafeBuffer message = new UnsafeBuffer(sent.message());
            long requestedAt = new NodeActionDecoder()
                    .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                    .requestedAt();
            ingress = SequencerClient.forMessage(node, network, requestedAt);
            ingress.service(message, 0, MESSAGE_BYTES);
        }
        int work = ingress.poll(nowNanos);
        if (ingress.pendingBytes() > 0) {
            return work;
        }
        Path file = sent.file();
        sent.saved().thenRunAsync(() -> tryOnDisk(() -> Files.deleteIfExists(file)), node.background());
        close();
        return 1;
    }

    @Override
    public long idleNanos() {
        return ingress == null ? SECONDS.toNanos(1) : SENDING_IDLE_NANOS;
    }

    @Override
    public void close() {
        if (ingress != null) {
            ingress.close();
            ingress = null;
        }
    }

    private void resume() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                byte[] message = Files.readAllBytes(file);
                if (message.length == MESSAGE_BYTES) {
                    enqueue(new Pending(message, file, CompletableFuture.completedFuture(null)));
                } else {
                    node.admin().event("action_record_failed", 0, file + " was cut short; see the log for that time");
                    Files.delete(file);
                }
            }
        }
    }

    private synchronized boolean enqueue(Pending action) {
        if (!waiting.offer(action)) {
            node.admin().event("action_record_failed", 0, "too many actions are waiting for the sequence");
            return false;
        }
        if (network == null) {
            network = node.newNetwork();
            node.run("actions", network, this);
        }
        network.wakeUp();
        return true;
    }

    /** It names the file, so no two are the same. */
    private synchronized long nextRequestedAtNanos() {
        lastRequestedAtNanos = Math.max(lastRequestedAtNanos + 1, node.clock().epochNanos());
        return lastRequestedAtNanos;
    }

    private void save(Path file, byte[] message) throws IOException {
        Files.createDirectories(directory);
        Files.write(file, message, CREATE, WRITE, DSYNC);
        for (Path parent : List.of(directory, directory.getParent())) {
            try (FileChannel names = FileChannel.open(parent)) {
                names.force(true);
            }
        }
    }

    /** The action is still sent from memory, and is in the log. */
    private void tryOnDisk(FileWork work) {
        try {
            work.run();
        } catch (IOException e) {
            node.admin().event("action_record_failed", 0, e.toString());
        }
    }

    /** Whoever reads the sequence must not be shown a forged line. */
    private static String shortened(String text, int maxLength) {
        return text.substring(0, Math.min(text.length(), maxLength)).replaceAll("[^ -~]", "?");
    }

    private interface FileWork {
        void run() throws IOException;
    }
}
