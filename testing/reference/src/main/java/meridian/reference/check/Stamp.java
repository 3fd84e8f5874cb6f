package meridian.reference.check;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.TimeUnit;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ShedEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What the checker keeps of a message, in one long: its record's number and a 27-bit digest of its bytes. */
final class Stamp {
    /** Stands for a clearing number that no ExecutionReport uses. No message has this digest. */
    static final int NO_REPORT = 0;

    private static final int DETAIL_BITS = 28;
    private static final int DETAIL_MASK = (1 << DETAIL_BITS) - 1;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final byte[] bytes = new byte[4096];
    private final UnsafeBuffer copy = new UnsafeBuffer(bytes);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ShedEncoder shed = new ShedEncoder();

    static long of(long sequence, int detail) {
        return sequence << DETAIL_BITS | detail;
    }

    static long sequence(long stamp) {
        return stamp >>> DETAIL_BITS;
    }

    static int detail(long stamp) {
        return (int) stamp & DETAIL_MASK;
    }

    /** How many of a column's stamps come from records up to this one. */
    static long countThrough(Spill.Cursor stamps, long sequence) {
        long low = 0;
        long high = stamps.size();
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (sequence(stamps.get(middle)) <= sequence) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    static long mix(long first, long second, long third) {
        return HASHER.hashLongLongLongToLong(first, second, third);
    }

    /** All 64 bits, for sums over many messages. */
    long hash(DirectBuffer message) {
        message.getBytes(0, bytes, 0, message.capacity());
        return HASHER.hashBytesToLong(bytes, 0, message.capacity());
    }

    /** Leaves out the record's number and time, since a book may stay the same for many records. */
    long hashOfLevels(DirectBuffer levels) {
        levels.getBytes(0, bytes, 0, levels.capacity());
        copy.putLong(Messages.SEQUENCE, 0);
        copy.putLong(Messages.TIME, 0);
        return HASHER.hashBytesToLong(bytes, 0, levels.capacity());
    }

    int digest(DirectBuffer message) {
        message.getBytes(0, bytes, 0, message.capacity());
        return digestOfCopy(message.capacity());
    }

    /** Leaves out the deadline, which a gateway may fill in. */
    int digestOfRequest(DirectBuffer request) {
        request.getBytes(0, bytes, 0, request.capacity());
        if (Messages.hasDeadline(request)) {
            copy.putLong(Messages.DEADLINE, 0);
        }
        if (Envelope.isShed(Messages.template(request), request.capacity())) {
            forgetVersion();
        }
        return digestOfCopy(request.capacity());
    }

    /** Of what the sequence has under this ID if a front end shed the request. */
    int digestOfShed(long clientOrderId) {
        shed.wrapAndApplyHeader(copy, 0, header).clientOrderId(clientOrderId);
        forgetVersion();
        return digestOfCopy(header.encodedLength() + shed.encodedLength());
    }

    /** The same if the front end kept the tag of this order, which must have one. */
    int digestOfShedTagged(long clientOrderId, DirectBuffer order) {
        int length = Envelope.writeShedTagged(copy, 0, clientOrderId, order, 0);
        forgetVersion();
        return digestOfCopy(length);
    }

    /** FIX 4.4 carries time in whole milliseconds, and {@code sinceLastReport} only as gap fills. */
    int digestOfReport(DirectBuffer report) {
        int sinceLastReport = switch (Messages.template(report)) {
            case ClearingFillEncoder.TEMPLATE_ID -> ClearingFillEncoder.sinceLastReportEncodingOffset();
            case FixOrderReportDecoder.TEMPLATE_ID -> FixOrderReportDecoder.sinceLastReportEncodingOffset();
            default -> ClearingBalanceChangedDecoder.sinceLastReportEncodingOffset();
        };
        report.getBytes(0, bytes, 0, report.capacity());
        copy.putLong(Messages.TIME, TimeUnit.NANOSECONDS.toMillis(copy.getLong(Messages.TIME)));
        copy.putLong(MessageHeaderEncoder.ENCODED_LENGTH + sinceLastReport, 0);
        forgetVersion();
        return digestOfCopy(report.capacity());
    }

    /** A Shed names the schema of the front end that made it, which may be of another release. FIX names no schema at all. */
    private void forgetVersion() {
        header.wrap(copy, 0).version(0);
    }

    private int digestOfCopy(int length) {
        return (int) HASHER.hashBytesToLong(bytes, 0, length) & DETAIL_MASK | 1;
    }
}
