package meridian.replica.snapshot;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import meridian.core.Core;
import meridian.replica.lineage.Stamp;

/** What follows the core's bytes: the stamp with a checksum of its own, so that it can be read alone. */
final class SnapshotTrailer {
    private static final int CHECKED_STAMP_BYTES = Stamp.BYTES + Integer.BYTES;

    private SnapshotTrailer() {}

    static void write(Stamp stamp, OutputStream out) throws IOException {
        ByteBuffer bytes = stamp.writeTo(ByteBuffer.allocate(CHECKED_STAMP_BYTES));
        out.write(bytes.putInt(checksum(bytes)).array());
    }

    static SavedState readAfter(Core core, InputStream in) throws IOException {
        return new SavedState(core, readStamp(in));
    }

    static Stamp stampOf(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(Files.size(file) - CHECKED_STAMP_BYTES - Integer.BYTES);
            return readStamp(in);
        }
    }

    private static Stamp readStamp(InputStream in) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(CHECKED_STAMP_BYTES);
        new DataInputStream(in).readFully(bytes.array());
        if (bytes.getInt(Stamp.BYTES) != checksum(bytes)) {
            throw new IOException("the snapshot's stamp fails its checksum");
        }
        return Stamp.readFrom(bytes);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), 0, Stamp.BYTES);
        return (int) crc.getValue();
    }
}
