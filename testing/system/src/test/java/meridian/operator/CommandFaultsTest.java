package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.local.LocalProcess;
import meridian.operator.upgrade.Maintenance;
import meridian.platform.Daemons;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each command of several steps is killed after each step, given twice at once, and given with a node down or frozen. It must finish
 * when it is repeated, or name the true cause. A build runs a part of the table, and {@code -Dmeridian.table=REGEX} the cases that match.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(3_600)
class CommandFaultsTest {
    private static final Optional<String> CHOSEN = Optional.ofNullable(System.getProperty("meridian.table"));
    private static final String IN_EVERY_BUILD =
            "(drain.*3|open-session.*11|change-password 7.*|witness.*|members.*) KILLED"
                    + "|(deposit.*|change-password 12) TWICE|snapshot (TWICE|DOWN)";
    /** Unless cases are chosen, a command is killed only after these. Those between tell more nodes the same. */
    private static final List<Integer> FEW_STEPS = List.of(1, 7);

    private static final String EAST_MEMBERS = "members --set east-sequencer-1,east-sequencer-2,east-sequencer-3";
    private static final int NEXT = TwoSiteFinalisationTest.NEXT;
    private static final String ACTIVATE = "cluster-version --activate " + NEXT;
    private static final String ROLL_BACK = "cluster-version --roll-back";
    private static final String NEVER = "(?!)";

    private static final Pattern NOTHING_LEFT_TO_DO = Pattern.compile("(?i)already|nothing to roll back");

    private enum Fault {
        KILLED,
        TWICE,
        DOWN,
        FROZEN
    }

    /**
     * @param words with # for a number that is new in each trial
     * @param victim the node that is down or frozen
     * @param cause what a repeat may say instead of finishing
     */
    private record Row(
            String words, String victim, String cause, Runnable before, BooleanSupplier isDone, Runnable after) {
        @Override
        public String toString() {
            return words;
        }
    }

    private final Executor threads =
            task -> new Daemons("command").newThread(task).start();
    private Path home;
    private boolean hasTheNextRelease;
    private TwoSites sites;
    private Switchboard switchboard;
    private int trial = 100;
    private long beforeSnapshot;

