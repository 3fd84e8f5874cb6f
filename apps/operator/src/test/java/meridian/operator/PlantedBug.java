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

/** Compiles a faulty copy of one of the core's classes, so that the product needs no hook for it. */
final class PlantedBug {
    static final long FATAL_QUANTITY = 777_000;

    private static final Path SOURCE =
            Path.of("../../core/exchange/src/main/java/meridian/core/trading/OrderEntry.java");

    private PlantedBug() {}

    /** The present build, except that its core throws on an order of {@link #FATAL_QUANTITY}. */
    static Distribution buildIn(Path directory) throws IOException {
        String sound = Files.readString(SOURCE);
        String faulty = sound.replaceFirst(
                "RejectReason onNewOrder\\([^)]* (\\w+)\\) \\{",
                "$0 if ($1.quantity() == " + FATAL_QUANTITY + ") throw new ArithmeticException(\"planted\");");
        assertThat(faulty).isNotEqualTo(sound);
        Path source = Files.writeString(directory.resolve(SOURCE.getFileName()), faulty);
        List<String> classPath = new ArrayList<>(Distribution.current().classPath());
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-d",
                                directory.toString(),
                                "-cp",
                                String.join(File.pathSeparator, classPath),
                                source.toString()))
                .isZero();
        classPath.add(0, directory.toString());
        return new Distribution(classPath);
    }
}
