package meridian.operator.cli.backup;

import java.io.IOException;
import java.nio.file.FileSystemException;

final class Failures {
    private Failures() {}

    /** Most failures of a file have only its name as their message, and the cause in their class. */
    static String describe(IOException failure) {
        return failure instanceof FileSystemException ? failure.toString() : failure.getMessage();
    }
}
