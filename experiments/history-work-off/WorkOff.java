package meridian.harness.core;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.core.Core;
import meridian.harness.workload.WorkloadFile;
import meridian.history.read.HistoryReader;
import meridian.history.read.Reconciliation;
import meridian.history.rows.Batch;
import meridian.history.rows.RecordOutput;
import meridian.history.rows.Recorder;
import meridian.history.rows.StateRows;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.platform.config.DatabaseFile;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes a workload's whole tape to PostgreSQL as the history role would. Arguments: the workload, and an empty directory. */
public final class WorkOff {
    private static final Database DATABASE =
            Database.of(new DatabaseFile.Server("127.0.0.1", 5439, "postgres", "meridian", "", Optional.empty()));
    private static final HistoryWriter WRITER = new HistoryWriter(DATABASE, 1);
    private static CompletableFuture<?> written = CompletableFuture.completedFuture(null);
    private static long rows;

    public static void main(String[] arguments) throws Exception {
        Path tape = Path.of(arguments[1]);
        System.out.println(Traffic.record(WorkloadFile.parse(Files.readString(Path.of(arguments[0]))), tape));
        RecordOutput output = new RecordOutput();
        Core core = new Core(output);
        Recorder recorder = new Recorder(core, output, 0);
        long startNanos = System.nanoTime();
        write(StateRows.opening(core));
        for (Path file : Tape.files(tape)) {
            var bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape"));
            Tape.play(bytes, core.sequence(), (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                recorder.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
                if (recorder.rowCount() >= 100_000) {
                    write(recorder.cut());
                }
            });
        }
        write(recorder.cut());
        written.join();
        long writtenNanos = System.nanoTime();
        System.out.printf("%,d records, %,d rows, %.0f s%n", core.sequence(), rows, (writtenNanos - startNanos) / 1e9);
        var found = new Reconciliation(new HistoryReader(DATABASE.connectToRead(), 1), core);
        System.out.printf("%d differences, %.0f s%n", found.differences().size(), (System.nanoTime() - writtenNanos) / 1e9);
    }

    private static void write(Batch batch) {
        rows += batch.rowCount();
        written.join();
        written = CompletableFuture.supplyAsync(() -> {
            try {
                return WRITER.append(batch);
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
    }
}
