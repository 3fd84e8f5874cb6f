package meridian.migration.format6;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import meridian.migration.Tables;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.concurrent.UnsafeBuffer;

/** The old release's exchange, which executes old records under the old rules. */
final class OldCore {
    private static final String CORE = "meridian.core.Core";
    private static final String OUTPUT_HANDLER = "meridian.protocol.OutputHandler";

    private final OldRelease release;
    private final Object core;
    private final OldRelease.Call onRecord;
    private final Function<Object, Object> buffers;
    private final Object[] kinds;

    private OldCore(OldRelease release, Object core) {
        this.release = release;
        this.core = core;
        onRecord = release.method(CORE, "onRecord");
        buffers = release.buffers();
        kinds = release.type("meridian.protocol.RecordKind").getEnumConstants();
    }

    static OldCore empty(OldRelease release, OutputHandler outputs) {
        return new OldCore(
                release, release.constructor(CORE, release.type(OUTPUT_HANDLER)).apply(handler(release, outputs)));
    }

    static OldCore load(OldRelease release, Path snapshot, OutputHandler outputs) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(snapshot))) {
            return new OldCore(release, release.method(CORE, "readSnapshot").on(null, in, handler(release, outputs)));
        }
    }

    /** The old core writes each output in a buffer that wraps a whole byte array. */
    private static Object handler(OldRelease release, OutputHandler outputs) {
        Class<?> type = release.type(OUTPUT_HANDLER);
        OldRelease.Call byteArray = release.method("org.agrona.DirectBuffer", "byteArray");
        UnsafeBuffer message = new UnsafeBuffer();
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
            message.wrap((byte[]) byteArray.on(arguments[3]));
            outputs.onOutput(
                    Channel.valueOf(((Enum<?>) arguments[0]).name()),
                    (int) arguments[1],
                    (long) arguments[2],
                    message,
                    (int) arguments[4],
                    (int) arguments[5]);
            return null;
        });
    }

    /** Executes those of the block's records that lie after one number, and through another. */
    void apply(OldBlock block, long afterSequence, long throughSequence) {
        Object bytes = buffers.apply(block.bytes());
        block.deliver(
                afterSequence + 1,
                throughSequence,
                (sequence, timeNanos, kind, writerId, payload, offset, length) -> onRecord.on(
                        core,
                        sequence,
                        timeNanos,
                        kinds[OldBlock.KINDS.indexOf(kind)],
                        writerId,
                        bytes,
                        offset,
                        length));
    }

    long chain() {
        return (long) release.method(CORE, "chain").on(core);
    }

    /** The old release checks every row and the state hash as it writes them. */
    Tables tables() throws IOException {
        release.method(CORE, "verify").on(core);
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        release.method(CORE, "writeSnapshot").on(core, snapshot);
        return SnapshotContents.tables(new ByteArrayInputStream(snapshot.toByteArray()));
    }
}