    private Stream<Row> table() {
        Runnable nothing = () -> {};
        String backup = sites.at(EAST).directory().resolve("backup-#").toString();
        String drain = "drain east-sequencer-1 --timeout 3";
        return Stream.of(
                new Row(
                        "snapshot",
                        "east-matching-1",
                        NEVER,
                        () -> beforeSnapshot = sites.status("east-matching-2").number("certified"),
                        () -> new Maintenance(sites.at(EAST).cluster(), Duration.ZERO).newestSnapshot()
                                > beforeSnapshot,
                        nothing),
                new Row(
                        "backup --to " + backup,
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> says("restore --verify --from " + backup, "is sound"),
                        nothing),
                new Row(
                        "transfer east-sequencer-2",
                        "east-sequencer-3",
                        NEVER,
                        () -> finish("transfer east-sequencer-1"),
                        () -> says("transfer east-sequencer-2", "leads already"),
                        nothing),
                new Row(
                        drain,
                        "east-sequencer-3",
                        "--undo",
                        () -> finish("transfer east-sequencer-1"),
                        () -> says("ready-to-stop east-sequencer-1", "is ready to stop"),
                        () -> finish(drain + " --undo")),
                new Row(
                        drain + " --undo",
                        "east-matching-3",
                        NEVER,
                        () -> finish(drain),
                        () -> says("await-ready east-sequencer-1 --timeout 3", "is ready."),
                        nothing),
                new Row(
                        "deposit 11 5 USD --reference wire-#",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> succeeds("reference wire-#"),
                        nothing),
                new Row(
                        "open-session # --account 11",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> succeeds("account --session #"),
                        nothing),
                new Row(
                        "open-session # --kind operator --roles markets",
                        "east-matching-1",
                        "set-roles",
                        nothing,
                        () -> succeeds("change-password # --as #"),
                        nothing),
                new Row(
                        "change-password 12",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> succeeds("account --session 12"),
                        nothing),
                new Row(
                        "change-password 7 --as 7",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> succeeds("change-password 7 --as 7"),
                        () -> finish("change-password 7")),
                new Row(
                        "list-instrument X#-PERP --price 100 --tick 0.01 --lot 1",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> succeeds("book X#-PERP"),
                        nothing),
                new Row(
                        "rollback",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        () -> says("rollback", "nothing to roll back"),
                        () -> finish("activate 2")),
                new Row(
                        "witness --add west-matching-1 --remove east-matching-3",
                        "east-matching-3",
                        NEVER,
                        nothing,
                        () -> says("witness", "Witnesses: east-matching-1, east-matching-2, west-matching-1\n"),
                        () -> finish("witness --add east-matching-3 --remove west-matching-1")),
                new Row(
                        EAST_MEMBERS + ",west-sequencer-1",
                        "west-sequencer-1",
                        NEVER,
                        nothing,
                        () -> says("members", "west-sequencer-1"),
                        () -> finish(EAST_MEMBERS)),
                new Row(
                        "move west",
                        "east-matching-1",
                        NEVER,
                        nothing,
                        this::isWhollyAtWest,
                        () -> finish("move east")),
                new Row(
                        "promote west --reason drill --old-site-is-stopped",
                        "west-sequencer-1",
                        NEVER,
                        () -> sites.kill(EAST),
                        this::isWhollyAtWest,
                        () -> {
                            awaitEveryNode();
                            finish("move east");
                        }),
                new Row(
                        ACTIVATE,
                        "east-relay-1",
                        NEVER,
                        nothing,
                        () -> says("cluster-version", NEXT + " is active"),
                        () -> finish(ROLL_BACK)),
                new Row(
                        ROLL_BACK,
                        "east-matching-1",
                        NEVER,
                        () -> finish(ACTIVATE),
                        () -> says("cluster-version", (NEXT - 1) + " is active"),
                        nothing),
                new Row(
                        "cluster-version --finalise " + NEXT,
                        "west-sequencer-1",
                        NEVER,
                        () -> finish(ACTIVATE),
                        () -> says("cluster-version", NEXT + " is active, and final."),
                        this::openOnTheNextRelease));
    }

    Stream<Arguments> cases() {
        return table().flatMap(row -> Stream.of(Fault.values())
                .filter(fault -> fault != Fault.KILLED || !row.words.startsWith("backup")) // BackupTest kills it.
                .filter(fault -> (row + " " + fault).matches(CHOSEN.orElse(IN_EVERY_BUILD)))
                .map(fault -> Arguments.of(row, fault)));
    }

