package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import meridian.operator.local.Jvm;
import meridian.operator.local.JvmKind;
import meridian.platform.NodeConfig;
import meridian.platform.config.ClusterFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher reads the cluster file by itself, before there is a JVM to ask. */
@Tag("slow")
class LauncherTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath();

    /** A JDK that has them on by default is stood in for by an option that comes before ours. */
    @Test
    void noJvmOfOursHasCompactObjectHeaders() throws IOException {
        assertThat(Jvm.options("common")).contains("-XX:-UseCompactObjectHeaders");
        for (JvmKind kind : JvmKind.values()) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-XX:+UseCompactObjectHeaders"));
            command.addAll(Jvm.options("common"));
            command.addAll(kind.flags());
            command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
            Process java = new ProcessBuilder(command).redirectErrorStream(true).start();

            assertThat(new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("UseCompressedOops")
                    .doesNotContainPattern("UseCompactObjectHeaders += true");
        }
    }

    @Test
    void everyNodeOfTheExampleGetsTheOptionsOfItsKind(@TempDir Path release) throws IOException {
        Path launcher = Files.copy(ROOT.resolve("meridian"), release.resolve("meridian"));
        Path java = Files.createDirectory(release.resolve("bin")).resolve("java");
        assertThat(Files.writeString(java, "#!/bin/sh\necho \"$@\"\n").toFile().setExecutable(true))
                .isTrue();
        Path file = ROOT.resolve("deploy/cluster.toml");

        for (NodeConfig node : ClusterFile.read(file).nodes()) {
            var command =
                    new ProcessBuilder("bash", launcher.toString(), "node", "--cluster", file.toString(), node.name());
            command.environment().put("MERIDIAN_JAVA_HOME", release.toString());
            String arguments = new String(command.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(arguments).contains("/jvm/" + JvmKind.of(node).name().toLowerCase(Locale.ROOT) + ".options");
        }
    }

    /** That is the one status after which systemd does not start a node again. */
    @Test
    void aWrongJvmOptionIsAMistakeOfConfiguration(@TempDir Path release) throws IOException, InterruptedException {
        Path launcher = Files.copy(ROOT.resolve("meridian"), release.resolve("meridian"));
        Path options = Files.createDirectory(release.resolve("jvm"));
        for (String kind : List.of("common", "node", "replica")) {
            Files.createFile(options.resolve(kind + ".options"));
        }
        var command = new ProcessBuilder("bash", launcher.toString(), "node", "risk-a").redirectErrorStream(true);
        command.environment().put("MERIDIAN_JAVA_HOME", System.getProperty("java.home"));
        command.environment().put("MERIDIAN_JVM_FLAGS", "-Xmx16q");

        Process node = command.start();

        assertThat(new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("-Xmx16q");
        assertThat(node.waitFor()).isEqualTo(78);
    }
}
