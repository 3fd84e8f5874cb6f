package meridian.harness.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** QuickFIX for C++, in a process of its own. */
final class CppInitiator implements StockEngine {
    private static final String LOGON = "logon";
    private static final String REFUSED = "refused";
    private static final String REFUSING = "refusing";

    private final Queue<String> lines = new ConcurrentLinkedQueue<>();
    private final Process process;
    private final PrintStream commands;

    /** @param directory in which the program is built, unless it is there already */
    CppInitiator(Path directory, List<InetSocketAddress> frontEnds, int expected, Map<String, String> more)
            throws IOException, InterruptedException {
        StringBuilder settings = new StringBuilder("""
                [DEFAULT]
                ReconnectInterval=1
                [SESSION]
                ConnectionType=initiator
                BeginString=FIX.4.4
                SenderCompID=CLEARCO
                TargetCompID=MERIDIAN
                UseDataDictionary=N
                """);
        // This engine has no session without end. One of a week that ends in three days does for a test.
        String day = LocalDate.now().plusDays(3).getDayOfWeek().name().substring(0, 2);
        settings.append("StartDay=%s\nEndDay=%s\nStartTime=00:00:01\nEndTime=00:00:00\n".formatted(day, day));
        more.forEach((key, value) -> settings.append(key + "=" + value + "\n"));
        for (int index = 0; index < frontEnds.size(); index++) {
            String suffix = index == 0 ? "" : Integer.toString(index);
            InetSocketAddress frontEnd = frontEnds.get(index);
            settings.append("SocketConnectHost" + suffix + "=" + frontEnd.getHostString() + "\n");
            settings.append("SocketConnectPort" + suffix + "=" + frontEnd.getPort() + "\n");
        }
        Path file = Files.writeString(directory.resolve("firm.cfg"), settings);
        process = new ProcessBuilder(program(directory), file.toString(), Integer.toString(expected))
                .redirectErrorStream(true)
                .start();
        commands = new PrintStream(process.getOutputStream(), true);
        new Thread(() -> process.inputReader().lines().forEach(lines::add)).start();
        usePassword(Listings.PASSWORD);
    }

    private static String program(Path directory) throws IOException, InterruptedException {
        assumeTrue(Files.exists(Path.of("/usr/include/quickfix/Session.h")), "libquickfix-dev is not installed");
        String program = directory.resolve("clearing_firm").toString();
        if (!Files.exists(Path.of(program))) {
            String source = "src/test/cpp/clearing_firm.cpp";
            Process compiler = new ProcessBuilder(
                            "g++", "-std=c++14", "-w", "-o", program, source, "-lquickfix", "-lpthread")
                    .redirectErrorStream(true)
                    .start();
            String complaints = new String(compiler.getInputStream().readAllBytes());
            assertThat(compiler.waitFor()).as(complaints).isZero();
        }
        return program;
    }

    @Override
    public Collection<String> execIds() {
        return valuesOf("execId ").toList();
    }

    @Override
    public Collection<Long> reportNumbers() {
        return valuesOf("report ").map(Long::valueOf).toList();
    }

    @Override
    public Collection<String> balanceChanges() {
        return valuesOf("change ").toList();
    }

    @Override
    public Collection<String> texts() {
        return valuesOf("text ").toList();
    }

    private Stream<String> valuesOf(String prefix) {
        return lines.stream().filter(line -> line.startsWith(prefix)).map(line -> line.substring(prefix.length()));
    }

    @Override
    public void setExpected(int msgSeqNum) {
        commands.println("expect " + msgSeqNum);
    }

    @Override
    public void fetch(long first, long last) {
        commands.println("fetch " + first + " " + last);
    }

    @Override
    public int logons() {
        return (int) lines.stream().filter(LOGON::equals).count();
    }

    @Override
    public void usePassword(String password) {
        commands.println("password " + password);
    }

    @Override
    public void stall(int millis) {
        commands.println("stall " + millis);
    }

    @Override
    public void refuseNextReport() {
        commands.println("refuse next");
        while (!lines.remove(REFUSING) && process.isAlive()) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    @Override
    public int refusals() {
        return (int) lines.stream().filter(REFUSED::equals).count();
    }

    @Override
    public void close() {
        commands.close();
        process.onExit().join();
    }
}
