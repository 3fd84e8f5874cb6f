package meridian.platform.net;

import java.util.Arrays;
import meridian.protocol.links.CompressedDecoder;
import meridian.protocol.links.CompressedEncoder;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes and opens the {@code Compressed} frames of one thread's links. An entry or a block goes to several nodes in a row, in frames that
 * differ only at their start. So that is left as it is, and the rest is compressed only once. See {@code journal/540}.
 */
final class Lz4Frames implements FrameCompressor {
    /** A smaller frame takes one packet in any case. */
    private static final int SMALLEST_BYTES = 1_400;

    /** A larger one would hold up its thread for milliseconds. */
    private static final int LARGEST_BYTES = 2 << 20;

    private static final int START_BYTES = 128;
    private static final int BODY = LinkMessages.HEADER_BYTES + CompressedEncoder.BLOCK_LENGTH;

    private final LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    private final LZ4SafeDecompressor decompressor =
            LZ4Factory.fastestInstance().safeDecompressor();
    private final LinkMessages messages = new LinkMessages();
    private final CompressedEncoder encoder = new CompressedEncoder();
    private final CompressedDecoder decoder = new CompressedDecoder();
    private final UnsafeBuffer outgoing = new UnsafeBuffer();
    private final UnsafeBuffer incoming = new UnsafeBuffer();

    private byte[] rest = {};
    private byte[] lastRest = {};
    private int lastRestBytes;
    private byte[] compressed = {};
    private int compressedBytes;
    private byte[] opened = {};

    @Override
    public DirectBuffer compress(DirectBuffer frame, int offset, int length) {
        if (length < SMALLEST_BYTES || length > LARGEST_BYTES) {
            return null;
        }
        int restBytes = length - START_BYTES;
        rest = withRoom(rest, restBytes);
        frame.getBytes(offset + START_BYTES, rest, 0, restBytes);
        if (!Arrays.equals(rest, 0, restBytes, lastRest, 0, lastRestBytes)) {
            compressRest(restBytes);
        }
        if (compressedBytes > length - length / 8) {
            return null;
        }
        outgoing.wrap(compressed, 0, compressedBytes);
        messages.begin(encoder, outgoing, 0).frameBytes(length);
        outgoing.putBytes(BODY, frame, offset, START_BYTES);
        return outgoing;
    }

    private void compressRest(int restBytes) {
        int at = BODY + START_BYTES;
        compressed = withRoom(compressed, at + compressor.maxCompressedLength(restBytes));
        compressedBytes = at + compressor.compress(rest, 0, restBytes, compressed, at);
        byte[] spare = lastRest;
        lastRest = rest;
        lastRestBytes = restBytes;
        rest = spare;
    }

    /** The frame within the message that was last read, valid until the next call. Null if that is garbled. */
    DirectBuffer open(LinkMessages read, DirectBuffer frame) {
        int length = read.as(decoder).frameBytes();
        int lz4Bytes = read.bodyBytes() - START_BYTES;
        if (lz4Bytes <= 0 || length < read.bodyBytes() || length > LARGEST_BYTES) {
            return null;
        }
        rest = withRoom(rest, lz4Bytes);
        opened = withRoom(opened, length);
        frame.getBytes(read.bodyOffset(), opened, 0, START_BYTES);
        frame.getBytes(read.bodyOffset() + START_BYTES, rest, 0, lz4Bytes);
        try {
            int restBytes = decompressor.decompress(rest, 0, lz4Bytes, opened, START_BYTES, length - START_BYTES);
            incoming.wrap(opened, 0, length);
            return START_BYTES + restBytes == length ? incoming : null;
        } catch (LZ4Exception garbled) {
            return null;
        }
    }

    private static byte[] withRoom(byte[] array, int bytes) {
        return array.length >= bytes ? array : new byte[bytes + bytes / 2];
    }
}
