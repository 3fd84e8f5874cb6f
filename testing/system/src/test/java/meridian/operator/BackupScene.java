package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoublePredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.backup.Manifest;
import meridian.backup.place.Place;
import meridian.client.OperatorClient;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.config.FreePorts;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;

/** A small venue with an SQL history, and the means to back it up. */
abstract class BackupScene extends HistoryScene {
    final int metricsPort = FreePorts.next();

    private final List<AutoCloseable> started = new ArrayList<>();
    private long references;

    @AfterEach
    void endLaunched() {
        CloseHelper.closeAll(started);
    }

    /** A command in a process of its own, whose output goes to the file {@code log}. */
    Process launch(Map<String, String> environment, String command) throws IOException {
        ProcessBuilder builder = Jvm.process(
                        Distribution.current(),
                        List.of("-XX:TieredStopAtLevel=1"),
                        Main.class,
                        List.of((command + " --supervised").split(" ")))
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(home.resolve("log").toFile()));
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        started.add(() -> process.destroyForcibly().waitFor());
        return process;
    }

    /** Of a local cluster that a restore has made. It is given the passwords, and becomes {@link #cluster}. */
    void startRestored(Path directory) throws IOException {
        Files.copy(cluster.passwords().file(), directory.resolve("passwords"));
        started.add(cluster);
        cluster = LocalCluster.attach(directory, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        startAll();
    }

    void startAll() {
        cluster.config().nodes().forEach(node -> cluster.start(node.name()));
        cluster.awaitReady(PATIENCE);
    }

    /** Deposits of one atom for Alice, all sent at once, so that they share blocks. Their references count from 1. */
    List<Response.Done> deposit(int count) {
        try (OperatorClient operator = cluster.venue().operator()) {
            return Stream.generate(() -> operator.deposit(ExampleVenue.ALICE, 1, 1, ++references))
                    .limit(count)
                    .toList()
                    .stream()
                    .map(Venue::outcome)
                    .toList();
        }
    }

    /** All that the session has ever been sent, up to a record. */
    List<Response> responsesOf(int sessionId, long throughSequence) {
        List<Response> heard = new CopyOnWriteArrayList<>();
        try (TraderClient trader = cluster.venue().as(sessionId).trader(1, heard::add)) {
            assertThat(trader.massCancel(0)).succeedsWithin(PATIENCE);
        }
        return heard.stream()
                .filter(response -> response.sequence() <= throughSequence)
                .toList();
    }

    String hashAt(long sequence) {
        return found("\\(replayed here\\) +(\\p{XDigit}{16})", succeed("hashes --replay --at " + sequence));
    }

    void awaitBackupOfAll(Place place) {
        long head = cluster.venue().presentSequence();
        Await.until("the backup", PATIENCE, () -> Await.unless(endOf(place) >= head, "it ends at " + endOf(place)));
    }

    void awaitAge(String gauge, DoublePredicate wanted) {
        Await.until(gauge, PATIENCE, () -> {
            try (InputStream in = URI.create("http://127.0.0.1:" + metricsPort + "/metrics")
                    .toURL()
                    .openStream()) {
                String age = found("(?m)^" + gauge + " (\\S+)", new String(in.readAllBytes(), StandardCharsets.UTF_8));
                return Await.unless(wanted.test(Double.parseDouble(age.replace("Inf", "Infinity"))), "it is " + age);
            } catch (IOException e) {
                return Await.unless(false, e.toString());
            }
        });
    }

    /** 0 if that cannot be told. */
    static long endOf(Place place) {
        try {
            return Manifest.in(place).map(Manifest::sequence).orElse(0L);
        } catch (IOException unavailable) {
            return 0;
        }
    }

    static String found(String regex, String text) {
        Matcher match = Pattern.compile(regex).matcher(text);
        assertThat(match.find()).as("%s in: %s", regex, text).isTrue();
        return match.group(1);
    }

    static String refusal(Path cluster, String command) {
        Shell.Result result = Shell.on(cluster, command);
        assertThat(result.status()).as(result.output()).isEqualTo(1);
        assertThat(result.output()).startsWith("meridian: ");
        return result.output();
    }
}
