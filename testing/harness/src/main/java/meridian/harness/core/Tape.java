package meridian.harness.core;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A sequence from record 1, in files small enough to map. A file is measured or not as a whole. A record is its time, its
 * writer, its length, its kind and its payload.
 */
final class Tape {
    private static final int WRITER = 8;
    private static final int LENGTH = 12;
    private static final int KIND = 14;
    private static final int PAYLOAD = 16;
    private static final long MAX_FILE_BYTES = 1L << 30;
    private static final String MEASURED = ".measured";
    private static final RecordKind[] KINDS = RecordKind.values();

    private Tape() {}

    static List<Path> files(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    static boolean isMeasured(Path file) {
        return file.toString().endsWith(MEASURED);
    }

    /** Gives each file's bytes, which are in memory by then, and whether it is measured. */
    static void forEachFile(Path directory, BiConsumer<DirectBuffer, Boolean> player) throws IOException {
        for (Path file : files(directory)) {
            MappedByteBuffer bytes = IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape");
            player.accept(new UnsafeBuffer(bytes.load()), isMeasured(file));
            IoUtil.unmap(bytes);
        }
    }

    /** Plays one file's bytes, and returns the number of its last record. */
    static long play(DirectBuffer bytes, long afterSequence, RecordHandler handler) {
        long sequence = afterSequence;
        for (int at = 0; at < bytes.capacity(); ) {
            int length = bytes.getShort(at + LENGTH);
            RecordKind kind = KINDS[bytes.getShort(at + KIND)];
            handler.onRecord(
                    ++sequence, bytes.getLong(at), kind, bytes.getInt(at + WRITER), bytes, at + PAYLOAD, length);
            at += PAYLOAD + length;
        }
        return sequence;
    }

    static final class Writer implements AutoCloseable {
        private final Path directory;
        private final UnsafeBuffer record = new UnsafeBuffer(new byte[PAYLOAD + Envelope.MAX_REQUEST_BYTES]);
        private OutputStream file = OutputStream.nullOutputStream();
        private long fileBytes = MAX_FILE_BYTES;
        private boolean fileIsMeasured;
        private int files;

        Writer(Path directory) {
            this.directory = directory;
        }

        void append(boolean measured, long timeNanos, RecordKind kind, int writerId, DirectBuffer payload, int length) {
            record.putLong(0, timeNanos);
            record.putInt(WRITER, writerId);
            record.putShort(LENGTH, (short) length);
            record.putShort(KIND, (short) kind.ordinal());
            record.putBytes(PAYLOAD, payload, 0, length);
            try {
                if (measured != fileIsMeasured || fileBytes >= MAX_FILE_BYTES) {
                    startFile(measured);
                }
                file.write(record.byteArray(), 0, PAYLOAD + length);
                fileBytes += PAYLOAD + length;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void startFile(boolean measured) throws IOException {
            file.close();
            Path path = directory.resolve(String.format(Locale.ROOT, "%06d%s", ++files, measured ? MEASURED : ""));
            file = new BufferedOutputStream(Files.newOutputStream(path), 1 << 20);
            fileBytes = 0;
            fileIsMeasured = measured;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