    @BeforeAll
    void openBothSites(@TempDir Path directory) throws IOException {
        home = directory;
        sites = TwoSites.unstarted(new ClusterLayout(directory)
                .set(Setting.WARM_UP_MS, 0)
                .set(Setting.ELECTION_TIMEOUT_MS, 1_000)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(
                        Set.of(
                                NodeRole.MATCHING,
                                NodeRole.GATEWAY,
                                NodeRole.MARKETDATA,
                                NodeRole.RISK,
                                NodeRole.SNAPSHOTTER),
                        3)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES), 1));
        sites.start(WEST);
        sites.openAtEast();
        finish("open-session 7 --kind operator");
        switchboard = new Switchboard(sites.at(EAST));
    }

    private void openOnTheNextRelease() {
        stopEverything();
        try {
            sites = TwoSiteFinalisationTest.onTheNextRelease(Files.createTempDirectory(home, "next"));
            switchboard = new Switchboard(sites.at(EAST));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        hasTheNextRelease = true;
    }

    @AfterAll
    void stopEverything() {
        CloseHelper.closeAll(switchboard, sites);
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("cases")
    void itFinishesWhenRepeatedOrNamesTheCause(Row row, Fault fault) throws Exception {
        if (row.words.startsWith("cluster-version") && !hasTheNextRelease) {
            openOnTheNextRelease();
        }
        if (fault == Fault.KILLED) {
            int kills = 0;
            for (int step : CHOSEN.isEmpty()
                    ? FEW_STEPS
                    : IntStream.range(1, 1_000).boxed().toList()) {
                if (!inATrial(row, () -> switchboard.killAfter(step, numbered(row.words)))) {
                    break;
                }
                kills++;
            }
            assertThat(kills).isPositive();
        } else {
            inATrial(row, () -> fault == Fault.TWICE ? giveTwice(row) : giveWithout(row, fault));
        }
    }

    private <T> T inATrial(Row row, Callable<T> troubledAttempt) throws Exception {
        trial++;
        awaitEveryNode();
        row.before.run();
        try {
            T result = troubledAttempt.call();
            expectDoneIfItSaysSo(row, repeatUntil(row.words, row.cause, row.isDone));
            return result;
        } finally {
            row.after.run();
        }
    }

    private List<Shell.Result> giveTwice(Row row) {
        CompletableFuture<Shell.Result> other = CompletableFuture.supplyAsync(() -> give(row.words), threads);
        List<Shell.Result> both = List.of(give(row.words), other.join());
        both.forEach(result -> expectDoneIfItSaysSo(row, result));
        return both;
    }

    private List<Shell.Result> giveWithout(Row row, Fault fault) {
        String site = row.victim.startsWith(EAST) ? EAST : WEST;
        LocalProcess victim = sites.at(site).process(row.victim);
        if (fault == Fault.DOWN) {
            victim.kill();
        } else {
            victim.pause();
        }
        Shell.Result result;
        try {
            result = repeatUntil(row.words, row.victim + "|" + row.cause, row.isDone);
        } finally {
            victim.resume();
            sites.start(site);
        }
        expectDoneIfItSaysSo(row, result);
        return List.of(result);
    }

    private void expectDoneIfItSaysSo(Row row, Shell.Result result) {
        Await.until(
                "the effect of " + row,
                HistoryScene.PATIENCE,
                () -> Await.unless(result.status() != 0 || row.isDone.getAsBoolean(), "it said " + result.output()));
    }

    /** On full processors a node can be late for a moment, so one repeat is not always enough. */
    private Shell.Result repeatUntil(String words, String cause, BooleanSupplier isDone) {
        AtomicReference<Shell.Result> last = new AtomicReference<>();
        Await.until(words + " to finish, or to say " + cause, HistoryScene.PATIENCE, () -> {
            Shell.Result result = give(words);
            last.set(result);
            return Await.unless(
                    result.status() == 0
                            || (NOTHING_LEFT_TO_DO.matcher(result.output()).find() && isDone.getAsBoolean())
                            || Pattern.compile(cause).matcher(result.output()).find(),
                    result.output());
        });
        return last.get();
    }

    private void finish(String words) {
        repeatUntil(words, NEVER, () -> false);
    }

    private Shell.Result give(String words) {
        Shell.Result result = Shell.on(sites.at(EAST).directory(), numbered(words));
        System.out.printf("%s $ %s%n%s", Instant.now(), numbered(words), result.output());
        assertThat(result.output()).doesNotContain("\tat ", "meridian: null");
        return result;
    }

    private String numbered(String words) {
        return words.replace("#", Integer.toString(trial));
    }

    private boolean succeeds(String words) {
        return give(words).status() == 0;
    }

    private boolean says(String words, String expected) {
        return give(words).output().contains(expected);
    }

    private boolean isWhollyAtWest() {
        return says("members", "Members: west-sequencer-1, west-sequencer-2, west-sequencer-3\n")
                && says("witness", "Witnesses: west-matching-1, west-matching-2, west-matching-3\n")
                && succeeds("set-retention 1d");
    }

    private void awaitEveryNode() {
        sites.start(WEST);
        sites.startUntilReady(EAST);
        sites.startUntilReady(WEST);
    }
}
