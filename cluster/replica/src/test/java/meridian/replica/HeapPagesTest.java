package meridian.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** It needs a replica's JVM options and a Java that can call the kernel, so it starts another process. */
@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
    private static final Path OPTIONS = Path.of("../../apps/cli/src/main/resources/jvm");

    @Test
    void theOldGenerationGrowsIntoPagesThatAreAlreadyThere() throws Exception {
        assumeTrue(Version.parse(System.getProperty("os.version")).compareTo(Version.parse("5.14")) > 0);
        Process process = new ProcessBuilder(
                        newJava(),
                        "@" + OPTIONS.resolve("common.options"),
                        "@" + OPTIONS.resolve("replica.options"),
                        "-Xms400m",
                        "-Xmx400m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HeapPagesTest.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) throws IOException {
        byte[] earlier = new byte[1 << 20];
        Arrays.fill(earlier, (byte) 7);
        new HeapPages().fill();
        long before = residentKilobytes();

        byte[] later = new byte[60 << 20];
        Arrays.fill(later, (byte) 1);

        assertThat(residentKilobytes() - before).isLessThan(later.length / 1_024 / 2);
        assertThat(earlier).containsOnly(7);
    }

    private static long residentKilobytes() throws IOException {
        List<String> status = Files.readAllLines(Path.of("/proc/self/status"));
        String line = status.stream()
                .filter(each -> each.startsWith("RssAnon:"))
                .findAny()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("\\D", ""));
    }

    private static String newJava() throws IOException {
        Path homes = Path.of("/usr/lib/jvm");
        Optional<Path> found = Optional.empty();
        try (Stream<Path> all = Files.isDirectory(homes) ? Files.list(homes) : Stream.empty()) {
            for (Path home : all.toList()) {
                Path release = home.resolve("release");
                if (Files.exists(release)
                        && Files.readString(release).matches("(?s).*JAVA_VERSION=\"(2[2-9]|[3-9]\\d).*")) {
                    found = Optional.of(home);
                }
            }
        }
        assumeTrue(found.isPresent(), "no Java 22 or later is installed");
        return found.orElseThrow().resolve("bin/java").toString();
    }
}
