package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The memory that the links of one network share. What was given back last is taken first, since it is still cached. */
final class Buffers {
    static final PooledByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;
    static final int LARGEST_READ_BYTES = 128 << 10;

    /** Enough for what a busy desk sends the leader at a time, too. */
    private static final int SMALL_BYTES = 2_048;

    private static final int SMALL_ONES_KEPT = 1_024;

    private final ByteBuf[] small = new ByteBuf[SMALL_ONES_KEPT];
    private final UnsafeBuffer incomingView = new UnsafeBuffer();
    private final UnsafeBuffer outgoingView = new UnsafeBuffer();
    private final CRC32C checksum = new CRC32C();
    private int smallCount;
    private ByteBuf forReading;
    private ByteBuf forDecrypting;
    private ByteBuf forEncrypting;

    /** Not so where the JVM denies Netty its unchecked access to memory. */
    static boolean haveAddresses() {
        ByteBuf sample = ALLOCATOR.directBuffer(SMALL_BYTES);
        boolean addressed = sample.hasMemoryAddress();
        sample.release();
        return addressed;
    }

    /** An empty buffer, which grows as needed. It may be given back or released. */
    ByteBuf take(int expectedBytes) {
        return expectedBytes <= SMALL_BYTES && smallCount > 0
                ? small[--smallCount]
                : ALLOCATOR.directBuffer(Math.max(expectedBytes, SMALL_BYTES));
    }

    void giveBack(ByteBuf buffer) {
        if (buffer.capacity() == SMALL_BYTES && smallCount < SMALL_ONES_KEPT) {
            small[smallCount++] = buffer.clear();
        } else {
            buffer.release();
        }
    }

    /** Every read of every link lands here. */
    ByteBuf forReading() {
        if (forReading == null) {
            forReading = ALLOCATOR.directBuffer(LARGEST_READ_BYTES);
        }
        return forReading;
    }

    /** Emptied at each call. */
    ByteBuf forDecrypting() {
        if (forDecrypting == null) {
            forDecrypting = ALLOCATOR.directBuffer();
        }
        return forDecrypting.clear();
    }

    /** Emptied at each call. */
    ByteBuf forEncrypting() {
        if (forEncrypting == null) {
            forEncrypting = ALLOCATOR.directBuffer();
        }
        return forEncrypting.clear();
    }

    CRC32C checksum() {
        return checksum;
    }

    DirectBuffer incomingView() {
        return incomingView;
    }

    MutableDirectBuffer outgoingView() {
        return outgoingView;
    }

    void release() {
        while (smallCount > 0) {
            small[--smallCount].release();
        }
        Stream.of(forReading, forDecrypting, forEncrypting)
                .filter(Objects::nonNull)
                .forEach(ByteBuf::release);
    }
}
