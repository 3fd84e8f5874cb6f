package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The checksum that SoupBinTCP lacks, for one link without TLS. A <em>sum</em> is a debug packet with the CRC of all bytes since the last
 * one, and nothing is delivered before its sum has come. A side's first sum only announces the others. The side that dials begins, and
 * the other follows only then, so a stock client on loopback sees none. See docs/protocol.md.
 */
final class PacketSums {
    private static final byte DEBUG = '+';
    private static final int LABEL = 's' << 24 | 'u' << 16 | 'm' << 8 | '=';
    private static final int DIGITS_AT = Short.BYTES + 1 + Integer.BYTES;

    /** Of a sum, with its length prefix. */
    static final int BYTES = DIGITS_AT + Long.BYTES;

    /** So that a narrow link holds nothing back for long, and a front end need keep little of what a stranger sends. */
    private static final int SPAN_BYTES = 1_024;

    private static final int MOST_UNCHECKED_FROM_CLIENT = 4_096;
    private static final int MOST_UNCHECKED_FROM_SERVER = 128 << 10;

    private static final byte[] ANNOUNCEMENT = "\0\r+sum=00000000".getBytes(StandardCharsets.US_ASCII);
    /** Whatever else a connection may begin with differs from an announcement in many more. */
    private static final int MOST_FLIPPED_BITS = 4;

    /** A notice for a peer beyond loopback that begins with anything but an announcement. */
    static final DirectBuffer REFUSAL = new UnsafeBuffer(
            "+protocol_error 0 beyond loopback, a connection needs TLS or sums".getBytes(StandardCharsets.US_ASCII));

    private final CRC32C checksum;
    private final int mostUnchecked;

    private boolean announced;
    /** Where the bytes that have no sum yet begin in the outgoing batch. */
    private int spanStart;

    private boolean expected;
    private boolean checked;
    /** How much of what is unread is known to hold no sum. */
    private int scannedBytes;

    /** @param checksum shared by the links of one thread */
    PacketSums(CRC32C checksum, boolean accepted) {
        this.checksum = checksum;
        mostUnchecked = accepted ? MOST_UNCHECKED_FROM_CLIENT : MOST_UNCHECKED_FROM_SERVER;
    }

    /** The packet must be whole. */
    static boolean isSumAt(ByteBuf bytes, int index) {
        return bytes.getUnsignedShort(index) == BYTES - Short.BYTES
                && bytes.getByte(index + Short.BYTES) == DEBUG
                && bytes.getInt(index + Short.BYTES + 1) == LABEL;
    }

    /** For a connection's first bytes. No sum covers the announcement, and unless it is recognised none would cover what follows. */
    static boolean beginsWithDamagedAnnouncement(ByteBuf unread) {
        int flipped = 0;
        for (int at = 0; at < BYTES && unread.isReadable(BYTES); at++) {
            flipped += Integer.bitCount((unread.getByte(unread.readerIndex() + at) ^ ANNOUNCEMENT[at]) & 0xFF);
        }
        return flipped > 0 && flipped <= MOST_FLIPPED_BITS;
    }

    /** How many bytes of these whole packets may go before the next sum. */
    static int spanOf(DirectBuffer packets, int offset, int length) {
        int span = 0;
        while (span < Math.min(length, SPAN_BYTES)) {
            span += Short.BYTES + Short.toUnsignedInt(packets.getShort(offset + span, ByteOrder.BIG_ENDIAN));
        }
        return Math.min(span, length);
    }

    /** Call it before each packet is added to the batch. */
    void announce(ByteBuf batch, BatchSeal seal) {
        if (!announced) {
            announced = true;
            spanStart = batch.writerIndex();
            write(batch, seal);
        }
    }

    /** Call it after each. */
    void addIfDue(ByteBuf batch, BatchSeal seal) {
        if (batch.writerIndex() - spanStart >= SPAN_BYTES) {
            write(batch, seal);
        }
    }

    void finish(ByteBuf batch, BatchSeal seal) {
        if (announced && batch.writerIndex() > spanStart) {
            write(batch, seal);
        }
        spanStart = 0;
    }

    private void write(ByteBuf batch, BatchSeal seal) {
        int start = batch.writerIndex();
        long digits = digitsOf(batch, spanStart, start);
        batch.writeShort(BYTES - Short.BYTES).writeByte(DEBUG).writeInt(LABEL).writeLong(digits);
        seal.cover(batch, start);
        spanStart = batch.writerIndex();
    }

    /** A sum has been taken from what is unread, so the next packets need another. */
    void onSumRead() {
        expected = true;
        checked = false;
    }

    /** Whether the next packet may be read. It throws if that can never be. */
    boolean vouchFor(ByteBuf unread) throws IOException {
        if (checked || !expected) {
            return true;
        }
        int start = unread.readerIndex();
        while (unread.isReadable(scannedBytes + Short.BYTES)) {
            int at = start + scannedBytes;
            int end = scannedBytes + Short.BYTES + unread.getUnsignedShort(at);
            if (end > mostUnchecked) {
                throw new IOException("the peer's packets lack their sum");
            } else if (!unread.isReadable(end)) {
                break;
            } else if (isSumAt(unread, at)) {
                // No handler hears of a sum, so sums of nothing would be a way to waste this thread's time uncounted.
                if (at == start || unread.getLong(at + DIGITS_AT) != digitsOf(unread, start, at)) {
                    throw new IOException("bytes were damaged on the way");
                }
                scannedBytes = 0;
                checked = true;
                break;
            }
            scannedBytes = end;
        }
        return checked;
    }

    /** The CRC as eight hexadecimal characters. */
    private long digitsOf(ByteBuf bytes, int from, int to) {
        checksum.reset();
        checksum.update(bytes.internalNioBuffer(from, to - from));
        long crc = checksum.getValue();
        long digits = 0;
        for (int shift = Integer.SIZE - 4; shift >= 0; shift -= 4) {
            digits = digits << Byte.SIZE | Character.forDigit((int) (crc >>> shift) & 0xF, 16);
        }
        return digits;
    }
}
