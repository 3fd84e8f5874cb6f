package meridian.harness.core;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.RecordHandler;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Makes a workload's tape with nothing shed. Arguments: the workload, and an empty directory. */
public final class Record {
    public static void main(String[] arguments) throws Exception {
        Traffic.record(WorkloadFile.parse(Files.readString(Path.of(arguments[0]))), Path.of(arguments[1]));
    }

    public static void play(Path tape, java.util.function.LongSupplier after, RecordHandler handler) throws Exception {
        for (Path file : Tape.files(tape)) {
            Tape.play(new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape")), after.getAsLong(), handler);
        }
    }
}
