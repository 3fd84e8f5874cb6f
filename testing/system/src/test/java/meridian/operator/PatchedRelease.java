package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import meridian.operator.local.Distribution;

/** This build, with one change to one source file. */
final class PatchedRelease {
    private PatchedRelease() {}

    /** @param source from the root of the repository */
    static Distribution of(Path home, String source, String pattern, String replacement) throws IOException {
        Path original = Path.of("../..", source);
        String text = Files.readString(original);
        assertThat(text).containsPattern(pattern);
        Path file = Files.writeString(home.resolve(original.getFileName()), text.replaceFirst(pattern, replacement));
        String classes = home.resolve("patched-release").toString();
        List<String> classPath = Distribution.current().classPath();
        String[] arguments = {
            "-proc:none", "-cp", String.join(File.pathSeparator, classPath), "-d", classes, file.toString()
        };
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
        return new Distribution(
                Stream.concat(Stream.of(classes), classPath.stream()).toList());
    }
}
