package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.migration.FileTrees;
import meridian.operator.local.Directories;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The rows of {@link CommandFaultsTest} whose steps are files. Each command is killed at each of its fsyncs, and given twice at once. A
 * repeat must finish it or say what to do, and the cluster must then work. It runs only with {@code -Dmeridian.table=REGEX}.
 */
@EnabledIfSystemProperty(named = "meridian.table", matches = ".*")
@Timeout(3_600)
class FileCommandFaultsTest extends BackupScene {
    private static final int KILLED = 128 + 9;

    /** @param cause what a repeat may say instead of finishing */
    private record Row(List<String> before, String words, String cause, List<String> after) {
        @Override
        public String toString() {
            return words;
        }
    }

    static Stream<Row> rows() {
        String add = "keys --new-authority";
        String retire = "keys --retire-authority";
        return Stream.of(
                        new Row(List.of(), add, "must hold one authority", List.of("keys", retire)),
                        new Row(List.of(add), "keys", "(?!)", List.of(retire)),
                        new Row(List.of(add, "keys"), retire, "(?!)", List.of()),
                        new Row(List.of(), "keys --revoke relay-1", "relay-1 has a certificate", List.of("keys")),
                        new Row(List.of(), "restore --from BACKUP", "is not empty. Move it away", List.of()))
                .filter(row -> row.words.matches(System.getProperty("meridian.table")));
    }

    @ParameterizedTest(name = "{0}", allowZeroInvocations = true)
    @MethodSource("rows")
    void itFinishesWhenRepeatedOrNamesTheCause(Row row) throws Exception {
        create(new ClusterLayout(home.resolve("cluster"))
                .set(Setting.WARM_UP_MS, 0)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys());
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        succeed("backup --to " + home.resolve("backup"));
        cluster.stop();
        FileTrees.copy(keys(), home.resolve("first-keys"));
        String words = row.words.replace("BACKUP", home.resolve("backup").toString());
        String strace = Tools.findOrSkip("strace", "killed commands").getPath();

        int kills = 0;
        for (boolean killed = true; killed; kills += killed ? 1 : 0) {
            prepare(row);
            String fault = "inject=fsync:signal=KILL:when=" + (kills + 1);
            killed = start(List.of(strace, "-f", "-e", "fsync", "-e", fault), words)
                            .waitFor()
                    == KILLED;
            repeatAndRunTheCluster(row, words, !killed);
        }
        System.out.println(row + " was killed " + kills + " times");
        assertThat(kills).isPositive();

        prepare(row);
        Process other = start(List.of(), words);
        assertThat(List.of(start(List.of(), words).waitFor(), other.waitFor())).isSubsetOf(0, 1);
        repeatAndRunTheCluster(row, words, other.exitValue() == 0);
    }

    private void prepare(Row row) throws IOException {
        Directories.delete(keys());
        FileTrees.copy(home.resolve("first-keys"), keys());
        row.before.forEach(this::succeed);
        if (restores(row)) {
            cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
        }
    }

    private void repeatAndRunTheCluster(Row row, String words, boolean hasFinished) throws IOException {
        Shell.Result repeat = Shell.on(cluster.directory(), words);
        if (repeat.status() != 0) {
            assertThat(repeat.output()).containsPattern(row.cause);
            if (restores(row) && !hasFinished) {
                prepare(row);
                succeed(words);
            }
        }
        row.after.forEach(this::succeed);
        cluster = LocalCluster.attach(cluster.directory(), node -> Launch.supervised()); // With the new keys.
        startAll();
        cluster.stop();
    }

    private static boolean restores(Row row) {
        return row.words.startsWith("restore");
    }

    private Process start(List<String> wrapper, String words) throws IOException {
        ProcessBuilder command = Jvm.process(
                Distribution.current(),
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                List.of((words + " --cluster " + cluster.directory()).split(" ")));
        command.command().addAll(0, wrapper);
        return command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private Path keys() {
        return cluster.config().keys().orElseThrow().directory();
    }
}
