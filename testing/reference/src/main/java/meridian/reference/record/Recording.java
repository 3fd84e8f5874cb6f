package meridian.reference.record;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reads back what a {@link Recorder} wrote. */
public final class Recording {
    private static final int BUFFER_BYTES = 1 << 20;

    private Recording() {}

    public static void replay(Path file, Consumer<Event> reader) throws IOException {
        EventCodec codec = new EventCodec();
        Event event = new Event();
        byte[] bytes = new byte[BUFFER_BYTES + EventCodec.MAX_ENCODED_BYTES];
        try (InputStream in = Files.newInputStream(file)) {
            int end = 0;
            for (boolean more = true; more; ) {
                end += in.readNBytes(bytes, end, BUFFER_BYTES - end);
                more = end == BUFFER_BYTES;
                int position = 0;
                while (end - position > (more ? EventCodec.MAX_ENCODED_BYTES : 0)) {
                    position = codec.decode(bytes, position, event);
                    if (position > end) {
                        throw new IOException(file + " ends in the middle of an event");
                    }
                    reader.accept(event);
                }
                end -= position;
                System.arraycopy(bytes, position, bytes, 0, end);
                // An event that is cut short then reads on through zeros, which change nothing.
                Arrays.fill(bytes, end, bytes.length, (byte) 0);
            }
        }
    }
}
