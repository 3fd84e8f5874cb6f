package meridian.operator;

import java.io.PrintWriter;
import java.io.StringWriter;

/** Runs {@code meridian} commands inside the test's JVM. */
final class Shell {
    private Shell() {}

    static Result run(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int status = Main.commandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
        return new Result(status, output.toString());
    }

    record Result(int status, String output) {}
}
