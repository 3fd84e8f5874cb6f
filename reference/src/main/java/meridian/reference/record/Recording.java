package meridian.reference.record;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads back what a {@link Recorder} wrote. */
public final class Recording {
    private static final int BUFFER_BYTES = 1 << 20;

    private Recording() {}

    public static void replay(Path file, Consumer<Event> reader) throws IOException {
        EventCodec codec = new EventCodec();
        Event event = new Event();
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        try (FileChannel channel = FileChannel.open(file)) {
            boolean more = true;
            while (more) {
                more = channel.read(buffer) >= 0;
                buffer.flip();
                while (buffer.remaining() > (more ? EventCodec.MAX_ENCODED_BYTES : 0)) {
                    codec.decode(buffer, event);
                    reader.accept(event);
                }
                buffer.compact();
            }
        } catch (BufferUnderflowException e) {
            throw new IOException(file + " ends in the middle of an event", e);
        }
    }
}
