package meridian.operator.local;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts JVMs like this one, with the same option files that the launcher uses. */
public final class Jvm {
    private Jvm() {}

    public static ProcessBuilder process(
            Distribution distribution, List<String> flags, Class<?> mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options("common"));
        command.addAll(flags);
        command.add(mainClass.getName());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        // Not on the command line, which then stays short enough to read in ps and to recognise.
        builder.environment().put("CLASSPATH", String.join(File.pathSeparator, distribution.classPath()));
        return builder;
    }

    /** Those of one file in {@code jvm/}. */
    public static List<String> options(String name) {
        try (InputStream file = Jvm.class.getResourceAsStream("/jvm/" + name + ".options")) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
