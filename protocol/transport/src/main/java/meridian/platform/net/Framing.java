package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import org.agrona.DirectBuffer;

/** The length prefix of each {@link Wire}. */
final class Framing {
    private static final int MAX_PEER_FRAME_BYTES = 16 << 20;
    private static final int MAX_SOUP_FRAME_BYTES = 0xFFFF;

    private Framing() {}

    static int prefixBytes(Wire wire) {
        return switch (wire) {
            case PEER -> Integer.BYTES;
            case SOUP -> Short.BYTES;
            case RAW -> 0;
        };
    }

    static boolean allows(Wire wire, int length) {
        return length >= 0
                && switch (wire) {
                    case PEER -> length <= MAX_PEER_FRAME_BYTES;
                    case SOUP -> length <= MAX_SOUP_FRAME_BYTES;
                    case RAW -> true;
                };
    }

    /** The length of the frame whose prefix is next in the buffer. */
    static int peekLength(Wire wire, ByteBuf bytes) {
        return switch (wire) {
            case PEER -> bytes.getIntLE(bytes.readerIndex());
            case SOUP -> bytes.getUnsignedShort(bytes.readerIndex());
            case RAW -> bytes.readableBytes();
        };
    }

    static void writePrefix(Wire wire, ByteBuf bytes, int length) {
        switch (wire) {
            case PEER -> bytes.writeIntLE(length);
            case SOUP -> bytes.writeShort(length);
            case RAW -> {}
        }
    }

    /** Points the view at the buffer's memory, without copying. */
    static void expose(ByteBuf bytes, int index, int length, DirectBuffer view) {
        if (bytes.hasMemoryAddress()) {
            view.wrap(bytes.memoryAddress() + index, length);
        } else {
            var memory = bytes.internalNioBuffer(index, length);
            view.wrap(memory, memory.position(), length);
        }
    }
}
