package meridian.operator;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.util.Arrays;

/** Programs that some tests use, but that nobody should need in order to build. */
public final class Tools {
    private Tools() {}

    public static File findOrSkip(String program, String subject) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, program))
                .filter(File::canExecute)
                .findFirst()
                .orElseGet(() -> {
                    String advice =
                            "Skipping the test of " + subject + ": it needs " + program + ", which .ci/run installs.";
                    System.err.println(advice);
                    return abort(advice);
                });
    }
}
