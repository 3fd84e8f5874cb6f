package meridian.migration.format6;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import meridian.core.snapshot.NamedTables;
import meridian.migration.Tables;

/**
 * Reads the core's part of a snapshot. That is zigzag varints in blocks with checksums: a header, then for each table a heading
 * that names it and its columns, and rows that end with a key of 0.
 */
public final class SnapshotContents {
    private static final int FORMAT = 5;
    private static final int BLOCK_BYTES = 64 * 1024;
    private static final int TABLES = 19;

    private final DataInputStream in;
    private final long chain;
    private ByteBuffer block = ByteBuffer.allocate(0);

    private SnapshotContents(InputStream in) throws IOException {
        this.in = new DataInputStream(in);
        if (!text().equals("meridian snapshot") || number() != FORMAT) {
            throw new IOException("it is not a snapshot of data format 6");
        }
        chain = number();
    }

    static long chain(InputStream in) throws IOException {
        return new SnapshotContents(in).chain;
    }

    public static Tables tables(InputStream in) throws IOException {
        SnapshotContents contents = new SnapshotContents(in);
        Tables tables = new Tables();
        for (int table = 0; table < TABLES; table++) {
            contents.readTable(tables);
        }
        return tables;
    }

    private void readTable(Tables tables) throws IOException {
        List<String> names =
                Pattern.compile("[\\[\\], ]+").splitAsStream(text()).toList();
        NamedTables.RowHandler rows = tables.begin(names.get(0), names.subList(1, names.size()));
        long[] values = new long[names.size() - 1];
        for (long key = number(); key != 0; key = number()) {
            for (int column = 0; column < values.length; column++) {
                values[column] = number();
            }
            rows.onRow(key, values);
        }
    }

    private String text() throws IOException {
        StringBuilder text = new StringBuilder();
        for (long left = number(); left > 0; left--) {
            text.append((char) number());
        }
        return text.toString();
    }

    private long number() throws IOException {
        if (!block.hasRemaining()) {
            readBlock();
        }
        long zigzag = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = block.get();
            zigzag |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
    }

    private void readBlock() throws IOException {
        int length = in.readInt();
        int checksum = in.readInt();
        block = ByteBuffer.wrap(in.readNBytes(Math.max(1, Math.min(length, BLOCK_BYTES))));
        if (Checksums.of(block) != checksum) {
            throw new IOException("a block of the snapshot does not match its checksum");
        }
    }
}
