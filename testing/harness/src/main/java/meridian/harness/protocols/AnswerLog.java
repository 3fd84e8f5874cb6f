package meridian.harness.protocols;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file of one load thread's {@link Facts}, which lies beside its recording. */
public final class AnswerLog implements AutoCloseable {
    private static final int ENTRY_BYTES = Integer.BYTES + 3 * Long.BYTES;

    /** In place of the fact of a request that was shed. */
    static final long NO_FACT = 0;

    /** The same for a session that has requests without an answer. Those fail the run by themselves, and may be in the sequence. */
    static final long BROKE_OFF = 2;

    interface Reader {
        void onAnswer(int trader, long fact, long sentNanos, long answeredNanos);
    }

    private final DataOutputStream out;

    public AnswerLog(Path recording) throws IOException {
        out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(beside(recording)), 1 << 16));
    }

    private static Path beside(Path recording) {
        return recording.resolveSibling(recording.getFileName() + ".answers");
    }

    void add(int trader, long fact, long sentNanos, long answeredNanos) {
        try {
            out.writeInt(trader);
            out.writeLong(fact);
            out.writeLong(sentNanos);
            out.writeLong(answeredNanos);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Most recordings have none. */
    static void read(Path recording, Reader reader) throws IOException {
        Path file = beside(recording);
        if (Files.exists(file)) {
            try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
                for (long left = Files.size(file) / ENTRY_BYTES; left > 0; left--) {
                    reader.onAnswer(in.readInt(), in.readLong(), in.readLong(), in.readLong());
                }
            }
        }
    }

    @Override
    public void close() {
        try {
            out.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
