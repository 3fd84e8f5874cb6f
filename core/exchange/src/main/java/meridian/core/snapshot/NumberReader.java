package meridian.core.snapshot;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads what a {@link NumberWriter} wrote, and not a byte beyond the last block that it needs. */
final class NumberReader {
    private final DataInputStream in;
    private final byte[] block = new byte[NumberWriter.BLOCK_BYTES];
    private int position;
    private int length;

    NumberReader(InputStream in) {
        this.in = new DataInputStream(in);
    }

    long number() throws IOException {
        if (position == length) {
            readBlock();
        }
        long zigzag = 0;
        for (int shift = 0; position < length; shift += 7) {
            byte next = block[position++];
            zigzag |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return zigzag >>> 1 ^ -(zigzag & 1);
            }
        }
        throw new IOException("a number in the snapshot runs past its block");
    }

    void expect(String text) throws IOException {
        boolean same = number() == text.length();
        for (int index = 0; same && index < text.length(); index++) {
            same = number() == text.charAt(index);
        }
        if (!same) {
            throw new IOException("the snapshot lacks the heading '" + text + "'");
        }
    }

    private void readBlock() throws IOException {
        length = in.readInt();
        int checksum = in.readInt();
        if (length < 1 || length > block.length) {
            throw new IOException("a block of the snapshot claims " + length + " bytes");
        }
        in.readFully(block, 0, length);
        if (checksum != NumberWriter.checksum(block, 0, length)) {
            throw new IOException("a block of the snapshot does not match its checksum");
        }
        position = 0;
    }
}
