import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import meridian.core.Core;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.*;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes the tape that the same traders would have made by the web or by FIX. Every order has a tag of 36 characters, by which it is
 * cancelled and replaced. Arguments: the tape, the new tape, "web" or "fix", and the most measured records in millions.
 */
public final class Retell {
    private static final int BLOCK = Envelope.HEADER_BYTES;

    private final Core core = new Core(this::onOutput);
    private final UnsafeBuffer record = new UnsafeBuffer(new byte[1_024]);
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[16]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<RejectReason, Integer> rejections = new TreeMap<>();
    private final long[] logons = new long[1 << 20];

    /** By session and reference: an order's book, its side, and the request that last named it. */
    private final Long2LongHashMap orders = new Long2LongHashMap(0);

    private final boolean isFix;
    private OutputStream out;
    private boolean rejected;
    private long requests;

    private Retell(boolean isFix) {
        this.isFix = isFix;
    }

    public static void main(String[] arguments) throws IOException {
        Retell retell = new Retell(arguments[2].equals("fix"));
        Path to = Files.createDirectories(Path.of(arguments[1]));
        long left = (long) (Double.parseDouble(arguments[3]) * 1e6);
        for (Path file : Files.list(Path.of(arguments[0])).sorted().toList()) {
            UnsafeBuffer in = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape"));
            int step = file.toString().endsWith(".measured") ? 1 : 0;
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(to.resolve(file.getFileName())), 1 << 20)) {
                retell.out = out;
                for (int at = 0; at < in.capacity() && left > 0; at += 16 + in.getShort(at + 12), left -= step) {
                    retell.requests += in.getShort(at + 14) == RecordKind.REQUEST.ordinal() ? step : 0;
                    retell.retell(in.getLong(at), RecordKind.values()[in.getShort(at + 14)], in.getInt(at + 8), in, at + 16, in.getShort(at + 12));
                }
            }
        }
        System.out.println("requests=" + retell.requests + ", " + retell.rejections + ", " + retell.core.openOrders() + " open orders");
    }

    private void retell(long time, RecordKind kind, int writer, DirectBuffer in, int at, int length) throws IOException {
        Arrays.fill(record.byteArray(), (byte) 0);
        int template = kind == RecordKind.REQUEST && length >= 16 ? Envelope.templateId(in, at) : 0;
        if (template == NewOrderDecoder.TEMPLATE_ID || template == CancelOrderDecoder.TEMPLATE_ID || template == ReplaceOrderDecoder.TEMPLATE_ID) {
            trade(time, writer, template, in, at);
            return;
        }
        record.putBytes(0, in, at, length);
        OpenSessionDecoder opened = new OpenSessionDecoder().wrap(in, at + BLOCK, 0, OpenSessionDecoder.SCHEMA_VERSION);
        boolean opens = template == OpenSessionDecoder.TEMPLATE_ID && opened.kind() == SessionKind.Trader;
        if (opens && !isFix) { // A longer request costs up to three times as much of the allowance.
            new OpenSessionEncoder().wrap(record, BLOCK).ordersPerSecond(3 * opened.ordersPerSecond()).burst(3 * opened.burst());
        }
        write(time, kind, writer, length);
        if (opens && isFix) {
            Arrays.fill(record.byteArray(), (byte) 0);
            new ClearingLogonEncoder().wrapAndApplyHeader(record, 0, header).sessionId(opened.sessionId()).token(1).msgSeqNum(1).senderCompId("ENGINE");
            write(time, RecordKind.SERVICE, 1, BLOCK + ClearingLogonEncoder.BLOCK_LENGTH);
        }
    }

    private void trade(long time, int session, int template, DirectBuffer in, int at) throws IOException {
        long id = in.getLong(at + BLOCK);
        int cargo = isFix ? Envelope.FIX_CARGO_OFFSET : Envelope.ONCE_CARGO_OFFSET;
        boolean isNew = template == NewOrderDecoder.TEMPLATE_ID;
        boolean cancels = template == CancelOrderDecoder.TEMPLATE_ID;
        ReplaceOrderDecoder replace = new ReplaceOrderDecoder().wrap(in, at + BLOCK, 0, ReplaceOrderDecoder.SCHEMA_VERSION);
        long key = (isNew ? id : cancels ? in.getLong(at + BLOCK + 8) : replace.orderRef()) << 20 | session;
        long order = isNew ? id << 24 | in.getInt(at + BLOCK + NewOrderDecoder.instrumentIdEncodingOffset()) & 0xFF_FFFF : orders.get(key);
        byte[] name = tag(session, order >>> 24);
        int block;
        if (isNew) {
            record.putBytes(cargo, in, at, BLOCK + NewOrderDecoder.BLOCK_LENGTH);
            block = new ExtendedOrderEncoder().wrapAndApplyHeader(record, cargo, header).putTag(name, 0).sbeBlockLength();
        } else if (cancels) {
            block = isFix
                    ? new CancelOrderEncoder().wrapAndApplyHeader(record, cargo, header).sbeBlockLength()
                    : new CancelAccountOrderEncoder().wrapAndApplyHeader(record, cargo, header).putTag(name, 0).sbeBlockLength();
        } else {
            block = isFix
                    ? new ReplaceStopEncoder().wrapAndApplyHeader(record, cargo, header).deadline(replace.deadline()).price(replace.price()).quantity(replace.quantity()).sbeBlockLength()
                    : new ReplaceAccountOrderEncoder().wrapAndApplyHeader(record, cargo, header).deadline(replace.deadline()).price(replace.price()).quantity(replace.quantity()).putTag(name, 0).sbeBlockLength();
        }
        if (isFix) {
            FixRequestEncoder fix = new FixRequestEncoder().wrapAndApplyHeader(record, 0, header).clientOrderId(id).logon(logons[session]).msgSeqNum(id + 1);
            fix.instrumentId((short) order).code((byte) ('0' + (order >>> 16 & 0xFF))).symbol("BOOK").putClOrdId(tag(session, id), 0);
            fix.kind(isNew ? FixRequestKind.NewOrder : cancels ? FixRequestKind.Cancel : FixRequestKind.Replace);
            if (!isNew) {
                fix.putOrigClOrdId(name, 0);
            }
        } else {
            new OnceEncoder().wrapAndApplyHeader(record, 0, header).clientOrderId(id).nonce(random.nextLong()).madeAt(time / 1_000_000);
        }
        header.blockLength(cargo + block);
        write(time, RecordKind.REQUEST, session, cargo + BLOCK + block);
        if (cancels) {
            orders.remove(key);
        } else if (!rejected && (isNew || isFix)) {
            orders.put(key, id << 24 | order & 0xFF_FFFF);
        }
    }

    private static byte[] tag(int session, long id) {
        SplittableRandom random = new SplittableRandom(id << 20 | session);
        return new UUID(random.nextLong(), random.nextLong()).toString().getBytes(StandardCharsets.US_ASCII);
    }

    private void write(long time, RecordKind kind, int writer, int length) throws IOException {
        frame.putLong(0, time);
        frame.putInt(8, writer);
        frame.putShort(12, (short) length);
        frame.putShort(14, (short) kind.ordinal());
        out.write(frame.byteArray());
        out.write(record.byteArray(), 0, length);
        rejected = false;
        core.onRecord(core.sequence() + 1, time, kind, writer, record, 0, length);
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        int template = Envelope.templateId(message, offset);
        if (template == ClearingLogonAnsweredDecoder.TEMPLATE_ID) {
            logons[key] = number;
        } else if (template == RejectedDecoder.TEMPLATE_ID) {
            rejected = true;
            rejections.merge(new RejectedDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder()).reason(), 1, Integer::sum);
        }
    }
}
