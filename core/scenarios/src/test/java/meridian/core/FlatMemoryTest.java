package meridian.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Tape;
import meridian.core.snapshot.FrozenState;
import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Where the state lies is fixed for a process, so this starts another, on a Java that is new enough. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class FlatMemoryTest {
    private static final int SEEDS = 8;
    private static final int RECORDS = 20_000;

    @Test
    void aStateOutsideTheHeapGivesTheSameChainsFindsDamageAndIsGivenBack() throws Exception {
        assertThat(inAnotherProcess("unlimited")).endsWith("in heap: false " + chains());
    }

    @Test
    void underALimitOnAddressesTheStateStaysInTheHeap() throws Exception {
        assertThat(inAnotherProcess("100000000")).endsWith("in heap: true " + chains());
    }

    public static void main(String[] arguments) throws IOException {
        if (!Store.liesInHeap()) {
            abandonFourGigabytes();
            assertThat(residentPages()).isLessThan(250_000);
        }
        System.out.print("in heap: " + Store.liesInHeap() + " " + chains());
    }

    private static void abandonFourGigabytes() {
        for (int state = 0; state < 64; state++) {
            SummedSlabs words = new SummedSlabs(new Store());
            for (int word = 0; word < 8 << 20; word += 512) {
                words.setLong(word, -1);
            }
        }
    }

    private static long residentPages() throws IOException {
        return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]);
    }

    private static List<Long> chains() throws IOException {
        List<Long> chains = new ArrayList<>();
        for (long seed = 1; seed <= SEEDS; seed++) {
            Tape.Player player = Cores.generate(seed, RECORDS).player();
            Core first = new Core(Cores.DEAF);
            decide(player, RECORDS / 2, first);
            ByteArrayOutputStream saved = new ByteArrayOutputStream();
            try (FrozenState frozen = first.freeze()) {
                frozen.writeSnapshot(saved);
            }
            Core second = Cores.load(saved.toByteArray());
            decide(player, Integer.MAX_VALUE, second);
            chains.add(second.chain());

            second.corrupt(seed);
            assertThatThrownBy(() -> second.scrub((int) second.records())).isInstanceOf(DamagedStateException.class);
        }
        return chains;
    }

    private static void decide(Tape.Player player, int records, Core core) {
        ReadAhead readAhead = core.readingAhead(core::decide);
        player.play(records, readAhead);
        readAhead.flush();
        core.publish(ChainListener.NOBODY);
        core.verify();
    }

    private static String inAnotherProcess(String addressKilobytes) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -v $0 && exec \"$@\"",
                        addressKilobytes,
                        newJava(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+UseSerialGC",
                        "-Xmx400m",
                        "-Dmeridian.flatMemory=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FlatMemoryTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private static String newJava() throws IOException {
        String found = null;
        for (File home : Objects.requireNonNullElse(new File("/usr/lib/jvm").listFiles(), new File[0])) {
            Path release = home.toPath().resolve("release");
            if (Files.exists(release)
                    && Files.readString(release).matches("(?s).*JAVA_VERSION=\"(2[2-9]|[3-9]\\d).*")) {
                found = home + "/bin/java";
            }
        }
        assumeTrue(found != null, "no Java 22 or later is installed");
        return found;
    }
}
