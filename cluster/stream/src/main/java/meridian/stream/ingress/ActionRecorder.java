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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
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

    /** Far fewer than the submitters that numbering remembers of one node, which another node must not be able to push out. */
    public static final int MAX_TAKEN_BACK = 2048;

    /** The record of one action. */
    public record Note(byte[] message, CompletableFuture<Void> sequenced) {}

    private record Pending(Note note, Path file, CompletableFuture<Void> saved) {}

    private final Node node;
    private final Path directory;
    private final BlockingQueue<Pending> waiting = new LinkedBlockingQueue<>(MAX_WAITING);
    private final Map<Long, Note> notesByRequestedAt = new LinkedHashMap<>();
    private int takenBack;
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
    public Note record(String operator, String action) {
        return record(nextRequestedAtNanos(), operator, action);
    }

    /**
     * For a note of this node's that another has kept. Unless this process knows it, it is sent with the keeper's name, since it
     * rests on that node's word. Returns whether it is in the sequence.
     */
    public boolean takeBack(byte[] message, String keeper) {
        NodeActionDecoder copy = decode(message);
        synchronized (this) {
            Note known = notesByRequestedAt.get(copy.requestedAt());
            if (known != null) {
                return known.sequenced().isDone();
            }
            if (takenBack == MAX_TAKEN_BACK) {
                return false;
            }
            takenBack++;
        }
        String source = shortened(" (kept by " + keeper + ")", NodeActionEncoder.actionLength() / 2);
        String action = shortened(copy.action(), NodeActionEncoder.actionLength() - source.length());
        record(copy.requestedAt(), copy.requestedBy(), action + source);
        return false;
    }

    /** No two notes of one node have the same. */
    public static long requestedAt(byte[] message) {
        return decode(message).requestedAt();
    }

    /** Whether the same operator asked for the same thing. */
    public static boolean haveTheSameWords(byte[] message, byte[] another) {
        NodeActionDecoder one = decode(message);
        NodeActionDecoder other = decode(another);
        return one.requestedBy().equals(other.requestedBy()) && one.action().equals(other.action());
    }

    private static NodeActionDecoder decode(byte[] message) {
        if (message.length != MESSAGE_BYTES) {
            throw new IllegalArgumentException("that is not the note of an action");
        }
        return new NodeActionDecoder()
                .wrap(
                        new UnsafeBuffer(message),
                        Envelope.HEADER_BYTES,
                        NodeActionDecoder.BLOCK_LENGTH,
                        NodeActionDecoder.SCHEMA_VERSION);
    }

    private Note record(long requestedAtNanos, String operator, String action) {
        byte[] message = new byte[MESSAGE_BYTES];
        Envelope.begin(new NodeActionEncoder(), new MessageHeaderEncoder(), new UnsafeBuffer(message), 0)
                .requestedAt(requestedAtNanos)
                .requestedBy(shortened(operator, NodeActionEncoder.requestedByLength()))
                .action(shortened(action, NodeActionEncoder.actionLength()));
        Path file = directory.resolve(Long.toString(requestedAtNanos));
        CompletableFuture<Void> saved = new CompletableFuture<>();
        Note note = new Note(message, new CompletableFuture<>());
        if (enqueue(new Pending(note, file, saved))) {
            node.background().execute(() -> {
                tryOnDisk(() -> save(file, message));
                saved.complete(null);
            });
            saved.copy()
                    .completeOnTimeout(null, SAVE_PATIENCE_MILLIS, MILLISECONDS)
                    .join();
        }
        return note;
    }

    @Override
    public int doWork(long nowNanos) {
        if (ingress == null) {
            sent = waiting.poll();
            if (sent == null) {
                return 0;
            }
            byte[] message = sent.note().message();
            ingress = SequencerClient.forMessage(node, network, requestedAt(message));
            ingress.service(new UnsafeBuffer(message), 0, MESSAGE_BYTES);
        }
        int work = ingress.poll(nowNanos);
        if (ingress.pendingBytes() > 0) {
            return work;
        }
        sent.note().sequenced().complete(null);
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
                    enqueue(new Pending(
                            new Note(message, new CompletableFuture<>()),
                            file,
                            CompletableFuture.completedFuture(null)));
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
        notesByRequestedAt.put(requestedAt(action.note().message()), action.note());
        if (notesByRequestedAt.size() > 2 * MAX_WAITING) {
            notesByRequestedAt.remove(notesByRequestedAt.keySet().iterator().next());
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

    /** Returns once the note would outlive a power cut. */
    public static void save(Path file, byte[] message) throws IOException {
        Path directory = file.getParent();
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
