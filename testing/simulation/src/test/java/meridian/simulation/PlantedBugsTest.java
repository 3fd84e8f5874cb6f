package meridian.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.File;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The simulation must be able to fail. Each case compiles one real class with a bug in it, and waits for the alarm.
 * A seed counts only if it passes without the bug.
 */
@Tag("slow")
class PlantedBugsTest {
    private static final long SEEDS = 1_000;

    private enum Bug {
        OUTPUT_BEFORE_CERTIFICATION(
                "cluster/replica",
                "replica/host/RoleHost",
                "line.standing().certified()",
                "line.standing().applied()",
                "is not"),
        ONE_WITNESS_IS_ENOUGH(
                "cluster/replica", "replica/certify/Certifier", "votes >= majority()", "votes >= 1", "wrong chain"),
        DESK_TRUSTS_ONE_WITNESS(
                "cluster/delivery",
                "delivery/Ballot",
                "prove(through - output.uncertified())",
                "prove(through)",
                "two copies"),
        REQUESTS_NOT_DEDUPLICATED(
                "cluster/sequencer",
                "sequencer/numbering/Numbering",
                "!isLoggedIn(row, epoch) || clientOrderId != sessions.second(row) + 1",
                "row == Table.ABSENT",
                "next request"),
        NO_RESEND_TO_A_NEW_LEADER("cluster/stream", "stream/ingress/SequencerClient", "outbox.rewind();", "", "stuck"),
        ONE_SEQUENCER_IS_ENOUGH(
                "cluster/stream",
                "stream/relay/Quorum",
                "digest()) >= needed",
                "digest()) >= 1",
                "the sequencers' history"),
        /** Not from the start, or the copy of the first login would end the run before any response is doubled. */
        SECOND_COPY_PASSED_ON(
                "cluster/delivery",
                "delivery/ReplicaPair",
                "if (sequence > before)",
                "if (sequence > before || sequence > 200)",
                "came in place of"),
        GAP_NOT_NOTICED(
                "cluster/delivery",
                "delivery/ReplicaPair",
                "frame.as(output).after() <= position",
                "true",
                "two copies"),
        CLIENTS_KEPT_ACROSS_A_GAP(
                "frontend/orders",
                "frontend/orders/FrontDesk",
                "sendEverybodyAway(\"this front end has missed some output; log in again\");",
                "",
                "stuck",
                MissedResponses.class),
        READERS_KEPT_ACROSS_A_GAP(
                "frontend/common",
                "frontend/common/FrontEnd",
                "FrontEnd.this.onSkip();",
                "",
                "came in place of",
                MissedFeed.class),
        CHECKSUM_IGNORED("cluster/delivery", "delivery/Frame", "bytes.getInt(length) == checksum()", "true", "is not"),
        DESKS_FORGOTTEN_BY_A_NEW_REPLICA(
                "roles/gateway",
                "gateway/ResponseRouter",
                "session == null ? 0 : session.gatewayId()",
                "0",
                "two copies"),
        DEAD_FRONT_ENDS_SESSIONS_KEPT(
                "roles/gateway",
                "gateway/AbandonedSessions",
                "replica.ingress().logout(sessionId, epoch)",
                "{}",
                "has quit"),
        CANCELS_SHED(
                "frontend/orders",
                "frontend/orders/RequestFlow",
                "isOrder && !expired &&",
                "!expired &&",
                "next request"),
        SHED_TOO_SOON(
                "frontend/orders",
                "frontend/orders/Admission",
                "(nowNanos - readNanos >= SHED_NANOS || ignoresWarning) && unanswered > size",
                "nowNanos - readNanos >= SHED_NANOS / 10",
                "reason=Overloaded"),
        SHED_AFTER_HALF_A_SECOND(
                "frontend/orders",
                "frontend/orders/Admission",
                "nowNanos - readNanos >= SHED_NANOS ||",
                "nowNanos - readNanos >= OVERDUE_NANOS ||",
                "reason=Overloaded"),
        REQUEST_PASSES_ITS_BACKLOG(
                "frontend/orders",
                "frontend/orders/RequestFlow",
                "waiting == 0 && mayGoAtOnce",
                "intake.admission().mayGoAtOnce(1) || mayGoAtOnce",
                "sent after"),
        CONFLATION_KEEPS_EMPTY_LEVELS(
                "frontend/feeds", "frontend/feeds/PriceLevels", "remove(index);", "", "Conflated view"),
        SNAPSHOT_MISSES_WHAT_CAME_MEANWHILE(
                "frontend/feeds",
                "frontend/feeds/snapshot/BookCopies",
                "copy.onFeed(message, offset, length);",
                "",
                "view of book"),
        PASSWORD_CHECKED_ONLY_ONCE(
                "core/exchange",
                "core/admin/Members",
                "session.isDisabled() || !passwordStands",
                "false",
                "lost its access"),
        ANSWER_BEFORE_CERTIFICATION(
                "cluster/replica",
                "replica/host/Serving",
                "&& answer.sequence() <= newlyCertified",
                "",
                "two witnesses"),
        IN_FLIGHT_LEAKS(
                "frontend/orders", "frontend/orders/RequestFlow", "release(inFlight);", "", "requests_in_flight");

        private final Path source;
        private final String right;
        private final String wrong;
        private final String alarm;

        /** It has a static {@code violation}, as {@link Simulation} does. */
        private final Class<?> runs;

        Bug(String module, String className, String right, String wrong, String alarm) {
            this(module, className, right, wrong, alarm, Simulation.class);
        }

        Bug(String module, String className, String right, String wrong, String alarm, Class<?> runs) {
            this.runs = runs;
            source = Path.of("../..", module, "src/main/java/meridian", className + ".java");
            this.right = right;
            this.wrong = wrong;
            this.alarm = alarm;
        }
    }

    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void isCaught(Bug bug, @TempDir Path classes) throws Exception {
        String code = Files.readString(bug.source);
        assertThat(code).as("the place for the bug").containsOnlyOnce(bug.right);
        Path planted = Files.writeString(classes.resolve(bug.source.getFileName()), code.replace(bug.right, bug.wrong));
        String classPath = System.getProperty("java.class.path");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                classPath,
                                "-d",
                                classes.toString(),
                                planted.toString()))
                .isZero();

        List<URL> places = new ArrayList<>();
        for (String place : (classes + File.pathSeparator + classPath).split(File.pathSeparator)) {
            places.add(Path.of(place).toUri().toURL());
        }
        try (URLClassLoader loader =
                new URLClassLoader(places.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            Method withTheBug = loader.loadClass(bug.runs.getName()).getMethod("violation", long.class);
            Method withoutIt = bug.runs.getMethod("violation", long.class);
            for (long seed = 1; seed <= SEEDS; seed++) {
                if (((Optional<?>) withTheBug.invoke(null, seed)).orElse(null) instanceof String violation) {
                    System.out.println(bug + ": seed " + seed + ": " + violation);
                    assertThat((Optional<?>) withoutIt.invoke(null, seed))
                            .as("seed %d without the bug", seed)
                            .isEmpty();
                    if (violation.contains(bug.alarm)) {
                        return;
                    }
                }
            }
            fail("no seed raised the alarm '" + bug.alarm + "'");
        }
    }
}
