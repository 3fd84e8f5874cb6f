package meridian.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Tape;
import meridian.core.fixture.Trader;
import meridian.core.store.HashSalt;
import meridian.protocol.Credential;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DeterminismTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("meridian.core", "meridian.rules");

    private static final String FORBIDDEN_CLASSES = String.join(
            "|",
            "java\\.(time|net|security|nio\\.(file|channels)|util\\.(concurrent|random|logging))\\..*",
            "java\\.lang\\.(Thread.*|Runtime|Process.*|Double|Float|ref\\..*)",
            "java\\.util\\.(.*Random|.*Hash(Map|Set|table)|Set|Date|Calendar|UUID|Locale)",
            "java\\.io\\.(.*File.*|Print.*|Console)",
            "org\\.agrona\\.collections\\..*(Hash|Cache).*",
            "org\\.slf4j\\..*",
            "meridian\\.(?!core|rules|protocol).*");

    @Test
    void theCoreHasNoClockRandomnessThreadFileOrHashOrder() {
        assertThat(CORE.contain("meridian.rules.v2.RulesV2") && CORE.contain(Core.class))
                .isTrue();
        // The recorded histories, and every cluster, show that neither the salt nor the place of the state changes a
        // result.
        noClasses()
                .that()
                .doNotBelongToAnyOf(HashSalt.class)
                .and()
                .haveNameNotMatching("meridian\\.core\\.store\\.(FlatMemory|Kernel)")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(FORBIDDEN_CLASSES)
                .orShould()
                .accessTargetWhere(
                        DescribedPredicate.describe("differs between runs", DeterminismTest::differsBetweenRuns))
                .check(CORE);
    }

    @Test
    void onlySnapshotsTouchStreams() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..snapshot")
                .should()
                .accessClassesThat()
                .resideInAPackage("java.io")
                .check(CORE);
    }

    /** ArchUnit does not see arithmetic, so this reads the instructions. */
    @Test
    void theCoreHasNoFloatingPoint() {
        for (JavaClass type : CORE) {
            StringWriter listing = new StringWriter();
            PrintWriter out = new PrintWriter(listing);
            ToolProvider.findFirst("javap")
                    .orElseThrow()
                    .run(
                            out,
                            out,
                            "-c",
                            "-p",
                            type.getSource().orElseThrow().getUri().toString());
            assertThat(listing.toString())
                    .contains("Compiled from")
                    .doesNotContainPattern(
                            "\\d+: ([df](add|sub|mul|div|rem|cmp|const|load|store|2)|[il]2[df])|// (double|float) ");
        }
    }

    /** Without the optimizing compiler, which hides some objects, and has a thread make strings at moments of its own choosing. */
    @Test
    void tradingAllocatesNothing() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DeterminismTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) {
        Core core = new Core(Cores.DEAF);
        Tape tape = new Tape(1 << 22);
        Exchange script = new Exchange(2, listing -> {}, tape);
        Trader maker = script.trader(Exchange.SPOT, 1_000_000);
        Trader taker = script.trader(Exchange.SPOT, 1_000_000);
        IntStream.range(0, 50).forEach(round -> tradeARound(script, maker, taker));
        int warmUp = tape.records();
        IntStream.range(0, 100).forEach(round -> tradeARound(script, maker, taker));
        ReadAhead readAhead = core.readingAhead(core);
        Tape.Player player = tape.player();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        player.play(warmUp, readAhead);

        long before = threads.getCurrentThreadAllocatedBytes();
        player.play(tape.records(), readAhead);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocated)
                .as("less than one object a round; the JVM itself resolves a string now and then")
                .isLessThan(100 * 16);
    }

    private static void tradeARound(Exchange exchange, Trader maker, Trader taker) {
        for (int book : List.of(Exchange.SPOT, Exchange.PERPETUAL)) {
            exchange.send.index(book, 100);
            long order = maker.on(book).sells(9).showing(2).at(101);
            maker.replaces(order, 8, 100);
            taker.on(book).buys(3).at(100);
            maker.cancels(order);
            maker.on(book).buys(1).at(90);
            exchange.send.massCancel(maker.session(), book);
        }
        exchange.send.login(maker.session());
        exchange.send.tick();
    }

    private static boolean differsBetweenRuns(JavaAccess<?> access) {
        String owner = access.getTargetOwner().getName();
        String name = access.getName();
        return owner.equals("java.lang.System") && !name.equals("arraycopy")
                || Set.of("hashCode", "random", "parallel", "parallelStream", "newPassword")
                        .contains(name)
                || owner.equals(Credential.class.getName());
    }
}
