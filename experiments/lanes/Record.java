package meridian.harness.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.harness.workload.WorkloadFile;

/** Makes a workload's tape, and times nothing. Arguments: the workload, and the tape's directory. */
public final class Record {
    public static void main(String[] arguments) throws IOException {
        Path tape = Files.createDirectories(Path.of(arguments[1]));
        System.out.println(Traffic.record(WorkloadFile.parse(Files.readString(Path.of(arguments[0]))), tape));
    }
}
