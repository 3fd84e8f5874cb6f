package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import meridian.operator.local.Distribution;

/** Compiles faulty copies of a few of the core's classes, so that the product needs no hook for it. */
final class PlantedBug {
    static final long FATAL_QUANTITY = 777_000;

    private static final Path CORE = Path.of("../../core/exchange/src/main/java/meridian/core");

    private PlantedBug() {}

    /**
     * The present build, except that its core throws on an order of {@link #FATAL_QUANTITY}, when a session's first disconnection cancels its orders, and
     * when a timeline ends a trader's requests.
     */
    static Distribution buildIn(Path directory) throws IOException {
        plant(directory, "trading/OrderEntry.java", "onNewOrder", "request.quantity() == " + FATAL_QUANTITY);
        plant(
                directory,
                "trading/MassCancels.java",
                "ofSession",
                "reason == CancelReason.Disconnected && state.logins.epoch(session.id()) == 1");
        plant(directory, "state/RequestEnds.java", "record", "true");
        List<String> classPath = new ArrayList<>(Distribution.current().classPath());
        classPath.add(0, directory.toString());
        return new Distribution(classPath);
    }

    private static void plant(Path directory, String file, String method, String condition) throws IOException {
        String sound = Files.readString(CORE.resolve(file));
        String faulty = sound.replaceFirst(
                "public \\w+ " + method + "\\([^)]*\\) \\{",
                "$0 if (" + condition + ") throw new ArithmeticException(\"planted\");");
        assertThat(faulty).isNotEqualTo(sound);
        Path source = Files.writeString(directory.resolve(Path.of(file).getFileName()), faulty);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-d",
                                directory.toString(),
                                "-cp",
                                String.join(
                                        File.pathSeparator,
                                        Distribution.current().classPath()),
                                source.toString()))
                .isZero();
    }
}
