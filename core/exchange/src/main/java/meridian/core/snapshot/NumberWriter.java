package meridian.core.snapshot;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Writes zigzag varints in blocks, each led by its length and checksum, so a reader need never parse damaged bytes. */
final class NumberWriter {
    static final int BLOCK_BYTES = 64 * 1024;
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final int LONGEST_NUMBER_BYTES = 10;

    private final OutputStream out;
    private final byte[] block = new byte[HEADER_BYTES + BLOCK_BYTES];
    private int position = HEADER_BYTES;

    NumberWriter(OutputStream out) {
        this.out = out;
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    void number(long value) {
        if (position + LONGEST_NUMBER_BYTES > block.length) {
            flush();
        }
        long rest = value << 1 ^ value >> (Long.SIZE - 1);
        for (; rest >>> 7 != 0; rest >>>= 7) {
            block[position++] = (byte) (rest | 0x80);
        }
        block[position++] = (byte) rest;
    }

    void text(String text) {
        number(text.length());
        text.chars().forEach(this::number);
    }

    void flush() {
        int length = position - HEADER_BYTES;
        ByteBuffer.wrap(block).putInt(length).putInt(checksum(block, HEADER_BYTES, length));
        try {
            out.write(block, 0, position);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        position = HEADER_BYTES;
    }
}
