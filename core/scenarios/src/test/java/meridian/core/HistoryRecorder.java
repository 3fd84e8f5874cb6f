package meridian.core;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.version.KnownVersions;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Records, once, a generated history on a venue whose nodes have no rules beyond a given version. The file has each
 * record, the state hash and chain after every hundredth, and last a snapshot. Arguments: version, seed, directory.
 *
 * <p>With only a directory, it records all that the newest cluster version adds, and replaces any such recording.
 */
public final class HistoryRecorder implements RecordHandler {
    static final int RECORDS = 20_000;
    static final int RECORDS_PER_HASH = 100;

    private static final int HEADER = MessageHeaderDecoder.ENCODED_LENGTH;

    private final int rules;
    private final DataOutputStream out;
    private final SequenceGenerator generator;
    private final Core core;

    private HistoryRecorder(int rules, long seed, DataOutputStream out) {
        this.rules = rules;
        this.out = out;
        this.generator = new SequenceGenerator(seed, true, this);
        this.core = new Core(generator);
    }

    static String fileName(int rules) {
        return "history-rules-" + rules + ".gz";
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length == 1) {
            String name = "history-rules-%d-version-%d.gz".formatted(Core.newestRules(), KnownVersions.ALL.newest());
            record(Core.newestRules(), mostVariedSeed(), Files.newOutputStream(Path.of(arguments[0], name)));
        } else {
            int rules = Integer.parseInt(arguments[0]);
            record(
                    rules,
                    Long.parseLong(arguments[1]),
                    Files.newOutputStream(Path.of(arguments[2], fileName(rules)), StandardOpenOption.CREATE_NEW));
        }
    }

    /** Each seed dwells on a few features. */
    private static long mostVariedSeed() {
        return LongStream.range(SequenceGenerator.VERSION_SEVEN, SequenceGenerator.VERSION_SEVEN + 200)
                .boxed()
                .map(seed -> Map.entry(seed, kindsOfOutput(seed)))
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    /** A cancel counts once for each reason. */
    private static int kindsOfOutput(long seed) {
        Set<List<Integer>> kinds = new HashSet<>();
        SequenceGenerator[] generator = new SequenceGenerator[1];
        Core core = new Core((channel, key, number, message, offset, length) -> {
            int template = Envelope.templateId(message, offset);
            int reason = template == OrderCancelledDecoder.TEMPLATE_ID
                    ? message.getByte(offset + HEADER + OrderCancelledDecoder.reasonEncodingOffset())
                    : 0;
            kinds.add(List.of(template, reason));
            generator[0].onOutput(channel, key, number, message, offset, length);
        });
        generator[0] = new SequenceGenerator(seed, true, core);
        generator[0].generateUpTo(RECORDS);
        return kinds.size();
    }

    private static void record(int rules, long seed, OutputStream file) throws IOException {
        try (DataOutputStream out = new DataOutputStream(new GZIPOutputStream(file))) {
            HistoryRecorder recorder = new HistoryRecorder(rules, seed, out);
            recorder.generator.generateUpTo(RECORDS);
            recorder.core.writeSnapshot(out);
        }
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (sequence > RECORDS) {
            return;
        }
        UnsafeBuffer record = new UnsafeBuffer(new byte[length]);
        record.putBytes(0, payload, offset, length);
        if (kind == RecordKind.SERVICE) {
            pin(record, GenesisDecoder.TEMPLATE_ID, GenesisDecoder.rulesEncodingOffset());
            pin(record, NodeAliveDecoder.TEMPLATE_ID, NodeAliveDecoder.newestRulesEncodingOffset());
        }
        try {
            out.writeLong(timeNanos - core.timeNanos());
            out.writeByte(kind.code());
            out.writeInt(writerId);
            out.writeShort(length);
            out.write(record.byteArray());
            core.onRecord(sequence, timeNanos, kind, writerId, record, 0, length);
            if (sequence % RECORDS_PER_HASH == 0) {
                out.writeLong(core.stateHash());
                out.writeLong(core.chain());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void pin(UnsafeBuffer record, int templateId, int versionOffset) {
        if (record.capacity() > HEADER + versionOffset
                && new MessageHeaderDecoder().wrap(record, 0).templateId() == templateId) {
            record.putByte(HEADER + versionOffset, (byte) rules);
        }
    }
}
